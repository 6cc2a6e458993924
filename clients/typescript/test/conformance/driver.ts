// Serves the conformance protocol on standard input and output: driver.js node|chromium DIRECTORY
import { readFile, writeFile } from "node:fs/promises";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { startPageServer } from "../../example/page-server.js";
import { FileStore } from "../../src/node/file-store.js";
import { CommandHandler } from "./command-handler.js";

const [runtime, directory = "."] = process.argv.slice(2);
const handler =
  runtime === "node" ? new CommandHandler(new FileStore(directory)) : await startBrowserHandler();
for await (const line of createInterface({ input: process.stdin })) {
  console.log(await handler.handleLine(line));
}
process.exit();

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
    return new CommandHandler(new IndexedDbStore());
  })()`);
  return {
    handleLine: (line) => pageHandler.evaluate((target, text) => target.handleLine(text), line),
  };
}
