// Finds a pallet, SKU, booking or reservation by its id. The results change only with a new search.
import { createElement, createNotice, formatTime } from "./elements.js";
import { createRecordCards, RECORD_KINDS } from "./record-cards.js";
import { createHistory } from "./record-history.js";
import { fetchFleetRecords, fetchLocalRecords, isUnreachable } from "./record-source.js";

/** How long a site waits for headquarters before it shows its own copy alone. */
const LOCAL_RESULT_DELAY_MILLIS = 1000;

const UNSENT_CHANGES_REMARK = "Changes that a disconnected site has not uploaded are missing.";
const PARTIAL_RESULT_REMARK = `Records and history in other partitions are not shown. ${UNSENT_CHANGES_REMARK}`;

/**
 * Reads each kind's own key before its related keys. In the other order, a pallet that is shipped
 * between two reads would be in neither.
 */
async function fetchAllKinds(id, fetchRecords) {
  const fetchKind = async ({ prefixes: [ownPrefix, ...relatedPrefixes] }) => [
    await fetchRecords(ownPrefix + id),
    ...(await Promise.all(relatedPrefixes.map((prefix) => fetchRecords(prefix + id)))),
  ];
  return (await Promise.all(RECORD_KINDS.map(fetchKind))).flat(2);
}

export class RecordSearch {
  element;
  #callApi;
  #getLocalPartitions;
  #input = createElement("input", { id: "record-id", type: "search", maxLength: 128, autocomplete: "off", autocapitalize: "off", spellcheck: false, placeholder: "Exact id" });
  #results = createElement("div", { id: "records", ariaLive: "polite" });
  /** Identifies the latest search, since responses can overtake one another. */
  #searchCount = 0;

  /** `getLocalPartitions` returns the partitions of a site's own copy. It is null at a commit node. */
  constructor(callApi, getLocalPartitions) {
    this.#callApi = callApi;
    this.#getLocalPartitions = getLocalPartitions;
    const form = createElement(
      "form",
      { className: "record-form" },
      createElement("label", { htmlFor: this.#input.id }, "Find a pallet, SKU, booking or reservation"),
      this.#input,
      createElement("button", { type: "submit" }, "Find"),
    );
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      // A barcode scanner types its next id over this one.
      this.#input.select();
      this.#findRecords(this.#input.value.trim());
    });
    this.#input.addEventListener("input", () => this.#input.value === "" && this.#findRecords(""));
    this.element = createElement("section", { className: "panel" }, form, this.#results);
  }

  async #findRecords(id) {
    const searchCount = ++this.#searchCount;
    const showResult = (createChildren) => searchCount === this.#searchCount && this.#results.replaceChildren(...createChildren());
    this.#results.replaceChildren(...(id === "" ? [] : [createElement("p", { className: "muted" }, "Reading…")]));
    if (id === "") return;
    const fleetRead = fetchAllKinds(id, (key) => fetchFleetRecords(this.#callApi, key));
    try {
      if (this.#getLocalPartitions === null) {
        const records = await fleetRead;
        showResult(() => this.#createResult(id, records, "all partitions", UNSENT_CHANGES_REMARK));
      } else {
        await this.#findAtSite(id, fleetRead.catch((error) => error), showResult);
      }
    } catch (error) {
      showResult(() => [createNotice("bad", `The records are not available: ${error.message}.`)]);
    }
  }

  /** `fleetRead` resolves to the records or to an Error. The site's own copy takes precedence. */
  async #findAtSite(id, fleetRead, showResult) {
    const partitions = this.#getLocalPartitions();
    const localRecords = await fetchAllKinds(id, (key) => fetchLocalRecords(this.#callApi, partitions, key));
    const showLocalResult = (cause) => {
      const text = `${cause} This is the site's own copy, with its own changes. It may lack recent changes from other sites. Other partitions and histories need headquarters.`;
      showResult(() => [createNotice("warning", text), ...this.#createResult(id, localRecords, partitions.join(", "))]);
    };
    const timer = setTimeout(() => showLocalResult("Headquarters has not answered yet."), LOCAL_RESULT_DELAY_MILLIS);
    const fleetRecords = await fleetRead;
    clearTimeout(timer);
    if (fleetRecords instanceof Error) {
      showLocalResult(isUnreachable(fleetRecords) ? "Headquarters cannot be reached." : `Headquarters did not answer (${fleetRecords.message}).`);
    } else {
      const records = [...localRecords, ...fleetRecords.filter((record) => !partitions.includes(record.partition))];
      showResult(() => this.#createResult(id, records, "the partitions that this site may read", PARTIAL_RESULT_REMARK));
    }
  }

  #createResult(id, records, scope, remark = "") {
    const cards = createRecordCards(this.#callApi, id, records);
    return [
      createElement("p", { className: "muted" }, `In ${scope}, at ${formatTime(new Date().toISOString())}. ${remark}`),
      ...(cards.length > 0 ? cards : [createNotice("neutral", "No pallet, SKU, booking or reservation there has the id ", createElement("bdi", {}, id), ". Ids are case-sensitive.")]),
      this.#createDeletedRecordForm(id),
    ];
  }

  /** A deleted record is in no partition, so the user must name the one that had it. */
  #createDeletedRecordForm(id) {
    const prefix = createElement("select", { ariaLabel: "Kind" }, ...RECORD_KINDS.map(({ name, prefixes }) => new Option(name, prefixes[0])));
    const partition = createElement("input", { ariaLabel: "Partition", placeholder: "Partition", required: true, autocapitalize: "off" });
    const history = createElement("div", {});
    const form = createElement("form", { className: "record-form" }, prefix, partition, createElement("button", { type: "submit" }, "Show history"));
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      history.replaceChildren(createHistory(this.#callApi, [{ partition: partition.value.trim(), key: prefix.value + id }]));
    });
    return createElement("details", {}, createElement("summary", { className: "muted" }, "History of a picked, canceled or deleted record"), form, history);
  }
}
