// Turns the fields of a record, or the arguments of a write, into labeled text.
import { formatFieldName, formatTime, formatValue } from "./elements.js";

/** Fields that only the freight procedures interpret. */
const INTERNAL_FIELDS = new Set(["holding_id", "count_id", "count_time_ms", "addition_count", "deferred_writes", "provisional_receipt"]);

const TIME_FIELDS = new Set(["start", "end", "received_at", "expires_at"]);

/** The API sorts fields by name, which would put `end` before `start`. */
const LEADING_FIELDS = ["location", "from", "to", "sku", "quantity", "available", "dock", "start", "end", "holder", "partition", "to_partition"];

function formatField(name, value) {
  return TIME_FIELDS.has(name) && typeof value === "string" && /^[\d-]{10}T[\d:.]{8,}Z$/.test(value) ? formatTime(value) : formatValue(value);
}

/** Returns a list of [label, text], without the fields that are null. */
export function listFacts(fields) {
  return [...new Set([...LEADING_FIELDS, ...Object.keys(fields)])]
    .filter((name) => fields[name] != null && !INTERNAL_FIELDS.has(name))
    .map((name) => [formatFieldName(name), formatField(name, fields[name])]);
}
