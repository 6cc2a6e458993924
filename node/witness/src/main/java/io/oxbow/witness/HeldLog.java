package io.oxbow.witness;

import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.SetAsideLog;
import io.oxbow.witness.wire.Status;
import java.util.ArrayList;
import java.util.List;

/** The entries of one witness's current log, or of one that it has set aside. Never empty. */
record HeldLog(Lineage lineage, List<IndexRange> ranges) {
  static HeldLog fromRecord(SetAsideLog record) {
    return new HeldLog(Lineage.fromRecord(record.getLineage()), record.getRangesList());
  }

  /** Returns the logs in {@code status}, the current one first. */
  static List<HeldLog> listLogs(Status status) {
    List<HeldLog> logs = new ArrayList<>();
    if (status.hasLineage()) {
      logs.add(new HeldLog(Lineage.fromRecord(status.getLineage()), status.getRangesList()));
    }
    status.getSetAsideLogsList().forEach(record -> logs.add(fromRecord(record)));
    logs.removeIf(log -> log.ranges.isEmpty());
    return logs;
  }

  long getLastIndex() {
    return ranges.getLast().getLastIndex();
  }

  int getLastGeneration() {
    return lineage.findBranch(getLastIndex()).generation();
  }

  /** Returns how far it has consecutive entries of {@code target} from {@code index}; else 0. */
  long findRangeEnd(Lineage target, long index) {
    long commonIndex = lineage.findCommonIndex(target);
    return ranges.stream()
        .filter(range -> range.getFirstIndex() <= index)
        .mapToLong(range -> Math.min(range.getLastIndex(), commonIndex))
        .filter(endIndex -> endIndex >= index)
        .findFirst()
        .orElse(0);
  }
}
