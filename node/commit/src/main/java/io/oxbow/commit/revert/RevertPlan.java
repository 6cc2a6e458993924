package io.oxbow.commit.revert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a revert will do, and then what it has done.
 *
 * @param reverts newest first
 * @param throughCsn no later write is chosen
 * @param remainingThroughCsn if not 0, the plan was full, and lacks the writes through this CSN
 */
record RevertPlan(List<PlannedRevert> reverts, long throughCsn, long remainingThroughCsn) {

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
    fields.put("counts", counts);
    fields.put("writes", reverts.stream().map(PlannedRevert::describeFields).toList());
    return fields;
  }
}
