import { readAnswer, type Answer } from "./answer.js";
import { Backoff, Notifier } from "./concurrency.js";
import type { Credential } from "./credential.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { createHeaders, type Authorization, type NodePool, type OpenAttempt } from "./node-pool.js";
import type { Problem } from "./protocol.js";
import {
  VALIDATION_SCOPE_HEADER,
  VALIDATION_SCOPE_PARAMETER,
  formatTarget,
  isSameSite,
  type Destination,
  type NodeRequest,
} from "./request.js";
import { SESSION_TOKEN_HEADER, selectHeaderTokens } from "./session-tokens.js";

/**
 * A node that refuses with one of these codes is not asked again. Its peers are: `unauthorized` may
 * come from one node's wrong clock.
 */
const LASTING_CODES = ["commit_unreachable", "disk_full", "internal", "unauthorized"];
/** A readiness probe cannot show whether a node accepts the token again. */
const UNAUTHORIZED_PROBE_DELAY_MILLIS = 60_000;
/** The requests that a node refuses if the session token names a lost commit. */
const VIEW_READ = /^\/v1\/(records|indexes|watch|changes|writes\/dry-run)/;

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
 *
 * A refusal of a request with an effect does not count while another attempt may have been accepted.
 * Only an outbox takes such a refusal, because it tracks those attempts for each write.
 */
export class Exchange {
  readonly #openAttempts = new Map<number, OpenAttempt>();
  /** For each open attempt whose response is arriving, when its next chunk is overdue. */
  readonly #responseDeadlines = new Map<number, number>();
  readonly #exhaustedNodes = new Set<number>();
  /** By node, the open attempts that have sent the request itself. */
  readonly #openDestinations = new Map<number, Destination>();
  readonly #unanswered: Destination[] = [];
  readonly #completions = new Notifier();
  readonly #backoff = new Backoff();
  readonly #firstIndex: number;
  #credential!: Credential;
  #attemptCount = 0;
  /** Whether readiness probes were sent since the last attempt, and none has succeeded. */
  #isProbing = false;
  #nextAttemptMillis = 0;
  #deadlineMillis = 0;
  #answer: (Answer & { destination: Destination; isFirst: boolean }) | undefined;
  #hasEnded = false;
  #wasRetried = false;
  #ignoredRefusal = "";
  #lastProblem: Problem | undefined;
  #lastFailure = "timeout";

  constructor(
    private readonly pool: NodePool,
    private readonly request: NodeRequest,
  ) {
    this.#firstIndex = request.firstNodeIndex ?? pool.currentIndex;
  }

  /** The destination of the answer, unless the node's validation scope was another. */
  get answeringDestination(): Destination | undefined {
    const scope = this.#answer?.response.headers.get(VALIDATION_SCOPE_HEADER);
    const destination = this.#answer?.destination;
    return scope === destination?.scope ? destination : undefined;
  }

  /** Whether the answering attempt was sent as the first, and no other can have been accepted. */
  get isOnlyCopy(): boolean {
    return this.#answer?.isFirst === true && this.#unanswered.length === 0;
  }

  /** Whether some node was asked a second time. */
  get wasRetried(): boolean {
    return this.#wasRetried;
  }

  async fetchReply<Reply>(): Promise<Reply> {
    this.pool.probePreferredNodes();
    const authorization = await this.pool.authorizeRequest(this.request);
    const { principal, sessionTokens } = authorization;
    const fork = sessionTokens.unreportedFork;
    if (fork && VIEW_READ.test(this.request.target)) {
      sessionTokens.unreportedFork = undefined;
      await this.pool.storeTokens(principal);
      throw new RefusedError(fork);
    }
    const answer = await this.#fetchAnswer(authorization, await this.#mergeTokens(authorization));
    return (await this.#acceptAnswer(answer, authorization)) as Reply;
  }

  /** Asks a node about `credential`, which need not be the current one. Rejects if none accepts it. */
  static async verifyToken(
    pool: NodePool,
    credential: Credential,
    signal: AbortSignal,
  ): Promise<void> {
    const exchange = new Exchange(pool, { target: formatTarget(["status"]), signal });
    const { problem } = await exchange.#fetchAnswer(credential, []);
    if (problem) {
      throw new RefusedError(problem);
    }
  }

  /** Returns where the request may have been accepted without `fetchReply` saying so. */
  listUnanswered(): Destination[] {
    return [...this.#unanswered];
  }

  get #hasEffect(): boolean {
    return this.request.body !== undefined && !this.request.hasNoEffect;
  }

  /** While the tokens exceed a header, lets a node merge as many as fit one. */
  async #mergeTokens(authorization: Authorization): Promise<string[]> {
    let { tokens } = authorization.sent;
    const { dropsReadGuarantees, signal } = this.request;
    const target = formatTarget(["status"], { drop_read_guarantees: dropsReadGuarantees });
    for (let part; (part = selectHeaderTokens(tokens)).length < tokens.length;) {
      const exchange = new Exchange(this.pool, { target, signal });
      const { response, problem } = await exchange.#fetchAnswer(authorization, part);
      const merged = response.headers.get(SESSION_TOKEN_HEADER);
      if (problem || !merged) {
        throw new UnavailableError(`no node merged the session tokens: ${problem?.detail}`);
      }
      tokens = [merged, ...tokens.slice(part.length)];
    }
    return tokens;
  }

