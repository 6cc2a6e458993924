import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Notifier } from "./concurrency.js";
import type { Credential } from "./credential.js";
import { RefusedError } from "./errors.js";
import { formatJson } from "./json.js";
import { findChain, type ChainState, type Refusal } from "./outbox-state.js";
import { joinObjects, type Outcome, type PendingWrite } from "./pending-write.js";
import { deferPrediction, findPrediction, hasChoice, haveSameOutcome } from "./predictions.js";
import type { BatchResult, Problem, WriteReply } from "./protocol.js";
import type { Destination } from "./request.js";
import { OPTIONAL_FIELDS, formatWrite } from "./write-format.js";
import type { WriteQueue } from "./write-queue.js";

const MAX_BATCH_WRITES = 1000;
/** Every write needs these fields, so a node that refuses one is treated as failed. */
const LINK_FIELDS = ["session", "first", "previous", "skip"];
/** The fields of a call that all supported releases read alike. A new field is never added. */
const STABLE_CALL_FIELD =
  /^(sequence|procedure|version|args|requires|on_predicted_conflict|min_copies|writes_follow_reads|writes)\b/;

/** Why the rest of a batch was not accepted. */
export interface BatchFailure {
  write: PendingWrite;
  problem: Problem;
  /**
   * `resend`: the next batch can go at once. `retry`: the node has failed. `unconfirmed_refusal`:
   * the node refuses a write that another may hold. `unsupported`: the write needs a node of a newer
   * release.
   */
  action: "resend" | "retry" | "unconfirmed_refusal" | "unsupported";
}

/** What the attempts of a batch say about its answer. */
export interface BatchDelivery {
  answeringDestination: Destination | undefined;
  isOnlyCopy: boolean;
}

/** Returns whether sending the same write to the same node again cannot succeed. */
export function isAboutContent(problem: Problem): boolean {
  return [400, 403, 413].includes(problem.status) && !LINK_FIELDS.includes(problem.field ?? "");
}

/**
 * What one chain of writes sends next, and what the nodes' answers mean for it. It does no network
 * I/O.
 *
 * Later writes skip a refused write only if no node can hold it. If one can, or if the write has
 * waited in the outbox, it is sent again with `"on_refusal": "submit"`: the commit group then decides
 * its id once, and lists a rejection for the supervisor. A write that another site has or may have
 * accepted blocks the chain until it is accepted, gets its verdict, or is abandoned.
 */
export class WriteWindow {
  /** Notified when there may be writes to send. */
  readonly sendable = new Notifier();
  /** Notified when a write was added or acknowledged, or got its outcome. */
  readonly changes = new Notifier();
  /** The optional fields that the last batch lacks. */
  #omittedFields: ReadonlySet<string> = new Set();
  /** The writes that the last batch sends as first attempts. */
  #firstAttempts = new Set<PendingWrite>();
  #nextSequenceToSend: number;
  /** Every earlier write has its outcome. */
  #oldestOpenSequence: number;
  #lastGapSequence = 0;
  #reportedBlockSequence = 0;
  /** The writes through this sequence have waited in the outbox, so no user awaits their refusal. */
  #delayedSequence = 0;

  constructor(
    readonly queue: WriteQueue,
    private readonly firstSequence: number,
    private readonly callbacks: CallbackDispatcher,
    private readonly unsupportedFields: Set<string>,
  ) {
    this.#nextSequenceToSend = this.#oldestOpenSequence = this.chain!.finishedSequence + 1;
  }

  /** Undefined once the chain's last write has left the outbox, and no other can follow. */
  get chain(): ChainState | undefined {
    return findChain(this.queue.state, this.firstSequence);
  }

