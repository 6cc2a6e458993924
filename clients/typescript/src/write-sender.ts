import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Backoff, sleep } from "./concurrency.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { NodePool } from "./node-pool.js";
import type { PendingWrite } from "./pending-write.js";
import type { BatchResult } from "./protocol.js";
import { SESSION_TOKEN_HEADER } from "./session-tokens.js";
import { isAboutContent, type WriteWindow } from "./write-window.js";

const MAX_BATCH_WRITES = 1000;
const SERVICE_MILLIS_PER_WRITE = 0.1;
/** The `field` of a 413 that concerns the request line or the headers, not the body. */
const HEADERS_FIELD = "headers";

/** Sends a session's writes in order, one batch at a time, until `signal` aborts. */
export class WriteSender {
  #batchLimit = MAX_BATCH_WRITES;

  constructor(
    private readonly window: WriteWindow,
    private readonly pool: NodePool,
    private readonly callbacks: CallbackDispatcher,
    private readonly signal: AbortSignal,
  ) {}

  async sendWrites(): Promise<void> {
    let backoff = new Backoff();
    while (!this.signal.aborted) {
      const batch = this.window.takeBatch(this.#batchLimit);
      const firstSequence = batch[0]?.sequence;
      if (firstSequence === undefined) {
        await this.window.sendable.wait(this.signal);
        continue;
      }
      try {
        await this.#sendBatch(batch, firstSequence);
        backoff = new Backoff();
      } catch (error) {
        this.window.resendFrom(firstSequence);
        this.callbacks.reportError(error);
        await sleep(this.signal, backoff.getNextDelayMillis());
      }
    }
  }

  async #sendBatch(batch: PendingWrite[], firstSequence: number): Promise<void> {
    const results = await this.#fetchResults(batch);
    if (!results) {
      this.#batchLimit = batch.length >> 1;
      this.window.resendFrom(firstSequence);
      return;
    }
    const problem = await this.window.applyResults(batch, results);
    if (problem) {
      if (problem.retry_safe) {
        // Inside a batch, a node's own failure is a result, which the exchange does not see.
        const { currentIndex, origins } = this.pool;
        this.pool.switchNode(currentIndex, (currentIndex + 1) % origins.length);
      }
      throw new RefusedError(problem);
    }
  }

  /** Returns a result for each write, or undefined if the batch must be sent again in parts. */
  async #fetchResults(batch: PendingWrite[]): Promise<BatchResult[] | undefined> {
    const exchange = new Exchange(this.pool, {
      target: "/v1/writes/batch",
      body: `{"writes":[${batch.map((write) => this.window.formatWrite(write)).join(",")}]}`,
      serviceTimeMillis: batch.length * SERVICE_MILLIS_PER_WRITE,
      signal: this.signal,
    });
    try {
      const { results } = await exchange.fetchReply<{ results?: BatchResult[] }>();
      if (results?.length !== batch.length) {
        throw new UnavailableError(`${batch.length} writes got ${results?.length} results`);
      }
      this.#batchLimit = Math.min(2 * this.#batchLimit, MAX_BATCH_WRITES);
      return results;
    } catch (error) {
      if (!(error instanceof RefusedError)) {
        this.window.markPossiblyAccepted(batch);
        throw error;
      }
      const { problem } = error;
      // A refused credential, session token or header size says nothing about the writes.
      if (
        !isAboutContent(problem) ||
        problem.status === 403 ||
        problem.field === SESSION_TOKEN_HEADER ||
        problem.field === HEADERS_FIELD
      ) {
        throw error;
      }
      // One write can make the whole request too large or too deep. Halving isolates it.
      return batch.length === 1 ? [{ error: problem }] : undefined;
    } finally {
      if (exchange.hasUnansweredAttempt()) {
        this.window.markPossiblyAccepted(batch);
      }
    }
  }
}
