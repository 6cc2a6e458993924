package io.oxbow.bench.load;

import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.checker.history.GoodsCounter;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.RecordDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The digest and the goods of one scan of a partition, relative to its loaded records. */
final class ReplicaSummary {
  private final @Nullable LoadedRecords loadedRecords;
  private final boolean countsGoods;
  private final Set<String> missingKeys = new HashSet<>();
  private final RecordDigest digest = new RecordDigest();
  private final GoodsCounter goods = new GoodsCounter();
  private final GoodsCounter initialGoods = new GoodsCounter();

  /** {@code loadedRecords} is null if the partition started empty. */
  ReplicaSummary(@Nullable LoadedRecords loadedRecords, boolean countsGoods) {
    this.loadedRecords = loadedRecords;
    this.countsGoods = countsGoods;
    if (loadedRecords != null) {
      loadedRecords.streamKeys().forEach(missingKeys::add);
    }
  }

  void addRecord(String key, Map<String, Object> value) {
    addChange(key, value, missingKeys.remove(key) ? getLoadedValue(key) : null);
  }

  /** Call it once, after the last record. */
  List<HistoryEvent> createEvents(String node, String partition, long csn) {
    missingKeys.forEach(key -> addChange(key, null, getLoadedValue(key)));
    List<HistoryEvent> events = new ArrayList<>(digest.createEvents(node, partition, csn));
    if (countsGoods) {
      goods.subtractGoods(initialGoods);
      events.add(goods.createEvent(partition));
    }
    return events;
  }

  private void addChange(
      String key, @Nullable Map<String, Object> value, @Nullable Map<String, Object> initialValue) {
    if (Objects.equals(value, initialValue)) {
      return;
    }
    digest.addChange(key, value, initialValue);
    if (countsGoods && value != null) {
      goods.addRecord(key, value);
    }
    if (countsGoods && initialValue != null) {
      initialGoods.addRecord(key, initialValue);
    }
  }

  private @Nullable Map<String, Object> getLoadedValue(String key) {
    return Objects.requireNonNull(loadedRecords).findModelRecord(key);
  }
}