  /** Yields the writes without an outcome, from `fromSequence` on. */
  *listOpenWrites(fromSequence = 0): Generator<PendingWrite, undefined> {
    const lastSequence = this.chain?.lastSequence ?? 0;
    for (
      let sequence = Math.max(fromSequence, this.#oldestOpenSequence);
      sequence <= lastSequence;
      sequence++
    ) {
      const write = this.queue.writes.get(sequence);
      if (write && !write.outcome) {
        yield write;
      } else if (sequence === this.#oldestOpenSequence) {
        this.#oldestOpenSequence++;
      }
    }
  }

  findOldestOpenWrite(): PendingWrite | undefined {
    return this.listOpenWrites().next().value;
  }

  /** Returns the last write that a node has acknowledged, and that has no outcome. */
  findLastAcknowledgedWrite(): PendingWrite | undefined {
    for (
      let sequence = this.#nextSequenceToSend - 1;
      sequence >= this.#oldestOpenSequence;
      sequence--
    ) {
      const write = this.queue.writes.get(sequence);
      if (write?.acknowledged && !write.outcome) {
        return write;
      }
    }
    return undefined;
  }

  isBlocked(): boolean {
    const { chain } = this;
    return chain !== undefined && this.queue.isBlocked(chain);
  }

  /** Returns the next write to send, if it belongs to another site or to another, unverified token. */
  findForeignWrite(tokenHash: string): PendingWrite | undefined {
    const write = this.listOpenWrites(this.#nextSequenceToSend).next().value;
    return write && this.#isForeign(write, tokenHash) ? write : undefined;
  }

  #isForeign(write: PendingWrite, tokenHash: string): boolean {
    return (
      (this.queue.findUnverifiedHash(write.sequence) ?? tokenHash) !== tokenHash ||
      this.queue.isHeldElsewhere(write)
    );
  }

  /** Returns the next writes to send, with their JSON. Only the first may exceed `maxLength`. */
  takeBatch(
    maxLength: number,
    { tokenHash, credentialId }: Credential,
    hasLongTokens: boolean,
  ): Map<PendingWrite, string> {
    const batch = new Map<PendingWrite, string>();
    let batchLength = 0;
    this.#omittedFields = new Set(this.unsupportedFields);
    this.#firstAttempts = new Set();
    for (const write of this.listOpenWrites(this.#nextSequenceToSend)) {
      const text = this.#formatWrite(write, credentialId);
      batchLength += text.length;
      const [first] = batch.keys();
      const delaysResends =
        hasLongTokens && write.needsSessionTokens() && !first?.needsSessionTokens();
      if (
        (first && (batchLength > maxLength || delaysResends)) ||
        this.#isForeign(write, tokenHash)
      ) {
        break;
      }
      this.#nextSequenceToSend = write.sequence + 1;
      // Every release takes the attempt of a write that asks for a binding conflict.
      const takesAttempt =
        !this.#omittedFields.has("attempt") || write.body.on_predicted_conflict === "reject";
      if (write.isFirstAttempt() && takesAttempt) {
        this.#firstAttempts.add(write);
      }
      if (batch.set(write, text).size === MAX_BATCH_WRITES) {
        break;
      }
    }
    return batch;
  }

  /**
   * Adds the fields of one attempt to `text`, the JSON of a write of the last batch. Only the client
   * knows that no other copy exists, and that the worker no longer awaits the answer.
   */
  formatAttempt(write: PendingWrite, text: string, isFirst: boolean, isDelayed: boolean): string {
    const isListed = (isDelayed || this.#wasDelayed(write)) && this.#isListable(write);
    const fields = {
      attempt: isFirst && this.#firstAttempts.has(write) ? "first" : undefined,
      on_predicted_conflict: isListed ? "list" : undefined,
    };
    return joinObjects(formatJson(fields), text);
  }

  #isListable(write: PendingWrite): boolean {
    return (
      write.body.on_predicted_conflict === undefined &&
      !write.wasEverAcknowledged() &&
      !this.#omittedFields.has("on_predicted_conflict")
    );
  }

  #wasDelayed(write: PendingWrite): boolean {
    return write.isResumed || write.sequence <= this.#delayedSequence;
  }

  /** Must complete before `write` is sent, so that a restart knows that a node may hold it. */
  async recordAttempt({ sequence }: PendingWrite): Promise<void> {
    if (sequence > (this.chain?.attemptedSequence ?? Infinity)) {
      await this.queue.updateChain(sequence, { attemptedSequence: sequence });
    }
  }

  markWritesDelayed(): void {
    this.#delayedSequence = this.chain?.lastSequence ?? 0;
  }

  /** Returns whether `write` is sent again, for the commit group to decide it. */
  submitDespiteRefusal(
    write: PendingWrite,
    problem: Problem,
    destination: Destination | undefined,
  ): boolean {
    const isSubmitted =
      !write.wasSubmissionRefused &&
      isAboutContent(problem) &&
      problem.code !== "too_large" &&
      (!write.acknowledged || write.observations !== undefined) &&
      !write.wasSentToAnotherSite(destination);
    write.submittedRefusal = isSubmitted ? problem : undefined;
    return isSubmitted;
  }

  resendFrom(sequence: number): void {
    this.#nextSequenceToSend = Math.min(this.#nextSequenceToSend, sequence);
    this.sendable.notify();
  }

  /** Takes the results of `batch`, up to the first error. */
  async applyResults(
    batch: PendingWrite[],
    results: BatchResult[],
    { answeringDestination, isOnlyCopy }: BatchDelivery,
  ): Promise<BatchFailure | undefined> {
    const conflicts: PendingWrite[] = [];
    let hasUnconfirmedPrediction = false;
    for (const [index, result] of results.entries()) {
      const write = batch[index]!;
      write.possiblyAccepted ||= !("error" in result) || result.error.code === "outcome_unknown";
      if (!("error" in result) && this.#firstAttempts.has(write)) {
        const isBinding =
          isPredictedConflict(result) && write.body.on_predicted_conflict !== "submit";
        // The node may have taken its copy for the only one.
        hasUnconfirmedPrediction ||= !isOnlyCopy && (isBinding || hasChoice(result));
        if (isOnlyCopy && isBinding) {
          conflicts.push(write);
        }
      } else if (!("error" in result) && this.#isConfirmedConflict(write, result)) {
        conflicts.push(write);
      }
    }
    if (hasUnconfirmedPrediction) {
      // The node then confirms or withholds each prediction, and logs what the application is told,
      // on which the listing of the verdict depends.
      this.resendFrom(batch[0]!.sequence);
      return undefined;
    }
    if (conflicts.length > 0 && !(await this.#storeBindingConflicts(conflicts))) {
      this.markWritesDelayed();
      this.resendFrom(batch[0]!.sequence);
      return undefined;
    }
    await this.#keepAcknowledgements(batch, results);
    let failure: [PendingWrite, Problem] | undefined;
    for (const [index, result] of results.entries()) {
      const write = batch[index]!;
      if ("error" in result && result.error.code === "expired") {
        this.setOutcome(write, { kind: "unknown", problem: result.error });
      } else if ("error" in result && isVerdictUnreachable(result.error)) {
        this.#skipDecidedWrites(write, result.error.expected_sequence!);
      } else if ("error" in result) {
        failure ??= [write, result.error];
      } else if (write.sentAsNoop && !write.outcome) {
        failure ??= [write, this.#findNoopRefusal(write)!];
      } else if (!failure) {
        this.#applyAcknowledgement(write, result);
      }
    }
    const blockedSequence = this.chain?.block?.sequence ?? Infinity;
    if (blockedSequence < (failure?.[0].sequence ?? batch.at(-1)!.sequence + 1)) {
      await this.queue.updateChain(this.firstSequence, { block: undefined });
    }
    if (!failure) {
      return undefined;
    }
    const [write, answer] = failure;
    // A node of release 0.6.0 refuses the field itself.
    const isOlderNode = answer.field === "on_refusal";
    const problem = (isOlderNode && write.submittedRefusal) || answer;
    this.resendFrom(write.sequence);
    const action = write.outcome
      ? "resend"
      : await this.#applyProblem(write, problem, answeringDestination, isOlderNode);
    return { write, problem, action };
  }

  /** Takes a node's answer that it lacks `write`. A size limit or a 403 for its records must not hold up the later writes. */
  async applyAbsence(write: PendingWrite): Promise<void> {
    const problem = this.queue.findBlockingProblem(write.sequence);
    if (
      (problem?.code === "too_large" || problem?.field === "records") &&
      !write.wasEverAcknowledged() &&
      write.sequence < this.chain!.lastSequence
    ) {
      await this.refuseWrite(write, "abandoned", problem);
    }
  }

  /** Keeps `write` and its successors pending. New writes then start a chain of their own. */
  async blockChain({ sequence }: PendingWrite, problem: Problem): Promise<void> {
    if (this.chain?.block?.sequence !== sequence) {
      await this.queue.updateChain(sequence, { block: { sequence, problem } });
    }
    if (this.#reportedBlockSequence !== sequence) {
      this.#reportedBlockSequence = sequence;
      this.callbacks.queueError(new RefusedError(problem));
    }
    for (const write of this.listOpenWrites()) {
      if (write.verdict) {
        this.applyStatus(write.verdict);
      }
    }
  }

  /**
   * Takes a prediction or verdict that was not the answer to sending the write. Returns false for a
   * prediction that overtook the acknowledgement, and so cannot be attributed to the write yet.
   */
  applyStatus(status: WriteReply): boolean {
    const write = this.queue.writes.get(status.sequence);
    // The original of a copied outbox goes on in an old session, with sequences that the copy has too.
    if (write?.session !== status.session || write.outcome) {
      return true;
    }
    if (status.status === "tentative") {
      if (write.acknowledged) {
        this.#updatePrediction(write, this.#withholdUnboundConflict(write, status));
      }
      return write.acknowledged;
    }
    write.verdict = status;
    if (this.#findNoopRefusal(write)) {
      this.resendFrom(write.sequence);
    } else if (write.acknowledged || (this.chain?.block && !this.#needsListing(write, status))) {
      this.setOutcome(write, { kind: "verdict", verdict: status });
    } else if (write.decided) {
      // Only the answer to sending the write shows that the id is its own.
      this.resendFrom(write.sequence);
    }
    return true;
  }

  /**
   * Returns whether `verdict`, of a write behind a blocked one, must wait for the answer to sending
   * it. Only a resend tells a node that the worker got no answer, so that it lists a rejection or a
   * merge.
   */
  #needsListing(write: PendingWrite, verdict: WriteReply): boolean {
    return (
      write.sequence > this.chain!.block!.sequence &&
      verdict.outcome !== "applied" &&
      write.body.on_predicted_conflict === undefined &&
      !write.wasEverAcknowledged() &&
      !write.decided &&
      !this.queue.isHeldElsewhere(write)
    );
  }

  setOutcome(write: PendingWrite, outcome: Outcome): void {
    write.setOutcome(outcome);
    this.notifyLoops();
  }

  async refuseWrite(write: PendingWrite, kind: Refusal["kind"], problem: Problem): Promise<void> {
    await this.queue.addRefusal(write, { kind, problem });
    this.notifyLoops();
  }

  notifyLoops(): void {
    this.callbacks.deliverOutcomes();
    this.changes.notify();
    this.sendable.notify();
  }

  /**
   * Leaves the session's writes below `endSequence` to the follower. Sending them again would hold
   * up the later writes for as long as the site is cut off.
   */
  #skipDecidedWrites(first: PendingWrite, endSequence: number): void {
    for (const write of this.listOpenWrites(first.sequence)) {
      if (write.decided || write.sequence >= endSequence || write.session !== first.session) {
        break;
      }
      write.decided = true;
      if (this.#nextSequenceToSend >= first.sequence) {
        this.#nextSequenceToSend = Math.max(this.#nextSequenceToSend, write.sequence + 1);
      }
    }
    this.changes.notify();
  }

  /**
   * Returns whether `reply` to a resend is the first answer, with a conflict that the node has
   * confirmed. A node that lacks these fields only predicts it.
   */
  #isConfirmedConflict(write: PendingWrite, reply: WriteReply): boolean {
    return (
      isPredictedConflict(reply) &&
      write.body.on_predicted_conflict === undefined &&
      !write.wasEverAcknowledged() &&
      !this.#omittedFields.has("attempt") &&
      !this.#omittedFields.has("on_predicted_conflict")
    );
  }

  /**
   * Returns false if `writes` must be resent to ask for a listing, because their conflicts are not
   * stored, and so are withheld from the application.
   */
  async #storeBindingConflicts(writes: PendingWrite[]): Promise<boolean> {
    try {
      await this.queue.addBindingConflicts(writes);
      return true;
    } catch (error) {
      this.callbacks.reportError(error);
      writes.forEach((write) => (write.hasConflictStorageFailed = true));
      return writes.every((write) => !this.#isListable(write) || this.#wasDelayed(write));
    }
  }

  /** Precedes the acknowledgements, since the application may act on them and stop. */
  async #keepAcknowledgements(batch: PendingWrite[], results: BatchResult[]): Promise<void> {
    const changed: PendingWrite[] = [];
    for (const [index, result] of results.entries()) {
      const write = batch[index]!;
      if (!("error" in result) && result.observations && !write.observations) {
        write.observations = result.observations;
        write.firstPrediction = findPrediction(
          write.body,
          this.#withholdUnboundConflict(write, result),
        );
        changed.push(write);
      }
    }
    if (changed.length > 0) {
      // After a failure, this opening still sends them.
      await this.queue
        .storeAcknowledgements(changed)
        .catch((error) => this.callbacks.reportError(error));
    }
  }

