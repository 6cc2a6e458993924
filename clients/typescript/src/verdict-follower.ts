import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Notifier, sleep } from "./concurrency.js";
import { hasErrorCode } from "./errors.js";
import { EventStreamParser } from "./event-stream.js";
import { Exchange } from "./exchange.js";
import { parseJson } from "./json.js";
import type { NodePool } from "./node-pool.js";
import type { SessionReply, WriteReply } from "./protocol.js";
import { formatTarget } from "./request.js";
import type { WriteWindow } from "./write-window.js";

const LOOKUP_INTERVAL_MILLIS = 1000;
const RECONNECT_DELAY_MILLIS = 1000;
/** A node sends a comment at least every 5 s. */
const STREAM_IDLE_TIMEOUT_MILLIS = 12_000;
const MAX_LOOKUPS_PER_INTERVAL = 100;

/**
 * Collects a session's verdicts and changed predictions, until `signal` aborts.
 *
 * It follows the current node's event stream. The stream cannot show that a node is paused or has
 * lost a write, so while writes are pending it also looks up the first and the last of them.
 */
export class VerdictFollower {
  /** Notified when writes were submitted. */
  readonly submissions = new Notifier();
  /** Whether a changed prediction may have been missed. */
  #predictionsStale = false;

  constructor(
    private readonly window: WriteWindow,
    private readonly pool: NodePool,
    private readonly callbacks: CallbackDispatcher,
    private readonly signal: AbortSignal,
  ) {}

  async followStreams(): Promise<void> {
    while (!this.signal.aborted) {
      if (this.window.outbox.writes.size === 0) {
        await this.submissions.wait(this.signal);
        continue;
      }
      const stream = new AbortController();
      const abortStream = () => stream.abort();
      this.pool.switchListeners.add(abortStream);
      this.signal.addEventListener("abort", abortStream);
      // The look-ups report a failure that lasts, and fail over.
      await this.#readStream(stream).catch(() => {});
      this.#predictionsStale = true;
      await sleep(stream.signal, RECONNECT_DELAY_MILLIS);
      this.pool.switchListeners.delete(abortStream);
      this.signal.removeEventListener("abort", abortStream);
      abortStream();
    }
  }

  async pollPendingWrites(): Promise<void> {
    while (!this.signal.aborted) {
      await sleep(this.signal, LOOKUP_INTERVAL_MILLIS);
      await this.#lookUpPendingWrites().catch((error) => this.callbacks.reportError(error));
    }
  }

  async #readStream(stream: AbortController): Promise<void> {
    const { session, finishedSequence } = this.window.outbox;
    const target = formatTarget(["sessions", session, "verdicts"], { after: finishedSequence });
    let tokens = this.pool.sessionTokens.takeSnapshot();
    const headers = { ...(await this.pool.createHeaders(tokens)), Accept: "text/event-stream" };
    const startIdleTimer = () => setTimeout(() => stream.abort(), STREAM_IDLE_TIMEOUT_MILLIS);
    let idleTimer = startIdleTimer();
    try {
      const nodeIndex = this.pool.currentIndex;
      const response = await this.pool.sendRequest(nodeIndex, { target }, headers, stream.signal);
      this.#predictionsStale = true;
      const reader = response.body?.getReader();
      const parser = new EventStreamParser();
      for (let chunk; (chunk = (await reader?.read())?.value);) {
        clearTimeout(idleTimer);
        idleTimer = startIdleTimer();
        for (const { type, data } of parser.parseChunk(chunk)) {
          if (type === "token") {
            tokens = this.pool.sessionTokens.replaceTokens(tokens, data);
          } else if (type === "verdict" || type === "prediction") {
            this.#applyStatus(parseJson<WriteReply>(data));
          }
        }
      }
    } finally {
      clearTimeout(idleTimer);
    }
  }

  async #lookUpPendingWrites(): Promise<void> {
    const lastSequence = this.window.getLastAcknowledgedSequence();
    if (lastSequence === 0) {
      return;
    }
    await this.#lookUpWrite(lastSequence);
    // The stream omits expired verdicts, and those that another replica set holds.
    let lookupCount = 0;
    for (
      let sequence = this.window.outbox.finishedSequence + 1;
      sequence < lastSequence;
      sequence++
    ) {
      if (
        !this.window.isResolved(sequence) &&
        !(lookupCount++ < MAX_LOOKUPS_PER_INTERVAL && (await this.#lookUpWrite(sequence)))
      ) {
        break;
      }
    }
    if (this.#predictionsStale) {
      const state = await this.#fetchReply<SessionReply>("sessions", this.window.outbox.session);
      this.#predictionsStale = false;
      state.pending.forEach((status) => this.#applyStatus(status));
    }
  }

  /** Returns whether the write is no longer tentative. */
  async #lookUpWrite(sequence: number): Promise<boolean> {
    try {
      const { session } = this.window.outbox;
      const status = await this.#fetchReply<WriteReply>("writes", session, sequence);
      this.#applyStatus(status);
      return status.status !== "tentative";
    } catch (error) {
      if (hasErrorCode(error, "expired")) {
        this.window.applyExpiry(sequence, error.problem);
        return true;
      }
      // With `session_ahead`, the token names a write that the node lacks.
      if (hasErrorCode(error, "not_found") || hasErrorCode(error, "session_ahead")) {
        this.window.resendFrom(sequence);
        return false;
      }
      throw error;
    }
  }

  #applyStatus(status: WriteReply): void {
    if (!this.window.applyStatus(status)) {
      this.#predictionsStale = true;
    }
  }

  #fetchReply<Reply>(...segments: (string | number)[]): Promise<Reply> {
    const request = { target: formatTarget(segments), signal: this.signal };
    return new Exchange(this.pool, request).fetchReply();
  }
}
