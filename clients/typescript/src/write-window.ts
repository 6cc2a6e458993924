import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Notifier } from "./concurrency.js";
import { RefusedError } from "./errors.js";
import { formatJson } from "./json.js";
import type { Outbox } from "./outbox.js";
import type { PendingWrite } from "./pending-write.js";
import type { BatchResult, Problem, WriteReply } from "./protocol.js";

/** In UTF-16 code units, each of which takes at most 3 bytes. */
const MAX_BATCH_LENGTH = 512 << 10;

/** Returns whether sending the same write again cannot succeed. */
export function isAboutContent(problem: Problem): boolean {
  return [400, 403, 413].includes(problem.status);
}

/**
 * What a session sends next, and what the nodes' answers mean for its writes. It does no network I/O.
 *
 * A refused write is replaced by a `noop`, so that later ones leave no gap. If an earlier attempt
 * may have been accepted, the two compete for the sequence. Sending the `noop` again after the
 * verdict shows which one won: the store answers `sequence_reused` if it lost.
 */
export class WriteWindow {
  /** Notified when there may be writes to send. */
  readonly sendable = new Notifier();
  #nextSequenceToSend = 1;

  constructor(
    readonly outbox: Outbox,
    private readonly callbacks: CallbackDispatcher,
  ) {}

  /** Reports the certain refusals in the outbox that were not reported yet. */
  reportCertainRefusals(): void {
    for (const [sequence, refusal] of this.outbox.refusals) {
      const write = this.outbox.writes.get(sequence);
      if (write && refusal.certain) {
        this.#reportRefusal(write, refusal.problem);
      }
    }
  }

