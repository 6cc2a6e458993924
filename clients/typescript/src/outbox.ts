import { Semaphore } from "./concurrency.js";
import { requirePrincipal, type Credential } from "./credential.js";
import { OxbowError, UnavailableError } from "./errors.js";
import { formatJson, parseJson } from "./json.js";
import type { NodePool } from "./node-pool.js";
import { migrateState, type OutboxStateVersion1 } from "./outbox-migration.js";
import {
  FORMAT_VERSION,
  createChainState,
  type OutboxState,
  type QueueState,
} from "./outbox-state.js";
import type { OutboxStore, StoredOutbox } from "./outbox-store.js";
import { PendingWrite, joinObjects } from "./pending-write.js";
import { ORDERING_FIELDS, type ProcedureCall } from "./protocol.js";
import { selectHeaderTokens } from "./session-tokens.js";
import { WriteQueue } from "./write-queue.js";

/** Pending writes are also in memory. */
const MAX_PENDING_WRITES = 500_000;
const MAX_NAME_BYTES = 128;
const ASSIGNED_FIELDS = ["session", "sequence", ...ORDERING_FIELDS];

/**
 * A device's durable writes, in one queue for each principal. Changes run one at a time, and are
 * durable before they are visible.
 */
export class Outbox {
  readonly queues = new Map<string, WriteQueue>();
  nextKey = 1;

  /** Returns whether the current principal must let earlier principals' writes go first. */
  awaitsDelivery = (): boolean => false;
  /** Returns whether a signed write was delivered to another site than the current node's. */
  isHeldElsewhere: (principal: string, write: PendingWrite) => boolean = () => false;

  /** Precedes each submission, so that no key signs what another token has submitted. */
  prepareSubmission: ((credential: Credential) => Promise<void>) | undefined;
  /** The keys of all pending writes, in ascending order. */
  readonly #keys = new Set<number>();
  readonly #mutex = new Semaphore(1);
  /** By principal, the JSON of the tokens in the store. */
  #storedTokens = new Map<string, string>();
  #closed = false;

  private constructor(
    readonly name: string,
    private readonly stored: StoredOutbox,
    private readonly pool: NodePool,
  ) {}

  static async open(name: string, store: OutboxStore, pool: NodePool): Promise<Outbox> {
    if (
      !/^[^\p{Cc}\p{Cs}]+$/u.test(name) ||
      new TextEncoder().encode(name).length > MAX_NAME_BYTES
    ) {
      throw new RangeError(
        `name ${JSON.stringify(name)} must be 1 to ${MAX_NAME_BYTES} bytes without control characters`,
      );
    }
    await pool.credentials.refreshPrincipal();
    const stored = await store.openOutbox(name);
    const outbox = new Outbox(name, stored, pool);
    try {
      await outbox.#restoreState();
      return outbox;
    } catch (error) {
      await stored.close();
      throw error;
    }
  }

  get warning(): Promise<Error | undefined> | undefined {
    return this.stored.warning;
  }

  /** The queue of the bearer token's principal, unless that has never written. */
  get currentQueue(): WriteQueue | undefined {
    const { principal } = this.pool.credentials;
    return principal === undefined ? undefined : this.queues.get(principal);
  }

  /** Returns the current queue, if the token is verified or has submitted all of its pending writes. */
  async fetchReadableQueue(): Promise<WriteQueue | undefined> {
    await this.pool.credentials.refreshCredential();
    const { latest } = this.pool.credentials;
    const queue = this.currentQueue;
    return this.pool.isVerified(latest) || queue?.hasOnlyWritesOf(latest.tokenHash)
      ? queue
      : undefined;
  }

  /** Makes the current tokens of `principal` durable, unless they are. */
  async storeTokens(principal: string): Promise<void> {
    const isStored = () =>
      this.#storedTokens.get(principal) === formatJson(this.#getTokenState(principal));
    if (!isStored()) {
      await this.runExclusively(async () => {
        this.#getQueue(principal).removeVerifiedRanges();
        await (isStored() || this.commitChange());
      });
    }
  }

  addCalls(calls: readonly ProcedureCall<unknown>[]): Promise<PendingWrite[]> {
    // The caller may change its objects, or the token, while the change waits for the mutex.
    const copies = calls.map(({ procedure, args, requires, ...options }) => {
      const field = ASSIGNED_FIELDS.find((name) => name in options);
      if (field) {
        throw new TypeError(`the call of ${procedure} sets ${field}, which the session assigns`);
      }
      const text = formatJson({ ...options, procedure, args: args ?? {} });
      return {
        text,
        requires: requires && [...requires],
        followsReads: options.writes_follow_reads,
      };
    });
    const submitter = this.pool.credentials.refreshCredential();
    return this.runExclusively(async () => {
      if (this.#keys.size + copies.length > MAX_PENDING_WRITES) {
        throw new OxbowError(`an outbox holds at most ${MAX_PENDING_WRITES} pending writes`);
      }
      const credential = await submitter;
      const queue = this.#getQueue(requirePrincipal(credential.principal));
      await this.prepareSubmission?.(credential);
      // Later tokens name the write itself, so no node covers them once its only copy is lost.
      const { tokens } = this.pool.getSessionTokens(queue.principal).takeSnapshot();
      const fitsHeader = selectHeaderTokens(tokens).length === tokens.length;
      const readToken = formatJson({ read_token: fitsHeader ? tokens.join(",") : undefined });
      return queue.appendCalls(
        copies.map(({ text, requires, followsReads }) => ({
          text: followsReads ? joinObjects(readToken, text) : text,
          requires,
        })),
        credential,
      );
    });
  }

