// Serves the conformance protocol on standard input and output: driver.js node|chromium DIRECTORY
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import type { AddressInfo } from "node:net";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { startPageServer } from "../../example/page-server.js";
import { FileStore } from "../../src/node/file-store.js";
import { CommandHandler } from "./command-handler.js";

const [runtime, directory = "."] = process.argv.slice(2);
const handler = runtime === "node" ? createNodeHandler() : await startBrowserHandler();
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await handler.handleLine(line));
}
process.exit();

function createNodeHandler(): CommandHandler {
  const getPath = (session: string) => join(directory, `session-${session}`, "outbox");
  return new CommandHandler(new FileStore(directory), {
    exportOutbox: (session) => readFile(getPath(session), "utf8"),
    importOutbox: async (session, content) => {
      await mkdir(dirname(getPath(session)), { recursive: true });
      await (content ? writeFile(getPath(session), content) : rm(getPath(session)));
    },
  });
}

async function startBrowserHandler(): Promise<Pick<CommandHandler, "handleLine">> {
  // IndexedDB belongs to an origin, so a restarted driver must use the same port.
  const portFile = join(directory, "port");
  const server = await startPageServer(Number(await readFile(portFile, "utf8").catch(() => 0)));
  const { port } = server.address() as AddressInfo;
  await writeFile(portFile, String(port));
  const { launchChromium } = await import("./chromium.js");
  const page = await (await launchChromium(join(directory, "profile"))).newPage();
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.goto(`http://127.0.0.1:${port}/`);
  const pageHandler = await page.evaluateHandle<CommandHandler>(`(async () => {
    const { CommandHandler } = await import("/dist/test/conformance/command-handler.js");
    const { IndexedDbStore } = await import("/dist/src/index.js");
    const backup = await import("/dist/test/conformance/indexed-db-backup.js");
    return new CommandHandler(new IndexedDbStore(), backup);
  })()`);
  return {
    handleLine: (line) => pageHandler.evaluate((target, text) => target.handleLine(text), line),
  };
}
