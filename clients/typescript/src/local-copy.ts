import { Notifier } from "./concurrency.js";
import { toRecord, type CopyEntry } from "./copy-entries.js";
import { CopyTooLargeError, type CopyState } from "./copy-state.js";
import { requirePrincipal } from "./credential.js";
import { UnavailableError } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { Json } from "./json.js";
import type { NodePool } from "./node-pool.js";
import type { CopyReply, RecordReply, View } from "./protocol.js";
import { formatTarget } from "./request.js";
import type { OutboxEntry } from "./session-listener.js";
import { runWithStreamPermit } from "./stream-permit.js";

/** A paused node is noticed after this long, plus the service time and the failover timeout. */
const WAIT_MILLIS = 4000;

/** A node serves copies at low priority. A hedged page would start another pass. */
const SERVICE_TIME_MILLIS = 1000;

/** Bounds the rate of syncs on the device, and of pages at the node. */
const UPDATE_INTERVAL_MILLIS = 100;

/** The pause after a failed page, and between pages while a browser has no connection to spare. */
const POLL_INTERVAL_MILLIS = 1000;

/** Each attempt may encode the whole copy. */
const STORAGE_RETRY_MILLIS = 15_000;

export interface CopyOptions {
  prefix?: string;
  /** Reads now return other records, or a node serves the copy again after `onError`. */
  onUpdate?: () => void;
  /** No node serves the copy, or the device cannot store it. Reads go on, and their age grows. */
  onError?: (error: Error) => void;
}

export interface LocalScanOptions {
  /** It must start with the copy's prefix, which is the default. */
  prefix?: string;
  after?: string;
  /** Default: all. */
  limit?: number;
  view?: Exclude<View, "latest">;
}

/** Records from one state of a local copy. */
export interface LocalRead<Value = Json> {
  /** In key order. */
  records: RecordReply<Value>[];
  /** The first of them. */
  record: RecordReply<Value> | undefined;
  /** At least the time since this state equalled a node's, by the device's wall clock. */
  ageMillis: number;
  /** The CSN of the committed layer. */
  csn: number;
  /**
   * Returns the reader's own writes that are now in the outbox. The device does not run them, so the
   * records show only those that a site had accepted when the copy was last current.
   */
  listPendingWrites(): OutboxEntry[];
}

/** What a copy needs of the session that opened it. */
export interface CopyOwner {
  listPendingWrites(principal: string): OutboxEntry[];
  removeCopy(copy: LocalCopy): void;
}

/**
 * A durable copy of the records under one prefix, which follows the site in the background. Reads
 * answer from memory, with or without a network.
 */
export class LocalCopy {
  readonly #prefix: string;
  readonly #following: Promise<void>;
  readonly #refreshWaiters = new Set<Notifier>();

  /** Ends the present pause, or the request that waits for a change. */
  #interruption = new AbortController();
  readonly #lifetime = new AbortController();
  #closing: Promise<void> | undefined;

  constructor(
    private readonly owner: CopyOwner,
    private readonly pool: NodePool,
    private readonly state: CopyState,
    private readonly partition: string,
    private readonly options: CopyOptions,
  ) {
    this.#prefix = options.prefix ?? "";
    this.#following = this.#followPages();
  }

