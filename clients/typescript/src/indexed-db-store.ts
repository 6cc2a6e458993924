import { createDeferred } from "./concurrency.js";
import { OutboxInUseError, OxbowError } from "./errors.js";
import type { OutboxChange, OutboxStore, StoredOutbox } from "./outbox-store.js";

const DATABASE_VERSION = 1;
const OBJECT_STORE = "outbox";
/** Writes have their sequence as key, and sequences start at 1. */
const STATE_KEY = 0;

/**
 * Keeps each session's outbox in an IndexedDB database, with strict durability. A Web Lock gives
 * the session one owner among the origin's tabs and workers, and is released if that owner crashes.
 */
export class IndexedDbStore implements OutboxStore {
  /** `lockTimeoutMillis` lets a reloaded page wait for its previous instance to be unloaded. */
  constructor(private readonly lockTimeoutMillis = 1000) {}

  async openOutbox(session: string): Promise<StoredOutbox> {
    const name = `oxbow-outbox/${session}`;
    const releaseLock = await acquireLock(name, this.lockTimeoutMillis);
    try {
      const opening = indexedDB.open(name, DATABASE_VERSION);
      opening.onupgradeneeded = () => opening.result.createObjectStore(OBJECT_STORE);
      const database = await getResult(opening);
      const reading = database.transaction(OBJECT_STORE).objectStore(OBJECT_STORE).getAll();
      const values: string[] = await getResult(reading);
      return {
        initialState: values.shift(),
        initialWrites: values,
        commitChange: (change) => commitChange(database, change),
        close: () => {
          database.close();
          return releaseLock();
        },
      };
    } catch (error) {
      await releaseLock();
      throw error;
    }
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

function commitChange(database: IDBDatabase, change: OutboxChange): Promise<void> {
  return new Promise((resolve, reject) => {
    // The default durability completes a transaction before it is synced.
    const transaction = database.transaction(OBJECT_STORE, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    transaction.onabort = () => reject(transaction.error);
    const store = transaction.objectStore(OBJECT_STORE);
    store.delete(IDBKeyRange.upperBound(change.finishedSequence));
    store.put(change.state, STATE_KEY);
    change.addedWrites.forEach(([sequence, write]) => store.put(write, sequence));
    transaction.commit();
  });
}

function getResult<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
