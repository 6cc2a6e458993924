import { CopyState } from "./copy-state.js";
import { LocalCopy, type CopyOptions } from "./local-copy.js";
import type { OutboxStore } from "./outbox-store.js";
import { CallbackDispatcher } from "./callback-dispatcher.js";
import { ChainRunner } from "./chain-runner.js";
import { Notifier, sleep } from "./concurrency.js";
import { OxbowError, UnavailableError } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { NodePool } from "./node-pool.js";
import type { Outbox } from "./outbox.js";
import type { SubmittedWrite } from "./pending-write.js";
import type { ProcedureCall } from "./protocol.js";
import type { OutboxEntry, SessionListener } from "./session-listener.js";
import { SignIns } from "./sign-ins.js";
import type { SigningState } from "./signing-state.js";
import type { WriteQueue } from "./write-queue.js";
import { WriteWindow } from "./write-window.js";

export type { OutboxEntry, SessionListener };

const PRINCIPAL_CHECK_INTERVAL_MILLIS = 1000;

/**
 * A sequence of writes with a durable outbox.
 *
 * A submitted write stays in the outbox until its verdict. The session sends it, and sends it again
 * after a failover, a restart or a node's loss of it; it takes effect once. It is sent with a token
 * of the principal that submitted it, or with that principal's signature.
 */
export class Session {
  readonly #lifetime = new AbortController();
  readonly #emptyWaiters = new Map<Notifier, WriteQueue>();
  readonly #runners = new Set<ChainRunner>();
  readonly #outbox: Outbox;
  readonly #store: OutboxStore;
  readonly #copies = new Set<LocalCopy>();
  readonly #pool: NodePool;
  readonly #callbacks: CallbackDispatcher;
  readonly #signIns: SignIns | undefined;
  #verification: Promise<unknown> | undefined;
  #closing: Promise<void> | undefined;

