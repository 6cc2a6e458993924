import { createDeferred, sleep } from "./concurrency.js";
import { CopyCipher, type StoredText } from "./copy-cipher.js";
import { OutboxInUseError, OxbowError, PersistenceDeniedError } from "./errors.js";
import { OutboxContent } from "./outbox-content.js";
import type { OutboxChange, OutboxStore, StoredOutbox } from "./outbox-store.js";

const DATABASE_VERSION = 1;
const OBJECT_STORE = "outbox";
/** Writes have their sequence as key, and sequences start at 1. */
const STATE_KEY = 0;
/** Holds the space that local copies leave to the outboxes. A browser does not reveal its free space. */
const RESERVE_DATABASE = "oxbow-reserve";
const MAX_RANDOM_BYTES = 65_536;
/** Chromium frees the files of a deleted database some time after it has reported the deletion. */
const RELEASE_TIMEOUT_MILLIS = 10_000;
const RELEASE_POLL_MILLIS = 50;

/**
 * Keeps each session's outbox in an IndexedDB database, with strict durability. A Web Lock gives
 * the session one owner among the origin's tabs and workers, and is released if that owner crashes.
 */
export class IndexedDbStore implements OutboxStore {
  /** `lockTimeoutMillis` lets a reloaded page wait for its previous instance to be unloaded. */
  constructor(private readonly lockTimeoutMillis = 1000) {}

  openSigningStore(session: string): Promise<StoredOutbox> {
    return this.openOutbox(`${session}#signing`);
  }

  async openOutbox(session: string): Promise<StoredOutbox> {
    const name = `oxbow-outbox/${session}`;
    const releaseLock = await acquireLock(name, this.lockTimeoutMillis);
    const outbox = new OutboxDatabase(name, releaseLock);
    try {
      await outbox.loadContent();
      return outbox;
    } catch (error) {
      await outbox.close();
      throw error;
    }
  }
}

/**
 * A browser can close the connection at any time, for example when its storage process restarts or
 * the user clears the site's data. The next change then opens another, and restores the content.
 */
class OutboxDatabase implements StoredOutbox {
  initialState: string | undefined;
  initialWrites: string[] = [];
  #warning: Promise<Error | undefined> | undefined;
  readonly #content = new OutboxContent();
  readonly #cipher: CopyCipher;
  #database: IDBDatabase | undefined;

  constructor(
    private readonly name: string,
    private readonly releaseLock: () => Promise<void>,
  ) {
    this.#cipher = new CopyCipher(name);
  }

  /** A browser may ask the user first, so opening does not wait for the answer. */
  get warning(): Promise<Error | undefined> {
    return (this.#warning ??= requestPersistence().then((isGranted) =>
      isGranted
        ? undefined
        : new PersistenceDeniedError(
            `the browser denies persistent storage, and may evict ${this.name} when its disk is low`,
          ),
    ));
  }

  async loadContent(): Promise<void> {
    this.#database = await openDatabase(this.name);
    const store = this.#database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE);
    const [keys, storedValues] = await Promise.all([
      getResult(store.getAllKeys()),
      getResult<StoredText[]>(store.getAll()),
    ]);
    const values: string[] = [];
    for (const stored of storedValues) {
      const text = await this.#cipher.decryptText(stored);
      if (text === undefined) {
        // Only a local copy is encrypted, and it can be fetched again.
        return runTransaction(this.#database, (store) => store.clear());
      }
      values.push(text);
    }
    this.initialState = this.#content.state = values[0];
    this.initialWrites = values.slice(1);
    this.initialWrites.forEach((write, index) =>
      this.#content.writes.set(Number(keys[index + 1]), write),
    );
  }

  async commitChange(change: OutboxChange): Promise<void> {
    if (change.reservedBytes !== undefined && change.addedWrites.length > 0) {
      await reserveSpace(change.reservedBytes);
    }
    try {
      await this.#commitChanges([change]);
    } catch (error) {
      if (!isQuotaError(error)) {
        await this.#reopenDatabase(change);
      } else if (change.reservedBytes === undefined && (await releaseReserve())) {
        await this.#commitAfterRelease(change);
      } else {
        throw error;
      }
    }
    this.#content.applyChange(change);
    if (
      change.reservedBytes !== undefined &&
      change.erasesHistory &&
      this.#content.writes.size === 0
    ) {
      await this.#cipher.eraseKey();
    }
  }

  close(): Promise<void> {
    this.#database?.close();
    return this.releaseLock();
  }

  async #commitChanges(changes: OutboxChange[]): Promise<void> {
    const isCopy = changes.some((change) => change.reservedBytes !== undefined);
    const ciphertexts = new Map<string, StoredText>();
    for (const [, text] of isCopy ? changes.flatMap((change) => change.addedWrites) : []) {
      ciphertexts.set(text, await this.#cipher.encryptText(text));
    }
    await runTransaction(this.#database!, (store) => {
      for (const change of changes) {
        change.removedSequences?.forEach((sequence) => store.delete(sequence));
        store.delete(IDBKeyRange.upperBound(change.finishedSequence));
        store.put(change.state, STATE_KEY);
        change.addedWrites.forEach(([sequence, text]) =>
          store.put(ciphertexts.get(text) ?? text, sequence),
        );
      }
    });
  }

  async #commitAfterRelease(change: OutboxChange): Promise<void> {
    const deadlineMillis = performance.now() + RELEASE_TIMEOUT_MILLIS;
    for (;;) {
      try {
        return await this.#commitChanges([change]);
      } catch (error) {
        if (!isQuotaError(error) || performance.now() > deadlineMillis) {
          throw error;
        }
        await sleep(undefined, RELEASE_POLL_MILLIS);
      }
    }
  }

  /** If this fails, the connection stays closed, so that the next change repeats it. */
  async #reopenDatabase(change: OutboxChange): Promise<void> {
    this.#database?.close();
    this.#database = await openDatabase(this.name);
    this.#cipher.unloadKey();
    const snapshot = this.#content.createSnapshot();
    try {
      await this.#commitChanges(snapshot ? [snapshot, change] : [change]);
    } catch (error) {
      this.#database.close();
      throw error;
    }
  }
}