  /**
   * Reads one record. The result has none if it does not exist. Rejects with `UnavailableError` if
   * no node has served this copy to the current principal yet.
   */
  getRecord<Value = Json>(key: string, view?: LocalScanOptions["view"]): Promise<LocalRead<Value>> {
    return this.#readEntries(key, 1, view, () => {
      const entry = this.state.entries.byKey.get(key);
      return entry ? [entry] : [];
    });
  }

  /** Like `getRecord`, for the records that follow `after`. */
  scanRecords<Value = Json>({
    prefix = this.#prefix,
    after,
    limit = Infinity,
    view,
  }: LocalScanOptions = {}): Promise<LocalRead<Value>> {
    return this.#readEntries(prefix, limit, view, () =>
      this.state.entries.scanEntries(prefix, after),
    );
  }

  /**
   * Returns whether the copy has caught up within `timeoutMillis`. It then includes every write that
   * was acknowledged to the current principal before this call.
   */
  async waitForRefresh(timeoutMillis?: number): Promise<boolean> {
    const waiter = new Notifier();
    this.#refreshWaiters.add(waiter);
    this.#interruption.abort();
    await waiter.wait(this.#lifetime.signal, timeoutMillis);
    return !this.#refreshWaiters.delete(waiter);
  }

  /** Stops following. The stored records stay for the next opening. */
  close(): Promise<void> {
    return this.#closeState(false);
  }

  /** Closes the copy, and removes its records from the device. */
  async erase(): Promise<void> {
    this.#checkOpen();
    await this.#closeState(true);
  }

  #closeState(erasesRecords: boolean): Promise<void> {
    this.#lifetime.abort();
    this.#interruption.abort();
    return (this.#closing ??= this.#following
      .then(() => this.state.close(erasesRecords))
      .finally(() => this.owner.removeCopy(this)));
  }

  async #readEntries<Value>(
    key: string,
    limit: number,
    view: string = "tentative",
    selectEntries: () => Iterable<CopyEntry>,
  ): Promise<LocalRead<Value>> {
    if (!key.startsWith(this.#prefix)) {
      throw new RangeError(`key "${key}" is outside the copy of prefix "${this.#prefix}"`);
    }
    if (!(limit >= 1) || !["tentative", "committed"].includes(view)) {
      throw new RangeError(
        `limit is ${limit} and view is ${view}, expected at least 1, and tentative or committed`,
      );
    }
    const credential = await this.pool.credentials.refreshCredential();
    const { principal } = credential;
    this.#checkOpen();
    const { checkpoint } = this.state;
    if (!checkpoint || checkpoint.principal !== principal || !this.pool.isVerified(credential)) {
      throw new UnavailableError(
        `no node has served the copy of prefix "${this.#prefix}" to the current principal yet`,
      );
    }
    const records: RecordReply<Value>[] = [];
    for (const entry of selectEntries()) {
      const record = toRecord<Value>(entry, view === "tentative", checkpoint.csn);
      if (record && records.push(record) >= limit) {
        break;
      }
    }
    return {
      records,
      record: records[0],
      ageMillis: Math.max(0, Date.now() - checkpoint.timeMillis),
      csn: checkpoint.csn,
      listPendingWrites: () => this.owner.listPendingWrites(principal),
    };
  }

  #checkOpen(): void {
    if (this.#lifetime.signal.aborted) {
      throw new UnavailableError(`the copy of prefix "${this.#prefix}" is closed`);
    }
  }

  async #followPages(): Promise<void> {
    /** Whose page last made the copy current, unless a failure has followed. */
    let currentPrincipal: string | undefined;
    let hasFailed = true;
    while (!this.#lifetime.signal.aborted) {
      const { signal } = (this.#interruption = new AbortController());
      const waiters = [...this.#refreshWaiters];
      let retryMillis = POLL_INTERVAL_MILLIS;
      try {
        const principal = requirePrincipal(await this.pool.credentials.refreshPrincipal());
        // The page may wait in a socket while the device sleeps, so only this time bounds its age.
        const sentMillis = Date.now();
        const page =
          principal === currentPrincipal && waiters.length === 0
            ? await this.#waitForPage(principal, signal)
            : await this.#fetchPage(principal, 0, this.#lifetime.signal);
        currentPrincipal = undefined;
        retryMillis = STORAGE_RETRY_MILLIS;
        const isChanged =
          page !== undefined && (await this.state.applyPage(page, principal, sentMillis));
        if (page?.current) {
          currentPrincipal = principal;
          waiters.forEach((waiter) => this.#refreshWaiters.delete(waiter) && waiter.notify());
          if (isChanged || hasFailed) {
            this.#callListener(() => this.options.onUpdate?.());
          }
          hasFailed = false;
          await new Notifier().wait(signal, UPDATE_INTERVAL_MILLIS);
        }
      } catch (error) {
        currentPrincipal = undefined;
        hasFailed = true;
        this.#callListener(() => this.options.onError?.(error as Error));
        if (error instanceof CopyTooLargeError) {
          return;
        }
        await new Notifier().wait(signal, retryMillis);
      }
    }
  }

  /** Returns undefined if the next page must be fetched without a wait. */
  async #waitForPage(principal: string, signal: AbortSignal): Promise<CopyReply | undefined> {
    let page: CopyReply | undefined;
    const hadPermit = await runWithStreamPermit(async () => {
      page = await this.#fetchPage(principal, WAIT_MILLIS, signal).catch((error: unknown) =>
        signal.aborted ? undefined : Promise.reject(error),
      );
    });
    if (!hadPermit) {
      await new Notifier().wait(signal, POLL_INTERVAL_MILLIS);
    }
    return page;
  }

  #fetchPage(principal: string, waitMillis: number, signal: AbortSignal): Promise<CopyReply> {
    const query = { prefix: this.#prefix, after: this.state.cursor, wait_ms: waitMillis };
    return new Exchange(this.pool, {
      target: formatTarget(["copy", this.partition], query),
      principal,
      isBackground: true,
      serviceTimeMillis: waitMillis + SERVICE_TIME_MILLIS,
      signal,
    }).fetchReply();
  }

  /** The listener's exception is the application's, and must not end the loop. */
  #callListener(call: () => void): void {
    setTimeout(() => this.#lifetime.signal.aborted || call());
  }
}
