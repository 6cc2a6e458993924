package io.oxbow.service;

import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply;
import java.util.List;

/** What became of one submitted write. */
public sealed interface WriteResult permits WriteStatus, Refusal {
  /** Returns all that the deliverer of another principal's writes may learn of their results. */
  static DeliveryReply summarizeDelivery(List<WriteResult> results) {
    List<WriteResult> held = results.stream().takeWhile(WriteResult::isHeld).toList();
    boolean isSingleDisk =
        held.stream()
            .anyMatch(
                result ->
                    result instanceof WriteStatus status
                        && status.isTentative()
                        && status.singleDisk());
    return new DeliveryReply(
        held.size(),
        isSingleDisk ? WriteReply.Durability.SINGLE_DISK : WriteReply.Durability.REPLICATED,
        held.size() < results.size()
            ? ((Refusal) results.get(held.size())).code().getCode()
            : null);
  }

  /** Returns whether the store holds the write, or has decided it. */
  default boolean isHeld() {
    return !(this instanceof Refusal refusal)
        || refusal.code() == ErrorCode.EXPIRED
        || (refusal.code() == ErrorCode.OUTCOME_UNKNOWN && refusal.expectedSequence() != 0);
  }
}
