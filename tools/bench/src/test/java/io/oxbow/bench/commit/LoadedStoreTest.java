package io.oxbow.bench.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.commit.Backups;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class LoadedStoreTest {
  private static final String SITE = "site-002";
  private static final int PALLET_COUNT = 500;
  private static final WorkloadShape SHAPE =
      WorkloadShape.createWarehouse(3, 2, PALLET_COUNT).withRecords(5, 0.5);
  private static final LoadedStore STORE = new LoadedStore(SHAPE);
  private static final LoadedRecords RECORDS = new LoadedRecords(SHAPE, SITE);
  private static final Catalog CATALOG =
      StandInFleet.createCatalog(List.of(StandInFleet.createSiteRecord(1)));

  @TempDir private Path directory;

  enum Fault {
    NONE,
    MISSING_CHANGE,
    CHANGED_OTHER_RECORD,
    DELETED_OTHER_RECORD
  }

  @Test
  void hasTheRowsThatTheInitialWritesWouldStore() throws IOException {
    Map<RecordKey, byte[]> expectedRows = executeInitialWrites();
    expectedRows.keySet().removeIf(key -> !key.isInternal() && key.toString().contains("stock/K"));
    assertThat(expectedRows.keySet().stream().filter(SplitRecords::isBodyKey).count())
        .isBetween(200L, 300L);

    try (LocalDisk disk = LocalDisk.open(directory.resolve("member"))) {
      var _ = Backups.installLinkedBackup(STORE.prepareBackup(directory), disk);
      try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
        expectedRows.forEach(
            (key, row) -> assertThat(store.get(key).value()).as("%s", key).isEqualTo(row));
      }
    }
    List<RecordKey> keys =
        expectedRows.keySet().stream().filter(key -> !SplitRecords.isHiddenKey(key)).toList();
    assertThat(keys).hasSize(PALLET_COUNT + PALLET_COUNT / 10);
    for (RecordKey key : keys) {
      Map<String, Object> record =
          Values.toJavaMap(SplitRecords.readRecord(expectedRows::get, key));
      assertThat(STORE.findValue(SITE, key.getKey()))
          .isEqualTo(PalletDetails.summarizeRecord(key.getKey(), record));
      assertThat(STORE.findBody(key)).isEqualTo(expectedRows.get(SplitRecords.getBodyKey(key)));
    }
  }

  @Test
  void lacksTheRecordsOfALargerStoreAndOfOtherSites() {
    WorkloadShape larger =
        WorkloadShape.createWarehouse(3, 2, 2 * PALLET_COUNT).withRecords(5, 0.5);
    Map<Boolean, Integer> counts = new HashMap<>();

    new LoadedRecords(larger, SITE)
        .visitRecords(
            (key, _) -> counts.merge(RECORDS.findPlainValue(key) != null, 1, Integer::sum));

    assertThat(counts).isEqualTo(Map.of(true, 550, false, 550));
    assertThat(STORE.findValue("site-001", RECORDS.getPalletKey(0))).isNull();
  }

  /** The moved pallet has a body, which the feed does not repeat. */
  @ParameterizedTest
  @EnumSource
  void checkComparesTheFeedWithTheLoadedRecords(Fault fault) throws IOException {
    List<String> keys =
        IntStream.range(0, PALLET_COUNT)
            .mapToObj(RECORDS::getPalletKey)
            .filter(key -> RECORDS.findModelRecord(key).containsKey(FreightModel.DETAILS_MARKER))
            .toList();
    Map<RecordKey, byte[]> rows = executeInitialWrites();
    WorkloadWrite move = createMove(keys.getFirst());
    Effect moved = executeWrite(move, rows).getFirst();
    Effect other = executeWrite(createMove(keys.getLast()), rows).getFirst();
    List<Effect> effects =
        switch (fault) {
          case NONE -> List.of(moved);
          case MISSING_CHANGE -> List.of();
          case CHANGED_OTHER_RECORD -> List.of(moved, other);
          case DELETED_OTHER_RECORD -> List.of(moved, new Effect(other.key(), 1, null));
        };
    Map<String, ChunkFile> files;
    try (ChunkFile own = new ChunkFile(directory, Runnable::run);
        ChunkFile verdicts = new ChunkFile(directory, Runnable::run)) {
      files = Map.of(SITE, own, Catalog.getSetPartition(SITE), verdicts);
      effects.forEach(effect -> own.appendChunk(encodeChunk(effect)));
      VerdictRun.Builder run = new VerdictRun.Builder(1, 0);
      run.addVerdict(
          new Verdict(1, 1, Outcome.APPLIED, Values.fromJava(Map.of("location", "gate")), 0));
      SessionKey session = SessionKey.of("scanners", BlockSource.getServerSession("s"));
      verdicts.appendChunk(
          encodeChunk(
              new Effect(new SetRecords(SITE).createVerdictRunKey(session, 1), 1, run.build())));
    }
    BenchmarkReport report = new BenchmarkReport("test");

    new AnswerCheck(report, files, STORE)
        .checkSite(
            SITE,
            new WriteSources.Source(List.of(move).iterator(), Collections.emptyIterator(), 0, 0),
            1);

    assertThat(report.getViolationCount()).isEqualTo(fault == Fault.NONE ? 0 : 1);
  }

  private static WorkloadWrite createMove(String key) {
    Map<String, Object> arguments =
        Map.of(
            "partition",
            SITE,
            "pallet_id",
            key.substring("pallet/".length()),
            "from",
            RECORDS.findModelRecord(key).get("location"),
            "to",
            "gate");
    return new WorkloadWrite(0, "s", 1, new Operation("move_pallet", arguments), 0, false);
  }

  private static Map<RecordKey, byte[]> executeInitialWrites() {
    Map<RecordKey, byte[]> rows = new HashMap<>();
    new SiteWorkload(SHAPE, 1)
        .createInitialWrites()
        .forEachRemaining(
            write ->
                executeWrite(write, rows)
                    .forEach(effect -> rows.put(effect.key(), effect.value())));
    return rows;
  }

  private static List<Effect> executeWrite(WorkloadWrite write, Map<RecordKey, byte[]> rows) {
    WriteRequest request =
        WriteRequest.createCall(
                write.session(),
                write.sequence(),
                write.operation().procedure(),
                PalletDetails.expandArguments(write.operation()))
            .withVersion(1);
    WriteExecutor executor = WriteExecutor.createForOnePartition();
    Write accepted =
        Write.create(request, new Caller("scanners", "id", Role.SCANNER, SITE), SITE, 0);
    Write predicted =
        accepted.withPrediction(
            WriteExecutor.createForSite().execute(CATALOG, accepted, rows::get));
    Execution execution = executor.execute(CATALOG, predicted, rows::get);
    return IntStream.range(0, execution.getEffectCount())
        .mapToObj(
            index -> new Effect(execution.getEffectKey(index), 1, execution.getEffectValue(index)))
        .toList();
  }

  private static ByteString encodeChunk(Effect effect) {
    return ByteString.copyFrom(EffectChunks.encode(List.of(effect)));
  }
}
