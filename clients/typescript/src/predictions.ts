// Compares a verdict with the acknowledgement that the application got. A node compares it with the
// prediction of the copy that committed, which after a failover can be another one.
import { decodeBase64Url } from "./credential.js";
import { formatJson } from "./json.js";
import type { Prediction, WriteBody, WriteReply } from "./protocol.js";

const WITHHELD = formatJson({ withheld: true });
/** The format version of the observations of a write that has made a choice. */
const CHOICE_FORMAT = 2;

export function hasChoice({ status, observations }: WriteReply): boolean {
  return (
    status === "tentative" &&
    !!observations &&
    decodeBase64Url(observations.slice(0, 2))[0] === CHOICE_FORMAT
  );
}

/** Returns `reply`, with `deferred` in place of its prediction. */
export function deferPrediction(reply: WriteReply): WriteReply {
  const { reason: _reason, result: _result, ...fields } = reply;
  return { ...fields, outcome: "deferred", conflict_scope: "fleet" };
}

/** Returns the prediction that the application gets with `reply`, if any. */
export function findPrediction(
  write: WriteBody,
  { outcome, result }: WriteReply,
): Prediction | undefined {
  // A binding conflict is either withheld, or certain to be the verdict.
  if (
    outcome === "deferred" ||
    (outcome === "conflict" && write.on_predicted_conflict === "reject")
  ) {
    return undefined;
  }
  return result === undefined ? { outcome } : { outcome, result };
}

/** A node writes equal values as equal text. */
export function haveSameOutcome(
  first: WriteReply | Prediction,
  second: WriteReply | Prediction,
): boolean {
  return formatJson([first.outcome, first.result]) === formatJson([second.outcome, second.result]);
}

/** Returns `verdict`, with `changed` relative to the stored `prediction`. */
export function compareVerdict(verdict: WriteReply, prediction?: Prediction): WriteReply {
  if (!prediction || formatJson(verdict.reason?.details ?? verdict.result ?? null) === WITHHELD) {
    return { ...verdict, changed: verdict.changed ?? false };
  }
  const { predicted: _, ...fields } = verdict;
  return haveSameOutcome(verdict, prediction)
    ? { ...fields, changed: false }
    : { ...fields, changed: true, predicted: prediction };
}