/** Returns whether the browser exempts the origin's data from eviction. A worker cannot ask. */
async function requestPersistence(): Promise<boolean> {
  try {
    return (await navigator.storage.persisted()) || (await navigator.storage.persist());
  } catch {
    return false;
  }
}

function openDatabase(name: string): Promise<IDBDatabase> {
  const opening = indexedDB.open(name, DATABASE_VERSION);
  opening.onupgradeneeded = () => opening.result.createObjectStore(OBJECT_STORE);
  return getResult(opening);
}

function isQuotaError(error: unknown): boolean {
  return (error as DOMException | null)?.name === "QuotaExceededError";
}

/** Returns whether there was a reserve. */
async function releaseReserve(): Promise<boolean> {
  const hasReserve = (await indexedDB.databases()).some(({ name }) => name === RESERVE_DATABASE);
  await getResult(indexedDB.deleteDatabase(RESERVE_DATABASE));
  return hasReserve;
}

/** Rejects unless the reserve holds `byteCount` bytes, which are random so that none are compressed. */
async function reserveSpace(byteCount: number): Promise<void> {
  const database = await openDatabase(RESERVE_DATABASE);
  try {
    if (
      (await getResult(database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE).count())) === 0
    ) {
      const filler = new Uint8Array(byteCount);
      for (let offset = 0; offset < byteCount; offset += MAX_RANDOM_BYTES) {
        crypto.getRandomValues(filler.subarray(offset, offset + MAX_RANDOM_BYTES));
      }
      await runTransaction(database, (store) => store.put(filler, STATE_KEY));
    }
  } finally {
    database.close();
  }
}

/** Returns the function that releases the lock. */
function acquireLock(name: string, timeoutMillis: number): Promise<() => Promise<void>> {
  if (!globalThis.navigator?.locks) {
    throw new OxbowError("IndexedDbStore needs a browser, and a page from https or localhost");
  }
  return new Promise((resolve, reject) => {
    const release = createDeferred<void>();
    const signal = AbortSignal.timeout(timeoutMillis);
    const released = navigator.locks.request(name, { signal }, async () => {
      resolve(async () => {
        release.resolve();
        await released;
      });
      await release.promise;
    });
    released.catch((error: unknown) =>
      reject(signal.aborted ? new OutboxInUseError(`${name} is open in another tab`) : error),
    );
  });
}

function runTransaction(
  database: IDBDatabase,
  addRequests: (store: IDBObjectStore) => void,
): Promise<void> {
  return new Promise((resolve, reject) => {
    // The default durability completes a transaction before it is synced.
    const transaction = database.transaction(OBJECT_STORE, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    transaction.onabort = () => reject(transaction.error);
    addRequests(transaction.objectStore(OBJECT_STORE));
    transaction.commit();
  });
}

export function getResult<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