  /** Returns the JSON of `write` with its ordering fields. */
  #formatWrite(write: PendingWrite, senderId: string | undefined): string {
    const { session, sequence } = write;
    write.sentAsNoop = write.verdict !== undefined && this.#findNoopRefusal(write) !== undefined;
    const text = write.sentAsNoop
      ? formatJson({ session, sequence, procedure: "noop", args: {} })
      : write.text;
    // Without `submitted_with`, a node takes the sender's sites for the only ones with a copy.
    write.wasSentWithAnotherToken ||= write.submitterId !== senderId;
    const onlySenderId = write.wasSentWithAnotherToken ? undefined : senderId;
    return formatWrite(this.queue, this.chain!, write, onlySenderId, this.#omittedFields, text);
  }

  /**
   * In a migrated outbox, a write may compete with a `noop` for its id. Sending the `noop` after the
   * verdict shows which one won: the answer is `sequence_reused` if it lost.
   */
  #findNoopRefusal(write: PendingWrite): Problem | undefined {
    return this.queue.state.noopRefusals?.[write.sequence];
  }

  #applyAcknowledgement(write: PendingWrite, reply: WriteReply): void {
    write.acknowledged = true;
    write.acknowledgementResult.resolve(this.#withholdUnboundConflict(write, reply));
    this.applyStatus(reply);
    if (write.verdict) {
      this.applyStatus(write.verdict);
    }
    this.changes.notify();
  }

  async #applyProblem(
    write: PendingWrite,
    problem: Problem,
    destination: Destination | undefined,
    isOlderNode: boolean,
  ): Promise<BatchFailure["action"]> {
    if (problem.code === "scope_changed") {
      // The pool has taken the new scope from the response.

      return "resend";
    }
    if (problem.code === "predecessor_refused") {
      // As a batch's first failure, this follows a write whose verdict has expired.
      return "resend";
    }
    if (problem === this.#findNoopRefusal(write)) {
      await this.refuseWrite(write, "replaced", problem);
    } else if (problem.code === "sequence_reused") {
      if (write.sentAsNoop) {
        this.setOutcome(write, { kind: "verdict", verdict: write.verdict! });
      } else if (this.#findNoopRefusal(write)) {
        return "unconfirmed_refusal";
      } else {
        await this.refuseWrite(write, "replaced", problem);
      }
    } else if (problem.code === "sequence_gap") {
      this.resendFrom(problem.field === "sequence" ? (problem.expected_sequence ?? 0) : 0);
      // A node that lacks decided writes is behind, and catches up by itself.
      const canFillGap =
        write !== this.findOldestOpenWrite() && write.sequence !== this.#lastGapSequence;
      this.#lastGapSequence = write.sequence;
      return canFillGap ? "resend" : "retry";
    } else if (!isAboutContent(problem)) {
      return "retry";
    } else if (
      problem.code === "invalid" &&
      OPTIONAL_FIELDS.includes(problem.field!) &&
      !(problem.field! in write.body) &&
      !this.#omittedFields.has(problem.field!)
    ) {
      this.unsupportedFields.add(problem.field!);
    } else if (isUnsupportedField(problem) && !write.setsUnknownOption(problem.field!)) {
      return "unsupported";
    } else {
      write.recordRefusal(problem, destination);
      // A site that was excluded from an upgrade lacks the procedures that were registered since. A
      // site lists a forbidden write only as a first attempt, and another site may still take it.
      if (
        write.wasEverAcknowledged() ||
        (write.wasSubmissionRefused &&
          problem.code === "forbidden" &&
          !this.#firstAttempts.has(write)) ||
        (isOlderNode && problem.code === "unknown_procedure") ||
        (write.mayBeHeld() && !followsFromBytes(problem))
      ) {
        return "unconfirmed_refusal";
      }
      if (!this.#wasDelayed(write) || !this.submitDespiteRefusal(write, problem, destination)) {
        await this.refuseWrite(write, "refused", problem);
      }
    }
    return "resend";
  }

  /** The application takes such a write's conflict as final, but another copy may still commit. */
  #withholdUnboundConflict(write: PendingWrite, reply: WriteReply): WriteReply {
    const isUnbound =
      (write.body.on_predicted_conflict === "reject" || write.hasConflictStorageFailed) &&
      isPredictedConflict(reply) &&
      !this.queue.hasBindingConflict(write);
    return isUnbound ? deferPrediction(reply) : reply;
  }

  #updatePrediction(write: PendingWrite, prediction: WriteReply): void {
    if (
      write.body.on_predicted_conflict === "reject" &&
      this.queue.hasBindingConflict(write) &&
      !isPredictedConflict(prediction)
    ) {
      return;
    }
    const previous = write.prediction;
    write.prediction = prediction;
    if (previous && !haveSameOutcome(previous, prediction)) {
      this.callbacks.queueEvent(
        (listener) => listener.onPredictionChanged?.(write.body, prediction),
        this.queue,
      );
    }
  }
}

function isPredictedConflict(result: BatchResult): boolean {
  return !("error" in result) && result.status === "tentative" && result.outcome === "conflict";
}

function isVerdictUnreachable({ code, expected_sequence }: Problem): boolean {
  return code === "outcome_unknown" && expected_sequence !== undefined;
}

/** Returns whether a write's refusal names a field that the node's release may not support. */
function isUnsupportedField({ code, field }: Problem): boolean {
  return code === "invalid" && field !== undefined && !STABLE_CALL_FIELD.test(field);
}

/** Returns whether every node refuses the write at all times, whatever its catalog and settings. */
function followsFromBytes({ code, field = "" }: Problem): boolean {
  return code === "invalid"
    ? field !== "" && !field.startsWith("args") && field !== "procedure"
    : code === "too_large" && field === "args";
}
