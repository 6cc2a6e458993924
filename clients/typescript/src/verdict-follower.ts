import { readChunks } from "./answer.js";
import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Backoff, sleep } from "./concurrency.js";
import { hasErrorCode } from "./errors.js";
import { EventStreamParser } from "./event-stream.js";
import { Exchange } from "./exchange.js";
import { parseJson } from "./json.js";
import { createHeaders, type NodePool } from "./node-pool.js";
import type { PendingWrite } from "./pending-write.js";
import type { SessionReply, WriteReply } from "./protocol.js";
import { formatTarget } from "./request.js";
import { selectHeaderTokens } from "./session-tokens.js";
import { runWithStreamPermit } from "./stream-permit.js";
import type { WriteWindow } from "./write-window.js";

const LOOKUP_INTERVAL_MILLIS = 1000;
const RECONNECT_DELAY_MILLIS = 1000;
/** A node sends a comment at least every 5 s. */
const STREAM_IDLE_TIMEOUT_MILLIS = 12_000;
/** How long a stream stays open while no write awaits a verdict. */
const STREAM_KEEP_ALIVE_MILLIS = 5000;
/** Limits the polling of predictions to about 5 KB/s. */
const REFRESH_MILLIS_PER_PREDICTION = 30;
const MAX_LOOKUPS_PER_INTERVAL = 100;

/**
 * Collects a chain's verdicts and changed predictions, until `signal` aborts.
 *
 * It follows the event stream of the server session that has the oldest undecided write, or polls
 * for its verdicts if the browser has no connection to spare. Neither can show that a node is paused
 * or has lost a write, so it also looks up the first and the last undecided write.
 */
export class VerdictFollower {
  /** The open stream. `isComplete` says that no changed prediction of `session` was missed. */
  #stream: { session: string; isComplete: boolean } | undefined;
  #nextPredictionMillis = 0;
  #refreshCount = 0;

  constructor(
    private readonly window: WriteWindow,
    private readonly pool: NodePool,
    private readonly callbacks: CallbackDispatcher,
    private readonly signal: AbortSignal,
  ) {}

