import { Semaphore, sleep } from "./concurrency.js";
import { OxbowError, RefusedError, UnavailableError, hasErrorCode } from "./errors.js";
import type {
  ExceptionChangeOptions,
  ExceptionChangeReply,
  ExceptionGroupsReply,
  ExceptionListOptions,
  ExceptionsReply,
} from "./exceptions.js";
import { Exchange, dropReadGuarantees } from "./exchange.js";
import { FleetReader, formatIndexRange, type IndexRange } from "./fleet-reader.js";
import { formatJson, type Json } from "./json.js";
import { NodePool, type ClientOptions } from "./node-pool.js";
import type { OutboxStore } from "./outbox-store.js";
import { openSigningState } from "./signing-state.js";
import { Outbox } from "./outbox.js";
import { readRecords } from "./pages.js";
import type {
  ChangesReply,
  DryRunReply,
  HistoryReply,
  LogReply,
  ProcedureCall,
  RecordReply,
  ScanReply,
  SessionReply,
  View,
  WatchReply,
  WriteReply,
} from "./protocol.js";
import { WatchedCopy, type WatchUpdate } from "./record-watch.js";
import { formatTarget, isDotSegment, type NodeRequest } from "./request.js";
import { Session, type SessionListener } from "./session.js";
import { runWithStreamPermit } from "./stream-permit.js";
import type { WriteQueue } from "./write-queue.js";

/**
 * A browser opens 6 connections to a node, and sessions need 3 of them. A request that waited in the
 * browser's queue would look like a silent node.
 */
const MAX_CONCURRENT_READS = 3;

/** A member reads its log at low priority, and may wait for its newest record. */
const LOG_SERVICE_TIME_MILLIS = 1000;

/** A paused node is noticed after this long, plus the service time and the failover timeout. */
const WATCH_WAIT_MILLIS = 4000;

/** A node serves watches at low priority. A hedged page would start the watch again. */
const WATCH_SERVICE_TIME_MILLIS = 1000;

/** The pause after a failed page, and between pages while a browser has no connection to spare. */
const WATCH_POLL_MILLIS = 500;

export interface WatchOptions {
  prefix?: string;
  view?: Exclude<View, "latest">;
  /** Ends the watch. */
  signal?: AbortSignal;
  /** Called while no node serves the watch, so that a screen can mark its records as stale. */
  onError?: (error: OxbowError) => void;
  /** Called when a node serves the watch again after `onError`. */
  onResume?: () => void;
}

/** A node may read all of its exceptions to answer one request. */
const EXCEPTION_SCAN_MILLIS = 10_000;

export interface LogOptions {
  /** The previous page's `next`. Default: from the oldest retained write. */
  after?: number;
  /** The most writes in the page, up to 10,000. Default 1,000. */
  limit?: number;
  /** How long to wait for the first matching write. */
  waitMillis?: number;
  /** Only writes that read or changed this partition. */
  partition?: string;
  /** Only writes that this site accepted. */
  site?: string;
  principal?: string;
}

export interface ScanOptions extends PageOptions {
  prefix?: string;
}

export interface LookUpOptions extends PageOptions, IndexRange {}

interface PageOptions {
  /** The previous page's `next`. A scan also takes any key to start after. */
  after?: string;
  /** The most records in a page, up to 10,000. Default 1,000. */
  limit?: number;
  view?: View;
}

/**
 * A client of one site's nodes. A principal's calls share a session token, so its reads include its
 * earlier writes and reads on whichever node serves them.
 */
export class OxbowClient {
  readonly #pool: NodePool;
  /** The outboxes that this client has opened, by name. */
  readonly #outboxes = new Map<string, Outbox>();
  readonly #readPermits = new Semaphore(MAX_CONCURRENT_READS);

  constructor(options: ClientOptions) {
    this.#pool = new NodePool(options);
  }

