package io.oxbow.simulator;

import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.ModelState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that only one session writes, as they are after each prefix of its writes. Every view
 * of them, whoever reads it, must equal one of these.
 */
final class ExclusiveRecords {
  private final String partition;
  private final String keyPrefix;
  private final ModelState state = new ModelState();
  private final FreightModel model = new FreightModel(state);

  /** For each content, the first write that changed it again; the maximum while none has. */
  private final Map<Map<String, Map<String, Object>>, Long> endSequences = new HashMap<>();

  private final NavigableMap<Long, Long> sequencesByCsn = new TreeMap<>();
  private Map<String, Map<String, Object>> content = Map.of();

  /** A view that has not committed this write may hold later ones without it. */
  private long lastDeferredSequence;

  ExclusiveRecords(String partition, String keyPrefix) {
    this.partition = partition;
    this.keyPrefix = keyPrefix;
    endSequences.put(content, Long.MAX_VALUE);
  }

  String getPartition() {
    return partition;
  }

  String getKeyPrefix() {
    return keyPrefix;
  }

  void recordWrite(long sequence, Operation operation) {
    var _ = model.executeOperation(operation, sequence);
    endSequences.put(content, sequence);
    content = new HashMap<>();
    state.scanRecords(partition, keyPrefix, content::put);
    endSequences.put(content, Long.MAX_VALUE);
  }

  void recordVerdict(long sequence, long csn) {
    sequencesByCsn.put(csn, sequence);
  }

  /** Records that a node may defer write {@code sequence}, which has no effect until it commits. */
  void recordPossibleDeferral(long sequence) {
    lastDeferredSequence = Math.max(lastDeferredSequence, sequence);
  }

  /** Returns what is wrong with a view at {@code csn}, or null if nothing is known to be. */
  @Nullable String findViolation(List<ReadRecord> records, long csn) {
    Map.Entry<Long, Long> committed = sequencesByCsn.floorEntry(csn);
    if ((committed == null ? 0 : committed.getValue()) < lastDeferredSequence) {
      return null;
    }
    Map<String, Map<String, Object>> observed = new TreeMap<>();
    records.forEach(record -> observed.put(record.key(), record.value()));
    Long endSequence = endSequences.get(observed);
    if (endSequence == null) {
      return "no prefix of the session's writes explains " + observed;
    }
    return committed == null || committed.getValue() < endSequence
        ? null
        : "write %d committed at CSN %d, but the view at CSN %d lacks write %d: %s"
            .formatted(committed.getValue(), committed.getKey(), csn, endSequence, observed);
  }
}
