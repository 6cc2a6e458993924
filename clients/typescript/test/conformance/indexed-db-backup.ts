// The `OutboxBackup` of a browser. It copies the database's version, stores, keys and values.
import { getResult } from "../../src/indexed-db-store.js";

interface Dump {
  version: number;
  stores: Record<string, [key: IDBValidKey, value: unknown][]>;
}

export async function exportOutbox(session: string): Promise<string> {
  const database = await getResult(indexedDB.open(`oxbow-outbox/${session}`));
  const dump: Dump = { version: database.version, stores: {} };
  for (const name of Array.from(database.objectStoreNames)) {
    const store = database.transaction(name).objectStore(name);
    const [keys, values] = await Promise.all([
      getResult(store.getAllKeys()),
      getResult(store.getAll()),
    ]);
    dump.stores[name] = keys.map((key, index) => [key, values[index]]);
  }
  database.close();
  return JSON.stringify(dump);
}

export async function importOutbox(session: string, content?: string): Promise<void> {
  await getResult(indexedDB.deleteDatabase(`oxbow-outbox/${session}`));
  if (content) {
    const dump: Dump = JSON.parse(content);
    const opening = indexedDB.open(`oxbow-outbox/${session}`, dump.version);
    opening.onupgradeneeded = () => {
      for (const [name, entries] of Object.entries(dump.stores)) {
        const store = opening.result.createObjectStore(name);
        entries.forEach(([key, value]) => store.put(value, key));
      }
    };
    (await getResult(opening)).close();
  }
}
