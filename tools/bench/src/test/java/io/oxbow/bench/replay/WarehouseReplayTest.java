package io.oxbow.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.bench.workload.HeadquartersWorkload;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.CatalogImpact;
import io.oxbow.engine.transaction.ExecutionFilter;
import io.oxbow.engine.transaction.ExecutionFilter.RowAccess;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.ReplaySettings;
import io.oxbow.replay.ScopedView;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.TextbookView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the replays of a warehouse's tail, and compares its view with textbook replay. */
final class WarehouseReplayTest {
  private static final String SITE = "site-001";
  private static final WorkloadShape SHAPE =
      WorkloadShape.createWarehouse(7, 1, 1_000).withRecords(7, 0.3);
  private static final int TAIL_LENGTH = 4_000;

  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor committer = WriteExecutor.createForCommitGroup();
  private final SiteWorkload workload = new SiteWorkload(SHAPE, 0);
  private final HeadquartersWorkload headquarters = new HeadquartersWorkload(SHAPE, List.of(SITE));
  private final NavigableMap<RecordKey, byte[]> rows = new TreeMap<>();
  private final List<Rebase.Change> changes = new ArrayList<>();
  private final List<Write> tail = new ArrayList<>();
  private Catalog catalog;
  private Catalog viewCatalog;
  private Disk disk;
  private ScopedView view;
  private TextbookView oracle;
  private long csn = 1_000;
  private int committedCount;

  private record Base(NavigableMap<RecordKey, byte[]> rows) implements RecordReader {
    @Override
    public byte[] read(RecordKey key) {
      return rows.get(key);
    }