  /** Opens the outbox `name`, and resumes the writes left in it. It needs no node. */
  async openSession(name: string, store: OutboxStore, listener: SessionListener): Promise<Session> {
    if (typeof listener?.onVerdict !== "function") {
      throw new TypeError("listener.onVerdict must be a function");
    }
    const outbox = await Outbox.open(name, store, this.#pool);
    const signing = await openSigningState(name, store);
    this.#outboxes.set(name, outbox);
    return new Session(outbox, store, signing, this.#pool, listener);
  }

  /** Returns the record, or undefined if it does not exist. `Value` is not checked at run time. */
  async getRecord<Value = Json>(
    partition: string,
    key: string,
    view?: View,
  ): Promise<RecordReply<Value> | undefined> {
    if (isDotSegment(key)) {
      const page = await this.scanPage<Value>(partition, { prefix: key, limit: 1, view });
      return page.records.find((record) => record.key === key);
    }
    return this.#findReply(formatTarget(["records", checkPartition(partition), key], { view }));
  }

  /** Returns one page of records in key order, from one consistent view. */
  async scanPage<Value = Json>(
    partition: string,
    { prefix, after, limit, view }: ScanOptions = {},
  ): Promise<ScanReply<Value>> {
    const target = formatTarget(["records", checkPartition(partition)], {
      prefix,
      after,
      limit,
      view,
    });
    return this.#fetchReply(target, { mayAwaitUplink: true });
  }

  /** Yields the records in key order, and fetches pages on demand. Pages may differ in CSN. */
  scanRecords<Value = Json>(
    partition: string,
    options: ScanOptions = {},
  ): AsyncGenerator<RecordReply<Value>> {
    return readRecords(options.after, (after) =>
      this.scanPage<Value>(partition, { ...options, after }),
    );
  }

  /** Returns one page of the records whose leading fields in `index` equal `values`, in its order. */
  async lookUpPage<Value = Json>(
    partition: string,
    index: string,
    values: readonly Json[],
    { after, limit, view, ...range }: LookUpOptions = {},
  ): Promise<ScanReply<Value>> {
    const query = { ...formatIndexRange(values, range), after, limit, view };
    const target = formatTarget(["indexes", checkPartition(partition), index], query);
    return this.#fetchReply(target, { mayAwaitUplink: true });
  }

  /** Yields all records of `lookUpPage`, and fetches pages on demand. Pages may differ in CSN. */
  lookUpRecords<Value = Json>(
    partition: string,
    index: string,
    values: readonly Json[],
    options: LookUpOptions = {},
  ): AsyncGenerator<RecordReply<Value>> {
    return readRecords(options.after, (after) =>
      this.lookUpPage<Value>(partition, index, values, { ...options, after }),
    );
  }

  /** Returns the reads across partitions, which share this client's nodes and session token. */
  getFleetReader(): FleetReader {
    return new FleetReader((request) => this.#fetchReply(request.target, request));
  }

  /**
   * Yields the current records, and then their changes, rollbacks included. Changes that happen
   * while the caller is busy are coalesced. It throws only for a refusal that a retry cannot cure.
   */
  async *watchRecords<Value = Json>(
    partition: string,
    options: WatchOptions = {},
  ): AsyncGenerator<WatchUpdate<Value>> {
    const { signal, onError, onResume } = options;
    const copy = new WatchedCopy<Value>();
    let page: WatchReply<Value> | undefined;
    let hasFailed = false;
    while (!signal?.aborted) {
      try {
        page = await this.#fetchWatchPage(partition, options, page);
      } catch (error) {
        if (signal?.aborted) {
          return;
        }
        if (!isTransientError(error)) {
          throw error;
        }
        hasFailed = true;
        onError?.(error);
        await sleep(signal, WATCH_POLL_MILLIS);
        continue;
      }
      if (hasFailed && page.current) {
        hasFailed = false;
        onResume?.();
      }
      const update = copy.applyPage(page);
      if (update) {
        yield update;
      }
    }
  }

  /** Returns the next committed changes of `partition`, and waits up to `waitMillis` for the first. */
  async getChanges<Value = Json>(
    partition: string,
    { after, limit, waitMillis = 0 }: Pick<LogOptions, "after" | "limit" | "waitMillis"> = {},
  ): Promise<ChangesReply<Value>> {
    const query = { partition, after, limit, wait_ms: waitMillis };
    return this.#fetchReply(formatTarget(["changes"], query), { serviceTimeMillis: waitMillis });
  }

  /** Returns what `call` would do on the node's view, and writes nothing. */
  async dryRunWrite<Result = Json>(call: ProcedureCall<Result>): Promise<DryRunReply<Result>> {
    return this.#fetchReply(formatTarget(["writes", "dry-run"]), {
      body: formatJson(call),
      hasNoEffect: true,
    });
  }

  /** Returns a page of the write log. The client's nodes must be commit nodes. */
  async getLog({
    after,
    limit,
    waitMillis = 0,
    partition,
    site,
    principal,
  }: LogOptions = {}): Promise<LogReply> {
    const query = { after, limit, wait_ms: waitMillis, partition, site, principal };
    return this.#fetchReply(formatTarget(["log"], query), {
      serviceTimeMillis: waitMillis + LOG_SERVICE_TIME_MILLIS,
    });
  }

  /**
   * Returns a page of the writes that changed a record, from a commit node. `args: "record"` omits
   * the other records of an import or a revert, and works at a connected site node too.
   */
  async getHistory(
    partition: string,
    key: string,
    { before, limit, args }: { before?: number; limit?: number; args?: "all" | "record" } = {},
  ): Promise<HistoryReply> {
    return this.#fetchReply(formatTarget(["history", partition, key], { before, limit, args }), {
      serviceTimeMillis: LOG_SERVICE_TIME_MILLIS,
    });
  }

  /**
   * Returns a write's prediction or verdict, or undefined if the node does not hold the write.
   * `session` is a server session, or the name of an outbox that this client has opened.
   */
  async getWrite(session: string, sequence: number): Promise<WriteReply | undefined> {
    const queue = await this.#findQueue(session);
    const serverSession = queue ? queue.findSession(sequence) : session;
    if (serverSession === undefined) {
      throw new OxbowError(
        `outbox ${session} no longer knows the server session of sequence ${sequence}`,
      );
    }
    return this.#findReply(formatTarget(["writes", serverSession, sequence]));
  }

  /** For the name of an opened outbox, combines the server sessions that have pending writes. */
  async getSessionState(session: string): Promise<SessionReply> {
    const queue = await this.#findQueue(session);
    const lastSequence = queue?.lastChain.lastSequence ?? 0;
    const [oldestSequence = lastSequence] = queue?.writes.keys() ?? [];
    const states = await Promise.all(
      (queue?.listSessions(oldestSequence, lastSequence) ?? [session]).map((name) =>
        this.#fetchReply<SessionReply>(formatTarget(["sessions", name])),
      ),
    );
    return states.reduce((earlier, later) => ({
      session: later.session,
      next_sequence: Math.max(earlier.next_sequence, later.next_sequence),
      verdict_sequence: Math.max(earlier.verdict_sequence, later.verdict_sequence),
      pending_count: earlier.pending_count + later.pending_count,
      pending: earlier.pending.concat(later.pending),
    }));
  }

  /** Returns a page of exceptions in CSN order. */
  async getExceptions(options: ExceptionListOptions = {}): Promise<ExceptionsReply> {
    return this.#fetchReply(formatTarget(["exceptions"], { ...options }), {
      serviceTimeMillis: EXCEPTION_SCAN_MILLIS,
    });
  }

  /** Returns the counts of the matching exceptions, and a page of their groups by root cause. */
  async getExceptionGroups(options: ExceptionListOptions = {}): Promise<ExceptionGroupsReply> {
    return this.#fetchReply(formatTarget(["exceptions", "groups"], { ...options }), {
      serviceTimeMillis: EXCEPTION_SCAN_MILLIS,
    });
  }

  /** Resolves up to 50,000 open exceptions. */
  async resolveExceptions(
    { csns, ...options }: ExceptionChangeOptions,
    note = "",
  ): Promise<ExceptionChangeReply> {
    return this.#changeExceptions("resolve", { csns, note }, options);
  }

  /** Undoes `resolveExceptions`. An exception that a retry resolved stays so. */
  async reopenExceptions({
    csns,
    ...options
  }: ExceptionChangeOptions): Promise<ExceptionChangeReply> {
    return this.#changeExceptions("reopen", { csns }, options);
  }

  /** Sends a rejected write again as the caller's. If it succeeds, its exception is resolved. */
  async retryException(csn: number, note = "", waitMillis = 0): Promise<WriteReply> {
    const request = createExceptionAction(
      [csn, "retry"],
      { note, retry_id: createRequestId() },
      { waitMillis },
    );
    return this.#fetchReply(request.target, { ...request, isNotIdempotent: true });
  }

  /** Returns the `sub` claim of the bearer token, which may be forged; see `hasVerifiedToken`. */
  getPrincipal(): Promise<string | undefined> {
    return this.#pool.credentials.refreshPrincipal();
  }

  /**
   * Forgets what this client has read. It is the way out of a lasting `session_ahead`, after the
   * only disk that held another client's tentative write was lost.
   */
  async dropReadGuarantees(): Promise<void> {
    const principal = await this.getPrincipal();
    await dropReadGuarantees(this.#pool, principal);
    await this.#pool.storeTokens(principal);
  }

  /** Returns the current principal's queue in the outbox `name`, if it has had a write. */
  async #findQueue(name: string): Promise<WriteQueue | undefined> {
    await this.getPrincipal();
    const queue = this.#outboxes.get(name)?.currentQueue;
    return queue?.lastChain.lastSequence ? queue : undefined;
  }

  /** A request that waits holds a connection, so it counts as a stream and not as a read. */
  async #fetchWatchPage<Value>(
    partition: string,
    { prefix, view, signal }: WatchOptions,
    previous: WatchReply<Value> | undefined,
  ): Promise<WatchReply<Value>> {
    const createRequest = (waitMillis: number): NodeRequest => ({
      target: formatTarget(["watch", partition], {
        prefix,
        view,
        after: previous?.next,
        wait_ms: waitMillis,
      }),
      serviceTimeMillis: waitMillis + WATCH_SERVICE_TIME_MILLIS,
      signal,
    });
    if (previous?.current) {
      let page: WatchReply<Value> | undefined;
      await runWithStreamPermit(async () => {
        page = await new Exchange(this.#pool, createRequest(WATCH_WAIT_MILLIS)).fetchReply();
      });
      if (page) {
        return page;
      }
      await sleep(signal, WATCH_POLL_MILLIS);
    }
    const request = createRequest(0);
    return this.#fetchReply(request.target, request);
  }

  #changeExceptions(
    action: string,
    body: object,
    options: Omit<ExceptionChangeOptions, "csns">,
  ): Promise<ExceptionChangeReply> {
    return this.#readPermits.runTask(async () => {
      const request = createExceptionAction(
        [action],
        { ...body, request_id: createRequestId() },
        options,
      );
      // Only a digest makes every node select the same entries, and so send the same writes.
      const isNotIdempotent = options.digest === undefined;
      const exchange = new Exchange(this.#pool, { ...request, isNotIdempotent });
      const reply = await exchange.fetchReply<ExceptionChangeReply>();
      if (reply.count === 0 && exchange.listUnanswered().length > 0) {
        throw new UnavailableError(
          `one attempt got no answer and may have changed the exceptions; another found none to ${action}`,
        );
      }
      return reply;
    });
  }

  #fetchReply<Reply>(target: string, options?: Partial<NodeRequest>): Promise<Reply> {
    return this.#readPermits.runTask(() =>
      new Exchange(this.#pool, { ...options, target }).fetchReply(),
    );
  }

  #findReply<Reply>(target: string): Promise<Reply | undefined> {
    return this.#fetchReply<Reply>(target).catch((error: unknown) =>
      hasErrorCode(error, "not_found") ? undefined : Promise.reject(error),
    );
  }
}

/** A browser repeats a request by itself if its connection closes. A node recognizes it by this id. */
function createRequestId(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) =>
    byte.toString(16).padStart(2, "0"),
  ).join("");
}

function createExceptionAction(
  segments: (string | number)[],
  body: object,
  { waitMillis = 0, ...filter }: Omit<ExceptionChangeOptions, "csns">,
): NodeRequest {
  return {
    target: formatTarget(["exceptions", ...segments], { ...filter, wait_ms: waitMillis }),
    body: JSON.stringify(body),
    serviceTimeMillis: EXCEPTION_SCAN_MILLIS + waitMillis,
  };
}

/** After `history_forked` the client has dropped its read guarantees, and the node sends a reset. */
function isTransientError(error: unknown): error is OxbowError {
  return error instanceof RefusedError
    ? error.problem.status >= 500 || ["overloaded", "history_forked"].includes(error.problem.code)
    : error instanceof UnavailableError;
}

function checkPartition(partition: string): string {
  if (partition === "*") {
    throw new RangeError("partition is *; use getFleetReader() to read all");
  }
  return partition;
}
