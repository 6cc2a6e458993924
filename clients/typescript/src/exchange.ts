import { Backoff, Notifier } from "./concurrency.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { parseJson } from "./json.js";
import type { NodePool, OpenAttempt } from "./node-pool.js";
import type { Problem } from "./protocol.js";
import type { NodeRequest } from "./request.js";
import { SESSION_TOKEN_HEADER, type TokenSnapshot } from "./session-tokens.js";

/** A node that refuses with one of these codes is not asked again. */
const LASTING_CODES = ["commit_unreachable", "disk_full", "internal"];

interface Answer {
  nodeIndex: number;
  response: Response;
  text: string;
  problem: Problem | undefined;
}

/**
 * One request's attempts at a site's nodes.
 *
 * A node that fails is followed by the next at once. A silent one may be paused or merely slow, so
 * its attempt stays open while the next node is asked too, and the first answer counts.
 */
export class Exchange {
  readonly #openAttempts = new Map<number, OpenAttempt>();
  readonly #exhaustedNodes = new Set<number>();
  readonly #completions = new Notifier();
  readonly #backoff = new Backoff();
  readonly #firstIndex: number;
  #attemptCount = 0;
  #nextAttemptMillis = 0;
  #deadlineMillis = 0;
  #unansweredAttempt = false;
  #answer: Answer | undefined;
  #lastProblem: Problem | undefined;
  #lastFailure = "timeout";

  constructor(
    private readonly pool: NodePool,
    private readonly request: NodeRequest,
  ) {
    this.#firstIndex = pool.currentIndex;
  }

  async fetchReply<Reply>(): Promise<Reply> {
    this.pool.probePreferredNodes();
    const sent = this.pool.sessionTokens.takeSnapshot();
    try {
      return this.#acceptAnswer(await this.#runAttempts(await this.pool.createHeaders(sent)), sent);
    } finally {
      this.#unansweredAttempt = this.hasUnansweredAttempt();
      const remainingMillis = this.#answer ? this.#deadlineMillis - performance.now() : 0;
      this.#openAttempts.forEach((attempt) => this.pool.addLateAttempt(attempt, remainingMillis));
    }
  }

  /** Returns whether a node other than the answering one may have accepted the request. */
  hasUnansweredAttempt(): boolean {
    return this.#unansweredAttempt || this.#openAttempts.size > 0;
  }

  async #runAttempts(headers: Record<string, string>): Promise<Answer> {
    const { body, signal, serviceTimeMillis = 0 } = this.request;
    let nowMillis = performance.now();
    this.#deadlineMillis = nowMillis + this.pool.requestTimeoutMillis + serviceTimeMillis;
    while (
      this.#exhaustedNodes.size < this.pool.origins.length &&
      nowMillis < this.#deadlineMillis &&
      !signal?.aborted
    ) {
      if (this.#nextAttemptMillis <= nowMillis) {
        this.#nextAttemptMillis =
          nowMillis + this.pool.failoverTimeout.getTimeoutMillis(nowMillis) + serviceTimeMillis;
        this.#startAttempt(headers);
      }
      const waitMillis = Math.min(this.#nextAttemptMillis, this.#deadlineMillis) - nowMillis;
      await this.#completions.wait(signal, Math.ceil(waitMillis));
      if (this.#answer) {
        return this.#answer;
      }
      nowMillis = performance.now();
    }
    if (this.#lastProblem && (body === undefined || !this.hasUnansweredAttempt())) {
      throw new RefusedError(this.#lastProblem);
    }
    throw new UnavailableError(`no node answered; last failure: ${this.#lastFailure}`);
  }

  #startAttempt(headers: Record<string, string>): void {
    const nodeCount = this.pool.origins.length;
    for (let skippedCount = 0; skippedCount < nodeCount; skippedCount++) {
      const nodeIndex = (this.#firstIndex + this.#attemptCount++) % nodeCount;
      if (!this.#openAttempts.has(nodeIndex) && !this.#exhaustedNodes.has(nodeIndex)) {
        const controller = new AbortController();
        const completion = this.#runAttempt(nodeIndex, headers, controller.signal);
        this.#openAttempts.set(nodeIndex, { nodeIndex, controller, completion });
        return;
      }
    }
  }

  async #runAttempt(
    nodeIndex: number,
    headers: Record<string, string>,
    signal: AbortSignal,
  ): Promise<void> {
    const startMillis = performance.now();
    try {
      const response = await this.pool.sendRequest(nodeIndex, this.request, headers, signal);
      const text = await response.text();
      const answer = { nodeIndex, response, text, problem: parseProblem(response, text) };
      if (response.status >= 500 || response.status === 429) {
        this.#recordNodeRefusal(answer);
      } else if (this.#answer) {
        this.#unansweredAttempt = true;
      } else {
        this.#answer = answer;
        this.#recordLatency(startMillis);
      }
    } catch (error) {
      // A browser gives no cause, so there a refused connection counts as unanswered too.
      const code = (error as { cause?: { code?: string } }).cause?.code;
      this.#unansweredAttempt ||= code !== "ECONNREFUSED";
      this.#scheduleRetry(nodeIndex, code ?? String(error), 0);
    }
    this.#openAttempts.delete(nodeIndex);
    this.#completions.notify();
  }

  /** A read may wait for the commit group, so only a write shows how slow the site is. */
  #recordLatency(startMillis: number): void {
    const { body, serviceTimeMillis = 0 } = this.request;
    if (body !== undefined) {
      const nowMillis = performance.now();
      this.pool.failoverTimeout.recordLatency(
        nowMillis - startMillis - serviceTimeMillis,
        nowMillis,
      );
    }
  }

  #acceptAnswer<Reply>({ nodeIndex, response, text, problem }: Answer, sent: TokenSnapshot): Reply {
    this.pool.switchNode(this.#firstIndex, nodeIndex);
    const token = response.headers.get(SESSION_TOKEN_HEADER);
    // An absent record is a read too.
    if (token && (response.ok || response.status === 404)) {
      this.pool.sessionTokens.replaceTokens(sent, token);
    }
    if (problem) {
      throw new RefusedError(problem);
    }
    if (!response.ok || !response.headers.get("Content-Type")?.startsWith("application/json")) {
      throw new UnavailableError(`${response.url} answered HTTP ${response.status} without JSON`);
    }
    return parseJson<Reply>(text);
  }

  #recordNodeRefusal({ nodeIndex, response, problem }: Answer): void {
    if (!problem || problem.code === "outcome_unknown") {
      this.#unansweredAttempt = true;
    } else {
      this.#lastProblem = problem;
      if (LASTING_CODES.includes(problem.code)) {
        this.#exhaustedNodes.add(nodeIndex);
      }
    }
    const retryAfterMillis = 1000 * (Number(response.headers.get("Retry-After")) || 0);
    this.#scheduleRetry(nodeIndex, problem?.code ?? `HTTP ${response.status}`, retryAfterMillis);
  }

  /** Waits only after every node has been tried. */
  #scheduleRetry(nodeIndex: number, failure: string, retryAfterMillis: number): void {
    this.#lastFailure = `${this.pool.origins[nodeIndex]}: ${failure}`;
    this.#nextAttemptMillis = performance.now();
    if (this.#attemptCount >= this.pool.origins.length) {
      this.#nextAttemptMillis += Math.max(this.#backoff.getNextDelayMillis(), retryAfterMillis);
    }
  }
}

function parseProblem(response: Response, text: string): Problem | undefined {
  return response.headers.get("Content-Type")?.startsWith("application/problem+json")
    ? parseJson<Problem>(text)
    : undefined;
}
