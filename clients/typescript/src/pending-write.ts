import { createDeferred } from "./concurrency.js";
import { formatJson, parseJson, type Json } from "./json.js";
import type { Problem, WriteBody, WriteReply } from "./protocol.js";

/**
 * A write that is in the outbox. Both promises reject with `RefusedError` if it is refused, and with
 * `UnavailableError` if the session is closed first. Neither needs to be awaited.
 */
export interface SubmittedWrite<Result = Json> {
  readonly sequence: number;
  readonly body: Readonly<WriteBody>;
  /** Resolves when the site holds the write durably, with its prediction or verdict. */
  readonly acknowledgement: Promise<WriteReply<Result>>;
  readonly verdict: Promise<WriteReply<Result>>;
}

/** The volatile state of a write in the outbox. */
export class PendingWrite {
  readonly body: WriteBody;
  readonly sequence: number;
  readonly handle: SubmittedWrite;
  readonly acknowledgementResult = createDeferred<WriteReply>();
  readonly verdictResult = createDeferred<WriteReply>();
  /** Whether a node has confirmed that this sequence is this write's, or its `noop`'s. */
  acknowledged = false;
  /** Whether nothing more is needed from the store. */
  resolved = false;
  prediction: WriteReply | undefined;
  verdict: WriteReply | undefined;
  /** Set once it is known that the write ends with `onRefusal`. */
  finalProblem: Problem | undefined;

  /** `possiblyAccepted` says whether some node may hold the write as it was submitted. */
  constructor(
    readonly text: string,
    public possiblyAccepted: boolean,
  ) {
    this.body = parseJson<WriteBody>(text);
    this.sequence = this.body.sequence;
    this.handle = {
      sequence: this.sequence,
      body: this.body,
      acknowledgement: this.acknowledgementResult.promise,
      verdict: this.verdictResult.promise,
    };
  }

  formatNoop(): string {
    const { session, sequence } = this.body;
    return formatJson({ session, sequence, procedure: "noop", args: {} });
  }

  rejectPromises(error: Error): void {
    this.acknowledgementResult.reject(error);
    this.verdictResult.reject(error);
  }
}
