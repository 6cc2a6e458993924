import { readAnswer, type Answer } from "./answer.js";
import { Backoff, Notifier } from "./concurrency.js";
import { RefusedError, UnavailableError } from "./errors.js";
import type { Authorization, NodePool, OpenAttempt } from "./node-pool.js";
import type { Problem } from "./protocol.js";
import { formatTarget, type NodeRequest } from "./request.js";
import { SESSION_TOKEN_HEADER } from "./session-tokens.js";

/**
 * A node that refuses with one of these codes is not asked again. Its peers are: `unauthorized` may
 * come from one node's wrong clock.
 */
const LASTING_CODES = ["commit_unreachable", "disk_full", "internal", "unauthorized"];
/** A readiness probe cannot show whether a node accepts the token again. */
const UNAUTHORIZED_PROBE_DELAY_MILLIS = 60_000;
/** A late attempt with a longer body would compete with the next request for the link. */
const MAX_LATE_BODY_LENGTH = 4096;

/**
 * One request's attempts at a site's nodes.
 *
 * A node that fails is followed by the next at once. A silent one may be paused or merely slow, so
 * its attempt stays open while the next node is asked too (hedging), and the first answer counts.
 *
 * On a slow link a hedged copy only takes bandwidth from the first. So a request is not hedged, and
 * does not time out, during its `serviceTimeMillis` or while its response is arriving.
 */
export class Exchange {
  readonly #openAttempts = new Map<number, OpenAttempt>();
  /** For each open attempt whose response is arriving, when its next chunk is overdue. */
  readonly #responseDeadlines = new Map<number, number>();
  readonly #exhaustedNodes = new Set<number>();
  readonly #unansweredNodes = new Set<number>();
  readonly #completions = new Notifier();
  readonly #backoff = new Backoff();
  readonly #firstIndex: number;
  #attemptCount = 0;
  /** Whether readiness probes were sent since the last attempt, and none has succeeded. */
  #isProbing = false;
  #nextAttemptMillis = 0;
  #deadlineMillis = 0;
  #answer: (Answer & { nodeIndex: number }) | undefined;
  #lastProblem: Problem | undefined;
  #lastFailure = "timeout";

  constructor(
    private readonly pool: NodePool,
    private readonly request: NodeRequest,
  ) {
    this.#firstIndex = request.firstNodeIndex ?? pool.currentIndex;
  }

  /** The node whose answer `fetchReply` returned or threw, or -1. */
  get answeringNodeIndex(): number {
    return this.#answer?.nodeIndex ?? -1;
  }

  async fetchReply<Reply>(): Promise<Reply> {
    this.pool.probePreferredNodes();
    const authorization = await this.pool.authorizeRequest(this.request);
    await this.#runAttempts(authorization.headers);
    const mayContinue = this.#answer && (this.request.body?.length ?? 0) <= MAX_LATE_BODY_LENGTH;
    for (const attempt of this.#openAttempts.values()) {
      this.#unansweredNodes.add(attempt.nodeIndex);
      this.pool.addLateAttempt(attempt, mayContinue ? this.#deadlineMillis - performance.now() : 0);
    }
    return (await this.#acceptAnswer(authorization)) as Reply;
  }

  /** Returns the nodes that may have accepted the request without `fetchReply` saying so. */
  listUnansweredNodes(): number[] {
    return [...this.#unansweredNodes];
  }

  async #runAttempts(headers: Record<string, string>): Promise<void> {
    const { signal, serviceTimeMillis = 0 } = this.request;
    let nowMillis = performance.now();
    this.#deadlineMillis = nowMillis + this.pool.requestTimeoutMillis + serviceTimeMillis;
    while (
      !this.#answer &&
      this.#exhaustedNodes.size < this.pool.origins.length &&
      nowMillis < this.#getDeadlineMillis() &&
      !signal?.aborted
    ) {
      if (this.#nextAttemptMillis <= nowMillis) {
        const timeoutMillis = this.pool.failoverTimeout.getTimeoutMillis(nowMillis);
        this.#scheduleAttempt(timeoutMillis + serviceTimeMillis);
        if (this.request.mayAwaitUplink && this.#openAttempts.size > 0 && !this.#isProbing) {
          this.#probeSilentNodes(timeoutMillis);
        } else {
          this.#isProbing = false;
          this.#startAttempt(headers);
        }
      }
      const waitMillis = Math.min(this.#nextAttemptMillis, this.#getDeadlineMillis()) - nowMillis;
      await this.#completions.wait(signal, Math.ceil(waitMillis));
      nowMillis = performance.now();
    }
  }

  /** A node ends its own wait when its uplink stalls, so a ready one counts as making progress. */
  #probeSilentNodes(timeoutMillis: number): void {
    this.#isProbing = true;
    this.#openAttempts.forEach(async ({ nodeIndex }) => {
      if (
        (await this.pool.probeReadiness(nodeIndex, timeoutMillis)) &&
        this.#openAttempts.has(nodeIndex)
      ) {
        this.#isProbing = false;
        this.#recordProgress(nodeIndex);
      }
    });
  }

