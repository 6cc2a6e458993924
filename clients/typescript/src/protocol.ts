// The JSON documents of the HTTP API, with the field names that they have on the wire.
import type { Json } from "./json.js";

export type View = "tentative" | "committed" | "latest";

/** A call of a stored procedure. `Result` is the type of what it grants. */
export interface ProcedureCall<Result = Json> {
  procedure: string;
  args: object;
  /** The procedure's version. Default: the newest open one that accepts `args`. */
  version?: number;
  /** Earlier sequences. If one is rejected or refused, this one fails with `dependency_rejected`. */
  requires?: number[];
  /**
   * By default a predicted conflict is final. `"submit"` lets the write commit all the same, and
   * `"reject"` makes it final also in a fleet that is not finalized at release 0.8.0.
   */
  on_predicted_conflict?: "submit" | "reject";
  /** `2` keeps the write unacknowledged until two of the site's disks can hold it. */
  min_copies?: 1 | 2;
  /** Orders the write after every write that the client has read. */
  writes_follow_reads?: boolean;
  /** Never set: it only carries `Result` to the type of the reply. */
  readonly resultType?: Result;
}

/** The fields that order a write or describe its attempt. They are outside its content, and may differ between sends. */
export const ORDERING_FIELDS = [
  "first",
  "previous",
  "skip",
  "acknowledged_sequence",
  "attempt",
  "read_token",
  "observations",
  "on_refusal",
  "resend_age_ms",
];

/** The limit on a write's JSON in UTF-8, which a session checks before it sends the write. */
export const MAX_WRITE_BYTES = 3584 * 1024;

export interface WriteId {
  /** The server session: the outbox's name, a dot and a random suffix. */
  session: string;
  sequence: number;
}

export interface WriteBody extends WriteId, Omit<ProcedureCall, "requires"> {
  /** A plain sequence is one of `session`. */
  requires?: (number | WriteId)[];
}

/** A prediction while `status` is `tentative`, and otherwise the verdict. */
export interface WriteReply<Result = Json> {
  session: string;
  sequence: number;
  status: "tentative" | "committed" | "rejected";
  outcome: "applied" | "merged" | "conflict" | "deferred";
  durability?: "replicated" | "single_disk";
  /** While tentative. With `site`, no other site can change the outcome. */
  conflict_scope?: "site" | "fleet";
  csn?: number;
  /** The verdict did not wait for the witnesses, so the loss of headquarters could change it. */
  unprotected?: boolean;
  result?: Result;
  reason?: Reason;
  /** In a tentative acknowledgement: opaque text, which a session sends with every retry. */
  observations?: string;
  /** In a verdict: whether its outcome or result differs from the acknowledgement. */
  changed?: boolean;
  /** What was acknowledged. Present if and only if `changed` is true. */
  predicted?: Prediction<Result>;
}

export interface Prediction<Result = Json> {
  outcome: "applied" | "merged" | "conflict";
  result?: Result;
}

export interface Reason {
  code: string;
  message: string;
  details?: Record<string, Json>;
}

/** What a write would do on the node's view, whose committed prefix is `csn`. */
export interface DryRunReply<Result = Json> extends Pick<
  WriteReply<Result>,
  "outcome" | "result" | "reason"
> {
  changes: { partition: string; key: string; deleted: boolean; value?: Json }[];
  csn: number;
}

/** A committed or rejected write. An inline write has no `procedure`, and its body as `args`. */
export interface LoggedWrite extends Omit<
  WriteReply,
  "durability" | "conflict_scope" | "changed" | "predicted"
> {
  csn: number;
  principal: string;
  site: string;
  accepted_at: string;
  procedure?: string;
  version: number;
  args?: Json;
}

/** The matching writes of the CSNs after `from_csn` through `next`, in commit order. */
export interface LogReply {
  writes: LoggedWrite[];
  from_csn: number;
  /** The following request's `after`. */
  next: number;
  /** The node's CSN. The reader has caught up if `next` equals it. */
  csn: number;
}

/** The retained writes that changed one record, newest first. */
export interface HistoryReply {
  writes: LoggedWrite[];
  /** The following request's `before`. Absent on the last page. */
  next?: number;
  /** Writes at or before this CSN have expired. */
  log_start_csn: number;
}

export interface Problem {
  status: number;
  code: string;
  detail: string;
  field?: string;
  retry_safe: boolean;
  expected_sequence?: number;
  /** With `history_forked`: the last CSN that a restore has kept. */
  fork_csn?: number;
}

export type BatchResult = WriteReply | { error: Problem };

export interface SessionReply {
  session: string;
  next_sequence: number;
  verdict_sequence: number;
  pending_count: number;
  pending: WriteReply[];
}

/** The restrictions, such as recalls, that select a record. `reason` belongs to `name`. */
export interface RecordRestriction {
  name: string;
  reason: string;
  names: string[];
}

export interface RecordReply<Value = Json> {
  key: string;
  value: Value;
  version: number;
  tentative: boolean;
  csn: number;
  /** Set only in a node's reply to a read of one key. */
  restriction?: RecordRestriction;
}

export interface ScanReply<Value = Json> {
  records: RecordReply<Value>[];
  next: string | null;
  csn: number;
}

/** One page of a watch: the next edits of the watcher's copy of the records. */
export interface WatchReply<Value = Json> {
  /** Whether the copy must be emptied first. */
  reset: boolean;
  records: RecordReply<Value>[];
  deleted: string[];
  /** Whether the copy then equals the view. */
  current: boolean;
  next: string;
  csn: number;
}

/** One page of a local copy: the next edits of its committed and its tentative layer. */
export interface CopyReply {
  /** The layers to empty first. */
  reset: "none" | "tentative" | "all";
  /** Each replaces both layers of its key. */
  entries: {
    key: string;
    committed?: { value: Json; version: number };
    tentative?: { deleted: boolean; value?: Json };
  }[];
  /** Whether the copy then equals the node's views. */
  current: boolean;
  next: string;
  csn: number;
}

/** The committed changes of the CSNs after `from_csn` through `to_csn`, to be applied together. */
export interface ChangesReply<Value = Json> {
  from_csn: number;
  /** The following request's `after`. */
  to_csn: number;
  changes: { partition: string; key: string; version: number; deleted: boolean; value?: Value }[];
}
