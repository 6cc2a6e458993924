import type { Credential } from "./credential.js";

/** An HTTP request that any node can serve. It is a POST if it has a `body`. */
export interface NodeRequest {
  /** The encoded path and query. */
  target: string;
  body?: string;
  /**
   * Returns the body of an attempt that follows a failed round, or with `isFirst` false, of one that
   * is sent while another may have been accepted.
   */
  formatLaterBody?: (isFirst: boolean) => string;
  /** Whether the request must not be sent again while an attempt may have been accepted. */
  isNotIdempotent?: boolean;
  /** Whether a POST changes nothing. */
  hasNoEffect?: boolean;
  /** Whether each attempt names its node's validation scope. The caller then judges refusals. */
  namesValidationScope?: boolean;
  /** If set, the request is sent only with a bearer token of this principal. */
  principal?: string;
  /** If set, the request is sent only with this bearer token. */
  bearerToken?: string;
  /** Whether it may go without the session tokens while those exceed a header. */
  mayOmitSessionTokens?: boolean;
  /** Called once the source has given the bearer token. If it throws, the request is not sent. */
  checkCredential?: (credential: Credential) => void;
  /** Whether the application does not see a refusal of this request. */
  isBackground?: boolean;
  /** The node to ask first. Default: the current one. */
  firstNodeIndex?: number;
  /** Whether this is the request that drops the read guarantees, for which all others wait. */
  dropsReadGuarantees?: boolean;
  /** How long the transfer and a healthy node may take, beyond the failover timeout. */
  serviceTimeMillis?: number;
  /** Whether the node may be silent for long, while the reply crosses its uplink. */
  mayAwaitUplink?: boolean;
  /** Whether only one node can continue this read, and the others answer `expired`. */
  needsNodeState?: boolean;
  signal?: AbortSignal;
}

export const VALIDATION_SCOPE_HEADER = "Oxbow-Validation-Scope";
export const VALIDATION_SCOPE_PARAMETER = "validation_scope";

/**
 * Where an attempt can have been accepted. The index alone does not say: after a journey, its URL
 * may belong to another site.
 */
export interface Destination {
  nodeIndex: number;
  /** The only validation scope in which a node accepts the attempt. Undefined stands for any. */
  scope: string | undefined;
}

export function isSameDestination(first: Destination, second: Destination | undefined): boolean {
  return first.nodeIndex === second?.nodeIndex && first.scope === second.scope;
}

export function isSameSite(firstScope: string, secondScope: string): boolean {
  return firstScope.split(":")[0] === secondScope.split(":")[0];
}

/** `fetch` removes such a segment from a path, even if it is percent-encoded. */
export function isDotSegment(segment: string | number): boolean {
  return segment === "." || segment === "..";
}

/** Returns the path below `/v1`, with the parameters of `query` that have a value. */
export function formatTarget(
  segments: (string | number)[],
  query: Record<string, string | number | boolean | undefined> = {},
): string {
  if (segments.some(isDotSegment)) {
    throw new RangeError(`"." and ".." cannot be path segments: ${JSON.stringify(segments)}`);
  }
  const parameters = Object.entries(query).flatMap(([name, value]) =>
    value === undefined || value === "" ? [] : `${name}=${encodeURIComponent(value)}`,
  );
  const path = `/v1/${segments.map(encodeURIComponent).join("/")}`;
  return parameters.length === 0 ? path : `${path}?${parameters.join("&")}`;
}
