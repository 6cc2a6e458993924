import { Backoff, Notifier, sleep } from "./concurrency.js";
import { OutcomeUnknownError } from "./errors.js";
import type { Outbox } from "./outbox.js";
import type { Outcome, PendingWrite } from "./pending-write.js";
import type { SessionListener } from "./session-listener.js";
import type { WriteQueue } from "./write-queue.js";

const MIN_RETRY_MILLIS = 100;
const MAX_RETRY_MILLIS = 30_000;

type ListenerCall = (listener: SessionListener) => unknown;
type ListenerEvent = { call: ListenerCall; queue?: WriteQueue };

/** Calls the listener, one event at a time, in a loop of its own so that it never delays a write. */
export class CallbackDispatcher {
  readonly #work = new Notifier();
  #events: ListenerEvent[] = [];
  #latestError: Error | undefined;

  constructor(
    private readonly listener: SessionListener,
    private readonly outbox: Outbox,
    private readonly signal: AbortSignal,
  ) {}

  /** `call` is not repeated if it throws. With `queue`, it waits for that principal's token. */
  queueEvent(call: ListenerCall, queue?: WriteQueue): void {
    this.#events.push({ call, queue });
    this.#work.notify();
  }

  queueError(error: Error): void {
    this.queueEvent(() => this.#callOnError(error));
  }

  /** Replaces an error that was reported this way and was not delivered yet. */
  reportError(error: unknown): void {
    this.#latestError = convertToError(error);
    this.#work.notify();
  }

  deliverOutcomes(): void {
    this.#work.notify();
  }

  /** Runs until `signal` aborts. Calls `onFinished` after writes may have left the outbox. */
  async runCallbacks(onFinished: () => void): Promise<void> {
    let backoff: Backoff | undefined;
    let retryMillis = 0;
    while (!this.signal.aborted) {
      await this.#work.wait(this.signal, backoff && Math.max(0, retryMillis - performance.now()));
      await this.#deliverEvents();
      const queue = this.outbox.currentQueue;
      if (!queue) {
        backoff = undefined;
      } else if (performance.now() >= retryMillis || !backoff) {
        try {
          await this.#finishWrites(queue);
          backoff = undefined;
        } catch (error) {
          await this.#callOnError(error);
          backoff ??= new Backoff(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
          retryMillis = performance.now() + backoff.getNextDelayMillis();
        }
      }
      onFinished();
    }
  }

  /** After `signal` has aborted, removes the writes whose callback has returned. */
  async removeDeliveredWrites(): Promise<void> {
    // A callback that has just returned is not marked yet. One that still runs may await this.
    await sleep(undefined, 0);
    for (const queue of this.outbox.queues.values()) {
      const delivered = listDeliverableWrites(queue).filter((write) => write.delivered);
      if (delivered.length > 0) {
        await queue.removeWrites(delivered);
      }
    }
  }

  /** Stops at the first callback that throws. Its write and the later ones stay in the outbox. */
  async #finishWrites(queue: WriteQueue): Promise<void> {
    const delivered: PendingWrite[] = [];
    try {
      for (const write of listDeliverableWrites(queue)) {
        await this.#deliverEvents();
        if (queue !== (await this.outbox.fetchReadableQueue()) || this.signal.aborted) {
          break;
        }
        if (!write.delivered) {
          await this.#deliverOutcome(write, write.outcome!);
          write.delivered = true;
          if (write.outcome!.kind === "verdict") {
            write.verdictResult.resolve(write.outcome!.verdict);
          }
        }
        delivered.push(write);
      }
    } finally {
      if (delivered.length > 0 && !this.signal.aborted) {
        await queue.removeWrites(delivered);
      }
    }
  }

  async #deliverOutcome(write: PendingWrite, outcome: Outcome): Promise<void> {
    if (outcome.kind === "verdict") {
      write.acknowledgementResult.resolve(outcome.verdict);
      await this.listener.onVerdict(write.body, outcome.verdict);
    } else if (outcome.kind === "refusal") {
      await this.listener.onRefusal?.(write.body, outcome.problem);
    } else if (this.listener.onOutcomeUnknown) {
      await this.listener.onOutcomeUnknown(write.body, outcome.problem);
    } else {
      await this.#callOnError(new OutcomeUnknownError(write.body, outcome.problem));
    }
  }

  async #deliverEvents(): Promise<void> {
    const error = this.#latestError;
    this.#latestError = undefined;
    const waitingEvents: ListenerEvent[] = [];
    for (const event of this.#events.splice(0)) {
      if (event.queue && event.queue !== (await this.outbox.fetchReadableQueue())) {
        waitingEvents.push(event);
        continue;
      }
      try {
        await (this.signal.aborted || event.call(this.listener));
      } catch (thrown) {
        await this.#callOnError(thrown);
      }
    }
    this.#events = waitingEvents.concat(this.#events);
    if (error) {
      await this.#callOnError(error);
    }
  }

  async #callOnError(thrown: unknown): Promise<void> {
    if (this.signal.aborted) {
      return;
    }
    const error = convertToError(thrown);
    try {
      await (this.listener.onError
        ? this.listener.onError(error)
        : console.warn(`Oxbow session ${this.outbox.name}: ${error.message}`));
    } catch (secondError) {
      console.error("SessionListener.onError threw an exception", secondError);
    }
  }
}

/** Returns each chain's leading writes that have an outcome, and all refused writes, in order. */
function listDeliverableWrites({ state, writes }: WriteQueue): PendingWrite[] {
  const deliverable = new Set(
    Object.keys(state.refusals).flatMap((sequence) => writes.get(Number(sequence)) ?? []),
  );
  for (const chain of state.chains) {
    for (let sequence = chain.finishedSequence + 1; sequence <= chain.lastSequence; sequence++) {
      const write = writes.get(sequence);
      if (write?.outcome) {
        deliverable.add(write);
      } else if (write) {
        break;
      }
    }
  }
  return [...deliverable].sort((first, second) => first.sequence - second.sequence);
}

function convertToError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}