  constructor(
    outbox: Outbox,
    store: OutboxStore,
    signing: SigningState | Error | undefined,
    pool: NodePool,
    listener: SessionListener,
  ) {
    this.#outbox = outbox;
    this.#store = store;
    this.#pool = pool;
    this.#callbacks = new CallbackDispatcher(listener, outbox, this.#lifetime.signal);
    // The listener may use the session, so it is not called before `openSession` has returned it.
    setTimeout(() => void this.#callbacks.runCallbacks(() => this.#handleFinishedWrites()));
    void outbox.warning?.then((error) => error && this.#callbacks.queueError(error));
    const reportError = (error: unknown) => this.#callbacks.reportError(error);
    if (signing instanceof Error) {
      this.#callbacks.queueError(signing);
    } else if (signing) {
      this.#signIns = new SignIns(outbox, pool, signing, reportError, this.#lifetime.signal);
    }
    pool.credentials.changeListeners.add(this.#resumeWork);
    pool.tokenStores.add(this.#storeTokens);
    // The application may have read before it opened the outbox.
    pool
      .listPrincipals()
      .filter((principal) => pool.getSessionTokens(principal).takeSnapshot().tokens.length > 0)
      .forEach(this.#storeTokens);
    this.#resumeWork();
    void this.#watchPrincipal();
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
    this.#checkOpen();
    const writes = await this.#outbox.addCalls(calls);
    this.#resumeWork();
    return writes.map((write) => write.handle);
  }

  /** The number of the current principal's writes in the outbox. */
  get pendingCount(): number {
    return this.#outbox.currentQueue?.writes.size ?? 0;
  }

  /** Returns the current principal's writes in the outbox, including those from before a restart. */
  getPendingWrites(): SubmittedWrite[] {
    return Array.from(this.#outbox.currentQueue?.writes.values() ?? [], (write) => write.handle);
  }

  /** Returns what is waiting for whom: the writes of all principals. */
  listPendingWrites(): OutboxEntry[] {
    return [...this.#outbox.queues.keys()].flatMap((principal) => this.#listWrites(principal));
  }

  /**
   * Returns whether a node has certified the current token's signing key. Until then, the writes that
   * are pending at a sign-out wait for their principal.
   */
  async hasCertifiedKey(): Promise<boolean> {
    return (await this.#signIns?.hasCertifiedKey()) ?? false;
  }

  /**
   * Returns whether a node has verified the current token, now or in an earlier opening. Until then it
   * may be forged, so show nothing that the application has stored for its principal.
   */
  async hasVerifiedToken(): Promise<boolean> {
    return this.#pool.isVerified(await this.#pool.credentials.refreshCredential());
  }

  /**
   * Signs the current principal's pending writes, so that the next principal's token can deliver
   * them, and erases the signing key. Call it when a worker leaves. A change of the token has the
   * same effect within a second.
   */
  async signOut(): Promise<void> {
    this.#checkOpen();
    this.#pool.credentials.markSignedOut();
    await this.#signIns?.signOut();
  }

  /**
   * Opens the durable copy of the records under `options.prefix`, in the store that has the outbox,
   * and keeps it current until it or the session is closed. It needs no node.
   */
  async openCopy(partition: string, options: CopyOptions = {}): Promise<LocalCopy> {
    const range = [partition, options.prefix ?? ""].map(encodeURIComponent).join("#");
    const stored = await this.#store.openOutbox(`${this.#outbox.name}#copy#${range}`);
    try {
      this.#checkOpen();
      const owner = {
        listPendingWrites: (principal: string) => this.#listWrites(principal),
        removeCopy: (copy: LocalCopy) => this.#copies.delete(copy),
      };
      const copy = new LocalCopy(owner, this.#pool, new CopyState(stored), partition, options);
      this.#copies.add(copy);
      return copy;
    } catch (error) {
      await stored.close();
      throw error;
    }
  }

  /**
   * Stops sending a blocked write of the current principal, so that the writes behind it proceed. It
   * ends with `onOutcomeUnknown`, since a site that holds it can still commit it.
   */
  async abandonWrite(sequence: number): Promise<void> {
    const queue = this.#outbox.currentQueue;
    const problem = queue?.findBlockingProblem(sequence);
    if (!queue || !problem) {
      throw new OxbowError(`sequence ${sequence} is not a blocked write of the current principal`);
    }
    await queue.addRefusal(queue.writes.get(sequence)!, { kind: "abandoned", problem });
    this.#resumeWork();
  }

  /** Returns whether the current principal's writes all left the outbox within `timeoutMillis`. */
  async waitForVerdicts(timeoutMillis?: number): Promise<boolean> {
    const queue = this.#outbox.currentQueue;
    if (!queue?.writes.size) {
      return true;
    }
    const waiter = new Notifier();
    this.#emptyWaiters.set(waiter, queue);
    await waiter.wait(this.#lifetime.signal, timeoutMillis);
    return !this.#emptyWaiters.delete(waiter);
  }

  /** Stops without waiting for verdicts. Pending writes resume when the session is opened again. */
  close(): Promise<void> {
    this.#lifetime.abort();
    this.#pool.credentials.changeListeners.delete(this.#resumeWork);
    this.#pool.tokenStores.delete(this.#storeTokens);
    this.#updateRunners();
    return (this.#closing ??= this.#callbacks
      .removeDeliveredWrites()
      .finally(() => this.#outbox.close())
      .finally(() => this.#signIns?.close())
      .finally(() => Promise.all(Array.from(this.#copies, (copy) => copy.close())))
      .finally(() => {
        const error = new UnavailableError("the session was closed; the write stays in the outbox");
        for (const queue of this.#outbox.queues.values()) {
          queue.writes.forEach((write) => write.rejectPromises(error));
        }
      }));
  }

  #checkOpen(): void {
    if (this.#closing) {
      throw new UnavailableError(`session ${this.#outbox.name} is closed`);
    }
  }

  #listWrites(principal: string): OutboxEntry[] {
    const queue = this.#outbox.queues.get(principal);
    const isDelivered = this.#signIns?.createDeliveryTest(principal) ?? (() => false);
    return Array.from(queue?.writes.values() ?? [], (write) => ({
      principal,
      write: write.body,
      blockingProblem: queue!.findBlockingProblem(write.sequence),
      acknowledged: write.acknowledged || write.observations !== undefined || isDelivered(write),
    }));
  }

  /** A failure costs only the guarantees across a restart, so it does not fail the read. */
  readonly #storeTokens = (principal: string): Promise<void> =>
    this.#outbox.storeTokens(principal).catch((error) => this.#callbacks.reportError(error));

  readonly #resumeWork = (): void => {
    this.#updateRunners();
    this.#runners.forEach((runner) => runner.window.notifyLoops());
  };

  /** Runs the loops of the current principal's chains, and no others. */
  #updateRunners(): void {
    const queue = this.#lifetime.signal.aborted ? undefined : this.#outbox.currentQueue;
    const newChains = new Set(queue?.state.chains);
    for (const runner of this.#runners) {
      const { chain } = runner.window;
      if (chain && newChains.delete(chain)) {
        runner.startLoops();
      } else {
        runner.stopLoops();
      }
      if (!chain) {
        this.#runners.delete(runner);
      }
    }
    for (const { firstSequence, lastSequence } of newChains) {
      if (firstSequence <= lastSequence) {
        const window = new WriteWindow(
          queue!,
          firstSequence,
          this.#callbacks,
          this.#pool.unsupportedFields,
        );
        const runner = new ChainRunner(window, this.#pool, this.#callbacks);
        this.#runners.add(runner);
        runner.startLoops();
      }
    }
  }

  /** Notices the return of a principal with pending writes, even if the application is idle. */
  async #watchPrincipal(): Promise<void> {
    while (!this.#lifetime.signal.aborted) {
      const { queues, currentQueue } = this.#outbox;
      if ([...queues.values()].some((queue) => queue !== currentQueue && queue.writes.size > 0)) {
        await this.#pool.credentials.refreshPrincipal();
      }
      await sleep(this.#lifetime.signal, PRINCIPAL_CHECK_INTERVAL_MILLIS);
      this.#verifyCurrentToken();
    }
  }

  /** Stored refusals wait for a verified token, and cause no request of their own. */
  #verifyCurrentToken(): void {
    const { latest } = this.#pool.credentials;
    if (this.pendingCount > 0 && !this.#pool.isVerified(latest)) {
      this.#verification ??= Exchange.verifyToken(this.#pool, latest, this.#lifetime.signal)
        .catch(() => {})
        .finally(() => (this.#verification = undefined));
    }
  }

  #handleFinishedWrites(): void {
    this.#updateRunners();
    for (const [waiter, queue] of this.#emptyWaiters) {
      if (queue.writes.size === 0) {
        waiter.notify();
        this.#emptyWaiters.delete(waiter);
      }
    }
  }
}
