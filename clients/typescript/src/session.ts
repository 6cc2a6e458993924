import { CallbackDispatcher } from "./callback-dispatcher.js";
import { Notifier } from "./concurrency.js";
import { UnavailableError } from "./errors.js";
import type { NodePool } from "./node-pool.js";
import type { Outbox } from "./outbox.js";
import type { SubmittedWrite } from "./pending-write.js";
import type { Problem, ProcedureCall, WriteBody, WriteReply } from "./protocol.js";
import { VerdictFollower } from "./verdict-follower.js";
import { WriteSender } from "./write-sender.js";
import { WriteWindow } from "./write-window.js";

/**
 * Receives the events of a session, one at a time; a returned promise is awaited.
 *
 * Each write ends with `onVerdict` or `onRefusal`. It leaves the outbox only after that call has
 * completed, so the call can be repeated after a restart, but is never missed.
 */
export interface SessionListener {
  /** The write was committed or rejected. Verdicts arrive in sequence order. */
  onVerdict(write: WriteBody, verdict: WriteReply): unknown;
  /**
   * The write was invalid or forbidden, and had no effect. The code `expired` is the one exception:
   * that write got a verdict, which the store no longer keeps.
   */
  onRefusal?(write: WriteBody, problem: Problem): unknown;
  /** A pending write's outcome or result now differs from what was last reported. */
  onPredictionChanged?(write: WriteBody, prediction: WriteReply): unknown;
  /** Sending failed, for example on an expired token. Writes are kept, and are sent again. */
  onError?(error: Error): unknown;
}

/**
 * A sequence of writes with a durable outbox.
 *
 * A submitted write stays in the outbox until its verdict. The session sends it, and sends it again
 * after a failover, a restart or a node's loss of it; it takes effect once.
 */
export class Session {
  readonly #lifetime = new AbortController();
  readonly #emptyWaiters = new Set<Notifier>();
  readonly #outbox: Outbox;
  readonly #window: WriteWindow;
  readonly #follower: VerdictFollower;
  #closing: Promise<void> | undefined;

  constructor(outbox: Outbox, pool: NodePool, listener: SessionListener) {
    const { signal } = this.#lifetime;
    const callbacks = new CallbackDispatcher(listener, outbox, signal);
    this.#outbox = outbox;
    this.#window = new WriteWindow(outbox, callbacks);
    this.#follower = new VerdictFollower(this.#window, pool, callbacks, signal);
    this.#window.reportCertainRefusals();
    // The listener may use the session, so it is not called before `openSession` has returned it.
    setTimeout(() => void callbacks.runCallbacks(() => this.#wakeEmptyWaiters()));
    void new WriteSender(this.#window, pool, callbacks, signal).sendWrites();
    void this.#follower.followStreams();
    void this.#follower.pollPendingWrites();
  }

  /**
   * Resolves once `call` is durable in the outbox. Reads include it after its acknowledgement. If
   * this rejects, the write was not submitted.
   */
  async submitWrite<Result>(call: ProcedureCall<Result>): Promise<SubmittedWrite<Result>> {
    return (await this.submitWrites([call]))[0] as SubmittedWrite<Result>;
  }

  /** Submits separate writes with consecutive sequences, with one sync of the outbox. */
  async submitWrites(calls: readonly ProcedureCall<unknown>[]): Promise<SubmittedWrite<unknown>[]> {
    const writes = await this.#outbox.addCalls(calls);
    this.#window.reportCertainRefusals();
    this.#window.sendable.notify();
    this.#follower.submissions.notify();
    return writes.map((write) => write.handle);
  }

  get pendingCount(): number {
    return this.#outbox.writes.size;
  }

  /** Returns the writes in the outbox, including those from before a restart. */
  getPendingWrites(): SubmittedWrite[] {
    return Array.from(this.#outbox.writes.values(), (write) => write.handle);
  }

  /** Returns whether the listener received the outcome of every write within `timeoutMillis`. */
  async waitForVerdicts(timeoutMillis?: number): Promise<boolean> {
    if (this.pendingCount === 0) {
      return true;
    }
    const waiter = new Notifier();
    this.#emptyWaiters.add(waiter);
    await waiter.wait(this.#lifetime.signal, timeoutMillis);
    return !this.#emptyWaiters.delete(waiter);
  }

  /** Stops without waiting for verdicts. Pending writes resume when the session is opened again. */
  close(): Promise<void> {
    this.#lifetime.abort();
    return (this.#closing ??= this.#outbox.close().finally(() => {
      const error = new UnavailableError("the session was closed; the write stays in the outbox");
      this.#outbox.writes.forEach((write) => write.rejectPromises(error));
    }));
  }

  #wakeEmptyWaiters(): void {
    if (this.pendingCount === 0) {
      this.#emptyWaiters.forEach((waiter) => waiter.notify());
      this.#emptyWaiters.clear();
    }
  }
}
