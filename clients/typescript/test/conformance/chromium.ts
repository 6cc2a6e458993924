import { chromium, type BrowserContext } from "playwright-core";

/** Starts the headless browser that `OXBOW_CHROMIUM` names, with its profile in `directory`. */
export function launchChromium(directory: string): Promise<BrowserContext> {
  return chromium.launchPersistentContext(directory, {
    executablePath: process.env.OXBOW_CHROMIUM,
    args: ["--disable-gpu", "--disable-quic"],
    viewport: { width: 400, height: 700 },
  });
}
