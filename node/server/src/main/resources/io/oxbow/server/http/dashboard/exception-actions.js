// The buttons that resolve, reopen and retry exceptions.
import { createElement, formatValue } from "./elements.js";
import { describeResolution, formatExceptionCount } from "./exception-card.js";

const VERDICT_WAIT_MILLIS = 500;

export function formatPath(resource, parameters) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined && value !== ""));
  return `/v1/exceptions${resource}?${query}`;
}

/** A digest is a BigInt here. That of several entries is the exclusive or of theirs. */
function parseDigest(text) {
  return BigInt(`0x${text}`);
}

function formatDigest(digest) {
  return digest.toString(16).padStart(16, "0");
}

/** A browser repeats a request by itself if its connection closes. The node recognizes it by this id. */
function createRequestId() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function describeFailure(error) {
  if (error.field === "digest") return "Not done: these exceptions have changed since they were shown. Update the list.";
  return error.hadNoEffect ? `Failed: ${error.message}.` : `The outcome is unknown (${error.message}). Update the list to see it.`;
}

function createFailure(message) {
  return Object.assign(new Error(message), { hadNoEffect: true });
}

/**
 * Acts on the exceptions that the user saw, and is refused if they have changed. Every button keeps
 * its position and its meaning, so the second click of a double click does nothing.
 */
export class ActionBar {
  element;
  #context;
  #selection;
  /** The digest of the selection, without the entries that this page has changed. */
  #digest;
  /** The digest of the entries that Undo brings back into the selection. */
  #changedDigest = 0n;
  #isResolved;
  #changeButton;
  #retryButton = null;
  #undoButton = createElement("button", { className: "concealed", onclick: () => this.#runAction(() => this.#undoChange()) }, "Undo");
  #status = createElement("p", { className: "action-status", role: "status" });
  /** The `changed` batches that Undo reverts. */
  #batches = [];
  #isRetried = false;
  /** It stays while a retry's outcome is unknown, so that the next click gets that outcome. */
  #retryId = createRequestId();

  /**
   * `context` is {callApi, canChange, getNote, clearNote, onChange, parent}, where `parent` is the bar whose selection includes this one's.
   * `selection` is {filter, csns, count, digest}. `entry` is its first exception, if it is one card's.
   */
  constructor(context, label, selection, isResolved, entry = null, extraButton = null) {
    this.#context = context;
    this.#selection = selection;
    this.#digest = parseDigest(selection.digest);
    this.#isResolved = isResolved;
    const disabled = selection.count === 0 || (selection.count === 1 && Boolean(entry?.resolution?.retry_session));
    this.#changeButton = createElement("button", { className: "primary", disabled, onclick: () => this.#runAction(() => this.#applyChange()) }, label);
    if (entry?.retryable) {
      const onclick = () => this.#runAction(() => this.#retryWrite(entry));
      this.#retryButton = createElement("button", { onclick }, selection.count > 1 ? "Retry first" : "Retry");
    }
    const buttons = context.canChange ? [this.#changeButton, this.#retryButton, extraButton, this.#undoButton] : [extraButton];
    this.element = createElement("div", { className: "actions" }, createElement("div", { className: "action-buttons" }, ...buttons), this.#status);
  }

  /** Takes the entries with `digest` out of the selection, or puts them back. */
  #toggleEntries(digest) {
    this.#digest ^= digest;
    this.#context.parent?.#toggleEntries(digest);
  }

  async #runAction(action) {
    for (const button of [this.#changeButton, this.#retryButton, this.#undoButton]) button?.toggleAttribute("disabled", true);
    this.#status.textContent = "Working…";
    try {
      this.#status.textContent = await action();
      this.#status.classList.remove("failure");
    } catch (error) {
      this.#status.textContent = describeFailure(error);
      this.#status.classList.add("failure");
    }
    const isChanged = this.#batches.length > 0;
    this.#changeButton.disabled = isChanged || (this.#isRetried && this.#selection.count === 1);
    this.#retryButton?.toggleAttribute("disabled", isChanged || this.#isRetried);
    this.#undoButton.disabled = false;
    this.#undoButton.classList.toggle("concealed", !isChanged);
    this.element.classList.toggle("done", this.#changeButton.disabled);
    await this.#context.onChange();
  }

  #sendAction(resource, parameters, body) {
    return this.#context.callApi(formatPath(resource, { ...parameters, wait_ms: VERDICT_WAIT_MILLIS }), "POST", body);
  }

  async #applyChange() {
    const { filter, csns } = this.#selection;
    const [resource, body] = this.#isResolved ? ["/reopen", { csns }] : ["/resolve", { csns, note: this.#context.getNote() }];
    let count = 0;
    let reply;
    do {
      reply = await this.#sendAction(resource, { ...filter, digest: formatDigest(this.#digest) }, { ...body, request_id: createRequestId() });
      const changedDigest = this.#digest ^ parseDigest(reply.remaining_digest);
      this.#toggleEntries(changedDigest);
      if (reply.count > 0) this.#changedDigest ^= changedDigest;
      this.#batches.push(...reply.changed);
      count += reply.count;
    } while (reply.has_more);
    const verb = this.#isResolved ? "reopened" : "resolved";
    if (count === 0) return `Nothing is left to be ${verb}.`;
    if (!this.#isResolved) this.#context.clearNote(body.note);
    return `${formatExceptionCount(count)} ${verb}${reply.tentative ? " here, not yet at headquarters" : ""}.`;
  }

  async #undoChange() {
    while (this.#batches.length > 0) {
      const { replica_set: site, csns, digest } = this.#batches.at(-1);
      const [resource, body] = this.#isResolved ? ["/resolve", { csns, restore: true }] : ["/reopen", { csns }];
      const { count } = await this.#sendAction(resource, { site, digest }, { ...body, request_id: createRequestId() });
      if (count < csns.length) throw createFailure("another action has changed these exceptions since, so this one was not undone");
      this.#batches.pop();
    }
    this.#toggleEntries(this.#changedDigest);
    this.#changedDigest = 0n;
    return "Undone.";
  }

  /** Returns the resolution of `entry` in words, or null if it is open. */
  async #findResolution({ csn, replica_set: site }) {
    const { exceptions } = await this.#context.callApi(formatPath("", { site, state: "resolved", after: csn - 1, through: csn }));
    return exceptions.length === 0 ? null : describeResolution(exceptions[0]);
  }

  async #retryWrite(entry) {
    const { csn, digest } = entry;
    const note = this.#context.getNote();
    const write = await this.#sendAction(`/${csn}/retry`, {}, { note, retry_id: this.#retryId }).catch((error) => {
      if (error.code !== "failed_precondition") throw error;
      return { reason: { code: "exception_not_open", message: error.message } };
    });
    if (write.reason) {
      this.#retryId = createRequestId();
      const resolution = await this.#findResolution(entry);
      if (resolution === null) throw createFailure(`${write.reason.code === "exception_not_open" ? "not retried" : "rejected again"}: ${write.reason.message}`);
      this.#isRetried = true;
      return `Nothing was sent again. ${resolution}`;
    }
    this.#isRetried = true;
    this.#context.clearNote(note);
    // A deferred retry resolves its exception only once it has run.
    if (write.outcome === "deferred") return "Sent again. It is listed again if headquarters rejects it.";
    this.#toggleEntries(parseDigest(digest));
    const outcome = write.outcome === "merged" ? "Done with an alternative" : "Done as requested";
    const result = write.result == null ? "" : ` (${formatValue(write.result)})`;
    return `${outcome}${result}.${write.status === "tentative" ? " It is listed again if headquarters decides otherwise." : ""}`;
  }
}
