import { Notifier, sleep } from "./concurrency.js";
import type { Outbox } from "./outbox.js";
import type { SessionListener } from "./session.js";

const FINISH_RETRY_MILLIS = 1000;

type ListenerCall = (listener: SessionListener) => unknown;

/** Calls the listener, one event at a time, in a loop of its own so that it never delays a write. */
export class CallbackDispatcher {
  readonly #work = new Notifier();
  readonly #events: ListenerCall[] = [];
  #latestError: Error | undefined;
  #deliveredSequence: number;

  constructor(
    private readonly listener: SessionListener,
    private readonly outbox: Outbox,
    private readonly signal: AbortSignal,
  ) {
    this.#deliveredSequence = outbox.finishedSequence;
  }

  queueEvent(event: ListenerCall): void {
    this.#events.push(event);
    this.#work.notify();
  }

  /** Replaces an error that was not delivered yet. */
  reportError(error: unknown): void {
    this.#latestError = error instanceof Error ? error : new Error(String(error));
    this.#work.notify();
  }

  deliverVerdicts(): void {
    this.#work.notify();
  }

  /** Runs until `signal` aborts. Calls `onFinished` after writes have left the outbox. */
  async runCallbacks(onFinished: () => void): Promise<void> {
    while (!this.signal.aborted) {
      await this.#work.wait(this.signal);
      await this.#deliverOutcomes();
      if (this.#deliveredSequence > this.outbox.finishedSequence && !this.signal.aborted) {
        try {
          await this.outbox.finishWrites(this.#deliveredSequence);
          onFinished();
        } catch (error) {
          this.reportError(error);
          await sleep(this.signal, FINISH_RETRY_MILLIS);
        }
      }
    }
  }

  async #deliverOutcomes(): Promise<void> {
    while (!this.signal.aborted) {
      const write = this.outbox.writes.get(this.#deliveredSequence + 1);
      // A resolved write's refusal is already queued, and so is delivered before it is finished.
      const resolved = write?.resolved;
      await this.#deliverEvents();
      if (!resolved) {
        return;
      }
      const { body, verdict } = write;
      if (verdict && !write.finalProblem) {
        await this.#callListener((listener) => listener.onVerdict(body, verdict));
        write.acknowledgementResult.resolve(verdict);
        write.verdictResult.resolve(verdict);
      }
      this.#deliveredSequence++;
    }
  }

  async #deliverEvents(): Promise<void> {
    const error = this.#latestError;
    this.#latestError = undefined;
    if (error) {
      this.#events.push((listener) =>
        listener.onError
          ? listener.onError(error)
          : console.warn(`Oxbow session will retry: ${error.message}`),
      );
    }
    for (const event of this.#events.splice(0)) {
      await this.#callListener(event);
    }
  }

  async #callListener(event: ListenerCall): Promise<void> {
    try {
      if (!this.signal.aborted) {
        await event(this.listener);
      }
    } catch (error) {
      console.error("a SessionListener threw an exception", error);
    }
  }
}
