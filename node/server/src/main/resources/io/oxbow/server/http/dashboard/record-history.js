// The list of the writes that changed a record, with the principal, site and time of each.
import { createBadge, createElement, createFactList, createNotice, formatCount, formatFieldName, formatTime, formatValue } from "./elements.js";
import { listFacts } from "./record-facts.js";
import { fetchHistoryPage, isUnreachable } from "./record-source.js";

const TITLES_BY_PROCEDURE = new Map([
  [undefined, "inline write"],
  ["put_records", "import"],
  ["_run_scheduled", "scheduled call"],
]);

/** Returns the fields that tell what `write` did to its record. */
function selectFields({ procedure, args, record }) {
  const id = record.key.slice(record.key.indexOf("/") + 1);
  if (procedure === "put_records" && args?.records) {
    const value = args.records[record.key];
    return { partition: args.partition, ...(value === null ? { deleted: record.key } : value) };
  }
  const fields = Object.fromEntries(Object.entries(args ?? {}).filter(([name, value]) => !(value === id && /_id$|^sku$/.test(name))));
  if (record.key.startsWith("stock/") && Array.isArray(fields.lines)) {
    fields.lines = fields.lines.filter((line) => line?.sku === id && (line.partition ?? args.partition) === record.partition);
  }
  return fields;
}

function createEntry(write) {
  const isOverride = write.procedure === "override_owner" && write.args?.procedure !== undefined;
  const call = isOverride ? { ...write, procedure: write.args.procedure, args: write.args.args } : write;
  const isMerged = write.outcome === "merged";
  return createElement(
    "li",
    {},
    createElement(
      "h4",
      {},
      TITLES_BY_PROCEDURE.get(call.procedure) ?? formatFieldName(call.procedure).trim(),
      isMerged ? createBadge("warning", "Alternative") : null,
      isOverride ? createBadge("warning", "Owner overridden") : null,
    ),
    createElement("p", {}, createElement("bdi", {}, write.principal), ` at ${write.site} `, createElement("span", { className: "muted" }, `· ${formatTime(write.accepted_at)} · CSN ${write.csn}`)),
    createFactList([...listFacts(selectFields(call)), ["granted", isMerged && formatValue(write.result ?? null)]]),
  );
}

function describeFailure(error) {
  if (error.code === "forbidden") return `This token cannot show who changed it: ${error.message}.`;
  if (isUnreachable(error)) return "The history is kept at headquarters, which cannot be reached.";
  return `The history is not available: ${error.message}.`;
}

/** Returns an element that loads the merged history of `records`, a list of {partition, key}. */
export function createHistory(callApi, records) {
  const list = createElement("ol", {});
  const footer = createElement("div", {});
  const createLoadButton = (label, beforeCsn) => createElement("button", { type: "button", onclick: () => loadPage(beforeCsn) }, label);
  const createRemark = (text) => createElement("p", { className: "muted" }, text);

  async function loadPage(beforeCsn) {
    footer.replaceChildren(createRemark("Loading the history…"));
    try {
      const { writes, next, logStartCsn } = await fetchHistoryPage(callApi, records, beforeCsn);
      list.append(...writes.map(createEntry));
      footer.replaceChildren();
      if (next !== undefined) {
        footer.append(createLoadButton("Earlier changes", next));
      } else if (logStartCsn > 0) {
        footer.append(createRemark(`The write log does not have changes through CSN ${formatCount(logStartCsn)}.`));
      } else if (list.childElementCount === 0) {
        footer.append(createRemark("No committed write has changed it."));
      }
    } catch (error) {
      footer.replaceChildren(createNotice("warning", describeFailure(error)), error.code === "forbidden" ? "" : createLoadButton("Try again", beforeCsn));
    }
  }

  loadPage(undefined);
  const isTentative = records.some((record) => record.tentative);
  return createElement(
    "div",
    { className: "history" },
    createElement("h4", { className: "muted" }, "History, in reverse commit order"),
    isTentative ? createRemark("Changes that are not yet at headquarters are not listed.") : null,
    createRemark("A site that was disconnected commits its changes late, so compare the times."),
    list,
    footer,
  );
}
