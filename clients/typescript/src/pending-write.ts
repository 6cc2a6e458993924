import { createDeferred } from "./concurrency.js";
import { OutcomeUnknownError, RefusedError } from "./errors.js";
import { formatJson, parseJson, type Json } from "./json.js";
import type { Refusal } from "./outbox-state.js";
import { compareVerdict } from "./predictions.js";
import {
  ORDERING_FIELDS,
  type Prediction,
  type Problem,
  type WriteBody,
  type WriteReply,
} from "./protocol.js";
import { isSameDestination, isSameSite, type Destination } from "./request.js";

/** The `field` of a 403 that arose while the write ran, and so may depend on records. */
const RECORDS_FIELD = "records";
/** A lower `resend_age_ms` is omitted, since release 0.6.0 refuses that field. */
const MIN_RESEND_AGE_MILLIS = 3_600_000;

/**
 * A write that is in the outbox. Both promises reject with `RefusedError` if it is refused, with
 * `OutcomeUnknownError` if its verdict has expired, and with `UnavailableError` if the session is
 * closed first. Neither needs to be awaited.
 */
export interface SubmittedWrite<Result = Json> {
  /** The server session. With `sequence`, it is the write's id. */
  readonly session: string;
  readonly sequence: number;
  readonly body: Readonly<WriteBody>;
  /** Resolves when the site holds the write durably, with its prediction or verdict. */
  readonly acknowledgement: Promise<WriteReply<Result>>;
  readonly verdict: Promise<WriteReply<Result>>;
}

/** How a write ends. */
export type Outcome =
  { kind: "verdict"; verdict: WriteReply } | { kind: "refusal" | "unknown"; problem: Problem };

/** A write in the outbox, with its volatile state. */
export class PendingWrite {
  readonly body: WriteBody;
  readonly session: string;
  readonly sequence: number;
  readonly handle: SubmittedWrite;
  readonly acknowledgementResult = createDeferred<WriteReply>();
  readonly verdictResult = createDeferred<WriteReply>();
  /** Whether a node has confirmed that this id is this write's. */
  acknowledged = false;
  /** Whether some node may hold the write, whatever the nodes answer from now on. */
  possiblyAccepted = false;
  /** Whether a node has answered that the id has a verdict, which that node cannot fetch. */
  decided = false;
  /** Where the write was sent without an answer, each with a validation scope. */
  unanswered: readonly (Destination & { submitsOnRefusal: boolean })[] = [];
  /** Whether the write was read from the outbox, so that a copy of that may have sent it. */
  isResumed = false;
  /** Those of its first acknowledgement, which every later send carries. They are stored. */
  observations: string | undefined;
  /** That of its first acknowledgement, if the application was told one. It is stored. */
  firstPrediction: Prediction | undefined;
  /** The wall clock at its submission, unless an earlier release stored it. It is stored. */
  submittedAtMillis: number | undefined;
  /** The credential id of the token that submitted it, likewise. */
  submitterId: string | undefined;
  /** Whether this opening has sent it with another token than the one that submitted it. */
  wasSentWithAnotherToken = false;
  /** Whether the outbox has failed to store a binding conflict of it. */
  hasConflictStorageFailed = false;
  /** The value of `performance.now()` at its submission, unless it is resumed. */
  monotonicSubmissionMillis: number | undefined;
  prediction: WriteReply | undefined;
  /** The refusal because of which it is sent with `"on_refusal": "submit"`. */
  submittedRefusal: Problem | undefined;
  /** Whether its last refusal was of such an attempt. */
  wasSubmissionRefused = false;
  /** The verdict of this id. It becomes the outcome once the id is known to be this write's. */
  verdict: WriteReply | undefined;
  /** Whether the last batch carried a `noop` with this id. Only a migrated outbox sends one. */
  sentAsNoop = false;
  outcome: Outcome | undefined;
  /** Whether the listener has handled `outcome`. */
  delivered = false;

  /** `key` is its position in the store. `text` is its JSON, which never changes. */
  constructor(
    readonly key: number,
    readonly text: string,
  ) {
    this.body = parseJson<WriteBody>(text);
    this.session = this.body.session;
    this.sequence = this.body.sequence;
    this.handle = {
      session: this.session,
      sequence: this.sequence,
      body: this.body,
      acknowledgement: this.acknowledgementResult.promise,
      verdict: this.verdictResult.promise,
    };
  }

  static parseRecord(record: string): PendingWrite {
    const textIndex = record.indexOf("{");
    if (textIndex > 0) {
      const [key, observations, prediction, submittedAt, submitterId] = record
        .slice(0, textIndex)
        .split(" ");
      const write = new PendingWrite(Number(key), record.slice(textIndex));
      write.observations = observations ? decodeURIComponent(observations) : undefined;
      write.firstPrediction = prediction
        ? parseJson<Prediction>(decodeURIComponent(prediction))
        : undefined;
      write.submittedAtMillis = submittedAt ? Number(submittedAt) : undefined;
      write.submitterId = submitterId ? decodeURIComponent(submitterId) : undefined;
      return write;
    }
    // Format version 1 used the sequence as key, and stored a field that is now added at each send.
    const { acknowledged_sequence: _, ...body } = parseJson<Record<string, Json>>(record);
    return new PendingWrite(Number(body.sequence), formatJson(body));
  }

