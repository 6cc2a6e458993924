import { encodeBase64Url } from "./credential.js";

const KEY_DIRECTORY = "oxbow-copy-keys";
const ALGORITHM = "AES-GCM";
const KEY_BYTES = 32;
const IV_BYTES = 12;

/** A string, or its ciphertext. */
export type StoredText = string | { iv: Uint8Array<ArrayBuffer>; ciphertext: ArrayBuffer };

/**
 * Makes the records of a local copy erasable. IndexedDB keeps deleted values in its files, so they are
 * encrypted, and the key is in the origin private file system, where a deletion removes a real file.
 */
export class CopyCipher {
  #key: CryptoKey | undefined;

  constructor(private readonly databaseName: string) {}

  /** Returns `text` itself in a browser that cannot write such files. */
  async encryptText(text: string): Promise<StoredText> {
    this.#key ??= (await this.#readKey()) ?? (await this.#createKey());
    if (!this.#key) {
      return text;
    }
    const iv = crypto.getRandomValues(new Uint8Array(IV_BYTES));
    const bytes = new TextEncoder().encode(text);
    const ciphertext = await crypto.subtle.encrypt({ name: ALGORITHM, iv }, this.#key, bytes);
    return { iv, ciphertext };
  }

  /** Returns undefined if the key of `stored` is lost. Its file is not synced. */
  async decryptText(stored: StoredText): Promise<string | undefined> {
    if (typeof stored === "string") {
      return stored;
    }
    this.#key ??= await this.#readKey();
    const bytes =
      this.#key &&
      (await crypto.subtle
        .decrypt({ name: ALGORITHM, iv: stored.iv }, this.#key, stored.ciphertext)
        .catch(ignoreError("OperationError")));
    return bytes && new TextDecoder().decode(bytes);
  }

  /** Makes the next call read the key's file, which the browser may have cleared. */
  unloadKey(): void {
    this.#key = undefined;
  }

  async eraseKey(): Promise<void> {
    this.unloadKey();
    const directory = await openKeyDirectory();
    await directory?.removeEntry(await this.#getFileName()).catch(ignoreError("NotFoundError"));
  }

  async #readKey(): Promise<CryptoKey | undefined> {
    const directory = await openKeyDirectory();
    const handle = await directory
      ?.getFileHandle(await this.#getFileName())
      .catch(ignoreError("NotFoundError"));
    const file = await handle?.getFile();
    return file?.size === KEY_BYTES ? importKey(await file.arrayBuffer()) : undefined;
  }

  async #createKey(): Promise<CryptoKey | undefined> {
    const directory = await openKeyDirectory();
    if (!directory) {
      return undefined;
    }
    const bytes = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
    const handle = await directory.getFileHandle(await this.#getFileName(), { create: true });
    const file = await handle.createWritable();
    await file.write(bytes);
    await file.close();
    return importKey(bytes);
  }

  /** A database's name has characters, and a length, that a file's cannot have. */
  async #getFileName(): Promise<string> {
    const name = new TextEncoder().encode(this.databaseName);
    return encodeBase64Url(new Uint8Array(await crypto.subtle.digest("SHA-256", name)));
  }
}

/** Returns undefined if the browser cannot write there, or forbids that in a private window. */
async function openKeyDirectory(): Promise<FileSystemDirectoryHandle | undefined> {
  if (!globalThis.FileSystemFileHandle?.prototype.createWritable) {
    return undefined;
  }
  const root = await navigator.storage.getDirectory().catch(ignoreError("SecurityError"));
  return root?.getDirectoryHandle(KEY_DIRECTORY, { create: true });
}

function importKey(bytes: BufferSource): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", bytes, ALGORITHM, false, ["encrypt", "decrypt"]);
}

function ignoreError(name: string): (error: unknown) => undefined {
  return (error) => {
    if ((error as DOMException | null)?.name !== name) {
      throw error;
    }
    return undefined;
  };
}
