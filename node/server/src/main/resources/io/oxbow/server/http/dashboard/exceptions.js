// The supervisor's list of exceptions, one page at a time.
import { createBadge, createElement, createNotice, createPanel, createTable, updateChildren } from "./elements.js";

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
    typeof fields === "object" && !JSON.isRawJSON(fields)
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

function createVerdict({ verdict, causes = [] }) {
  const createCause = ({ message }) => createElement("div", { className: "user-text" }, message);
  return createElement("div", {}, createDecision(verdict), ...causes.map(createCause));
}

/**
 * A row keeps its position until the user changes the page, also after it is cleared. Otherwise the
 * next entry's button would move under the pointer.
 */
export class ExceptionList {
  element;
  #callApi;
  #table = createElement("div", { className: "exceptions" });
  #error = createElement("p", { className: "notice bad", role: "alert", hidden: true });
  /** The `after` of each page up to the one that is shown. */
  #pageCursors = [0];
  /** The page's {entry, state, failure} by CSN. A state is the label of the row's button. */
  #rows = new Map();
  #hasNextPage = false;

  constructor(callApi) {
    this.#callApi = callApi;
    const explanation = "Writes that need a supervisor's attention, oldest first. Clear each one when it has been dealt with.";
    this.element = createPanel("Exceptions", createElement("p", { className: "muted" }, explanation), this.#table, this.#error);
  }

  async refreshPage() {
    const rows = this.#rows;
    try {
      const { exceptions } = await this.#callApi(`/v1/exceptions?after=${this.#pageCursors.at(-1)}&limit=${PAGE_SIZE + 1}`);
      if (rows !== this.#rows) return;
      if (exceptions.length === 0 && rows.size === 0 && this.#pageCursors.length > 1) {
        return await this.#openPage(this.#pageCursors.slice(0, -1));
      }
      this.#mergeEntries(exceptions);
      this.#error.hidden = true;
      this.#renderPage();
    } catch (error) {
      this.#error.textContent = `The list is not available: ${error.message}.`;
      this.#error.hidden = false;
    }
  }

  #openPage(pageCursors) {
    this.#pageCursors = pageCursors;
    this.#rows = new Map();
    this.#table.replaceChildren();
    return this.refreshPage();
  }

  #mergeEntries(entries) {
    const listedCsns = new Set(entries.map((entry) => entry.csn));
    for (const [csn, row] of this.#rows) {
      if (!listedCsns.has(csn)) row.state = "Cleared";
    }
    for (const entry of entries) {
      if (!this.#rows.has(entry.csn) && this.#rows.size < PAGE_SIZE) {
        this.#rows.set(entry.csn, { entry, state: "Clear", failure: null });
      }
    }
    this.#hasNextPage = entries.some((entry) => !this.#rows.has(entry.csn));
  }

  #renderPage() {
    const columns = [
      { title: "Accepted", renderCell: ({ entry }) => new Date(entry.accepted_at).toLocaleString() },
      { title: "Scanner", renderCell: ({ entry: { principal, session, sequence, site } }) => createHeadedFields(principal, { session, sequence, site }) },
      { title: "Write", renderCell: ({ entry }) => createHeadedFields(entry.procedure ?? "inline write", entry.args) },
      { title: "The scanner was told", renderCell: ({ entry }) => createDecision(entry.predicted) },
      { title: "Verdict", renderCell: ({ entry }) => createVerdict(entry) },
      { title: "", renderCell: (row) => this.#createClearButton(row) },
    ];
    const rows = [...this.#rows.values()];
    const createPageButton = (label, cursors) =>
      createElement("button", { value: cursors.join(), onclick: () => this.#openPage(cursors) }, label);
    updateChildren(
      this.#table,
      rows.length === 0 ? createNotice("good", "No exceptions.") : createTable(columns, rows),
      createElement(
        "div",
        { className: "toolbar" },
        this.#pageCursors.length > 1 ? createPageButton("Older", this.#pageCursors.slice(0, -1)) : null,
        this.#hasNextPage ? createPageButton("Newer", [...this.#pageCursors, rows.at(-1).entry.csn]) : null,
        rows.some((row) => row.state === "Cleared") ? createPageButton("Hide cleared", this.#pageCursors) : null,
      ),
    );
  }

  #createClearButton(row) {
    const properties = { className: "clear", value: row.entry.csn, disabled: row.state !== "Clear", onclick: () => this.#clearException(row) };
    return createElement("div", {}, createElement("button", properties, row.state), row.failure && createNotice("bad", row.failure));
  }

  /** The entry stays in the node's list until the clearing write commits. */
  async #clearException(row) {
    Object.assign(row, { state: "Clearing…", failure: null });
    this.#renderPage();
    try {
      const write = await this.#callApi(`/v1/exceptions/${row.entry.csn}?wait_ms=1000`, "DELETE");
      if (write.status === "rejected") throw new Error(write.reason.message);
    } catch (error) {
      Object.assign(row, { state: "Clear", failure: `Not cleared: ${error.message}.` });
      this.#renderPage();
    }
    await this.refreshPage();
  }
}
