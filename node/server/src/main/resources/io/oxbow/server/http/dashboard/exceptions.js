// The supervisor's list of exceptions: groups by root cause, or the entries of one group.
import { createElement, createNotice, createPanel, formatCount } from "./elements.js";
import { ActionBar, formatPath } from "./exception-actions.js";
import { createCard, formatExceptionCount } from "./exception-card.js";

const PAGE_SIZE = 20;
const SEARCH_DELAY_MILLIS = 300;

/** Counting reads every exception, so polls pause for this multiple of the last one's duration. */
const POLL_PAUSE_FACTOR = 20;

function createField(label, control) {
  return createElement("label", {}, createElement("span", { className: "muted" }, label), control);
}

/** Changes whenever the list would. */
function formatVersion(summary) {
  return [summary.open_count, summary.resolved_count, summary.digest].join();
}

/** Only the user changes the rows. A poll updates the counts, so that no button moves under the pointer. */
export class ExceptionList {
  element;
  #callApi;
  #canChange;
  #state = createElement("select", { onchange: () => this.#openPage([0]) }, new Option("Open", "open"), new Option("Resolved", "resolved"));
  #site = createElement("select", { onchange: () => this.#openGroup(undefined) }, new Option("All sites", "*"));
  #siteField = createField("Site", this.#site);
  #search = createElement("input", { type: "search", placeholder: "Pallet, SKU, scanner, reason or note" });
  #note = createElement("input", { type: "text", maxLength: 160, placeholder: "What was done about it" });
  #counts = createElement("span", { className: "exception-counts" });
  #refreshButton = createElement("button", { className: "concealed", onclick: () => this.#openPage(this.#pageCursors) }, "Update list");
  #content = createElement("div", {});
  #error = createElement("p", { className: "notice bad", role: "alert", hidden: true });
  #groupId = undefined;
  /** The `after` of each page up to the one that is shown. */
  #pageCursors = [0];
  /** The filter and state of the rows, which differ from the fields' while a load is pending or has failed. */
  #shownQuery = null;
  #shownVersion = null;
  /** Whether the latest load has succeeded, and had rows. */
  #hasRows = false;
  /** Identifies the latest load, since responses can overtake one another. */
  #loadCount = 0;
  #nextPollMillis = 0;
  #searchTimer;

  constructor(callApi, canChange) {
    this.#callApi = callApi;
    this.#canChange = canChange;
    this.#siteField.hidden = true;
    this.#search.addEventListener("input", () => {
      // A search covers all groups.
      this.#groupId = undefined;
      clearTimeout(this.#searchTimer);
      this.#searchTimer = setTimeout(() => this.#openPage([0]), SEARCH_DELAY_MILLIS);
    });
    this.element = createPanel(
      "Exceptions",
      createElement("div", { className: "exception-heading" }, this.#counts, this.#refreshButton),
      createElement(
        "div",
        { className: "exception-filters" },
        createField("Show", this.#state),
        this.#siteField,
        createField("Search", this.#search),
        canChange ? createField("Note", this.#note) : null,
      ),
      this.#content,
      this.#error,
    );
    this.#keepPositionUnderPointer();
  }

  async refreshPage() {
    const startMillis = performance.now();
    if (startMillis < this.#nextPollMillis) return;
    await (this.#hasRows ? this.#refreshCounts() : this.#openPage(this.#pageCursors));
    this.#nextPollMillis = performance.now() + POLL_PAUSE_FACTOR * (this.#error.hidden ? performance.now() - startMillis : 0);
  }

  /** A warning that appears above the list would otherwise push it down. */
  #keepPositionUnderPointer() {
    let top = 0;
    const recordPosition = () => (top = this.element.getBoundingClientRect().top);
    addEventListener("scroll", recordPosition, { passive: true });
    new ResizeObserver(() => {
      const getShift = () => this.element.getBoundingClientRect().top - top;
      if (this.element.matches(":hover")) {
        Object.assign(this.element.style, { position: "relative", top: "0" });
        scrollBy(0, getShift());
        // A page scrolls by whole pixels.
        if (Math.abs(getShift()) < 1) this.element.style.top = `${-getShift()}px`;
      }
      recordPosition();
    }).observe(document.body);
  }

  #getQuery() {
    return { site: this.#site.value, group: this.#groupId, search: this.#search.value.trim(), state: this.#state.value };
  }

  #fetchPage(resource, query, after, limit) {
    return this.#callApi(formatPath(resource, { ...query, after, limit }));
  }

  async #reportErrors(action) {
    try {
      await action();
      this.#error.hidden = true;
    } catch (error) {
      this.#error.textContent = `The list is not available: ${error.message}.`;
      this.#error.hidden = false;
    }
  }

  #refreshCounts() {
    const loadCount = this.#loadCount;
    return this.#reportErrors(async () => {
      const summary = await this.#fetchPage("/groups", this.#shownQuery, 0, 1);
      if (loadCount === this.#loadCount) this.#renderCounts(summary);
    });
  }

