// A site node's view: its uplink and backlog, and the supervisor's list of exceptions.
import {
  createBadge,
  createElement,
  createNotice,
  createPanel,
  createTable,
  createTiles,
  formatCount,
  formatDuration,
  updateChildren,
} from "./elements.js";

const PAGE_SIZE = 50;

const OUTCOMES = {
  applied: { tone: "good", label: "As requested" },
  merged: { tone: "warning", label: "Alternative" },
  conflict: { tone: "bad", label: "Rejected" },
  deferred: { tone: "neutral", label: "No prediction" },
};

function createFields(fields) {
  const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value));
  const lines =
    typeof fields === "object"
      ? Object.entries(fields ?? {}).map(([name, value]) => `${name}: ${formatValue(value)}`)
      : [formatValue(fields ?? "")];
  return createElement("div", { className: "fields" }, ...lines.map((line) => createElement("div", {}, line)));
}

function createDecision({ outcome, result, reason }) {
  return createElement(
    "div",
    {},
    createBadge(OUTCOMES[outcome].tone, OUTCOMES[outcome].label),
    reason ? createElement("div", { className: "user-text" }, reason.message) : null,
    createFields(reason ? { code: reason.code, ...reason.details } : result),
  );
}

function createHeadedFields(heading, fields) {
  return createElement("div", {}, createElement("strong", { className: "user-text" }, heading), createFields(fields));
}

function createWarning({ ready, details }) {
  if (details.refused_history_id) {
    return createNotice("bad", `The commit group follows another history (${details.refused_history_id}), as after a restore.`);
  }
  if (!ready) return createNotice("warning", "This node is catching up and does not serve scanners yet.");
  if (details.alone) return createNotice("bad", "This node reaches no peer. New writes are on one disk only.");
  if (details.receiving_snapshot) return createNotice("busy", "Receiving a snapshot. The site stays writable.");
  return details.site_connected
    ? null
    : createNotice("warning", "The uplink is down. Writes are accepted, and their verdicts wait.");
}

export class SiteView {
  #callApi;
  #summary = createElement("div", {});
  #exceptions = createElement("div", {});
  #clearError = createElement("p", { className: "notice bad", role: "alert", hidden: true });
  /** The `after` of each page up to the one that is shown. */
  #pageCursors = [0];
  /** A cleared exception stays in the node's list until the clearing write commits. */
  #clearedCsns = new Set();

  constructor(container, callApi) {
    this.#callApi = callApi;
    const explanation = "Writes whose verdict differs from what the scanner was told, oldest first. Clear each one when it has been dealt with.";
    container.replaceChildren(
      this.#summary,
      createPanel("Exceptions", createElement("p", { className: "muted" }, explanation), this.#clearError, this.#exceptions),
    );
  }

  async renderStatus(status) {
    const { details } = status;
    const oldestMillis = details.oldest_accept_time_millis;
    const createPeer = ({ name, alive, ready }) =>
      createBadge(ready ? "good" : alive ? "warning" : "bad", `${name} ${ready ? "ready" : alive ? "catching up" : "unreachable"}`);
    updateChildren(
      this.#summary,
      createWarning(status),
      createTiles([
        ["Uplink", details.site_connected ? "Connected" : "Down"],
        ["Writes awaiting a verdict", formatCount(status.tentative_count)],
        ["Oldest pending write", formatDuration(oldestMillis ? Date.now() - oldestMillis : undefined)],
        ["Committed CSN", formatCount(status.csn)],
      ]),
      createPanel(
        `Site ${status.site}`,
        createElement("div", { className: "toolbar" }, "Peers", ...details.peers.map(createPeer)),
        createElement("div", { className: "toolbar" }, "Partitions", ...details.partitions.map((name) => createBadge("neutral", name))),
      ),
    );
    await this.#loadExceptions();
  }

  async #loadExceptions() {
    const after = this.#pageCursors.at(-1);
    try {
      const page = await this.#callApi(`/v1/exceptions?after=${after}&limit=${PAGE_SIZE + 1}`);
      if (after === this.#pageCursors.at(-1)) {
        this.#renderExceptions(page.exceptions.slice(0, PAGE_SIZE), page.exceptions.length > PAGE_SIZE);
      }
    } catch (error) {
      updateChildren(this.#exceptions, createNotice("neutral", `The list is not available: ${error.message}.`));
    }
  }

  #renderExceptions(exceptions, hasNextPage) {
    const columns = [
      { title: "Accepted", renderCell: (entry) => new Date(entry.accepted_at).toLocaleString() },
      { title: "Scanner", renderCell: ({ principal, session, sequence, site }) => createHeadedFields(principal, { session, sequence, site }) },
      { title: "Write", renderCell: (entry) => createHeadedFields(entry.procedure ?? "inline write", entry.args) },
      { title: "The scanner was told", renderCell: (entry) => createDecision(entry.predicted) },
      { title: "Verdict", renderCell: (entry) => createDecision(entry.verdict) },
      { title: "", isNumber: true, renderCell: (entry) => this.#createClearButton(entry.csn) },
    ];
    const createPageButton = (label, changeCursors) =>
      createElement("button", { onclick: () => { changeCursors(); this.#loadExceptions(); } }, label);
    updateChildren(
      this.#exceptions,
      exceptions.length === 0 ? createNotice("good", "No exceptions.") : createTable(columns, exceptions),
      createElement(
        "div",
        { className: "toolbar" },
        this.#pageCursors.length > 1 ? createPageButton("Older", () => this.#pageCursors.pop()) : null,
        hasNextPage ? createPageButton("Newer", () => this.#pageCursors.push(exceptions.at(-1).csn)) : null,
      ),
    );
  }

  #createClearButton(csn) {
    const isCleared = this.#clearedCsns.has(csn);
    const onclick = (event) => {
      event.target.disabled = true;
      this.#clearException(csn);
    };
    return createElement("button", { value: csn, disabled: isCleared, onclick }, isCleared ? "Clearing…" : "Clear");
  }

  async #clearException(csn) {
    this.#clearedCsns.add(csn);
    try {
      const write = await this.#callApi(`/v1/exceptions/${csn}?wait_ms=1000`, "DELETE");
      if (write.status === "rejected") throw new Error(write.reason.message);
      this.#clearError.hidden = true;
    } catch (error) {
      this.#clearedCsns.delete(csn);
      this.#clearError.textContent = `The exception was not cleared: ${error.message}.`;
      this.#clearError.hidden = false;
    }
    await this.#loadExceptions();
  }
}
