// The buttons that resolve, reopen and retry exceptions.
import { createElement } from "./elements.js";
import { formatExceptionCount } from "./exception-card.js";

const VERDICT_WAIT_MILLIS = 500;

export function formatPath(resource, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined && value !== ""));
  return `/v1/exceptions${resource}?${query}`;
}

/**
 * Acts on the exceptions that the user saw. Every button keeps its position and its meaning, so the
 * second click of a double click does nothing.
 */
export class ActionBar {
  element;
  #callApi;
  #getNote;
  #selection;
  #isResolved;
  #changeButton;
  #retryButton = null;
  #undoButton = createElement("button", { className: "concealed", onclick: () => this.#runAction(() => this.#undoChange()) }, "Undo");
  #status = createElement("p", { className: "action-status", role: "status" });
  /** The `changed` batches that Undo reverts. */
  #batches = [];
  #isRetried = false;
  #onChange;

  /** `selection` is {filter, csns, count}. `entry` is its first exception, if it is one card's. */
  constructor({ callApi, getNote, onChange }, label, selection, isResolved, entry = null, extraButton = null) {
    this.#callApi = callApi;
    this.#getNote = getNote;
    this.#onChange = onChange;
    this.#selection = selection;
    this.#isResolved = isResolved;
    const disabled = selection.count === 0 || (selection.count === 1 && Boolean(entry?.resolution?.retry_session));
    this.#changeButton = createElement("button", { className: "primary", disabled, onclick: () => this.#runAction(() => this.#applyChange()) }, label);
    if (entry?.retryable) {
      const onclick = () => this.#runAction(() => this.#retryWrite(entry));
      this.#retryButton = createElement("button", { onclick }, selection.count > 1 ? "Retry first" : "Retry");
    }
    const buttons = createElement("div", { className: "action-buttons" }, this.#changeButton, this.#retryButton, extraButton, this.#undoButton);
    this.element = createElement("div", { className: "actions" }, buttons, this.#status);
  }

  async #runAction(action) {
    for (const button of [this.#changeButton, this.#retryButton, this.#undoButton]) button?.toggleAttribute("disabled", true);
    this.#status.textContent = "Working…";
    try {
      this.#status.textContent = await action();
      this.#status.classList.remove("failure");
    } catch (error) {
      this.#status.textContent = `Failed: ${error.message}.`;
      this.#status.classList.add("failure");
    }
    const isChanged = this.#batches.length > 0;
    this.#changeButton.disabled = isChanged || (this.#isRetried && this.#selection.count === 1);
    this.#retryButton?.toggleAttribute("disabled", isChanged || this.#isRetried);
    this.#undoButton.disabled = false;
    this.#undoButton.classList.toggle("concealed", !isChanged);
    this.element.classList.toggle("done", this.#changeButton.disabled);
    await this.#onChange();
  }

  #sendChange(isReopening, filter, csns) {
    const path = formatPath(isReopening ? "/reopen" : "/resolve", { ...filter, wait_ms: VERDICT_WAIT_MILLIS });
    return this.#callApi(path, "POST", isReopening ? { csns } : { csns, note: this.#getNote() });
  }

  async #applyChange() {
    const { filter, csns } = this.#selection;
    let count = 0;
    let reply;
    do {
      reply = await this.#sendChange(this.#isResolved, filter, csns);
      this.#batches.push(...reply.changed);
      count += reply.count;
    } while (reply.has_more && count < this.#selection.count);
    const verb = this.#isResolved ? "reopened" : "resolved";
    if (count === 0) return `Nothing is left to be ${verb}.`;
    return `${formatExceptionCount(count)} ${verb}${reply.tentative ? " here, not yet at headquarters" : ""}.`;
  }

  async #undoChange() {
    while (this.#batches.length > 0) {
      const { replica_set: site, csns } = this.#batches.at(-1);
      await this.#sendChange(!this.#isResolved, { site }, csns);
      this.#batches.pop();
    }
    return "Undone.";
  }

  async #retryWrite({ csn }) {
    const write = await this.#callApi(formatPath(`/${csn}/retry`, { wait_ms: VERDICT_WAIT_MILLIS }), "POST", { note: this.#getNote() });
    if (write.reason) throw new Error(`rejected again: ${write.reason.message}`);
    this.#isRetried = true;
    if (write.status === "tentative") return "Sent again. It is listed again if headquarters rejects it.";
    return write.outcome === "merged" ? `Done with an alternative: ${JSON.stringify(write.result)}.` : "Done as requested.";
  }
}
