package io.oxbow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.bench.commit.LoadedStore;
import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.checker.CheckResult;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryWriter;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One pallet moves from a loaded partition to an empty one, and both are then audited. */
final class ReplicaSummaryTest {
  private static final String SITE = "site-001";
  private static final String REGION = "region-01";
  private static final LoadedStore STORE =
      new LoadedStore(WorkloadShape.createWarehouse(3, 1, 50).withRecords(5, 0));
  private static final LoadedRecords RECORDS = STORE.findRecords(SITE);

  enum Fault {
    NONE,
    KEPT_MOVED_PALLET,
    LOST_OTHER_PALLET,
    LOST_OTHER_IN_PLACE_OF_MOVED_PALLET,
    CHANGED_OTHER_PALLET,
    ADDED_RECORD
  }

  @ParameterizedTest
  @EnumSource
  void checkerFindsEachDifferenceFromTheModel(Fault fault, @TempDir Path directory)
      throws IOException {
    String movedKey = RECORDS.getPalletKey(0);
    String otherKey = RECORDS.getPalletKey(1);
    Map<String, Map<String, Object>> records = new HashMap<>();
    RECORDS.streamKeys().forEach(key -> records.put(key, RECORDS.findModelRecord(key)));
    Map<String, Object> pallet = records.remove(movedKey);
    records.put(movedKey.replace("pallet/", "moved_pallet/"), Map.of("to_partition", REGION));
    Map<String, Object> movedPallet = new HashMap<>(pallet);
    movedPallet.put("location", "gate");
    switch (fault) {
      case NONE -> {}
      case KEPT_MOVED_PALLET -> records.put(movedKey, pallet);
      case LOST_OTHER_PALLET -> records.remove(otherKey);
      case LOST_OTHER_IN_PLACE_OF_MOVED_PALLET -> {
        records.put(movedKey, pallet);
        records.remove(otherKey);
      }
      case CHANGED_OTHER_PALLET -> records.put(otherKey, movedPallet);
      case ADDED_RECORD -> records.put("note", Map.of());
    }
    ReplicaSummary site = new ReplicaSummary(RECORDS, /* countsGoods= */ true);
    records.forEach(site::addRecord);
    ReplicaSummary region = new ReplicaSummary(null, /* countsGoods= */ true);
    region.addRecord(movedKey, movedPallet);
    List<HistoryEvent> events = new ArrayList<>(createMove(movedKey, pallet.get("location")));
    events.addAll(site.createEvents("hq-1", SITE, 2));
    events.addAll(region.createEvents("hq-1", REGION, 2));

    CheckResult result = checkEvents(events, directory);

    assertThat(result.getCount(CheckResult.Counter.REPLICA_DIGESTS)).isEqualTo(2);
    assertThat(result.getCount(CheckResult.Counter.GOODS_TOTALS)).isPositive();
    assertThat(result.getMessages().isEmpty())
        .as("%s", result.getMessages())
        .isEqualTo(fault == Fault.NONE);
  }

  private static List<HistoryEvent> createMove(String key, Object location) {
    String palletId = key.substring("pallet/".length());
    Map<String, Object> arguments =
        Map.of(
            "partition",
            SITE,
            "pallet_id",
            palletId,
            "from",
            location,
            "to",
            "gate",
            "to_partition",
            REGION);
    return List.of(
        new HistoryEvent.Write("s", 1, new Operation("move_pallet", arguments), List.of(), false),
        new HistoryEvent.Acknowledgement("s", 1),
        new HistoryEvent.Verdict(
            "s",
            1,
            2,
            true,
            RecordedOutcome.APPLIED,
            Map.of("location", "gate"),
            false,
            HistoryEvent.Change.NONE));
  }

  private static CheckResult checkEvents(List<HistoryEvent> events, Path directory)
      throws IOException {
    Path file = directory.resolve("load" + HistoryWriter.FILE_SUFFIX);
    try (HistoryWriter writer = new HistoryWriter(Files.newOutputStream(file))) {
      HistoryWriter.Recorder recorder = writer.createRecorder();
      events.forEach(recorder);
      recorder.flushEvents();
    }
    return HistoryChecker.checkFiles(List.of(file), directory, STORE);
  }
}