  async #fetchAnswer(credential: Credential, tokens: string[]): Promise<Answer> {
    this.#credential = credential;
    await this.#runAttempts(createHeaders(credential.bearerToken, tokens));
    this.#hasEnded = true;
    this.#unanswered.push(...this.#openDestinations.values());
    const mayContinue = this.#answer && (this.request.body?.length ?? 0) <= MAX_LATE_BODY_LENGTH;
    for (const attempt of this.#openAttempts.values()) {
      this.pool.addLateAttempt(attempt, mayContinue ? this.#deadlineMillis - performance.now() : 0);
    }
    if (this.#answer) {
      this.pool.switchNode(this.#firstIndex, this.#answer.destination.nodeIndex);
      return this.#answer;
    }
    if (this.#lastProblem && (!this.#hasEffect || this.#unanswered.length === 0)) {
      throw new RefusedError(this.#lastProblem);
    }
    const summary = this.#ignoredRefusal ? "one attempt got no answer" : "no node answered";
    throw new UnavailableError(
      `${summary}; last failure: ${this.#lastFailure}${this.#ignoredRefusal}`,
    );
  }

  async #runAttempts(headers: Record<string, string>): Promise<void> {
    const { signal, serviceTimeMillis = 0 } = this.request;
    let nowMillis = performance.now();
    this.#deadlineMillis = nowMillis + this.pool.requestTimeoutMillis + serviceTimeMillis;
    while (
      !this.#answer &&
      !(this.request.isNotIdempotent && this.#unanswered.length > 0) &&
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
    if (this.request.isNotIdempotent && this.#openAttempts.size > 0) {
      return;
    }
    const nodeCount = this.pool.origins.length;
    for (let skippedCount = 0; skippedCount < nodeCount; skippedCount++) {
      const nodeIndex = (this.#firstIndex + this.#attemptCount++) % nodeCount;
      if (!this.#openAttempts.has(nodeIndex) && !this.#exhaustedNodes.has(nodeIndex)) {
        this.#wasRetried = this.#attemptCount > nodeCount;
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
    try {
      const failure = await this.#fetchScope(nodeIndex, headers.Authorization!, signal);
      if (failure) {
        this.#recordNodeFailure(nodeIndex, failure);
      } else if (!this.#answer && !this.#hasEnded) {
        await this.#sendAttempt(nodeIndex, headers, signal);
      }
    } catch (error) {
      // A browser gives no cause, so there a refused connection counts as unanswered too.
      const code = (error as { cause?: { code?: string } }).cause?.code;
      if (code !== "ECONNREFUSED") {
        this.#markUnanswered(nodeIndex);
      } else if (this.request.needsNodeState) {
        this.#exhaustedNodes.add(nodeIndex);
      }
      this.#scheduleRetry(nodeIndex, code ?? String(error), 0);
    }
    this.#openAttempts.delete(nodeIndex);
    this.#openDestinations.delete(nodeIndex);
    this.#responseDeadlines.delete(nodeIndex);
    this.#completions.notify();
  }

  /** Asks for the node's validation scope if that is needed. Returns the answer of a failed node. */
  async #fetchScope(
    nodeIndex: number,
    Authorization: string,
    signal: AbortSignal,
  ): Promise<Answer | undefined> {
    if (!this.request.namesValidationScope || this.pool.validationScopes.has(nodeIndex)) {
      return undefined;
    }
    const request = { target: formatTarget(["status"]) };
    const response = await this.pool.sendRequest(nodeIndex, request, { Authorization }, signal);
    const answer = await readAnswer(response, () => {});
    this.pool.recordVerification(this.#credential, answer);
    if (isFailureStatus(response.status)) {
      return answer;
    }
    this.pool.validationScopes.set(nodeIndex, getScope(response));
    return undefined;
  }

  async #sendAttempt(
    nodeIndex: number,
    headers: Record<string, string>,
    signal: AbortSignal,
  ): Promise<void> {
    const { namesValidationScope, formatLaterBody } = this.request;
    const scope = namesValidationScope ? this.pool.validationScopes.get(nodeIndex) : undefined;
    const destination = { nodeIndex, scope };
    const isFirst = this.#unanswered.length + this.#openDestinations.size === 0;
    const request = {
      target:
        this.request.target +
        (scope ? `?${VALIDATION_SCOPE_PARAMETER}=${encodeURIComponent(scope)}` : ""),
      body:
        (isFirst && !this.#wasRetried) || !formatLaterBody
          ? this.request.body
          : formatLaterBody(isFirst),
    };
    this.#openDestinations.set(nodeIndex, destination);
    const startMillis = performance.now();
    const response = await this.pool.sendRequest(nodeIndex, request, headers, signal);
    const answer = await readAnswer(response, () => this.#recordProgress(nodeIndex));
    this.pool.recordVerification(this.#credential, answer);
    this.#recordScope(destination, answer);
    const { problem } = answer;
    if (this.request.needsNodeState && problem?.code === "expired") {
      this.#recordNodeFailure(nodeIndex, answer);
      this.#exhaustedNodes.add(nodeIndex);
    } else if (problem ? isFailureStatus(response.status) : answer.reply === undefined) {
      this.#recordNodeFailure(nodeIndex, answer);
    } else if (this.#answer) {
      this.#markUnanswered(nodeIndex);
    } else if (
      problem &&
      this.#hasEffect &&
      !namesValidationScope &&
      this.#unanswered.length + this.#openDestinations.size > 1
    ) {
      this.#exhaustedNodes.add(nodeIndex);
      const { message } = new RefusedError(problem);
      this.#ignoredRefusal = `; ${this.pool.origins[nodeIndex]} refused it with ${message}`;
    } else {
      this.#answer = { ...answer, destination, isFirst };
      this.#recordLatency(startMillis);
    }
  }

  #recordScope({ nodeIndex, scope }: Destination, { response, problem }: Answer): void {
    const newScope = getScope(response);
    // A node of release 0.2.0 has no scope, and refuses the parameter.
    if (newScope || (scope && response.ok) || problem?.field === VALIDATION_SCOPE_PARAMETER) {
      if ((this.pool.validationScopes.get(nodeIndex) ?? newScope) !== newScope) {
        this.pool.unsupportedFields.clear();
      }
      this.pool.validationScopes.set(nodeIndex, newScope);
    }
    // A browser silently repeats a request whose connection breaks, also after a journey.
    if (scope && newScope && !isSameSite(scope, newScope)) {
      this.#markUnanswered(nodeIndex);
    }
  }

  #markUnanswered(nodeIndex: number): void {
    const destination = this.#openDestinations.get(nodeIndex);
    if (destination) {
      this.#unanswered.push(destination);
    }
  }

  #recordProgress(nodeIndex: number): void {
    const { failoverTimeout, requestTimeoutMillis } = this.pool;
    this.#scheduleAttempt(Math.min(failoverTimeout.maximumMillis, requestTimeoutMillis / 2));
    this.#responseDeadlines.set(nodeIndex, performance.now() + requestTimeoutMillis);
  }

  #getDeadlineMillis(): number {
    return Math.max(this.#deadlineMillis, ...this.#responseDeadlines.values());
  }

  #recordLatency(startMillis: number): void {
    const { body, mayAwaitUplink, serviceTimeMillis = 0 } = this.request;
    const { failoverTimeout } = this.pool;
    const nowMillis = performance.now();
    if (serviceTimeMillis < failoverTimeout.minimumMillis && !mayAwaitUplink) {
      failoverTimeout.recordRoundTrip(nowMillis - startMillis, nowMillis);
    }
    // A read may wait for the commit group, so only a write shows how slow the site is.
    if (body !== undefined) {
      failoverTimeout.recordLatency(nowMillis - startMillis - serviceTimeMillis, nowMillis);
    }
  }

  async #acceptAnswer(
    { response, problem, reply }: Answer,
    { principal, sessionTokens, sent }: Authorization,
  ): Promise<unknown> {
    const token = response.headers.get(SESSION_TOKEN_HEADER);
    // An absent record is a read too.
    if (token && (response.ok || response.status === 404)) {
      sessionTokens.replaceTokens(sent, token);
    }
    const isForked = problem?.code === "history_forked" && problem.field === SESSION_TOKEN_HEADER;
    if (isForked && (!this.request.isBackground || sessionTokens.isCurrent(sent))) {
      sessionTokens.unreportedFork = this.request.isBackground ? problem : undefined;
    }
    if (isForked && sessionTokens.isCurrent(sent)) {
      // A restore has lost commits that the token names. The caller learns of that once. If the drop
      // fails, the next request gets the same refusal and repeats it.
      await dropReadGuarantees(this.pool, principal).catch(() => {});
    }
    // An outbox stores the tokens of its own requests with their effects.
    if (this.request.principal === undefined || (this.request.isBackground && !this.#hasEffect)) {
      await this.pool.storeTokens(principal);
    }
    if (problem) {
      throw new RefusedError(problem);
    }
    return reply;
  }

  #recordNodeFailure(nodeIndex: number, { response, problem }: Answer): void {
    if (!problem || problem.code === "outcome_unknown") {
      this.#markUnanswered(nodeIndex);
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
function isFailureStatus(status: number): boolean {
  return status >= 500 || status === 429 || status === 401;
}

function getScope(response: Response): string | undefined {
  return response.headers.get(VALIDATION_SCOPE_HEADER) ?? undefined;
}
