// The list of writes. Outcomes that need the worker's attention are kept until they are dismissed.
import { type Prediction, type Problem, type WriteBody, type WriteReply } from "../src/index.js";
import type { Notice, NoticeStore } from "./notice-store.js";

const MAX_DISPLAYED_WRITES = 200;
const VIBRATION_MILLIS = 300;

export type StockArguments = { sku: string; quantity: number };

export class WriteList {
  /** The pending writes for which the worker has seen a prediction. */
  readonly #answeredSequences = new Set<number>();

  constructor(
    private readonly writeList: HTMLElement,
    private readonly noticeList: HTMLElement,
    private readonly store: NoticeStore,
    private readonly onError: (error: Error) => void,
  ) {}

  async showStoredNotices(): Promise<void> {
    (await this.store.listNotices()).forEach((notice) => this.#showNotice(notice));
  }

  showProgress(write: WriteBody, state: string, description: string): void {
    // A write stays pending for a moment after its verdict's callback.
    if (
      this.#hasNotice(write) ||
      this.writeList.querySelector(`#write-${write.sequence}.committed`)
    ) {
      return;
    }
    showItem(this.writeList, createNotice(write, state, description));
    this.writeList.children[MAX_DISPLAYED_WRITES]?.remove();
  }

  async showReply(write: WriteBody, reply: WriteReply): Promise<void> {
    const isPartial = findGranted(write, reply) < (write.args as StockArguments).quantity;
    const description = describeReply(write, reply);
    if (reply.status === "tentative" && reply.outcome !== "deferred") {
      this.#answeredSequences.add(write.sequence);
    } else {
      this.#answeredSequences.delete(write.sequence);
    }
    const headline = reply.predicted
      ? `Result changed\nFirst ${summarizeOutcome(write, reply.predicted)}, finally ${summarizeOutcome(write, reply)}`
      : undefined;
    if (reply.status === "rejected") {
      await this.addNotice(write, "rejected", description, headline);
    } else if (reply.status === "committed" && (isPartial || reply.changed)) {
      await this.addNotice(write, isPartial ? "partial" : "changed", description, headline);
    } else if (reply.status === "committed" && this.#hasNotice(write)) {
      const confirmation = `Result changed back\nFinally ${summarizeOutcome(write, reply)}`;
      await this.addNotice(write, "changed", description, confirmation);
    } else if (reply.status === "tentative" && (reply.outcome === "conflict" || isPartial)) {
      await this.addNotice(write, isPartial ? "partial" : "rejected", description);
    } else {
      this.showProgress(write, reply.status, description);
    }
  }

  /** The worker may have acted on the first answer, so this does not wait for the verdict. */
  showChangedPrediction(write: WriteBody, prediction: WriteReply): Promise<void> {
    const hasAnswer = this.#answeredSequences.has(write.sequence);
    const headline = `Result changed\nNow ${summarizeOutcome(write, prediction)}, not yet final`;
    return hasAnswer
      ? this.addNotice(write, "changed", describeReply(write, prediction), headline)
      : this.showReply(write, prediction);
  }

  /** Shows a write that this site refuses, and that another site may hold. */
  showBlock(write: WriteBody, problem: Problem, abandonWrite: () => Promise<void>): void {
    if (!this.noticeList.querySelector(`#write-${write.sequence}.blocked`)) {
      const notice = createNotice(write, "blocked", `blocked: ${problem.detail}`);
      this.#addButton(showItem(this.noticeList, notice), "Abandon", abandonWrite);
    }
  }

  /** A listener returns this promise, so the write leaves the outbox after the notice is durable. */
  async addNotice(
    write: WriteBody,
    state: string,
    description: string,
    headline?: string,
  ): Promise<void> {
    const notice = createNotice(write, state, description, headline);
    await this.store.putNotice(notice);
    this.#showNotice(notice).scrollIntoView({ block: "nearest" });
    if (navigator.userActivation?.hasBeenActive) {
      navigator.vibrate?.(VIBRATION_MILLIS);
    }
  }

  #hasNotice({ sequence }: WriteBody): boolean {
    return this.noticeList.querySelector(`#write-${sequence}:not(.blocked)`) !== null;
  }

  #showNotice(notice: Notice): HTMLElement {
    const item = showItem(this.noticeList, notice);
    this.#addButton(item, "Dismiss", () =>
      this.store.deleteNotice(notice).then(() => item.remove()),
    );
    return item;
  }

  #addButton(item: HTMLElement, label: string, onClick: () => Promise<void>): void {
    const button = item.appendChild(document.createElement("button"));
    button.textContent = label;
    button.onclick = () => onClick().catch(this.onError);
  }
}

function findGranted(write: WriteBody, { result }: Prediction | WriteReply): number {
  return (
    (result as { quantity?: number } | undefined)?.quantity ??
    (write.args as StockArguments).quantity
  );
}

function summarizeOutcome(write: WriteBody, reply: Prediction | WriteReply): string {
  if (reply.outcome === "conflict" || reply.outcome === "deferred") {
    return reply.outcome === "conflict" ? "not granted" : "undecided";
  }
  return `${findGranted(write, reply)} granted`;
}

function describeReply(write: WriteBody, reply: WriteReply): string {
  const requested = (write.args as StockArguments).quantity;
  const granted = findGranted(write, reply);
  const quantity = `${granted < requested ? "only " : ""}${granted} of ${requested}`;
  const detail = reply.result ? quantity : (reply.reason?.message ?? "");
  return `${reply.status}: ${reply.outcome} ${detail}`.trim();
}

function createNotice(
  write: WriteBody,
  state: string,
  description: string,
  headline?: string,
): Notice {
  const { sku, quantity } = write.args as StockArguments;
  const text = `#${write.sequence} ${write.procedure} ${quantity} × ${sku}\n${description}\n`;
  return { sequence: write.sequence, state, text: headline ? `${headline}\n${text}` : text };
}

function showItem(list: HTMLElement, { sequence, state, text }: Notice): HTMLElement {
  const id = `write-${sequence}`;
  const item = document.getElementById(id) ?? Object.assign(document.createElement("li"), { id });
  if (item.parentElement !== list) {
    // A new notice goes last, so that no button moves under the pointer.
    list[list.id === "notices" ? "append" : "prepend"](item);
  }
  return Object.assign(item, { className: state, textContent: text });
}
