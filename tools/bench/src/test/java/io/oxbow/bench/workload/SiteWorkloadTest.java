package io.oxbow.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.ModelState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SiteWorkloadTest {
  private static final WorkloadShape SHAPE = WorkloadShape.createStandard(7, 12);

  @Test
  void followsStandardMix() {
    List<WorkloadWrite> writes = generateWrites(new SiteWorkload(SHAPE, 3), 100_000);
    assertThat(getRatio(writes, "move_pallet")).isCloseTo(0.45, within(0.01));
    assertThat(getRatio(writes, "reserve_.*|re.*se_stock|pick_stock"))
        .isCloseTo(0.35, within(0.01));
    assertThat(getRatio(writes, "receive_stock")).isCloseTo(0.10, within(0.005));
    assertThat(getRatio(writes, "claim_pallet|release_pallet")).isCloseTo(0.05, within(0.005));
    assertThat(getRatio(writes, "book_dock|cancel_booking")).isCloseTo(0.05, within(0.005));
    assertThat(
            writes.stream()
                .filter(write -> !"site-004".equals(write.operation().arguments().get("partition")))
                .count())
        .isCloseTo(5_000, within(300L));
  }

  @Test
  void chainsMovesOfOnePallet() {
    List<WorkloadWrite> chain =
        generateWrites(new SiteWorkload(SHAPE, 0), 20_000).stream()
            .filter(write -> write.requiredSequence() > 0)
            .toList();
    assertThat(chain).hasSizeGreaterThan(800);
    for (int index = 1; index < chain.size(); index++) {
      WorkloadWrite previous = chain.get(index - 1);
      assertThat(chain.get(index).requiredSequence()).isEqualTo(previous.sequence());
      assertThat(chain.get(index).operation().arguments())
          .containsEntry("from", previous.operation().arguments().get("to"));
    }
  }

  @Test
  void dependsOnSeedButNotOnReads() {
    SiteWorkload withReads = new SiteWorkload(SHAPE, 1);
    List<WorkloadWrite> expected = generateWrites(new SiteWorkload(SHAPE, 1), 500);
    for (WorkloadWrite write : expected) {
      withReads.nextRead();
      assertThat(withReads.nextWrite()).isEqualTo(write);
    }
    assertThat(generateWrites(new SiteWorkload(WorkloadShape.createStandard(8, 12), 1), 500))
        .isNotEqualTo(expected);
  }

  /** A run length of 1 is connected sites, and a long one is backlogs that commit in blocks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void commitsOverNinetyPercentAndKeepsExclusiveRecordsExclusive(int runLength) {
    List<SiteWorkload> workloads = new ArrayList<>();
    IntStream.range(0, 6).forEach(index -> workloads.add(new SiteWorkload(SHAPE, index)));
    workloads.add(SiteWorkload.createStream(SHAPE, 0, 1));
    List<WorkloadWrite> writes = new ArrayList<>();
    workloads.forEach(workload -> workload.createInitialWrites().forEachRemaining(writes::add));
    int initialCount = writes.size();
    for (int round = 0; round < 10_000 / runLength; round++) {
      workloads.forEach(workload -> writes.addAll(generateWrites(workload, runLength)));
    }
    ModelState state = new ModelState();
    FreightModel model = new FreightModel(state);
    Map<String, String> ownersByRecord = new HashMap<>();
    long rejectedCount = 0;
    for (WorkloadWrite write : writes) {
      if (model.executeOperation(write.operation(), 1).outcome() == RecordedOutcome.CONFLICT) {
        assertThat(write.isExclusive()).isFalse();
        rejectedCount++;
      }
      String owner = write.isExclusive() ? write.session() : "shared";
      for (ModelState.Change change : state.getLastChanges()) {
        assertThat(ownersByRecord.computeIfAbsent(change.partition() + change.key(), _ -> owner))
            .isEqualTo(owner);
      }
    }
    assertThat((double) rejectedCount / (writes.size() - initialCount)).isBetween(0.005, 0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 300})
  void givesBusiestSiteEightTimesMeanRate(int siteCount) {
    WorkloadShape shape = WorkloadShape.createStandard(1, siteCount);
    var factors =
        IntStream.range(0, siteCount).mapToDouble(shape::getRateFactor).summaryStatistics();
    assertThat(factors.getAverage()).isCloseTo(1, within(1e-9));
    assertThat(factors.getMax()).isEqualTo(8);
  }

  @Test
  void drawsRanksWithZipfWeights() {
    int[] counts = new int[1_000];
    ZipfSampler sampler = new ZipfSampler(counts.length);
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, 1_000_000).forEach(_ -> counts[sampler.nextRank(random)]++);
    double weightSum =
        IntStream.rangeClosed(1, counts.length).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
    for (int rank : new int[] {1, 2, 10, 100}) {
      double expected = 1e6 * Math.pow(rank, -0.99) / weightSum;
      assertThat(counts[rank - 1] / expected).isCloseTo(1, within(0.06));
    }
  }

  private static List<WorkloadWrite> generateWrites(SiteWorkload workload, int count) {
    return Stream.generate(workload::nextWrite).limit(count).toList();
  }

  private static double getRatio(List<WorkloadWrite> writes, String procedurePattern) {
    return (double)
            writes.stream()
                .filter(write -> write.operation().procedure().matches(procedurePattern))
                .count()
        / writes.size();
  }
}
