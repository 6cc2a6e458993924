// One exception, or one group of them, in plain words. All times are in UTC, like those in verdicts.
import { createBadge, createElement, createFactList, formatCount, formatFieldName, formatTime, formatValue } from "./elements.js";

const OUTCOMES = {
  applied: { tone: "neutral", label: "Done" },
  merged: { tone: "warning", label: "Alternative" },
  conflict: { tone: "bad", label: "Rejected" },
};

export function formatExceptionCount(count) {
  return `${formatCount(count)} ${count === 1 ? "exception" : "exceptions"}`;
}

export function describeResolution({ resolution, tentative }) {
  const verb = resolution.retry_session ? "Retried" : "Resolved";
  const note = resolution.note && `: ${resolution.note}`;
  return `${verb} by ${resolution.principal}, ${formatTime(resolution.resolved_at)}${tentative ? " (not yet at headquarters)" : ""}${note}`;
}

function createFacts(entry, count) {
  const { explanation } = entry;
  const facts = [
    ["Goods", explanation.goods.join(", ")],
    ["Scanner was told", explanation.told],
    ["What happened", explanation.happened],
    ["As of", entry.verdict.reason?.details?.key && "The moment when headquarters decided. The goods may have moved since."],
    ["Also affected", count > 1 && `${formatCount(count - 1)} later ${count === 2 ? "write" : "writes"} with the same cause`],
    ["Resolution", entry.resolution && describeResolution(entry)],
  ];
  return createFactList(facts);
}

function createArguments(entry) {
  const { csn, session, sequence, code, args } = entry;
  const facts = [
    ...Object.entries(args ?? {}).map(([name, value]) => [formatFieldName(name), formatValue(value)]),
    ["Code", code],
    ["Write", `${sequence} of session ${session}`],
    ["CSN", String(csn)],
  ];
  return createElement("details", {}, createElement("summary", {}, "Details"), createFactList(facts));
}

/** `entry` is the first of `count` exceptions. */
export function createCard(entry, count, actionBar) {
  const { tone, label } = OUTCOMES[entry.verdict.outcome];
  const list = entry.replica_set === entry.site ? "" : ` · listed at ${entry.replica_set}`;
  return createElement(
    "article",
    { className: "exception" },
    createElement(
      "div",
      {},
      createElement(
        "h3",
        {},
        createBadge(tone, label),
        createElement("span", {}, (entry.procedure ?? "inline write").replaceAll("_", " ")),
        count > 1 ? createBadge("neutral", formatExceptionCount(count)) : null,
      ),
      createElement("p", { className: "muted" }, `${entry.principal} at ${entry.site} · ${formatTime(entry.accepted_at)}${list}`),
      createFacts(entry, count),
      createArguments(entry),
    ),
    actionBar,
  );
}