  formatRecord(): string {
    const prediction = this.firstPrediction ? formatJson(this.firstPrediction) : "";
    const fields = [
      this.key,
      this.observations ?? "",
      prediction,
      this.submittedAtMillis ?? "",
      this.submitterId ?? "",
    ];
    return fields.map(encodeURIComponent).join(" ") + this.text;
  }

  /**
   * Returns the time since the submission, if that is long and a copy may exist. The wall clock can be
   * set back, and the monotonic one stops while a device sleeps, so the age is the larger of the two.
   * Too large an age can defer the write, but too small a one can show it twice.
   */
  findResendAgeMillis(): number | undefined {
    let ageMillis = Date.now() - (this.submittedAtMillis ?? Infinity);
    if (this.monotonicSubmissionMillis !== undefined) {
      const elapsedMillis = Math.floor(performance.now() - this.monotonicSubmissionMillis);
      ageMillis = Math.max(ageMillis, elapsedMillis);
    }
    const mayHaveCopy = this.isResumed || this.acknowledged || this.mayBeHeld();
    return mayHaveCopy && ageMillis >= MIN_RESEND_AGE_MILLIS ? ageMillis : undefined;
  }

  /** Returns whether `field` may be the application's misspelling, in a call that no node holds. */
  setsUnknownOption(field: string): boolean {
    return field in this.body && !ORDERING_FIELDS.includes(field) && !this.mayBeHeld();
  }

  /** Returns whether the write may take effect even if this outbox never sends it again. */
  mayBeHeld(): boolean {
    return this.possiblyAccepted || this.unanswered.length > 0 || this.verdict !== undefined;
  }

  addUnanswered(destination: Destination): void {
    if (destination.scope === undefined) {
      this.possiblyAccepted = true;
    } else {
      const submitsOnRefusal = this.submittedRefusal !== undefined;
      this.unanswered = [
        ...this.#listOtherAttempts(destination),
        { ...destination, submitsOnRefusal },
      ];
    }
  }

  /**
   * A refusal answers for all like attempts with its destination, unless it depends on records or on
   * a size limit.
   */
  recordRefusal(problem: Problem, destination: Destination | undefined): void {
    if (problem.field !== RECORDS_FIELD && problem.code !== "too_large") {
      this.unanswered = this.#listOtherAttempts(destination);
    }
    this.wasSubmissionRefused = this.submittedRefusal !== undefined;
    this.submittedRefusal = undefined;
  }

  /** Returns the unanswered attempts that differ from the current one, sent to `destination`. */
  #listOtherAttempts(destination: Destination | undefined) {
    const submitsOnRefusal = this.submittedRefusal !== undefined;
    return this.unanswered.filter(
      (other) =>
        other.submitsOnRefusal !== submitsOnRefusal || !isSameDestination(other, destination),
    );
  }

  /** Returns whether a node has acknowledged it, in this opening or an earlier one. */
  wasEverAcknowledged(): boolean {
    return this.acknowledged || this.observations !== undefined;
  }

  /**
   * Returns false for an acknowledged write whose resend neither binds a conflict nor follows reads.
   * The tokens may be too long to merge until a node has such writes again.
   */
  needsSessionTokens(): boolean {
    const { on_predicted_conflict, writes_follow_reads } = this.body;
    return !this.observations || on_predicted_conflict === "reject" || writes_follow_reads === true;
  }

  /** Returns whether an unanswered attempt went to another site than `destination`. */
  wasSentToAnotherSite(destination: Destination | undefined): boolean {
    const scope = destination?.scope;
    return scope !== undefined && this.unanswered.some((other) => !isSameSite(other.scope!, scope));
  }

  /** Returns whether no copy of it can exist yet. */
  isFirstAttempt(): boolean {
    return !this.isResumed && !this.mayBeHeld();
  }

  /** The first outcome counts. */
  setOutcome(outcome: Outcome): void {
    this.outcome ??=
      outcome.kind === "verdict"
        ? { ...outcome, verdict: compareVerdict(outcome.verdict, this.firstPrediction) }
        : outcome;
    if (this.outcome.kind === "refusal") {
      this.rejectPromises(new RefusedError(this.outcome.problem));
    } else if (this.outcome.kind === "unknown") {
      this.rejectPromises(new OutcomeUnknownError(this.body, this.outcome.problem));
    }
  }

  applyRefusal(refusal: Refusal | undefined): void {
    if (refusal?.problem && !this.outcome) {
      const kind = refusal.kind === "abandoned" ? "unknown" : "refusal";
      this.setOutcome({ kind, problem: refusal.problem });
    }
  }

  rejectPromises(error: Error): void {
    this.acknowledgementResult.reject(error);
    this.verdictResult.reject(error);
  }
}

/** Returns one JSON object with the members of both. `secondText` must have a member. */
export function joinObjects(firstText: string, secondText: string): string {
  return firstText === "{}" ? secondText : `${firstText.slice(0, -1)},${secondText.slice(1)}`;
}