  async followVerdicts(): Promise<void> {
    let polledWrite: PendingWrite | undefined;
    let backoff = new Backoff();
    while (!this.signal.aborted) {
      const write = this.window.findOldestOpenWrite();
      if (!write || !(write.acknowledged || write.decided || this.window.isBlocked())) {
        await this.window.changes.wait(this.signal, write && RECONNECT_DELAY_MILLIS);
      } else if (!(await runWithStreamPermit(() => this.#followStream(write)))) {
        backoff = write === polledWrite ? backoff : new Backoff();
        polledWrite = write;
        await sleep(this.signal, backoff.getNextDelayMillis());
        // The look-ups report a failure that lasts.
        await this.#fetchReply<{ verdicts: WriteReply[] }>(formatVerdictsTarget(write))
          .then(({ verdicts }) => verdicts.forEach((verdict) => this.#applyStatus(verdict)))
          .catch(() => {});
      }
    }
  }

  async pollPendingWrites(): Promise<void> {
    while (!this.signal.aborted) {
      await sleep(this.signal, LOOKUP_INTERVAL_MILLIS);
      try {
        await this.#lookUpPendingWrites();
        await this.#refreshPredictions();
      } catch (error) {
        if (!this.signal.aborted) {
          this.callbacks.reportError(error);
        }
      }
    }
  }

  /** Returns once the stream has failed, or is no longer the one to follow. */
  async #followStream(firstWrite: PendingWrite): Promise<void> {
    const stream = new AbortController();
    const abortStream = () => stream.abort();
    this.pool.switchListeners.add(abortStream);
    this.signal.addEventListener("abort", abortStream);
    // The look-ups report a failure that lasts, and fail over.
    void this.#readStream(firstWrite, stream)
      .catch(() => {})
      .then(() => sleep(stream.signal, RECONNECT_DELAY_MILLIS))
      .then(abortStream);
    let idleSinceMillis = Infinity;
    while (!stream.signal.aborted && !this.signal.aborted) {
      const write = this.window.findOldestOpenWrite();
      idleSinceMillis = write ? Infinity : Math.min(idleSinceMillis, performance.now());
      if (
        write
          ? write.session !== firstWrite.session
          : performance.now() - idleSinceMillis >= STREAM_KEEP_ALIVE_MILLIS
      ) {
        break;
      }
      await this.window.changes.wait(stream.signal, STREAM_KEEP_ALIVE_MILLIS);
    }
    this.#stream = undefined;
    this.pool.switchListeners.delete(abortStream);
    this.signal.removeEventListener("abort", abortStream);
    abortStream();
  }

  async #readStream(firstWrite: PendingWrite, stream: AbortController): Promise<void> {
    const request = {
      target: formatVerdictsTarget(firstWrite),
      principal: this.window.queue.principal,
    };
    let { bearerToken, sessionTokens, sent } = await this.pool.authorizeRequest(request);
    // A verdict is final at any node, so a stream needs no guarantee of the other tokens.
    sent = { ...sent, tokens: selectHeaderTokens(sent.tokens) };
    const headers = { ...createHeaders(bearerToken, sent.tokens), Accept: "text/event-stream" };
    const startIdleTimer = () => setTimeout(() => stream.abort(), STREAM_IDLE_TIMEOUT_MILLIS);
    let idleTimer = startIdleTimer();
    try {
      const nodeIndex = this.pool.currentIndex;
      const response = await this.pool.sendRequest(nodeIndex, request, headers, stream.signal);
      this.#stream = { session: firstWrite.session, isComplete: false };
      const parser = new EventStreamParser();
      for await (const chunk of readChunks(response)) {
        if (!sessionTokens.isCurrent(sent)) {
          // The stream's tokens descend from one whose read guarantees were dropped.
          return stream.abort();
        }
        clearTimeout(idleTimer);
        idleTimer = startIdleTimer();
        for (const { type, data } of parser.parseChunk(chunk)) {
          if (type === "token") {
            sent = sessionTokens.replaceTokens(sent, data);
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
    const lastWrite = this.window.findLastAcknowledgedWrite();
    if (lastWrite) {
      await this.#lookUpWrite(lastWrite);
    }
    // The stream omits expired verdicts, and those that another replica set holds.
    const endSequence = this.window.isBlocked() ? Infinity : (lastWrite?.sequence ?? 0);
    let lookupCount = 0;
    for (const write of this.window.listOpenWrites()) {
      if (
        (write.sequence >= endSequence && !write.decided) ||
        lookupCount++ === MAX_LOOKUPS_PER_INTERVAL ||
        !(await this.#lookUpWrite(write))
      ) {
        break;
      }
    }
  }

  /** Returns whether the write is no longer tentative. */
  async #lookUpWrite(write: PendingWrite): Promise<boolean> {
    try {
      const target = formatTarget(["writes", write.session, write.sequence]);
      const status = await this.#fetchReply<WriteReply>(target);
      this.#applyStatus(status);
      return status.status !== "tentative";
    } catch (error) {
      if (hasErrorCode(error, "expired")) {
        this.window.setOutcome(write, { kind: "unknown", problem: error.problem });
        return true;
      }
      // With `session_ahead`, the token names a write that the node lacks.
      if (hasErrorCode(error, "not_found") || hasErrorCode(error, "session_ahead")) {
        if (error.problem.code === "not_found") {
          await this.window.applyAbsence(write);
        }
        this.window.resendFrom(write.sequence);
        return false;
      }
      throw error;
    }
  }

  /** Fetches the predictions of one server session that no stream covers, taking them in turn. */
  async #refreshPredictions(): Promise<void> {
    const oldestWrite = this.window.findOldestOpenWrite();
    const lastWrite = this.window.findLastAcknowledgedWrite();
    if (!oldestWrite || !lastWrite || performance.now() < this.#nextPredictionMillis) {
      return;
    }
    const { queue } = this.window;
    const stream = this.#stream;
    const sessions = queue
      .listSessions(oldestWrite.sequence, lastWrite.sequence)
      .filter((session) => session !== stream?.session || !stream.isComplete);
    const session = sessions[this.#refreshCount++ % sessions.length];
    if (session !== undefined) {
      const { pending } = await this.#fetchReply<SessionReply>(formatTarget(["sessions", session]));
      this.#nextPredictionMillis =
        performance.now() + pending.length * REFRESH_MILLIS_PER_PREDICTION;
      if (session === stream?.session) {
        stream.isComplete = true;
      }
      pending.forEach((status) => this.#applyStatus(status));
    }
  }

  #applyStatus(status: WriteReply): void {
    if (!this.window.applyStatus(status) && this.#stream) {
      this.#stream.isComplete = false;
    }
  }

  #fetchReply<Reply>(target: string): Promise<Reply> {
    const request = { target, principal: this.window.queue.principal, signal: this.signal };
    return this.pool.sessionPermits.runTask(() => new Exchange(this.pool, request).fetchReply());
  }
}

function formatVerdictsTarget({ session, sequence }: PendingWrite): string {
  return formatTarget(["sessions", session, "verdicts"], { after: sequence - 1 });
}
