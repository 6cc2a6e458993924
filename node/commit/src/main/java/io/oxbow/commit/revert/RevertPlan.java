package io.oxbow.commit.revert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a revert will do, and then what it has done.
 *
 * @param reverts newest first
 * @param afterCsn the argument {@code after}, or {@link RunSession#NO_INTERVAL}
 * @param throughCsn no later write is chosen
 * @param remainingThroughCsn if not 0, the plan was full, and lacks the writes through this CSN
 * @param checkedCsn the changes through this CSN have been checked by {@link LaterChanges}
 * @param isRepetition whether {@code throughCsn} is that of an earlier run
 */
record RevertPlan(
    List<PlannedRevert> reverts,
    long afterCsn,
    long throughCsn,
    long remainingThroughCsn,
    long checkedCsn,
    boolean isRepetition) {

  Map<String, Object> describeFields() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (PlannedRevert.Status status : PlannedRevert.Status.values()) {
      counts.put(
          status.name().toLowerCase(Locale.ROOT),
          reverts.stream().filter(revert -> revert.status == status).count());
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("through_csn", throughCsn);
    if (remainingThroughCsn != 0) {
      fields.put("remaining_through_csn", remainingThroughCsn);
    }
    if (isRepetition) {
      fields.put("repeats_earlier_run", true);
    }
    fields.put("counts", counts);
    fields.put("writes", reverts.stream().map(PlannedRevert::describeFields).toList());
    return fields;
  }
}
