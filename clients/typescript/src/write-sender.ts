import { BatchBudget } from "./batch-budget.js";
import type { CallbackDispatcher } from "./callback-dispatcher.js";
import { Backoff, sleep } from "./concurrency.js";
import type { Credential } from "./credential.js";
import { RefusedError, UnavailableError, hasErrorCode } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { NodePool } from "./node-pool.js";
import type { PendingWrite } from "./pending-write.js";
import type { BatchResult, Problem } from "./protocol.js";
import { VALIDATION_SCOPE_PARAMETER, type Destination } from "./request.js";
import { SESSION_TOKEN_HEADER, exceedsHeader } from "./session-tokens.js";
import { isAboutContent, type BatchFailure, type WriteWindow } from "./write-window.js";

const BLOCKED_RESEND_MILLIS = 5000;
const DELIVERY_POLL_MILLIS = 100;
/** Bounds the rate of requests if one URL leads to nodes whose catalogs differ. */
const SCOPE_RESEND_MILLIS = 25;
/** The `field` of a 413 that concerns the request line or the headers, not the body. */
const HEADERS_FIELD = "headers";

/**
 * A batch was not sent, because its bearer token is new. Signed writes must precede it, or it
 * must name the token that submitted its writes.
 */
class DeliveryPendingError extends Error {}

/** Sends a chain's writes in order, one batch at a time, until `signal` aborts. */
export class WriteSender {
  readonly #budget = new BatchBudget();
  /** The nodes that were asked, in a row, for a write that another has refused. */
  #confirmingNodes: number[] = [];
  #blockedUntilMillis = 0;

  constructor(
    private readonly window: WriteWindow,
    private readonly pool: NodePool,
    private readonly callbacks: CallbackDispatcher,
    private readonly signal: AbortSignal,
  ) {}

  async sendWrites(): Promise<void> {
    let backoff = new Backoff();
    while (!this.signal.aborted) {
      const delayMillis = this.#blockedUntilMillis - performance.now();
      if (delayMillis > 0 && this.window.isBlocked()) {
        await this.window.sendable.wait(this.signal, delayMillis);
        continue;
      }
      if (this.window.queue.awaitsDelivery) {
        this.window.markWritesDelayed();
        await this.window.sendable.wait(this.signal, DELIVERY_POLL_MILLIS);
        continue;
      }
      const credential = this.pool.credentials.latest;
      const foreignWrite = this.window.findForeignWrite(credential.tokenHash);
      const tokens = this.pool.getSessionTokens(this.window.queue.principal).takeSnapshot();
      const batch = this.window.takeBatch(
        this.#budget.maxLength,
        credential,
        exceedsHeader(tokens),
      );
      const [firstWrite = foreignWrite] = batch.keys();
      if (!firstWrite) {
        this.#budget.recordIdle();

        await this.window.sendable.wait(this.signal);
        continue;
      }
      try {
        await (foreignWrite
          ? this.window.queue.isHeldElsewhere(foreignWrite)
            ? this.#leaveToHoldingSite(foreignWrite)
            : this.#verifySubmitter(foreignWrite)
          : this.#sendBatch([...batch.keys()], [...batch.values()], credential));
        backoff = new Backoff();
      } catch (error) {
        this.window.resendFrom(firstWrite.sequence);

        this.window.markWritesDelayed();
        if (!this.signal.aborted && !(error instanceof DeliveryPendingError)) {
          this.callbacks.reportError(error);
        }
        await sleep(this.signal, backoff.getNextDelayMillis());
      }
    }
  }

  /** Blocks `write`, unless a node now turns out to be of the site that holds it. */
  async #leaveToHoldingSite(write: PendingWrite): Promise<void> {
    await Exchange.verifyToken(this.pool, this.pool.credentials.latest, this.signal);
    if (this.window.queue.isHeldElsewhere(write) && !write.outcome) {
      const detail = "the write was delivered to another site, and waits for its verdict";
      await this.#blockWrite(write, { status: 403, code: "forbidden", detail, retry_safe: false });
    }
  }

