package io.oxbow.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordDigestTest {
  private static final Map<String, Object> MODEL_STOCK = Map.of("available", 1L);
  private static final Map<String, Object> MARKED_STOCK =
      Map.of("available", 1L, "deferred_writes", Map.of("*", 7L));
  private static final HistoryEvent MODEL_DIGEST =
      createEvents(Map.of("stock/A", MODEL_STOCK)).getFirst();

  @Test
  void writeIdsOfAConsistentPairChangeOnlyTheExactDigest() {
    List<HistoryEvent> first =
        createEvents(Map.of("stock/A", MARKED_STOCK, "defer~A", createMovedEntries(7, 5, 1)));
    List<HistoryEvent> second =
        createEvents(Map.of("stock/A", MARKED_STOCK, "defer~A", createMovedEntries(7, 5, 2)));

    assertThat(List.of(first.getFirst(), second.getFirst())).containsOnly(MODEL_DIGEST);
    assertThat(first.getLast()).isNotEqualTo(second.getLast());
  }

  @Test
  void inconsistentPairDiffersFromTheModel() {
    List<Map<String, Map<String, Object>>> partitions =
        List.of(
            Map.of("stock/A", MARKED_STOCK),
            Map.of("stock/A", MODEL_STOCK, "defer~A", createMovedEntries(7, 5, 1)),
            Map.of("stock/A", MARKED_STOCK, "defer~B", createMovedEntries(7, 5, 1)),
            Map.of("stock/A", MARKED_STOCK, "defer~A", createMovedEntries(8, 5, 1)),
            Map.of("stock/A", MARKED_STOCK, "defer~A", createMovedEntries(7, 4, 1)));

    assertThat(partitions).noneMatch(records -> createEvents(records).contains(MODEL_DIGEST));
  }

  private static Map<String, Object> createMovedEntries(
      long replacingId, int siteCount, long writeId) {
    Map<String, Object> entries = new HashMap<>(Map.of("*id", replacingId));
    for (int index = 0; index < siteCount; index++) {
      entries.put("site-" + index, writeId);
    }
    return entries;
  }

  private static List<HistoryEvent> createEvents(Map<String, Map<String, Object>> records) {
    RecordDigest digest = new RecordDigest();
    records.forEach(digest::addRecord);
    return digest.createEvents("node", "p", 25);
  }
}