  /** Returns the next writes to send, possibly none. */
  takeBatch(maxCount: number): PendingWrite[] {
    const batch: PendingWrite[] = [];
    let sequence = Math.max(this.#nextSequenceToSend, this.outbox.finishedSequence + 1);
    for (let batchLength = 0; batch.length < maxCount; sequence++) {
      const write = this.outbox.writes.get(sequence);
      batchLength += write ? this.formatWrite(write).length : 0;
      if (!write || (batchLength > MAX_BATCH_LENGTH && batch.length > 0)) {
        break;
      }
      batch.push(write);
    }
    this.#nextSequenceToSend = sequence;
    return batch;
  }

  formatWrite(write: PendingWrite): string {
    return this.outbox.refusals.has(write.sequence) ? write.formatNoop() : write.text;
  }

  resendFrom(sequence: number): void {
    this.#nextSequenceToSend = Math.min(this.#nextSequenceToSend, sequence);
    this.sendable.notify();
  }

  /** Notes that a node may hold `batch` without having said so. */
  markPossiblyAccepted(batch: PendingWrite[]): void {
    batch.forEach((write) => (write.possiblyAccepted = true));
  }

  /** Returns the problem that stops the session for now, or undefined if it can go on at once. */
  async applyResults(batch: PendingWrite[], results: BatchResult[]): Promise<Problem | undefined> {
    for (const [index, result] of results.entries()) {
      const write = batch[index];
      if (!write || write.resolved) {
        continue;
      }
      if (!("error" in result)) {
        this.#applyAcknowledgement(write, result);
        continue;
      }
      // The node refuses the rest of the batch too, unless its outcome is unknown.
      if (result.error.code === "outcome_unknown") {
        this.markPossiblyAccepted(batch);
      }
      this.resendFrom(write.sequence + 1);
      return (await this.#applyProblem(write, result.error)) ? undefined : result.error;
    }
    return undefined;
  }

  /**
   * Takes a prediction or verdict that was not the answer to sending the write. Returns false for a
   * prediction that overtook the acknowledgement, and so cannot be attributed to the write yet.
   */
  applyStatus(status: WriteReply): boolean {
    const write = this.outbox.writes.get(status.sequence);
    if (!write || write.resolved) {
      return true;
    }
    if (status.status === "tentative") {
      if (write.acknowledged) {
        this.#updatePrediction(write, status);
      }
      return write.acknowledged;
    }
    write.verdict = status;
    if (this.#hasUncertainRefusal(write)) {
      this.resendFrom(write.sequence);
    } else if (write.acknowledged) {
      this.#resolveWrite(write);
    }
    return true;
  }

  applyExpiry(sequence: number, problem: Problem): void {
    const write = this.outbox.writes.get(sequence);
    if (write && !write.resolved) {
      this.#reportRefusal(write, problem);
      this.#resolveWrite(write);
    }
  }

  /** Returns the last unfinished sequence that a node has acknowledged, or 0. */
  getLastAcknowledgedSequence(): number {
    const { writes, finishedSequence } = this.outbox;
    for (let sequence = this.#nextSequenceToSend - 1; sequence > finishedSequence; sequence--) {
      if (writes.get(sequence)?.acknowledged) {
        return sequence;
      }
    }
    return 0;
  }

  isResolved(sequence: number): boolean {
    return this.outbox.writes.get(sequence)?.resolved ?? true;
  }

  #applyAcknowledgement(write: PendingWrite, reply: WriteReply): void {
    write.acknowledged = write.possiblyAccepted = true;
    const refusal = this.outbox.refusals.get(write.sequence);
    if (!refusal) {
      write.acknowledgementResult.resolve(reply);
    }
    if (reply.status !== "tentative") {
      write.verdict = reply;
      if (refusal) {
        this.#reportRefusal(write, refusal.problem);
      }
      this.#resolveWrite(write);
    } else if (!this.#hasUncertainRefusal(write)) {
      this.#updatePrediction(write, reply);
      if (write.verdict) {
        this.#resolveWrite(write);
      }
    }
  }

  /** Returns whether the problem was dealt with. */
  async #applyProblem(write: PendingWrite, problem: Problem): Promise<boolean> {
    if (problem.code === "sequence_reused" && this.#hasUncertainRefusal(write)) {
      write.acknowledged = true;
      if (write.verdict) {
        this.#resolveWrite(write);
      }
      return true;
    }
    if (problem.code === "expired") {
      this.applyExpiry(write.sequence, problem);
      return true;
    }
    if (problem.code === "sequence_reused") {
      // Another client took the sequence, so there is no gap to fill.
      await this.#storeRefusal(write, problem, true);
      this.#resolveWrite(write);
      return true;
    }
    this.resendFrom(write.sequence);
    const expectedSequence = problem.expected_sequence;
    if (problem.code === "sequence_gap" && expectedSequence !== undefined) {
      this.resendFrom(expectedSequence);
      // A node that lacks finished writes is behind, and catches up by itself.
      return expectedSequence > this.outbox.finishedSequence && expectedSequence < write.sequence;
    }
    if (!this.outbox.refusals.has(write.sequence) && isAboutContent(problem)) {
      await this.#storeRefusal(write, problem, !write.possiblyAccepted);
      return true;
    }
    return false;
  }

  /** The refusal is durable before the `noop` is sent, which a restart must send again. */
  async #storeRefusal(write: PendingWrite, problem: Problem, certain: boolean): Promise<void> {
    await this.outbox.addRefusal(write.sequence, { problem, certain });
    this.reportCertainRefusals();
  }

  #hasUncertainRefusal(write: PendingWrite): boolean {
    return this.outbox.refusals.get(write.sequence)?.certain === false;
  }

  #resolveWrite(write: PendingWrite): void {
    write.resolved = true;
    this.callbacks.deliverVerdicts();
  }

  #reportRefusal(write: PendingWrite, problem: Problem): void {
    if (!write.finalProblem) {
      write.finalProblem = problem;
      write.rejectPromises(new RefusedError(problem));
      this.callbacks.queueEvent((listener) => listener.onRefusal?.(write.body, problem));
    }
  }

  #updatePrediction(write: PendingWrite, prediction: WriteReply): void {
    if (this.outbox.refusals.has(write.sequence)) {
      return;
    }
    const previous = write.prediction;
    write.prediction = prediction;
    // A node writes equal values as equal text.
    const formatOutcome = (reply: WriteReply) => formatJson([reply.outcome, reply.result]);
    if (previous && formatOutcome(previous) !== formatOutcome(prediction)) {
      this.callbacks.queueEvent((listener) =>
        listener.onPredictionChanged?.(write.body, prediction),
      );
    }
  }
}