  /** Asks a node about the earlier token that submitted `write`, which may be forged. */
  async #verifySubmitter(write: PendingWrite): Promise<void> {
    const { queue } = this.window;
    this.window.markWritesDelayed();
    const submitter = queue.verifiedTokens.submitters.get(
      queue.findUnverifiedHash(write.sequence)!,
    );
    if (!submitter) {
      const detail = "the write waits for the token that submitted it, which no node has verified";
      return this.#blockWrite(write, {
        status: 401,
        code: "unauthorized",
        detail,
        retry_safe: false,
      });
    }
    try {
      await Exchange.verifyToken(this.pool, submitter, this.signal);
    } catch (error) {
      if (this.pool.isVerified(submitter)) {
        return;
      }
      if (!hasErrorCode(error, "unauthorized")) {
        throw error;
      }
      await (write.mayBeHeld()
        ? this.#blockWrite(write, error.problem)
        : this.window.refuseWrite(write, "refused", error.problem));
    }
  }

  async #sendBatch(
    batch: PendingWrite[],
    texts: string[],
    { bearerToken, credentialId }: Credential,
  ): Promise<void> {
    const isUnverified = batch.some(
      (write) => this.window.queue.findUnverifiedHash(write.sequence) !== undefined,
    );
    await this.window.recordAttempt(batch.at(-1)!);
    const formatBody = (isFirst: boolean, isDelayed: boolean) => {
      const attempts = batch.map((write, index) =>
        this.window.formatAttempt(write, texts[index]!, isFirst, isDelayed),
      );
      return `{"writes":[${attempts.join(",")}]}`;
    };
    const text = formatBody(true, false);
    const exchange = new Exchange(this.pool, {
      target: "/v1/writes/batch",
      body: text,
      formatLaterBody: (isFirst) => formatBody(isFirst, true),
      namesValidationScope: true,
      mayOmitSessionTokens: !batch.some((write) => write.needsSessionTokens()),
      principal: this.window.queue.principal,
      bearerToken: isUnverified ? bearerToken : undefined,
      checkCredential: (sender) => {
        const lacksSubmitter =
          sender.credentialId !== credentialId &&
          batch.some((write) => write.submitterId === credentialId);
        if (lacksSubmitter || this.window.queue.awaitsDelivery) {
          throw new DeliveryPendingError();
        }
      },
      isBackground: true,
      firstNodeIndex: this.#confirmingNodes.at(-1),
      serviceTimeMillis: this.#budget.getTransferMillis(text.length),
      signal: this.signal,
    });
    const results = await this.pool.sessionPermits.runTask(() =>
      this.#fetchResults(exchange, batch, text.length),
    );
    if (exchange.wasRetried) {
      this.window.markWritesDelayed();
    }
    if (!results) {
      this.#budget.recordBatchRefusal(text.length);
      this.window.resendFrom(batch[0]!.sequence);
      return;
    }
    const failure = await this.window.applyResults(batch, results, exchange);
    if (failure?.action !== "unconfirmed_refusal" && failure?.action !== "unsupported") {
      this.#confirmingNodes = [];
    }
    if (failure) {
      this.#budget.recordWriteError();
      await this.#handleFailure(failure, exchange.answeringDestination);
    }
  }

  async #handleFailure(
    { write, problem, action }: BatchFailure,
    destination: Destination | undefined,
  ): Promise<void> {
    if (problem.code === "scope_changed") {
      await sleep(this.signal, SCOPE_RESEND_MILLIS);
    }
    if (action === "retry") {
      if (problem.retry_safe) {
        // Inside a batch, a node's own failure is a result, which the exchange does not see.
        const { currentIndex, origins } = this.pool;
        this.pool.switchNode(currentIndex, (currentIndex + 1) % origins.length);
      }
      throw new RefusedError(problem);
    }
    if (action === "unconfirmed_refusal") {
      const nodeIndex = write.possiblyAccepted ? undefined : write.unanswered[0]?.nodeIndex;
      if (nodeIndex !== undefined && this.#confirmingNodes.length < 2 * this.pool.origins.length) {
        this.#confirmingNodes.push(nodeIndex);
      } else if (!this.window.submitDespiteRefusal(write, problem, destination)) {
        await this.#blockWrite(write, problem);
      }
    } else if (action === "unsupported") {
      const { currentIndex, origins } = this.pool;
      const askedCount = this.#confirmingNodes.length + 1;
      if (askedCount < origins.length) {
        this.#confirmingNodes.push(
          ((this.#confirmingNodes.at(-1) ?? currentIndex) + 1) % origins.length,
        );
      } else {
        if (!this.window.isBlocked()) {
          await this.window.queue.splitChain(write);
        }
        await this.#blockWrite(write, problem);
      }
    }
  }

  #blockWrite(write: PendingWrite, problem: Problem): Promise<void> {
    this.#confirmingNodes = [];
    this.#blockedUntilMillis = performance.now() + BLOCKED_RESEND_MILLIS;

    return this.window.blockChain(write, problem);
  }

  /** Returns a result for each write, or undefined if the batch must be sent again in parts. */
  async #fetchResults(
    exchange: Exchange,
    batch: PendingWrite[],
    length: number,
  ): Promise<BatchResult[] | undefined> {
    const startMillis = performance.now();
    try {
      const { results } = await exchange.fetchReply<{ results?: BatchResult[] }>();
      if (results?.length !== batch.length) {
        batch.forEach((write) => (write.possiblyAccepted = true));
        throw new UnavailableError(`${batch.length} writes got ${results?.length} results`);
      }
      this.#budget.recordAnswer(length, performance.now() - startMillis);
      return results;
    } catch (error) {
      if (!(error instanceof RefusedError)) {
        this.#budget.recordTimeout(length);
        throw error;
      }
      const { problem } = error;
      // A refused credential, session token or header size says nothing about the writes.
      if (
        !isAboutContent(problem) ||
        problem.status === 403 ||
        problem.field === SESSION_TOKEN_HEADER ||
        problem.field === VALIDATION_SCOPE_PARAMETER ||
        problem.field === HEADERS_FIELD
      ) {
        throw error;
      }
      // One write can make the whole request too large or too deep. Halving isolates it.
      return batch.length === 1 ? [{ error: problem }] : undefined;
    } finally {
      for (const destination of exchange.listUnanswered()) {
        batch.forEach((write) => write.addUnanswered(destination));
      }
    }
  }
}