  /** The caller is inside `runExclusively`. */
  async releaseSigningSpace(): Promise<void> {
    await this.stored.releaseSigningSpace?.();
  }

  /** Saves the session tokens, and releases the outbox. */
  close(): Promise<void> {
    return this.runExclusively(() => {
      this.#closed = true;
      return this.commitChange().finally(() => this.stored.close());
    });
  }

  runExclusively<T>(task: () => Promise<T>): Promise<T> {
    return this.#mutex.runTask(() => {
      if (this.#closed) {
        throw new UnavailableError(`session ${this.name} is closed`);
      }
      return task();
    });
  }

  /** Stores one queue's next state and writes. The caller is inside `runExclusively`. */
  async commitChange(
    changed?: QueueState,
    added: readonly PendingWrite[] = [],
    removed: readonly PendingWrite[] = [],
  ): Promise<void> {
    const tokenStates = new Map(
      Array.from(this.queues.keys(), (principal) => [principal, this.#getTokenState(principal)]),
    );
    const state: OutboxState = {
      version: FORMAT_VERSION,
      nextKey: this.nextKey + added.length,
      queues: Array.from(this.queues, ([principal, queue]) => ({
        ...(principal === changed?.principal ? changed : queue.state),
        ...tokenStates.get(principal),
      })),
    };
    const removedKeys = new Set(removed.map((write) => write.key));
    const finishedKey = this.#findOldestKey(removedKeys) - 1;
    await this.stored.commitChange({
      state: formatJson(state),
      addedWrites: added.map((write) => [write.key, write.formatRecord()]),
      finishedSequence: finishedKey,
      removedSequences: [...removedKeys].filter((key) => key > finishedKey),
    });
    removedKeys.forEach((key) => this.#keys.delete(key));
    added.forEach((write) => this.#keys.add(write.key));
    this.nextKey = state.nextKey;
    tokenStates.forEach((tokens, principal) =>
      this.#storedTokens.set(principal, formatJson(tokens)),
    );
  }

  #getTokenState(principal: string) {
    const sessionTokens = this.pool.getSessionTokens(principal);
    return {
      sessionTokens: sessionTokens.takeSnapshot().tokens,
      verifiedHashes: this.pool.getVerifiedTokens(principal).hashes,
      unreportedFork: sessionTokens.unreportedFork,
    };
  }

  #findOldestKey(excludedKeys: ReadonlySet<number>): number {
    for (const key of this.#keys) {
      if (!excludedKeys.has(key)) {
        return key;
      }
    }
    return this.nextKey;
  }

  #getQueue(principal: string): WriteQueue {
    let queue = this.queues.get(principal);
    if (!queue) {
      const chains = [createChainState(1)];
      queue = new WriteQueue(this, this.pool.getVerifiedTokens(principal), {
        principal,
        sessions: [],
        chains,
        refusals: {},
        sessionTokens: [],
      });
      this.queues.set(principal, queue);
    }
    return queue;
  }

  async #restoreState(): Promise<void> {
    const { initialState, initialWrites } = this.stored;
    if (initialState === undefined) {
      return;
    }
    const stored = parseJson<OutboxState | OutboxStateVersion1>(initialState);
    const state =
      stored.version === 1
        ? migrateState(stored, this.name, initialWrites.length, this.pool)
        : stored;
    if (state.version !== 2 && state.version !== FORMAT_VERSION) {
      throw new OxbowError(
        `outbox ${this.name} has format version ${stored.version}, expected at most ${FORMAT_VERSION}`,
      );
    }
    this.nextKey = state.nextKey;
    const queues = state.queues.map(
      (queueState) =>
        new WriteQueue(this, this.pool.getVerifiedTokens(queueState.principal), queueState),
    );
    for (const record of initialWrites) {
      const write = PendingWrite.parseRecord(record);
      if (queues.some((queue) => queue.restoreWrite(write))) {
        this.#keys.add(write.key);
      }
    }
    for (const queue of queues) {
      queue.checkCompleteness();
      this.queues.set(queue.principal, queue);
      const sessionTokens = this.pool.getSessionTokens(queue.principal);
      sessionTokens.addTokens(queue.state.sessionTokens);
      sessionTokens.unreportedFork ??= queue.state.unreportedFork;
      queue.state.verifiedHashes?.forEach((hash) => queue.verifiedTokens.addHash(hash));
    }
    if (state !== stored) {
      // The principal is durable before any write is sent with its token.
      await this.commitChange();
    }
  }
}
