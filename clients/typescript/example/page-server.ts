// Serves the scanner page and the compiled modules on loopback: node page-server.js [PORT]
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile, readdir } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import { extname } from "node:path";
import { fileURLToPath } from "node:url";

const DEFAULT_PORT = 7300;
const PACKAGE_ROOT = new URL("../..", import.meta.url);

/** The files of the example directory, by the path under which they are served. */
const STATIC_FILES = new Map([
  ["/", "index.html"],
  ["/style.css", "style.css"],
  ["/icon.svg", "icon.svg"],
  ["/manifest.webmanifest", "manifest.webmanifest"],
]);

const CONTENT_TYPES: Record<string, string> = {
  "": "text/html",
  ".css": "text/css",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".webmanifest": "application/manifest+json",
};

export async function startPageServer(port: number): Promise<Server> {
  const server = createServer((request, response) => {
    const path = request.url?.split("?")[0] ?? "";
    (path === "/service-worker.js" ? createServiceWorker() : readContent(path)).then(
      (content) => response.setHeader("Content-Type", CONTENT_TYPES[extname(path)]!).end(content),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return server;
}

async function readContent(path: string): Promise<Buffer> {
  const name = STATIC_FILES.get(path);
  if (name === undefined && !/^\/dist(\/[\w-]+)+\.js$/.test(path)) {
    throw new RangeError(`path ${path} is not a file of the page`);
  }
  return readFile(new URL(name === undefined ? `.${path}` : `example/${name}`, PACKAGE_ROOT));
}

/** Returns the service worker with the list of the files that it caches, and their hash. */
async function createServiceWorker(): Promise<string> {
  const paths = [...STATIC_FILES.keys()];
  for (const directory of ["dist/src", "dist/example"]) {
    const names = (await readdir(new URL(directory, PACKAGE_ROOT))).sort();
    paths.push(
      ...names.filter((name) => name.endsWith(".js")).map((name) => `/${directory}/${name}`),
    );
  }
  const hash = createHash("sha256");
  for (const path of paths) {
    hash.update(await readContent(path));
  }
  const precache = JSON.stringify({ version: hash.digest("hex"), paths });
  return `const PRECACHE = ${precache};\n${await readContent("/dist/example/service-worker.js")}`;
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const port = Number(process.argv[2] ?? DEFAULT_PORT);
  await startPageServer(port);
  console.log(`The scanner page is at http://127.0.0.1:${port}/`);
}
