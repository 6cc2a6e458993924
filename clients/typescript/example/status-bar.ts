// Says whether a node is in reach, and which scans wait for what.
import type { LocalCopy, OutboxEntry, Session } from "../src/index.js";

/** The age of a connected copy spans two requests of 4 s. */
const MAX_CONNECTED_AGE_MILLIS = 10_000;

export class StatusBar {
  /** Whether the copy's last request has failed. */
  hasFailed = false;

  constructor(
    private readonly connectionLine: HTMLElement,
    private readonly waitingLine: HTMLElement,
    private readonly session: Session,
    private readonly principal: string,
  ) {}

  async showStatus(copy: LocalCopy): Promise<void> {
    const read = await copy.scanRecords({ limit: 1 }).catch(() => undefined);
    const isConnected = read !== undefined && this.isCurrent(read.ageMillis);
    const state = isConnected
      ? "Connected"
      : read
        ? `Offline, stock ${formatAge(read.ageMillis)} old`
        : `${navigator.onLine && !this.hasFailed ? "Connecting" : "Offline"}, no stock yet`;
    const lines = await this.#describeWaitingScans(this.session.listPendingWrites());
    this.connectionLine.className = isConnected ? "" : "offline";
    setText(this.connectionLine, `${state} · ${this.principal}`);
    setText(this.waitingLine, lines.join("\n") || "No scan is waiting");
    this.connectionLine.hidden = false;
  }

  isCurrent(ageMillis: number): boolean {
    return navigator.onLine && !this.hasFailed && ageMillis < MAX_CONNECTED_AGE_MILLIS;
  }

  /** It shows only how many scans an earlier worker has left. */
  async #describeWaitingScans(entries: OutboxEntry[]): Promise<string[]> {
    const own = entries.filter((entry) => entry.principal === this.principal);
    const unsentCount = own.filter((entry) => !entry.acknowledged).length;
    const counts = new Map([
      ["on this device", unsentCount],
      ["at the site, not yet final", own.length - unsentCount],
    ]);
    for (const { principal, acknowledged } of entries) {
      if (principal !== this.principal && !acknowledged) {
        const text = `of ${principal} on this device`;
        counts.set(text, (counts.get(text) ?? 0) + 1);
      }
    }
    const lines = [...counts].flatMap(([text, count]) =>
      count === 0 ? [] : `${formatScanCount(count)} ${text}`,
    );
    return unsentCount > 0 && !(await this.session.hasCertifiedKey())
      ? [...lines, "If you sign out now, your scans wait for your return."]
      : lines;
  }
}

/** A screen reader repeats a text that is assigned again. */
export function setText(element: HTMLElement, text: string): void {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

export function formatScanCount(count: number): string {
  return `${count} ${count === 1 ? "scan" : "scans"}`;
}

export function formatAge(ageMillis: number): string {
  const minutes = Math.floor(ageMillis / 60_000);
  return minutes < 120 ? `${minutes || "<1"} min` : `${Math.floor(minutes / 60)} h`;
}