  #scheduleAttempt(delayMillis: number): void {
    this.#nextAttemptMillis = performance.now() + delayMillis;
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
      const answer = await readAnswer(response, () => this.#recordProgress(nodeIndex));
      if (isNodeFailure(answer)) {
        this.#recordNodeFailure(nodeIndex, answer);
      } else if (this.#answer) {
        this.#unansweredNodes.add(nodeIndex);
      } else {
        this.#answer = { ...answer, nodeIndex };
        this.#recordLatency(startMillis);
      }
    } catch (error) {
      // A browser gives no cause, so there a refused connection counts as unanswered too.
      const code = (error as { cause?: { code?: string } }).cause?.code;
      if (code !== "ECONNREFUSED") {
        this.#unansweredNodes.add(nodeIndex);
      }
      this.#scheduleRetry(nodeIndex, code ?? String(error), 0);
    }
    this.#openAttempts.delete(nodeIndex);
    this.#responseDeadlines.delete(nodeIndex);
    this.#completions.notify();
  }

  #recordProgress(nodeIndex: number): void {
    const { failoverTimeout, requestTimeoutMillis } = this.pool;
    this.#scheduleAttempt(Math.min(failoverTimeout.maximumMillis, requestTimeoutMillis / 2));
    this.#responseDeadlines.set(nodeIndex, performance.now() + requestTimeoutMillis);
  }

  #getDeadlineMillis(): number {
    return Math.max(this.#deadlineMillis, ...this.#responseDeadlines.values());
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

  async #acceptAnswer({ principal, sessionTokens, sent }: Authorization): Promise<unknown> {
    if (!this.#answer) {
      if (
        this.#lastProblem &&
        (this.request.body === undefined || this.#unansweredNodes.size === 0)
      ) {
        throw new RefusedError(this.#lastProblem);
      }
      throw new UnavailableError(`no node answered; last failure: ${this.#lastFailure}`);
    }
    const { nodeIndex, response, problem, reply } = this.#answer;
    this.pool.switchNode(this.#firstIndex, nodeIndex);
    const token = response.headers.get(SESSION_TOKEN_HEADER);
    // An absent record is a read too.
    if (token && (response.ok || response.status === 404)) {
      sessionTokens.replaceTokens(sent, token);
    }
    if (
      problem?.code === "history_forked" &&
      problem.field === SESSION_TOKEN_HEADER &&
      sessionTokens.isCurrent(sent)
    ) {
      // A restore has lost commits that the token names. The caller learns of that once. If the drop
      // fails, the next request gets the same refusal and repeats it.
      await dropReadGuarantees(this.pool, principal).catch(() => {});
    }
    if (problem) {
      throw new RefusedError(problem);
    }
    return reply;
  }

  #recordNodeFailure(nodeIndex: number, { response, problem }: Answer): void {
    if (!problem || problem.code === "outcome_unknown") {
      this.#unansweredNodes.add(nodeIndex);
    } else {
      // A node that accepted the token has given the more useful refusal.
      if (problem.code !== "unauthorized" || !this.#lastProblem) {
        this.#lastProblem = problem;
      }
      if (problem.code === "unauthorized") {
        this.pool.postponeProbes(UNAUTHORIZED_PROBE_DELAY_MILLIS);
      }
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
    this.#scheduleAttempt(
      this.#attemptCount < this.pool.origins.length
        ? 0
        : Math.max(this.#backoff.getNextDelayMillis(), retryAfterMillis),
    );
  }
}

/** Replaces the session tokens of `principal` by one that every node covers. */
export function dropReadGuarantees(pool: NodePool, principal: string | undefined): Promise<void> {
  const target = formatTarget(["status"], { drop_read_guarantees: true });
  const exchange = new Exchange(pool, { target, principal, dropsReadGuarantees: true });
  return pool.getSessionTokens(principal).dropReadGuarantees(() => exchange.fetchReply());
}

/** Returns whether another node may serve the same request. */
function isNodeFailure({ response: { status }, problem, reply }: Answer): boolean {
  return problem ? status >= 500 || status === 429 || status === 401 : reply === undefined;
}
