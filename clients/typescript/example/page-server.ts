// Serves the scanner page and the compiled modules on loopback: node page-server.js [PORT]
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import { fileURLToPath } from "node:url";

const DEFAULT_PORT = 7300;
const PACKAGE_ROOT = new URL("../..", import.meta.url);

export async function startPageServer(port: number): Promise<Server> {
  const server = createServer((request, response) => {
    const isModule = /^\/dist(\/[\w-]+)+\.js$/.test(request.url ?? "");
    readFile(new URL(isModule ? `.${request.url}` : "example/index.html", PACKAGE_ROOT)).then(
      (content) =>
        response.setHeader("Content-Type", isModule ? "text/javascript" : "text/html").end(content),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return server;
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const port = Number(process.argv[2] ?? DEFAULT_PORT);
  await startPageServer(port);
  console.log(`The scanner page is at http://127.0.0.1:${port}/`);
}
