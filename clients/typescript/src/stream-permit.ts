/**
 * A browser opens 6 connections to a node for all its tabs, and a stream holds one. The others are
 * left to writes and reads.
 */
const MAX_BROWSER_STREAMS = 2;

/**
 * Runs `readStream` unless the origin's tabs and workers have too many streams open, and returns
 * whether it did. Outside a browser there is no limit.
 */
export async function runWithStreamPermit(readStream: () => Promise<void>): Promise<boolean> {
  const run = () => readStream().then(() => true);
  if (!globalThis.location) {
    return run();
  }
  for (let index = 0; index < MAX_BROWSER_STREAMS; index++) {
    const name = `oxbow-stream/${index}`;
    if (await navigator.locks?.request(name, { ifAvailable: true }, (lock) => lock && run())) {
      return true;
    }
  }
  return false;
}
