export {
  OxbowClient,
  type LogOptions,
  type LookUpOptions,
  type ScanOptions,
  type WatchOptions,
} from "./client.js";
export { CopyTooLargeError } from "./copy-state.js";
export {
  OutboxInUseError,
  OutcomeUnknownError,
  OxbowError,
  PersistenceDeniedError,
  RefusedError,
  UnavailableError,
} from "./errors.js";
export type {
  FleetChangesReply,
  FleetQuery,
  FleetReader,
  FleetRecord,
  FleetReply,
  IndexRange,
} from "./fleet-reader.js";
export * from "./freight.js";
export { IndexedDbStore } from "./indexed-db-store.js";
export { Decimal, formatJson, parseJson, type Integer, type Json } from "./json.js";
export type { CopyOptions, LocalCopy, LocalRead, LocalScanOptions } from "./local-copy.js";
export type { ClientOptions } from "./node-pool.js";
export type * from "./outbox-store.js";
export type { SubmittedWrite } from "./pending-write.js";
export type * from "./protocol.js";
export type { WatchUpdate } from "./record-watch.js";
export type { OutboxEntry, Session, SessionListener } from "./session.js";
export type * from "./exceptions.js";
