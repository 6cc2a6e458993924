import type { Problem, WriteBody, WriteReply } from "./protocol.js";

/** A write of any principal in the outbox. */
export interface OutboxEntry {
  principal: string;
  write: Readonly<WriteBody>;
  /** Set if a node refuses this write, which another node may hold. Later writes wait for it. */
  blockingProblem?: Problem;
  /** Whether a site has accepted it, so that it no longer waits for this device. */
  acknowledged: boolean;
}

/**
 * Receives the events of a session, one at a time; a returned promise is awaited.
 *
 * Each write ends with `onVerdict`, `onRefusal` or `onOutcomeUnknown`. It leaves the outbox only after
 * that call has completed, so the call can be repeated after a restart, but is never missed. If the
 * call throws, `onError` gets the exception and the call is repeated; later outcomes wait for it.
 */
export interface SessionListener {
  /** The write was committed or rejected. Only a blocked write's verdict is out of sequence order. */
  onVerdict(write: WriteBody, verdict: WriteReply): unknown;
  /** The write was invalid or forbidden, and had no effect. */
  onRefusal?(write: WriteBody, problem: Problem): unknown;
  /**
   * The write may have taken effect: its verdict has expired, or it was abandoned. Without this
   * method, `onError` gets an `OutcomeUnknownError`.
   */
  onOutcomeUnknown?(write: WriteBody, problem: Problem): unknown;
  /** A pending write's outcome or result now differs from what was last reported. */
  onPredictionChanged?(write: WriteBody, prediction: WriteReply): unknown;
  /** Sending or a callback failed, for example on an expired token. The writes are kept. */
  onError?(error: Error): unknown;
}
