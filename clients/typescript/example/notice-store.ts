// Keeps the outcomes that a worker has not dismissed, across reloads and power loss.
const OBJECT_STORE = "notices";

export interface Notice {
  sequence: number;
  /** The CSS class of the list item. */
  state: string;
  text: string;
}

export class NoticeStore {
  constructor(private readonly name: string) {}

  listNotices(): Promise<Notice[]> {
    return this.#runTransaction((store) => store.getAll());
  }

  async putNotice(notice: Notice): Promise<void> {
    await this.#runTransaction((store) => store.put(notice, notice.sequence));
  }

  deleteNotice(notice: Notice): Promise<void> {
    return this.#runTransaction((store) => store.delete(notice.sequence));
  }

  #runTransaction<T>(createRequest: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const opening = indexedDB.open(`scanner-notices/${this.name}`, 1);
      opening.onupgradeneeded = () => opening.result.createObjectStore(OBJECT_STORE);
      opening.onerror = () => reject(opening.error);
      opening.onsuccess = () => {
        const options = { durability: "strict" } as const;
        const transaction = opening.result.transaction(OBJECT_STORE, "readwrite", options);
        const request = createRequest(transaction.objectStore(OBJECT_STORE));
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
        opening.result.close();
      };
    });
  }
}
