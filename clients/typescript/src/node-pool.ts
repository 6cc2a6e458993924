import type { Answer } from "./answer.js";
import { Semaphore } from "./concurrency.js";
import { CredentialSource, type BearerTokenSource, type Credential } from "./credential.js";
import { UnavailableError } from "./errors.js";
import { FailoverTimeout } from "./failover-timeout.js";
import type { NodeRequest } from "./request.js";
import {
  SESSION_TOKEN_HEADER,
  SessionTokens,
  exceedsHeader,
  type TokenSnapshot,
} from "./session-tokens.js";
import { VerifiedTokens, provesSignature } from "./verified-tokens.js";

const PROBE_INTERVAL_MILLIS = 5000;
const MAX_LATE_ATTEMPTS_PER_NODE = 2;
/** Bounds the session tokens that the responses to many outboxes leave unmerged. */
const MAX_CONCURRENT_SESSION_REQUESTS = 32;

export interface ClientOptions {
  /** Give all clients of a site the same order: they prefer the first node. */
  nodeUrls: string[];
  /** A function is called for each request and submission, so that the token can change. */
  bearerToken: BearerTokenSource;
  /**
   * How long a node may stay silent before the next one is asked too. Default 200. It grows up to
   * tenfold while acknowledgements are slow.
   */
  failoverTimeoutMillis?: number;
  /** How long a call tries all nodes before it fails. Default 10,000. */
  requestTimeoutMillis?: number;
  /** The principal that submitted the writes of an outbox of release 0.1.0 that does not show it. */
  legacyOutboxPrincipal?: string;
}

/** The credentials and session tokens of one request. */
export interface Authorization extends Credential {
  sessionTokens: SessionTokens;
  sent: TokenSnapshot;
}

export function createHeaders(bearerToken: string, tokens: string[]): Record<string, string> {
  return {
    Authorization: `Bearer ${bearerToken}`,
    ...(tokens.length > 0 && { [SESSION_TOKEN_HEADER]: tokens.join(",") }),
  };
}

export interface OpenAttempt {
  nodeIndex: number;
  controller: AbortController;
  /** Resolves when the attempt has ended in any way. */
  completion: Promise<void>;
}

/**
 * A site's nodes, and which of them the client uses. After a failover it returns to the first ready
 * node of the list, so that a site's scanners meet on one node again.
 */
export class NodePool {
  readonly origins: string[];
  readonly failoverTimeout: FailoverTimeout;
  readonly requestTimeoutMillis: number;
  readonly credentials: CredentialSource;
  readonly legacyOutboxPrincipal: string | undefined;
  /** Called when `currentIndex` has changed. */
  readonly switchListeners = new Set<() => void>();
  /** By index, the validation scope that each node last named, or undefined if it names none. */
  readonly validationScopes = new Map<number, string | undefined>();
  /** The optional fields of a write that a node has refused since any node's scope last changed. */
  readonly unsupportedFields = new Set<string>();
  readonly sessionPermits = new Semaphore(MAX_CONCURRENT_SESSION_REQUESTS);
  /** Each makes a principal's tokens durable in one open outbox, and never rejects. */
  readonly tokenStores = new Set<(principal: string) => Promise<void>>();
  readonly #sessionTokens = new Map<string | undefined, SessionTokens>();
  readonly #verifiedTokens = new Map<string, VerifiedTokens>();
  readonly #lateAttempts = new Set<OpenAttempt>();
  #currentIndex = 0;
  #nextProbeMillis = 0;

  constructor(options: ClientOptions) {
    if (options.nodeUrls.length === 0) {
      throw new RangeError("nodeUrls is empty");
    }
    this.origins = options.nodeUrls.map(parseOrigin);
    this.failoverTimeout = new FailoverTimeout(getTimeout(options, "failoverTimeoutMillis", 200));
    this.requestTimeoutMillis = getTimeout(options, "requestTimeoutMillis", 10_000);
    this.legacyOutboxPrincipal = options.legacyOutboxPrincipal;
    this.credentials = new CredentialSource(options.bearerToken);
  }

  get currentIndex(): number {
    return this.#currentIndex;
  }

