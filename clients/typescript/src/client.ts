import { Semaphore } from "./concurrency.js";
import { hasErrorCode } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { Json } from "./json.js";
import { NodePool, type ClientOptions } from "./node-pool.js";
import type { OutboxStore } from "./outbox-store.js";
import { Outbox } from "./outbox.js";
import type { RecordReply, ScanReply, SessionReply, View, WriteReply } from "./protocol.js";
import { formatTarget, isDotSegment } from "./request.js";
import { Session, type SessionListener } from "./session.js";

/**
 * A browser opens 6 connections to a node, and a session needs 3 of them. A request that waited in
 * the browser's queue would look like a silent node.
 */
const MAX_CONCURRENT_READS = 3;

export interface ScanOptions {
  prefix?: string;
  /** The scan starts after this key. */
  after?: string;
  /** The most records in a page, up to 10,000. Default 1,000. */
  limit?: number;
  view?: View;
}

/**
 * A client of one site's nodes. All its calls share a session token, so its reads include its
 * earlier writes and reads on whichever node serves them.
 */
export class OxbowClient {
  readonly #pool: NodePool;
  readonly #readPermits = new Semaphore(MAX_CONCURRENT_READS);

  constructor(options: ClientOptions) {
    this.#pool = new NodePool(options);
  }

  /**
   * Opens the write session `name`, and resumes the writes left in its outbox. A new outbox needs a
   * node, which tells where the session's sequence stands.
   */
  async openSession(name: string, store: OutboxStore, listener: SessionListener): Promise<Session> {
    const fetchFirstSequence = async () => (await this.getSessionState(name)).next_sequence;
    const outbox = await Outbox.open(name, store, this.#pool.sessionTokens, fetchFirstSequence);
    return new Session(outbox, this.#pool, listener);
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
    return this.#findReply(formatTarget(["records", partition, key], { view }));
  }

  /** Returns one page of records in key order, from one consistent view. */
  async scanPage<Value = Json>(
    partition: string,
    { prefix, after, limit, view }: ScanOptions = {},
  ): Promise<ScanReply<Value>> {
    return this.#fetchReply(formatTarget(["records", partition], { prefix, after, limit, view }));
  }

  /** Yields the records in key order, and fetches pages on demand. Pages may differ in CSN. */
  async *scanRecords<Value = Json>(
    partition: string,
    options: ScanOptions = {},
  ): AsyncGenerator<RecordReply<Value>> {
    let after = options.after;
    do {
      const page = await this.scanPage<Value>(partition, { ...options, after });
      yield* page.records;
      after = page.next ?? undefined;
    } while (after !== undefined);
  }

  /** Returns a write's prediction or verdict, or undefined if the node does not hold the write. */
  async getWrite(session: string, sequence: number): Promise<WriteReply | undefined> {
    return this.#findReply(formatTarget(["writes", session, sequence]));
  }

  async getSessionState(session: string): Promise<SessionReply> {
    return this.#fetchReply(formatTarget(["sessions", session]));
  }

  /**
   * Forgets what this client has read. It is the way out of a lasting `session_ahead`, after the
   * only disk that held another client's tentative write was lost.
   */
  async dropReadGuarantees(): Promise<void> {
    this.#pool.sessionTokens.startGeneration();
    await this.#fetchReply(formatTarget(["status"], { drop_read_guarantees: true }));
    this.#pool.sessionTokens.startGeneration();
  }

  #fetchReply<Reply>(target: string): Promise<Reply> {
    return this.#readPermits.runTask(() => new Exchange(this.#pool, { target }).fetchReply());
  }

  #findReply<Reply>(target: string): Promise<Reply | undefined> {
    return this.#fetchReply<Reply>(target).catch((error: unknown) =>
      hasErrorCode(error, "not_found") ? undefined : Promise.reject(error),
    );
  }
}
