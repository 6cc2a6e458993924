package io.oxbow.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.github.luben.zstd.Zstd;
import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.ModelResult;
import io.oxbow.checker.model.ModelState;
import io.oxbow.checker.model.PartitionModel;
import io.oxbow.engine.value.Values;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WarehouseWorkloadTest {
  private static final WorkloadShape SHAPE = WorkloadShape.createWarehouse(7, 3, 2_000);
  private static final int WRITE_COUNT = 60_000;

  private record DecidedWrite(WorkloadWrite write, SessionSite session, Verdict verdict) {}

  private static final ModelState SERIAL_STATE = new ModelState();
  private static final List<DecidedWrite> HISTORY = executeSerially();

  @Test
  void hasStandardMixAndDocumentedRatios() {
    assertThat(getProcedureRatio("move_pallet")).isCloseTo(0.45, within(0.01));
    assertThat(getProcedureRatio("reserve_.*|release_stock|pick_stock"))
        .isCloseTo(0.35, within(0.01));
    assertThat(getProcedureRatio("receive_stock|transfer_stock")).isCloseTo(0.10, within(0.005));
    assertThat(getRatio(each -> each.write().requiredSequence() > 0))
        .isCloseTo(0.10, within(0.001));
    assertThat(getRatio(each -> each.verdict().isCommitted())).isBetween(0.9, 0.999);
    assertThat(HISTORY)
        .noneMatch(each -> each.write().isExclusive() && !each.verdict().isCommitted());
  }

  @Test
  void usesBarcodesAndRandomUuids() {
    for (DecidedWrite each : HISTORY) {
      each.write()
          .operation()
          .arguments()
          .forEach(
              (name, value) -> {
                if (name.equals("pallet_id")) {
                  assertThat((String) value).containsOnlyDigits().hasSize(18);
                } else if (name.endsWith("_id")) {
                  assertThat(UUID.fromString((String) value).version()).isEqualTo(4);
                }
              });
    }
  }

  @Test
  void palletsHaveDocumentedSizesAndCompressToSixtyPercent() {
    List<Map<String, Object>> pallets =
        IntStream.range(0, 1_000).mapToObj(id -> createPallet("p" + id)).toList();
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    for (Map<String, Object> pallet : pallets) {
      assertThat(Values.fromJava(pallet)).hasSizeBetween(300, 2_048);
      records.writeBytes(Values.fromJava(pallet));
    }

    assertThat((double) Zstd.compress(records.toByteArray(), 1).length / records.size())
        .isCloseTo(0.6, within(0.05));
    assertThat(pallets.stream().filter(pallet -> pallet.size() == 3).count())
        .isCloseTo(500, within(50L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"p1", "p2", "p3", "p4", "p5", "p6"})
  void summarizesOnlyIntactDetails(String id) {
    String key = "pallet/" + id;
    Map<String, Object> summary = PalletDetails.summarizeRecord(key, createPallet(id));
    assertThat(summary).containsOnlyKeys("location", "holder", FreightModel.DETAILS_MARKER);

    assertThat(PalletDetails.summarizeRecord(key, createPallet("other"))).isNotEqualTo(summary);
    for (String field : createPallet(id).keySet()) {
      Map<String, Object> damaged = createPallet(id);
      damaged.put(field, "changed");
      assertThat(PalletDetails.summarizeRecord(key, damaged)).isNotEqualTo(summary);
      damaged.remove(field);
      assertThat(PalletDetails.summarizeRecord(key, damaged)).isNotEqualTo(summary);
    }
  }

  @Test
  void partitionModelsAgreeWithSerialModel() {
    Map<String, PartitionModel> models = new HashMap<>();
    int spanningCount = 0;
    for (DecidedWrite each : HISTORY) {
      spanningCount += listPartitions(models, each).size() - 1;
      assertThat(isAccepted(models, each)).as("%s", each).isTrue();
    }

    // The picks of spanning orders, 0.25%, change one partition and are checked in both.
    assertThat((double) spanningCount / WRITE_COUNT).isCloseTo(0.0175, within(0.002));
    assertThat(models).hasSize(5);
    models.forEach(
        (partition, model) ->
            assertThat(model.getDigest().getDigest())
                .isEqualTo(SERIAL_STATE.getDigest(partition).getDigest()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-001", "region-01", "elsewhere"})
  void partitionModelsFindWrongVerdictOfSpanningWrite(String namedPartition) {
    Map<String, Object> arguments =
        Map.of("partition", "region-01", "to_partition", "site-001", "sku", "A", "quantity", 1L);
    WorkloadWrite transfer =
        new WorkloadWrite(0, "s", 1, new Operation("transfer_stock", arguments), 0, false);
    Map<String, Object> details =
        Map.of(
            "partition",
            namedPartition,
            "key",
            "stock/A",
            "sku",
            "A",
            "available",
            0L,
            "requested",
            1L);
    ModelResult rejection =
        new ModelResult(
            RecordedOutcome.CONFLICT, Map.of("code", "insufficient_stock", "details", details));
    ModelResult success = new ModelResult(RecordedOutcome.APPLIED, Map.of("quantity", 1L));

    assertThat(isAccepted(new HashMap<>(), decideWrite(transfer, "site-001", 1, success)))
        .isFalse();
    assertThat(isAccepted(new HashMap<>(), decideWrite(transfer, "site-001", 1, rejection)))
        .isEqualTo(namedPartition.equals("region-01"));
  }

  private static Set<String> listPartitions(
      Map<String, PartitionModel> models, DecidedWrite decided) {
    return models
        .computeIfAbsent(decided.session().site(), PartitionModel::new)
        .listPartitions(decided.write().operation());
  }

  private static boolean isAccepted(Map<String, PartitionModel> models, DecidedWrite decided) {
    return listPartitions(models, decided).stream()
        .map(
            partition ->
                models
                    .computeIfAbsent(partition, PartitionModel::new)
                    .executeOperation(
                        decided.write().operation(), decided.session(), decided.verdict()))
        .allMatch(expected -> expected == null || expected.matchesVerdict(decided.verdict()));
  }

  private static List<DecidedWrite> executeSerially() {
    List<DecidedWrite> history = new ArrayList<>();
    FreightModel model = new FreightModel(SERIAL_STATE);
    BiConsumer<Integer, WorkloadWrite> execute =
        (siteIndex, write) -> {
          String site = WorkloadShape.getSiteName(siteIndex);
          long csn = history.size() + 1L;
          DecidedWrite undecided =
              decideWrite(write, site, csn, new ModelResult(RecordedOutcome.APPLIED, Map.of()));
          history.add(
              decideWrite(
                  write,
                  site,
                  csn,
                  model.executeOperation(
                      write.operation(), undecided.session(), undecided.verdict())));
        };
    List<SiteWorkload> workloads = new ArrayList<>();
    for (int index : List.of(0, 1, 2)) {
      workloads.add(new SiteWorkload(SHAPE, index));
      workloads
          .getLast()
          .createInitialWrites()
          .forEachRemaining(write -> execute.accept(index, write));
    }
    for (int count = 0; count < WRITE_COUNT; count++) {
      int index = count / 1_000 % workloads.size();
      execute.accept(index, workloads.get(index).nextWrite());
    }
    return history;
  }

  private static DecidedWrite decideWrite(
      WorkloadWrite write, String site, long csn, ModelResult result) {
    return new DecidedWrite(
        write,
        new SessionSite(write.session(), site, false),
        new Verdict(
            write.session(),
            write.sequence(),
            csn,
            result.outcome() != RecordedOutcome.CONFLICT,
            result.outcome(),
            result.detail(),
            false));
  }

  private static Map<String, Object> createPallet(String id) {
    Map<String, Object> pallet = new HashMap<>(Map.of("location", "A01-1"));
    pallet.put("holder", null);
    ((Map<?, ?>)
            PalletDetails.expandArguments(
                    new Operation(PalletDetails.PROCEDURE, Map.of("pallet_id", id)))
                .get("details"))
        .forEach((name, value) -> pallet.put((String) name, value));
    return pallet;
  }

  private static double getProcedureRatio(String pattern) {
    return getRatio(each -> each.write().operation().procedure().matches(pattern));
  }

  private static double getRatio(Predicate<DecidedWrite> predicate) {
    return (double) HISTORY.stream().skip(HISTORY.size() - WRITE_COUNT).filter(predicate).count()
        / WRITE_COUNT;
  }
}
