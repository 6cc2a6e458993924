import { OxbowError } from "./errors.js";
import type { OutboxStore, StoredOutbox } from "./outbox-store.js";
import type { SigningKey } from "./signing-key.js";

const FORMAT_VERSION = 1;

/** Consecutive pending writes of one chain, signed when their principal signed out. */
export interface SignedBatch {
  principal: string;
  /** The first sequence of its chain. */
  chain: number;
  firstSequence: number;
  lastSequence: number;
  /** The server session of the last write. */
  session: string;
  signedAtMillis: number;
  /** Absent once two disks of a site hold the writes. */
  content?: { certificate: string; payload: string; signature: string };
  /** By site, the certificates that replace the one in `content`. */
  otherCertificates?: Record<string, string>;
  /** The bearer token whose key has signed it, if no node had acknowledged one of its writes. */
  signer?: { tokenHash: string; expiresAtMillis: number };
  /** The site that holds the writes. */
  holdingSite?: string;
}

/** The store's state. Its numbered strings are batches, of which later ones prevail. */
interface StoredState {
  version: number;
  nextKey: number;
  key?: SigningKey;
}

/** The durable signing key and signed batches of an outbox. Its owner makes one call at a time. */
export class SigningState {
  #state: StoredState = { version: FORMAT_VERSION, nextKey: 1 };
  /** Each principal's batches are in sequence order. */
  #batches = new Map<string, SignedBatch>();

  constructor(private readonly stored: StoredOutbox) {
    this.#state = stored.initialState ? JSON.parse(stored.initialState) : this.#state;
    if (this.#state.version !== FORMAT_VERSION) {
      throw new OxbowError(
        `the signed writes have format version ${this.#state.version}, expected ${FORMAT_VERSION}`,
      );
    }
    stored.initialWrites.forEach((text) => this.#putBatch(JSON.parse(text)));
  }

  get key(): SigningKey | undefined {
    return this.#state.key;
  }

  listBatches(): SignedBatch[] {
    return [...this.#batches.values()];
  }

  /** Does nothing if `batch` has been replaced. */
  async storeDelivery(batch: SignedBatch, holdingSite: string | undefined): Promise<void> {
    if (this.#batches.get(formatId(batch)) === batch) {
      const delivered = { ...batch, content: undefined, otherCertificates: undefined, holdingSite };
      // On a full disk, only a restart repeats the delivery.
      this.#putBatch(delivered);
      await this.#commitChange(this.key, [delivered], false);
    }
  }

  /** Rewrites the store, so that it keeps no earlier key. */
  replaceState(key: SigningKey | undefined, batches: SignedBatch[]): Promise<void> {
    return this.#commitChange(key, batches, true);
  }

  /** Erases the store, and keeps `batches` in memory. */
  async eraseStore(batches: SignedBatch[]): Promise<void> {
    await this.replaceState(undefined, []);
    batches.forEach((batch) => this.#putBatch(batch));
  }

  close(): Promise<void> {
    return this.stored.close();
  }

  async #commitChange(
    key: SigningKey | undefined,
    batches: SignedBatch[],
    replacesAll: boolean,
  ): Promise<void> {
    const { nextKey } = this.#state;
    const state = { version: FORMAT_VERSION, nextKey: nextKey + batches.length, key };
    await this.stored.commitChange({
      state: JSON.stringify(state),
      addedWrites: batches.map((batch, index) => [nextKey + index, JSON.stringify(batch)]),
      finishedSequence: replacesAll ? nextKey - 1 : 0,
      erasesHistory: replacesAll || undefined,
    });
    this.#state = state;
    if (replacesAll) {
      this.#batches.clear();
    }
    batches.forEach((batch) => this.#putBatch(batch));
  }

  #putBatch(batch: SignedBatch): void {
    this.#batches.set(formatId(batch), batch);
  }
}

/** The outbox has the writes too, so a failure is returned, and the session works without signing. */
export async function openSigningState(
  session: string,
  store: OutboxStore,
): Promise<SigningState | Error | undefined> {
  let stored: StoredOutbox | undefined;
  try {
    stored = await store.openSigningStore?.(session);
    return stored && new SigningState(stored);
  } catch (error) {
    await stored?.close().catch(() => {});
    return new OxbowError(`the signed writes of session ${session} are unreadable: ${error}`);
  }
}

function formatId({ principal, firstSequence }: SignedBatch): string {
  return `${firstSequence} ${principal}`;
}
