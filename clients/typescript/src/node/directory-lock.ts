import { readdir, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { OutboxInUseError } from "../errors.js";

const lockedDirectories = new Set<string>();

/**
 * Locks `directory` among the processes of one machine, and returns the function that unlocks it.
 *
 * Node.js has no `flock`. Each process creates a file named after its id before it looks for the
 * others' files, so of two that race at least one sees the other.
 */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  if (lockedDirectories.has(directory)) {
    throw new OutboxInUseError(`${directory} is already open in this process`);
  }
  lockedDirectories.add(directory);
  const ownFile = join(directory, `owner-${process.pid}`);
  const unlock = () =>
    rm(ownFile, { force: true }).finally(() => lockedDirectories.delete(directory));
  try {
    await writeFile(ownFile, "");
    for (const name of await readdir(directory)) {
      const pid = Number(/^owner-(\d+)$/.exec(name)?.[1]);
      if (pid > 0 && pid !== process.pid) {
        const file = join(directory, name);
        if (isProcessRunning(pid)) {
          throw new OutboxInUseError(`${file} exists, and process ${pid} is running`);
        }
        await rm(file, { force: true });
      }
    }
    return unlock;
  } catch (error) {
    await unlock();
    throw error;
  }
}

function isProcessRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return (error as NodeJS.ErrnoException).code !== "ESRCH";
  }
}
