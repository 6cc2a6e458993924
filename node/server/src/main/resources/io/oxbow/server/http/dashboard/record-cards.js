// The current state of the freight records that have one id, as one card for each kind.
import { createBadge, createElement, createFactList, formatCount, formatTime, formatValue } from "./elements.js";
import { listFacts } from "./record-facts.js";
import { createHistory } from "./record-history.js";

const INITIAL_ROW_COUNT = 10;

/** A merged history takes one request for each record. */
const MAX_MERGED_RECORD_COUNT = 24;

/** The first prefix is that of the record itself. The others are those of its related records. */
export const RECORD_KINDS = [
  { name: "Pallet", prefixes: ["pallet/", "handover/", "pending_receipt/", "moved_pallet/"] },
  { name: "SKU", prefixes: ["stock/"] },
  { name: "Booking", prefixes: ["booking/"] },
  { name: "Reservation", prefixes: ["reservation/"] },
];

/** A node matches recalls against a pallet's own record, which lacks its fields during a handover. */
const UNCHECKED_RECALL_FACT = ["recall", "Not checked until the handover is complete"];

function listQuarantineFacts({ quarantine }) {
  if (quarantine == null) return [];
  const { reason, principal, site, placed_at: time } = quarantine;
  return [["quarantine", formatValue(reason ?? quarantine)], ["placed by", principal && `${principal} at ${site}, ${formatTime(String(time))}`]];
}

/** Returns the row of a pallet's `value`, with its quarantine and its recall (`restriction`) first. */
function describePalletValue(title, badge, value, otherFacts, restriction) {
  const recallFacts = restriction == null ? [] : [["recall", `${restriction.names.join(", ")}: ${restriction.reason}`]];
  const quarantineFacts = [...listQuarantineFacts(value), ...recallFacts];
  return {
    title,
    badges: [quarantineFacts.length > 0 ? createBadge("bad", "Quarantined") : null, badge],
    facts: [...quarantineFacts, ...listFacts({ ...value, quarantine: null }), ...otherFacts],
  };
}

function describePallet({ partition, value, restriction }) {
  const badge = value.holder == null ? null : createBadge("busy", "Claimed");
  const receipt = value.provisional_receipt && `Received before shipment ${value.provisional_receipt.shipment_id} was recorded`;
  const facts = [["receipt", receipt], ...(receipt && restriction == null ? [UNCHECKED_RECALL_FACT] : [])];
  return [describePalletValue(`In ${partition}`, badge, value, facts, restriction)];
}

function describeHandover({ value }) {
  const describeShipment = ({ partition, to_partition: destination, shipment_id: shipmentId, pallet }) =>
    describePalletValue(`From ${partition} to ${destination}`, createBadge("busy", "In transit"), { ...pallet, location: null }, [["shipment id", shipmentId], UNCHECKED_RECALL_FACT]);
  const describeReceipt = (receipt) => ({
    title: `Received in ${receipt.partition}`,
    badges: [createBadge("warning", "No matching shipment")],
    facts: [["shipment id", receipt.shipment_id]],
  });
  return [...(value.shipments ?? []).map(describeShipment), ...(value.receipts ?? []).map(describeReceipt)];
}

/** Returns the rows of one record, each {title, badges?, facts?, isPast?}. */
function describeRecord(record) {
  const { partition, key, value } = record;
  switch (key.slice(0, key.indexOf("/"))) {
    case "pallet":
      return describePallet(record);
    case "handover":
      return describeHandover(record);
    case "pending_receipt":
      return [{ title: `Received in ${partition}`, badges: [createBadge("warning", "No matching shipment")], facts: listFacts(value) }];
    case "moved_pallet":
      return [{ title: `Left ${partition} for ${value.to_partition}`, isPast: true }];
    default:
      return [{ title: `In ${partition}`, facts: listFacts(value) }];
  }
}

/** Returns the record whose history tells of `record`. A marker stands for the pallet that left. */
function getHistoryRecord(record) {
  return { ...record, key: record.key.replace(/^moved_pallet\//, "pallet/") };
}

function createRows(callApi, record, hasHistoryButton) {
  return describeRecord(record).map(({ title, badges = [], facts = [], isPast }) => {
    const button = createElement("button", { type: "button" }, "History");
    const row = createElement(
      "div",
      { className: "record" },
      createElement(
        "h4",
        { className: isPast ? "muted" : "" },
        title,
        ...badges,
        record.tentative ? createBadge("warning", "Not yet at headquarters") : null,
        hasHistoryButton ? button : null,
      ),
      createFactList(facts),
    );
    button.onclick = () => {
      button.remove();
      row.append(createHistory(callApi, [getHistoryRecord(record)]));
    };
    return row;
  });
}

function getAvailable({ value }) {
  return typeof value.available === "number" ? value.available : 0;
}

function createStockTotal(records) {
  const total = records.reduce((sum, record) => sum + getAvailable(record), 0);
  return createElement("p", {}, `${formatCount(total)} available in these ${formatCount(records.length)} partitions`);
}

/** A pallet's records in all partitions describe one pallet, so they share a history. */
function createCard(callApi, kind, id, records) {
  const hasOneHistory = records.length <= (kind.name === "Pallet" ? MAX_MERGED_RECORD_COUNT : 1);
  const createRecordRows = (selected) => selected.flatMap((record) => createRows(callApi, record, !hasOneHistory));
  const expandButton = createElement("button", { type: "button" }, `Show ${formatCount(records.length - INITIAL_ROW_COUNT)} more`);
  expandButton.onclick = () => expandButton.replaceWith(...createRecordRows(records.slice(INITIAL_ROW_COUNT)));
  return createElement(
    "article",
    { className: "record-card" },
    createElement(
      "div",
      {},
      createElement("h3", {}, `${kind.name} `, createElement("bdi", {}, id)),
      kind.name === "SKU" && records.length > 1 ? createStockTotal(records) : null,
      ...createRecordRows(records.slice(0, INITIAL_ROW_COUNT)),
      records.length > INITIAL_ROW_COUNT ? expandButton : null,
    ),
    hasOneHistory ? createHistory(callApi, records.map(getHistoryRecord)) : null,
  );
}

export function createRecordCards(callApi, id, records) {
  return RECORD_KINDS.flatMap((kind) => {
    const selected = kind.prefixes.flatMap((prefix) => records.filter((record) => record.key === prefix + id));
    if (kind.name === "SKU") selected.sort((left, right) => getAvailable(right) - getAvailable(left));
    return selected.length === 0 ? [] : [createCard(callApi, kind, id, selected)];
  });
}
