package io.oxbow.engine.catalog;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import java.util.Map;

/**
 * The {@link Catalog}'s record that no known node has writes to resubmit. A site that is added
 * later then no longer looks like one whose registration the gap has lost.
 */
public final class GapEnd {
  public static final String RECORD_NAME = "gap_end";
  private static final RecordKey KEY = RecordKey.of(Catalog.SYSTEM_PARTITION, RECORD_NAME);

  private GapEnd() {}

  /** Returns whether the history has had a gap since its last recorded end. */
  public static boolean hasOpenGap(Catalog catalog) {
    return catalog.getRestores().listRecords().stream()
        .anyMatch(
            restore ->
                restore.kind() == RestoreRecord.Kind.GAP
                    && restore.getStartCsn() > catalog.getGapEndCsn());
  }

  /** Returns the execution that stores the record, or deletes it unless {@code hasEnded}. */
  public static Execution createUpdate(boolean hasEnded) {
    return Execution.createApplied(null, KEY, hasEnded ? Values.fromJava(Map.of()) : null);
  }
}