  #openGroup(groupId) {
    this.#groupId = groupId;
    return this.#turnPage([0]);
  }

  async #turnPage(pageCursors) {
    await this.#openPage(pageCursors);
    if (this.element.getBoundingClientRect().top < 0) this.element.scrollIntoView();
  }

  #openPage(pageCursors) {
    const loadCount = ++this.#loadCount;
    this.#content.inert = true;
    return this.#reportErrors(async () => {
      const after = pageCursors.at(-1);
      const query = this.#getQuery();
      const [summary, entries] = await Promise.all([
        this.#fetchPage("/groups", query, after, PAGE_SIZE),
        query.group && this.#fetchPage("", query, after, PAGE_SIZE),
      ]).catch((error) => {
        // The rows stay inert, since they may not match the fields, and the next poll repeats the load.
        if (loadCount === this.#loadCount) [this.#hasRows, this.#pageCursors] = [false, pageCursors];
        throw error;
      });
      if (loadCount !== this.#loadCount) return;
      const rowCount = (entries?.exceptions ?? summary.groups).length;
      if (rowCount === 0 && pageCursors.length > 1) return this.#openPage(pageCursors.slice(0, -1));
      this.#content.inert = false;
      this.#shownQuery = query;
      this.#pageCursors = pageCursors;
      this.#hasRows = rowCount > 0;
      this.#shownVersion = formatVersion(summary);
      this.#renderSites(summary.counts_by_replica_set);
      this.#renderCounts(summary);
      this.#renderPage(summary, entries);
    });
  }

  #renderCounts(summary) {
    this.#counts.textContent = `${formatCount(summary.open_count)} open · ${formatCount(summary.resolved_count)} resolved`;
    this.#refreshButton.classList.toggle("concealed", formatVersion(summary) === this.#shownVersion);
    // A summary has only the counts of the sites that its query selects.
    const { site, group } = this.#shownQuery;
    for (const option of [...this.#site.options].slice(1)) {
      const isCounted = !group && (site === "*" || site === option.value);
      option.text = isCounted ? `${option.value} (${formatCount(summary.counts_by_replica_set[option.value] ?? 0)})` : option.value;
    }
  }

  #renderSites(countsBySite) {
    if (this.#site.value !== "*" || this.#groupId) return;
    const options = Object.keys(countsBySite).map((site) => new Option(site, site));
    this.#site.replaceChildren(this.#site.options[0], ...options);
    this.#site.value = "*";
    this.#siteField.hidden &&= options.length < 2;
  }

  #renderPage(summary, entries) {
    const { state, ...filter } = this.#shownQuery;
    const isResolved = state === "resolved";
    const verb = isResolved ? "Reopen" : "Resolve";
    const createButton = (label, onclick) => createElement("button", { onclick }, label);
    const bulkContext = {
      callApi: this.#callApi,
      canChange: this.#canChange,
      getNote: () => this.#note.value.trim(),
      clearNote: (usedNote) => (this.#note.value = this.#note.value.trim() === usedNote ? "" : this.#note.value),
      onChange: () => this.#refreshCounts(),
    };
    const count = isResolved ? summary.resolved_count : summary.open_count;
    const backButton = entries ? createButton("All groups", () => this.#openGroup(undefined)) : null;
    const selection = { filter: { ...filter, through: summary.last_csn }, count, digest: summary.digest };
    const bulkActions = new ActionBar(bulkContext, `${verb} all ${formatCount(count)}`, selection, isResolved, null, backButton);
    bulkActions.element.classList.add("bulk");
    const context = { ...bulkContext, parent: bulkActions };
    const createEntryCard = (entry) => {
      const selection = { filter: { site: entry.replica_set }, csns: [entry.csn], count: 1, digest: entry.digest };
      return createCard(entry, 1, new ActionBar(context, verb, selection, isResolved, entry).element);
    };
    const createGroupCard = ({ id, count, last_csn: through, digest, first }) => {
      if (count === 1) return createEntryCard(first);
      const selection = { filter: { ...filter, site: first.replica_set, group: id, through }, count, digest };
      const entriesButton = createButton("Show all", () => this.#openGroup(id));
      return createCard(first, count, new ActionBar(context, `${verb} ${formatCount(count)}`, selection, isResolved, first, entriesButton).element);
    };
    const cards = entries ? entries.exceptions.map(createEntryCard) : summary.groups.map(createGroupCard);
    const absence = filter.search || filter.group ? "No exceptions match." : `No ${state} exceptions.`;
    const page = entries ?? summary;
    const groupCount = entries ? "" : ` in ${formatCount(summary.group_count)} ${summary.group_count === 1 ? "group" : "groups"}`;
    this.#content.replaceChildren(
      cards.length > 0 || entries ? bulkActions.element : "",
      cards.length > 0 ? createElement("div", { className: "exception-cards" }, ...cards) : createNotice("good", absence),
      createElement(
        "div",
        { className: "toolbar" },
        this.#pageCursors.length > 1 ? createButton("Older", () => this.#turnPage(this.#pageCursors.slice(0, -1))) : null,
        page.has_more ? createButton("Newer", () => this.#turnPage([...this.#pageCursors, page.next])) : null,
        count > 0 ? createElement("span", { className: "muted" }, `Page ${this.#pageCursors.length} · ${formatExceptionCount(count)}${groupCount}`) : null,
      ),
    );
  }
}
