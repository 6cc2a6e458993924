// Serves the page's own files from a cache, so that it loads without a network. Requests to the nodes
// pass it by. A new version waits until every tab has closed, so no page mixes two versions.

/** The page server puts this before the script. `version` changes with the content of any file. */
declare const PRECACHE: { version: string; paths: string[] };

/** TypeScript cannot load the types of service workers beside those of pages. */
interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const CACHE_PREFIX = "scanner-";
const CACHE_NAME = CACHE_PREFIX + PRECACHE.version;

handleEvent("install", (event) => event.waitUntil(storeFiles()));
handleEvent("activate", (event) => event.waitUntil(deleteOtherVersions()));
handleEvent("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && PRECACHE.paths.includes(pathname)) {
    const cached = caches.match(pathname, { cacheName: CACHE_NAME });
    event.respondWith(cached.then((response) => response ?? fetch(event.request)));
  }
});

async function storeFiles(): Promise<void> {
  const cache = await caches.open(CACHE_NAME);
  await cache.addAll(PRECACHE.paths.map((path) => new Request(path, { cache: "reload" })));
}

async function deleteOtherVersions(): Promise<void> {
  for (const name of await caches.keys()) {
    if (name.startsWith(CACHE_PREFIX) && name !== CACHE_NAME) {
      await caches.delete(name);
    }
  }
}

function handleEvent(type: string, handler: (event: WorkerEvent) => void): void {
  addEventListener(type, handler as EventListener);
}
