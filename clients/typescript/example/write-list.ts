// The list of writes. Outcomes that need the worker's attention are kept until they are dismissed.
import { formatJson, type Problem, type WriteBody, type WriteReply } from "../src/index.js";
import type { Notice, NoticeStore } from "./notice-store.js";

const MAX_DISPLAYED_WRITES = 200;

type StockArguments = { sku: string; quantity: number };

export class WriteList {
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
    if (this.noticeList.querySelector(`#write-${write.sequence}:not(.blocked)`)) {
      return;
    }
    showItem(this.writeList, createNotice(write, state, description));
    this.writeList.children[MAX_DISPLAYED_WRITES]?.remove();
  }

  async showReply(write: WriteBody, reply: WriteReply): Promise<void> {
    const requested = (write.args as StockArguments).quantity;
    const granted = (reply.result as { quantity?: number } | undefined)?.quantity ?? requested;
    const isPartial = granted < requested;
    const detail = isPartial
      ? `only ${granted} of ${requested}`
      : (reply.reason?.message ?? formatJson(reply.result ?? {}));
    const change = reply.predicted
      ? `\nfirst answer: ${reply.predicted.outcome} ${formatJson(reply.predicted.result ?? {})}`
      : "";
    const description = `${reply.status}: ${reply.outcome} ${detail}${change}`;
    if (reply.status === "rejected") {
      await this.addNotice(write, "rejected", description);
    } else if (reply.status === "committed" && (isPartial || reply.changed)) {
      await this.addNotice(write, isPartial ? "partial" : "changed", description);
    } else {
      this.showProgress(write, reply.status, description);
    }
  }

  /** Shows a write that this site refuses, and that another site may hold. */
  showBlock(write: WriteBody, problem: Problem, abandonWrite: () => Promise<void>): void {
    const notice = createNotice(write, "blocked", `blocked: ${problem.detail}`);
    this.#addButton(showItem(this.noticeList, notice), "Abandon", abandonWrite);
  }

  /** A listener returns this promise, so the write leaves the outbox after the notice is durable. */
  async addNotice(write: WriteBody, state: string, description: string): Promise<void> {
    const notice = createNotice(write, state, description);
    await this.store.putNotice(notice);
    this.#showNotice(notice);
  }

  #showNotice(notice: Notice): void {
    const item = showItem(this.noticeList, notice);
    this.#addButton(item, "Dismiss", () =>
      this.store.deleteNotice(notice).then(() => item.remove()),
    );
  }

  #addButton(item: HTMLElement, label: string, onClick: () => Promise<void>): void {
    const button = item.appendChild(document.createElement("button"));
    button.textContent = label;
    button.onclick = () => onClick().catch(this.onError);
  }
}

function createNotice(write: WriteBody, state: string, description: string): Notice {
  const { sku, quantity } = write.args as StockArguments;
  const text = `#${write.sequence} ${write.procedure} ${quantity} × ${sku}\n${description}\n`;
  return { sequence: write.sequence, state, text };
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