    @Override
    public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
      return rows.subMap(start, end).keySet().stream().limit(limit).toList();
    }
  }

  private record CountedAccess(RowAccess access, AtomicInteger loadCount) implements RowAccess {
    @Override
    public RecordKey getKey() {
      return access.getKey();
    }

    @Override
    public boolean isWritten() {
      return access.isWritten();
    }

    @Override
    public byte[] loadInput() {
      loadCount.incrementAndGet();
      return access.loadInput();
    }

    @Override
    public byte[] loadOutput() {
      loadCount.incrementAndGet();
      return access.loadOutput();
    }
  }

  private final class Runner implements WriteRunner {
    private final WriteExecutor executor = WriteExecutor.createForSite();

    @Override
    public Execution run(Write write, RecordReader reader) {
      return executor.execute(viewCatalog, write, reader);
    }

    @Override
    public int takeCatalogUses() {
      return executor.takeCatalogUses();
    }
  }

  @BeforeEach
  void loadRecords(@TempDir Path directory) throws IOException, WriteRefusedException {
    PartitionSet partitions = new PartitionSet(List.of(SITE, "region-01", "global"));
    catalog =
        FreightPack.createCatalog(List.of(new SiteRecord(SITE, SITE, partitions, partitions, 1)));
    commitCall("register_procedure", PalletDetails.getRegistrationArguments());
    for (Iterator<WorkloadWrite> writes = workload.createInitialWrites(); writes.hasNext(); ) {
      commitWrite(createWrite(writes.next(), SITE));
    }
    changes.clear();
    viewCatalog = catalog;
    disk = LocalDisk.open(directory);
    Base base = new Base(new TreeMap<>(rows));
    view = new ScopedView(new Runner(), base, (_, _, _) -> {}, disk, ReplaySettings.DEFAULTS);
    oracle = new TextbookView(new Runner(), base, (_, _, _) -> {});
  }

  @AfterEach
  void closeView() throws IOException {
    view.close();
    disk.close();
  }

  @Test
  void receiptsAtHeadquartersShiftTheSitesStockInRuns() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);
    int rebaseCount = 20;
    long replayCount = 0;

    // The first rebases execute the writes that were appended without a trace.
    for (int index = 0; index < 200; index++) {
      commitWrite(createWrite(headquarters.nextWrite(), Catalog.HEADQUARTERS));
    }
    rebaseViews();
    for (int index = 0; index < rebaseCount; index++) {
      for (int count = 0; count < 4; count++) {
        commitWrite(createWrite(headquarters.nextWrite(), Catalog.HEADQUARTERS));
      }
      for (int count = 0; count < TAIL_LENGTH / rebaseCount; count++) {
        commitWrite(tail.get(committedCount++));
      }
      replayCount += rebaseViews();
    }

    assertThat(replayCount).isBetween(1L, TAIL_LENGTH / 10L);
  }

  @Test
  void catalogChangeReplaysOnlyTheWritesThatItAffects() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);
    String claimedKey =
        tail.stream()
            .filter(write -> write.getProcedure().equals("claim_pallet"))
            .map(write -> "pallet/" + Values.toJavaMap(write.getArgs()).get("pallet_id"))
            .findFirst()
            .orElseThrow();
    long fewCount = TAIL_LENGTH / 10;

    assertThat(changeCatalog("revoke", "{`principal`:`lost`}")).isZero();
    assertThat(
            changeCatalog(
                "put_site", "{`site`:`b`,`subscriptions`:[`b`],`writable_partitions`:[]}"))
        .isLessThan(10);
    assertThat(
            changeCatalog(
                "place_restriction",
                "{`name`:`by_key`,`reason`:`recall`,`keys`:[`%s`]}".formatted(claimedKey)))
        .isBetween(1L, fewCount);
    // The entries of half of the writes change.
    assertThat(
            changeCatalog(
                "register_index",
                "{`name`:`by_location`,`prefix`:`pallet/`,`fields`:[`value.location`]}"))
        .isBetween(TAIL_LENGTH / 3L, TAIL_LENGTH * 2 / 3L);
    assertThat(
            changeCatalog(
                "place_restriction",
                "{`name`:`by_value`,`reason`:`recall`,`index`:`by_location`,`equals`:[`yard`]}"))
        .isBetween(1L, fewCount);
    assertThat(changeCatalog("lift_restriction", "{`name`:`by_key`}")).isBetween(1L, fewCount);
    // The new field name moves a field of the pallets that are created next into their heads.
    for (Iterator<WorkloadWrite> writes =
            SiteWorkload.createStream(SHAPE, 0, 1).createInitialWrites();
        tail.size() < TAIL_LENGTH + 100; ) {
      appendWrite(createWrite(writes.next(), SITE));
    }
    assertThat(
            changeCatalog(
                "register_procedure",
                """
                {`definition`:{`name`:`read_notes`,`parameters`:{`p`:`partition`},
                 `update`:[{`result`:`read(p, 'k').notes`}]}}
                """))
        .isBetween(1L, fewCount);
    assertThat(changeCatalog("revoke", "{`principal`:`scanners`,`all_pending_writes`:true}"))
        .isEqualTo(tail.size());
  }

  @Test
  void recallByKeysLoadsNeitherWritesNorRows() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);
    commitCall(
        "place_restriction",
        Map.of("name", "n", "reason", "recall", "keys", List.of("pallet/none")));
    CatalogImpact impact = new CatalogImpact(viewCatalog, catalog);
    AtomicInteger loadCount = new AtomicInteger();
    ExecutionFilter countingFilter =
        (write, uses, accesses) ->
            impact.matchesExecution(
                () -> {
                  loadCount.incrementAndGet();
                  return write.get();
                },
                uses,
                () ->
                    accesses.get().stream()
                        .<RowAccess>map(access -> new CountedAccess(access, loadCount))
                        .toList());

    assertThat(view.estimateReplayRatio(countingFilter)).isLessThan(0.1);
    assertThat(loadCount).hasValue(0);
  }

  @Test
  void recallReplaysABuiltInProcedure() throws WriteRefusedException {
    Map<String, Object> arguments =
        Map.of("partition", SITE, "records", Map.of("note/1", Map.of("text", "a")));
    Operation operation = new Operation("put_records", arguments);
    appendWrite(createWrite(new WorkloadWrite(0, "import", 1, operation, 0, false), SITE));

    assertThat(
            changeCatalog(
                "place_restriction", "{`name`:`n`,`reason`:`recall`,`keys`:[`pallet/none`]}"))
        .isOne();
  }

  @Test
  void guardReplaysOnlyTheWritesThatUseItsRecords() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);
    long fewCount = TAIL_LENGTH / 10;

    assertThat(registerGuard("loan_guard", "loan/", "true")).isLessThan(fewCount);
    assertThat(registerGuard("stock_guard", "stock/", "false"))
        .isBetween(fewCount, TAIL_LENGTH * 2 / 3L);
    // The writes that the previous version rejected run again too.
    assertThat(registerGuard("stock_guard", "loan/", "false"))
        .isBetween(fewCount, TAIL_LENGTH * 2 / 3L);
    assertThat(registerGuard("pallet_guard", "pallet/", "false")).isGreaterThan(fewCount);
  }

  @Test
  void writeRightReplaysOnlyTheWritesThatItAffects() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);
    long fewCount = TAIL_LENGTH / 10;

    assertThat(putWritablePartitions("`site-001`,`region-01`,`global`,`added`"))
        .isLessThan(fewCount);
    // These writes are accepted at the CSN of the removal, by a peer that lacks it in its view.
    csn++;
    appendWrites(100);
    csn--;
    assertThat(putWritablePartitions("`region-01`,`global`")).isBetween(100L, 100 + fewCount);
    assertThat(putWritablePartitions("`site-001`,`region-01`,`global`"))
        .isBetween(1L, 100 + fewCount);
  }

  @Test
  void finalizeReplaysOnlyTheWritesThatARestrictionMayAffect() throws WriteRefusedException {
    appendWrites(TAIL_LENGTH);

    assertThat(finalizeUpgrade()).isLessThan(TAIL_LENGTH / 10);
    changeCatalog("place_restriction", "{`name`:`n`,`reason`:`recall`,`keys`:[`pallet/none`]}");
    assertThat(finalizeUpgrade()).isBetween(TAIL_LENGTH / 3L, TAIL_LENGTH * 2 / 3L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void viewEqualsTextbookReplayUnderRandomCatalogChanges(int seed) throws WriteRefusedException {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> placedNames = new ArrayList<>();
    changeCatalog(
        "register_index", "{`name`:`by_holder`,`prefix`:`pallet/`,`fields`:[`value.holder`]}");
    appendWrites(200);
    for (int round = 0; round < 24; round++) {
      appendWrites(60);
      Map<String, Object> pallet = choosePalletArguments(random);
      appendQuarantine(choosePalletArguments(random));
      for (int count = random.nextInt(40); count > 0; count--) {
        commitWrite(tail.get(committedCount++));
      }
      String name = "n" + round;
      switch (random.nextInt(placedNames.isEmpty() ? 5 : 7)) {
        case 0, 1 -> {
          placedNames.add(name);
          changeCatalog(
              "place_restriction",
              "{`name`:`%s`,`reason`:`recall`,`keys`:[`pallet/%s`]}"
                  .formatted(name, pallet.get("pallet_id")));
        }
        case 2 -> {
          placedNames.add(name);
          changeCatalog(
              "place_restriction",
              "{`name`:`%s`,`reason`:`recall`,`index`:`by_holder`,`equals`:[`%s`]}"
                  .formatted(name, workload.getSessionName(random.nextInt(4))));
        }
        case 3 ->
            changeCatalog(
                "register_index",
                "{`name`:`%s`,`prefix`:`%s`,`fields`:[`get_field(value, '%s', 0)`]}"
                    .formatted(
                        name,
                        random.nextBoolean() ? "pallet/" : "stock/",
                        random.nextBoolean() ? "notes" : "available"));
        case 4 -> {
          commitCall(
              "register_procedure",
              createNewVersion(random.nextBoolean() ? "claim_pallet" : "move_pallet", name));
          rebaseViews();
        }
        default ->
            changeCatalog(
                "lift_restriction",
                "{`name`:`%s`}".formatted(placedNames.remove(random.nextInt(placedNames.size()))));
      }
    }
  }

  private long registerGuard(String name, String prefix, String check)
      throws WriteRefusedException {
    return changeCatalog(
        "register_procedure",
        """
        {`definition`:{`name`:`%s`,`rule`:{`prefix`:`%s`,`guard`:{`exception_code`:`held`}},
         `parameters`:{},`check`:`%s`}}
        """
            .formatted(name, prefix, check));
  }

  private long putWritablePartitions(String names) throws WriteRefusedException {
    return changeCatalog(
        "put_site",
        "{`site`:`site-001`,`subscriptions`:[`site-001`,`region-01`,`global`],`writable_partitions`:[%s]}"
            .formatted(names));
  }

  /** Returns the replays that a change from the previous feature version causes. */
  private long finalizeUpgrade() throws WriteRefusedException {
    Catalog.Builder builder = catalog.toBuilder();
    builder.applyRecord(
        Catalog.createKey(FeatureVersion.KEY),
        ++csn,
        FeatureVersion.encode(FeatureVersion.RELEASE_0_7));
    catalog = builder.build();
    rebaseViews();
    return changeCatalog(
        FeatureVersion.FINALIZE_PROCEDURE,
        "{`feature_version`:%d}".formatted(FeatureVersion.CURRENT));
  }

  /** Returns the registration of the procedure with another description. */
  private Map<String, ?> createNewVersion(String procedure, String description) {
    byte[] definition = catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION).definition();
    Map<String, Object> fields = new TreeMap<>(Values.toJavaMap(definition));
    fields.put("description", description);
    return Map.of("definition", fields);
  }

  /** Returns the arguments of a recent claim, which a restriction of its pallet would reject. */
  private Map<String, Object> choosePalletArguments(SplittableRandom random) {
    List<Write> claims =
        tail.stream().filter(write -> write.getProcedure().equals("claim_pallet")).toList();
    int age = random.nextInt(Math.min(claims.size(), 6));
    return Values.toJavaMap(claims.get(claims.size() - 1 - age).getArgs());
  }

  private void appendQuarantine(Map<String, Object> pallet) throws WriteRefusedException {
    Map<String, Object> arguments =
        Map.of(
            "partition", pallet.get("partition"),
            "pallet_id", pallet.get("pallet_id"),
            "reason", "damaged");
    Operation operation = new Operation("place_quarantine", arguments);
    appendWrite(createWrite(new WorkloadWrite(0, "audit", tail.size(), operation, 0, false), SITE));
  }

  /** Returns the replays that the call causes. */
  private long changeCatalog(String procedure, String arguments) throws WriteRefusedException {
    commitCall(procedure, Values.toJavaMap(Values.fromJson(arguments.replace('`', '"'))));
    return rebaseViews();
  }

  private void commitCall(String procedure, Map<String, ?> arguments) throws WriteRefusedException {
    WriteRequest request = WriteRequest.createCall("admin", csn, procedure, arguments);
    Caller caller = new Caller("root", "root-1", Role.ADMIN, Caller.ANY_SITE);
    Execution execution =
        commitWrite(validator.validate(catalog, request, caller, Catalog.HEADQUARTERS, 1));
    assertThat(execution.isSuccess()).as("%s", execution).isTrue();
  }

  private Execution commitWrite(Write write) {
    Execution execution = committer.execute(catalog, write, new Base(rows));
    catalog = catalog.withEffects(execution, ++csn);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      rows.compute(execution.getEffectKey(index), (_, _) -> value);
      changes.add(new Rebase.Change(execution.getEffectKey(index), value));
    }
    return execution;
  }

  private Write createWrite(WorkloadWrite write, String site) throws WriteRefusedException {
    WriteRequest request =
        WriteRequest.createCall(
            write.session(),
            write.sequence(),
            write.operation().procedure(),
            PalletDetails.expandArguments(write.operation()));
    Caller caller = new Caller("scanners", "scanners-1", Role.ADMIN, site);
    return validator.validate(catalog, request.withCsns(csn, 0), caller, site, 1);
  }

  private void appendWrites(int count) throws WriteRefusedException {
    for (int index = 0; index < count; index++) {
      appendWrite(createWrite(workload.nextWrite(), SITE));
    }
  }

  private void appendWrite(Write write) {
    tail.add(write.withPrediction(view.predict(write)));
    view.appendPredicted(new Stamp(tail.size(), 1, 0), tail.getLast());
    var _ = oracle.predict(write);
    oracle.appendPredicted(new Stamp(tail.size(), 1, 0), tail.getLast());
  }

  /** Returns the replays of the scoped view. */
  private long rebaseViews() {
    CatalogImpact impact =
        viewCatalog.hasSameRecords(catalog) ? null : new CatalogImpact(viewCatalog, catalog);
    viewCatalog = catalog;
    Rebase rebase =
        new Rebase(
            new Base(new TreeMap<>(rows)),
            List.copyOf(changes),
            impact != null && impact.affectsAllWrites(),
            committedCount == 0
                ? VersionVector.EMPTY
                : VersionVector.EMPTY.advance(1, committedCount),
            List.of(),
            List.of(),
            null,
            impact,
            _ -> true);
    changes.clear();
    long initialCount = view.getCounters().replayCount();
    for (TentativeView each : List.of(view, oracle)) {
      each.beginRebase(rebase);
      while (!each.stepRebase(Integer.MAX_VALUE)) {
        // A slice ends after its cost budget.
      }
    }
    assertThat(listValues(view)).isEqualTo(listValues(oracle));
    for (int index = committedCount; index < tail.size(); index++) {
      Stamp stamp = new Stamp(index + 1L, 1, 0);
      assertThat(view.getPrediction(stamp)).isEqualTo(oracle.getPrediction(stamp));
    }
    return view.getCounters().replayCount() - initialCount;
  }

  private static List<TentativeValue> listValues(TentativeView view) {
    Iterator<TentativeValue> values = view.scan(RecordKey.of("", ""));
    return Stream.generate(() -> values.hasNext() ? values.next() : null)
        .takeWhile(value -> value != null)
        .toList();
  }
}
