import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { readFile, readdir, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { OutboxInUseError, OxbowError } from "../errors.js";

/** Positions in `/proc/PID/stat`, counted from the field after the command name. */
const STATE_INDEX = 0;
const START_TIME_INDEX = 19;

/**
 * Locks `directory` among the processes of one machine, and returns the function that unlocks it.
 *
 * Node.js has no `flock`. Each process creates its own file before it looks for the others' files,
 * so of two that race at least one sees the other.
 */
export async function lockDirectory(directory: string): Promise<() => Promise<void>> {
  const ownName = await findOwnerFileName(directory, process.pid);
  if (!ownName) {
    throw new OxbowError(`cannot lock ${directory}: process ${process.pid} has no start time`);
  }
  const ownFile = join(directory, ownName);
  await writeFile(ownFile, "", { flag: "wx" }).catch((error: NodeJS.ErrnoException) => {
    throw error.code === "EEXIST"
      ? new OutboxInUseError(`${directory} is already open in this process`)
      : error;
  });
  const unlock = () => rm(ownFile, { force: true });
  try {
    for (const name of await readdir(directory)) {
      const pid = Number(/^owner-(\d+)/.exec(name)?.[1]);
      if (pid > 0 && name !== ownName) {
        if (name === (await findOwnerFileName(directory, pid))) {
          throw new OutboxInUseError(`${directory} is open in process ${pid}`);
        }
        await rm(join(directory, name), { force: true });
      }
    }
    return unlock;
  } catch (error) {
    await unlock();
    throw error;
  }
}

/**
 * Returns the name of the file by which process `pid` would own `directory`, or undefined if it is
 * not running. The name differs after a reuse of `pid`, and in a copy of `directory`.
 */
async function findOwnerFileName(directory: string, pid: number): Promise<string | undefined> {
  const startTime = await (["linux", "android"].includes(process.platform)
    ? readLinuxStartTime(pid)
    : readPosixStartTime(pid));
  const { dev, ino } = await stat(directory, { bigint: true });
  const hash = createHash("sha256").update(`${startTime} ${dev} ${ino}`).digest("hex");
  return startTime && `owner-${pid}-${hash.slice(0, 16)}`;
}

/** The result does not depend on the wall clock, which a device may set after it has booted. */
async function readLinuxStartTime(pid: number): Promise<string | undefined> {
  const bootId = await readFile("/proc/sys/kernel/random/boot_id", "utf8");
  const text = await readFile(`/proc/${pid}/stat`, "utf8").catch((error: NodeJS.ErrnoException) =>
    error.code === "ENOENT" || error.code === "ESRCH" ? undefined : Promise.reject(error),
  );
  const fields = text?.slice(text.lastIndexOf(")") + 2).split(" ");
  return fields && fields[STATE_INDEX] !== "Z" ? bootId + fields[START_TIME_INDEX] : undefined;
}

function readPosixStartTime(pid: number): Promise<string | undefined> {
  const env = { TZ: "UTC", LC_ALL: "C" };
  return promisify(execFile)("/bin/ps", ["-o", "lstart=", "-p", String(pid)], { env }).then(
    ({ stdout }) => stdout.trim(),
    // The exit code 1 says that no process matched.
    (error: { code?: unknown }) => (error.code === 1 ? undefined : Promise.reject(error)),
  );
}
