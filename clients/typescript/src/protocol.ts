// The JSON documents of the HTTP API, with the field names that they have on the wire.
import type { Json } from "./json.js";

export type View = "tentative" | "committed" | "latest";

/** A call of a stored procedure. `Result` is the type of what it grants. */
export interface ProcedureCall<Result = Json> {
  procedure: string;
  args: object;
  /** Earlier sequences. If one is rejected or refused, this one fails with `dependency_rejected`. */
  requires?: number[];
  /** `"reject"` makes a predicted conflict final. */
  on_predicted_conflict?: "submit" | "reject";
  /** `2` keeps the write unacknowledged until two of the site's disks can hold it. */
  min_copies?: 1 | 2;
  /** Orders the write after every write that the client has read. */
  writes_follow_reads?: boolean;
  /** Never set: it only carries `Result` to the type of the reply. */
  readonly resultType?: Result;
}

/** The fields that order a write. They are outside its content, and may differ between sends. */
export const ORDERING_FIELDS = ["first", "previous", "skip", "acknowledged_sequence"];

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
  csn?: number;
  result?: Result;
  reason?: { code: string; message: string; details?: Record<string, Json> };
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

export interface RecordReply<Value = Json> {
  key: string;
  value: Value;
  version: number;
  tentative: boolean;
  csn: number;
}

export interface ScanReply<Value = Json> {
  records: RecordReply<Value>[];
  next: string | null;
  csn: number;
}
