import type { Json } from "./json.js";
import type { WriteReply } from "./protocol.js";

type Reason = NonNullable<WriteReply["reason"]>;

/** Selects exceptions. Without `site`, it applies to the list of the node's own replica set. */
export interface ExceptionFilter {
  /** At a commit node: a site, or `*` for the whole fleet. */
  site?: string;
  /** The id of a group. */
  group?: string;
  /** The highest CSN, which leaves out what arrived after the user saw the list. */
  through?: number;
  code?: string;
  procedure?: string;
  principal?: string;
  /** Text that occurs, in any case, in the procedure, arguments, verdict, principal or note. */
  search?: string;
}

export interface ExceptionListOptions extends ExceptionFilter {
  /** Default: open. */
  state?: "open" | "resolved" | "all";
  /** The previous page's `next`. */
  after?: number;
  /** The most items in the page, up to 10,000. Default 1,000. */
  limit?: number;
}

/** It needs `csns` or `through`. */
export interface ExceptionChangeOptions extends ExceptionFilter {
  csns?: readonly number[];
  /** That of the entries which the user saw. The change is refused if the matches have another. */
  digest?: string;
  /** How long to wait for the change to commit. */
  waitMillis?: number;
}

export interface ExceptionDecision {
  outcome: WriteReply["outcome"];
  result?: Json;
  reason?: Reason;
}

/** A write that needs a supervisor's attention. */
export interface ExceptionEntry {
  /** The CSN at which it was listed, which is after `verdict_csn` for a duplicate. */
  csn: number;
  /** Identifies the write and its outcome, on every list and after a restore. */
  id: string;
  verdict_csn: number;
  digest: string;
  /** Whose list it is on. `site` accepted the write. */
  replica_set: string;
  site: string;
  principal: string;
  session: string;
  sequence: number;
  accepted_at: string;
  procedure?: string;
  args?: Json;
  predicted: ExceptionDecision;
  verdict: ExceptionDecision;
  causes: Reason[];
  code: string;
  explanation: { told: string; happened: string; winning_site?: string; goods: string[] };
  /** Whether the answering node can retry it. */
  retryable: boolean;
  /** Whether the write that resolved or reopened it has yet to commit. */
  tentative: boolean;
  resolution?: {
    principal: string;
    site: string;
    resolved_at: string;
    note: string;
    retry_session?: string;
  };
}

export interface ExceptionsReply {
  exceptions: ExceptionEntry[];
  next: number;
  has_more: boolean;
}

export interface ExceptionGroupsReply {
  /** Like `resolved_count`, it ignores the filter's state. */
  open_count: number;
  resolved_count: number;
  group_count: number;
  last_csn: number;
  digest: string;
  counts_by_replica_set: Record<string, number>;
  groups: { id: string; count: number; last_csn: number; digest: string; first: ExceptionEntry }[];
  next: number;
  has_more: boolean;
}

export interface ExceptionChangeReply {
  count: number;
  /** Whether the change has yet to commit. The site shows it meanwhile. */
  tentative: boolean;
  /** Whether more matched than one request changes, so that it must be repeated. */
  has_more: boolean;
  /** If the request had a digest, that for its repetition. */
  remaining_digest?: string;
  changed: { replica_set: string; csns: number[]; digest?: string }[];
}
