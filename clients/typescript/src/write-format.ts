import { formatJson } from "./json.js";
import { isSkipped, type ChainState } from "./outbox-state.js";
import { joinObjects, type PendingWrite } from "./pending-write.js";
import type { WriteId } from "./protocol.js";
import type { WriteQueue } from "./write-queue.js";

const MAX_SKIPPED_IDS = 1024;
/** A write is sent without one of these if a node refuses it, unless its outcome depends on it. */
export const OPTIONAL_FIELDS = [
  "resend_age_ms",
  "attempt",
  "on_predicted_conflict",
  "submitted_with",
];

/**
 * Returns `text`, which is the write's JSON by default, with the ordering fields of one send.
 * `senderId` is the credential id of the token that sends or signs it.
 */
export function formatWrite(
  queue: WriteQueue,
  chain: ChainState,
  write: PendingWrite,
  senderId: string | undefined,
  omittedFields: ReadonlySet<string>,
  text = write.text,
): string {
  const getId = (sequence: number): WriteId => ({
    session: queue.findSession(sequence)!,
    sequence,
  });
  const { finishedSequence, previous: lastFinished } = chain;
  let sequence = write.sequence - 1;
  while (sequence > finishedSequence && isSkipped(queue.state.refusals[sequence])) {
    sequence--;
  }
  const previous = sequence > finishedSequence ? getId(sequence) : lastFinished;
  const skip: WriteId[] = [];
  const firstSkipped = previous ? previous.sequence + 1 : chain.firstSequence;
  for (
    let skipped = Math.max(firstSkipped, write.sequence - MAX_SKIPPED_IDS);
    skipped < write.sequence;
    skipped++
  ) {
    skip.push(getId(skipped));
  }
  const isImplied =
    previous?.session === write.session && skip.length === 0 && sequence > finishedSequence;
  const fields = {
    first: previous ? undefined : true,
    previous: isImplied ? undefined : previous,
    skip: skip.length > 0 ? skip : undefined,
    acknowledged_sequence: finishedSequence || undefined,
    attempt: queue.hasBindingConflict(write) ? "after_conflict" : undefined,
    on_refusal: write.submittedRefusal && "submit",
    observations: write.observations,
    resend_age_ms: omittedFields.has("resend_age_ms") ? undefined : write.findResendAgeMillis(),
    submitted_with:
      write.submitterId === senderId || omittedFields.has("submitted_with")
        ? undefined
        : write.submitterId,
  };

  return joinObjects(formatJson(fields), text);
}