  /** The site in the current node's last validation scope. */
  get currentSite(): string | undefined {
    return this.validationScopes.get(this.#currentIndex)?.split(":")[0];
  }

  /** Does nothing if a concurrent request has left `previousIndex` already. */
  switchNode(previousIndex: number, nextIndex: number): void {
    if (this.#currentIndex === previousIndex && previousIndex !== nextIndex) {
      this.#currentIndex = nextIndex;
      this.postponeProbes(PROBE_INTERVAL_MILLIS);
      this.switchListeners.forEach((listener) => listener());
    }
  }

  getSessionTokens(principal: string | undefined): SessionTokens {
    const tokens = this.#sessionTokens.get(principal) ?? new SessionTokens();
    this.#sessionTokens.set(principal, tokens);
    return tokens;
  }

  getVerifiedTokens(principal: string): VerifiedTokens {
    const tokens = this.#verifiedTokens.get(principal) ?? new VerifiedTokens();
    this.#verifiedTokens.set(principal, tokens);
    return tokens;
  }

  /** Returns the principals that have used this pool. */
  listPrincipals(): string[] {
    return [...this.#verifiedTokens.keys()];
  }

  isVerified({ principal, tokenHash }: Credential): boolean {
    return principal !== undefined && this.getVerifiedTokens(principal).hashes.includes(tokenHash);
  }

  /** Takes a node's answer to an authenticated request. */
  recordVerification({ principal, tokenHash }: Credential, answer: Answer): void {
    if (
      principal !== undefined &&
      provesSignature(answer) &&
      this.getVerifiedTokens(principal).addHash(tokenHash)
    ) {
      void this.storeTokens(principal);
      this.credentials.changeListeners.forEach((listener) => listener());
    }
  }

  /** Syncs each open outbox that lacks the current tokens of `principal`. */
  async storeTokens(principal: string | undefined): Promise<void> {
    if (principal !== undefined) {
      await Promise.all(Array.from(this.tokenStores, (storeTokens) => storeTokens(principal)));
    }
  }

  /** Rejects if the bearer token is not of `request.principal`. */
  async authorizeRequest(request: NodeRequest): Promise<Authorization> {
    const credential = await this.credentials.readCredential();
    const { bearerToken, principal } = credential;
    if (principal !== (request.principal ?? principal)) {
      throw new UnavailableError(`bearerToken is of ${principal}, expected ${request.principal}`);
    }
    if (bearerToken !== (request.bearerToken ?? bearerToken)) {
      throw new UnavailableError("bearerToken has changed since the request was made");
    }
    request.checkCredential?.(credential);
    const sessionTokens = this.getSessionTokens(principal);
    if (!request.dropsReadGuarantees) {
      await sessionTokens.pendingDrop?.catch(() => {});
    }
    const sent = sessionTokens.takeSnapshot();
    if (request.mayOmitSessionTokens && exceedsHeader(sent)) {
      sent.tokens = [];
    }
    return { ...credential, sessionTokens, sent };
  }

  async sendRequest(
    nodeIndex: number,
    { target, body }: NodeRequest,
    headers: Record<string, string>,
    signal: AbortSignal,
  ): Promise<Response> {
    const response = await fetch(this.origins[nodeIndex] + target, {
      method: body === undefined ? "GET" : "POST",
      headers: body === undefined ? headers : { ...headers, "Content-Type": "application/json" },
      body,
      signal,
      // With "error", Node.js 20 stops watching `signal` after a garbage collection.
      redirect: "manual",
    });
    if (response.type === "opaqueredirect" || (response.status >= 300 && response.status < 400)) {
      await response.body?.cancel();
      throw new TypeError(`${this.origins[nodeIndex]} answered with a redirect`);
    }
    return response;
  }

  /**
   * Lets an attempt run for `timeoutMillis` more although another node has answered. Aborting it
   * closes its connection, and the slow node would pay for a new TLS handshake.
   */
  addLateAttempt(attempt: OpenAttempt, timeoutMillis: number): void {
    const others = [...this.#lateAttempts].filter((late) => late.nodeIndex === attempt.nodeIndex);
    if (timeoutMillis <= 0 || others.length >= MAX_LATE_ATTEMPTS_PER_NODE) {
      attempt.controller.abort();
      return;
    }
    this.#lateAttempts.add(attempt);
    const timer = setTimeout(() => attempt.controller.abort(), timeoutMillis);
    void attempt.completion.then(() => {
      clearTimeout(timer);
      this.#lateAttempts.delete(attempt);
    });
  }

  /** Stays away from the preferred nodes for at least `delayMillis`. */
  postponeProbes(delayMillis: number): void {
    this.#nextProbeMillis = Math.max(this.#nextProbeMillis, performance.now() + delayMillis);
  }

  probePreferredNodes(): void {
    if (performance.now() >= this.#nextProbeMillis) {
      this.postponeProbes(PROBE_INTERVAL_MILLIS);
      for (let nodeIndex = 0; nodeIndex < this.#currentIndex; nodeIndex++) {
        void this.#returnToNode(nodeIndex);
      }
    }
  }

  /** Returns whether the node says within `timeoutMillis` that it is ready. */
  async probeReadiness(nodeIndex: number, timeoutMillis: number): Promise<boolean> {
    try {
      const signal = AbortSignal.timeout(Math.ceil(timeoutMillis));
      const response = await this.sendRequest(nodeIndex, { target: "/health/ready" }, {}, signal);
      await response.text();
      return response.ok;
    } catch {
      return false;
    }
  }

  async #returnToNode(nodeIndex: number): Promise<void> {
    if (await this.probeReadiness(nodeIndex, this.failoverTimeout.minimumMillis)) {
      this.switchNode(this.#currentIndex, Math.min(this.#currentIndex, nodeIndex));
    }
  }
}

function parseOrigin(nodeUrl: string): string {
  if (!/^https?:\/\//i.test(nodeUrl)) {
    throw new TypeError(`node URL ${nodeUrl} is not https://HOST:PORT`);
  }
  const url = new URL(nodeUrl);
  if (url.protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1])$/.test(url.hostname)) {
    throw new TypeError(
      `node URL ${nodeUrl} would expose the token; http is allowed on loopback only`,
    );
  }
  return url.origin;
}

function getTimeout(
  options: ClientOptions,
  name: "failoverTimeoutMillis" | "requestTimeoutMillis",
  defaultMillis: number,
): number {
  const millis = options[name] ?? defaultMillis;
  // A timer with a longer delay fires at once.
  if (!Number.isInteger(millis) || millis < 1 || millis > 2 ** 30) {
    throw new RangeError(`${name} is ${millis}, but must be an integer from 1 to 2^30`);
  }
  return millis;
}
