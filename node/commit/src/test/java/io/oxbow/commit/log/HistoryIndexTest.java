package io.oxbow.commit.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryIndexTest {
  /** Its segments are small, so that a truncation deletes files. */
  private static final WriteLogSettings SETTINGS = new WriteLogSettings(0, 0, 0);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final Map<RecordKey, List<Long>> expectedCsnsByKey = new HashMap<>();
  private WriteLog log = openLog(WriteLog.Range.EMPTY);
  private long csn;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsEveryChangeAcrossSummariesRestartsAndTheOpenBatch(long seed) {
    Random random = new Random(seed);
    for (int batchIndex = 0; batchIndex < 600; batchIndex++) {
      // A summary of the large batch takes two steps, between which the log may restart.
      int changeCount = batchIndex % 250 == 100 ? 300_000 : random.nextInt(40);
      log.commitBatch(writeBatch(random, changeCount).finishBatch(), 0);
      if (random.nextInt(4) == 0) {
        var _ = log.getHistorySummaries().buildSummaries(/* isDeferred= */ false);
      }
      if (random.nextInt(30) == 0) {
        reopenLog();
      }
    }
    writeBatch(random, 200).finishRecord();

    assertThat(listRootLevels()).contains(1, 2);
    assertHistoriesAfter(0, random);
    assertThat(HistoryIndex.findCsns(log, RecordKey.of("p", "absent"), Long.MAX_VALUE, 1))
        .isEmpty();
  }

  @Test
  void summariesCarryLikeACounterAndSurviveARestart() {
    Random random = new Random(1);
    commitBatches(random, 4096 + 2 * 256 + 16 + 2);
    buildAllSummaries();
    commitBatches(random, 1);
    reopenLog();

    assertThat(listRootLevels()).containsExactly(3, 2, 2, 1);
    assertThat(log.getHistorySummaries().buildSummaries(/* isDeferred= */ false)).isFalse();
    assertHistoriesAfter(0, random);
  }

  @Test
  void summaryNamesOnlyTheChildrenThatHaveTheKey() {
    Random random = new Random(1);
    RecordKey key = RecordKey.of("p", "rare");
    commitBatches(random, 5);
    long fromCsn = csn;
    BatchWriter writer = writeBatch(random, 5000);
    writer.addChange(key.computeStableHash(), csn);
    log.commitBatch(writer.finishBatch(), 0);
    commitBatches(random, 10);
    buildAllSummaries();

    IndexNode summary = log.getHistorySummaries().getRoots().nodes().getFirst();
    assertThat(summary.findChildren(log.getBatches(), Postings.hashKey(key)))
        .extracting(IndexNode::fromCsn)
        .containsExactly(fromCsn);
  }

  @Test
  void backlogDefersSummariesUntil128BatchesLackOne() {
    Random random = new Random(1);
    commitBatches(random, 127);
    assertThat(log.getHistorySummaries().buildSummaries(/* isDeferred= */ true)).isFalse();
    commitBatches(random, 1);
    assertThat(log.getHistorySummaries().buildSummaries(/* isDeferred= */ true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsTheRetainedChangesWhileThePrefixIsTruncated(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 40; round++) {
      log.commitBatch(writeBatch(random, round % 13 == 0 ? 300_000 : 1).finishBatch(), 0);
      commitBatches(random, random.nextInt(40));
      for (int stepCount = random.nextInt(4); stepCount > 0; stepCount--) {
        var _ = log.getHistorySummaries().buildSummaries(/* isDeferred= */ false);
      }
      long startCsn = log.getRange().startCsn();
      long cutCsn = startCsn + random.nextLong(csn - startCsn);
      startCsn = log.getBatches().findBatchAfter(cutCsn).fromCsn();
      log.setRange(new WriteLog.Range(startCsn, csn));
      log.truncatePrefix();
      if (random.nextInt(5) == 0) {
        reopenLog();
      }
      assertHistoriesAfter(startCsn, random);
    }
  }

  @Test
  void exportedPostingsAreThoseOfTheRangeInCsnOrder() {
    Random random = new Random(1);
    for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
      log.commitBatch(writeBatch(random, 5000).finishBatch(), 0);
    }
    long fromCsn = csn / 3;
    long toCsn = 2 * csn / 3;
    Map<Long, Long> expectedHashesByCsn = new TreeMap<>();
    expectedCsnsByKey.forEach(
        (key, csns) ->
            csns.stream()
                .filter(each -> fromCsn < each && each <= toCsn)
                .forEach(each -> expectedHashesByCsn.put(each, Postings.hashKey(key))));

    List<Map.Entry<Long, Long>> exported = new ArrayList<>();
    new Postings(0, HistoryIndex.exportPostings(log, fromCsn, toCsn))
        .forEach((hash, each) -> exported.add(Map.entry(each, hash)));
    assertThat(exported).containsExactlyElementsOf(expectedHashesByCsn.entrySet());
  }

  private void assertHistoriesAfter(long startCsn, Random random) {
    expectedCsnsByKey.forEach(
        (key, csns) -> {
          csns.removeIf(each -> each <= startCsn);
          assertThat(HistoryIndex.findCsns(log, key, Long.MAX_VALUE, Integer.MAX_VALUE))
              .isEqualTo(csns.reversed());
          if (!csns.isEmpty()) {
            int index = random.nextInt(csns.size());
            assertThat(HistoryIndex.findCsns(log, key, csns.get(index), 3))
                .isEqualTo(csns.subList(Math.max(0, index - 3), index).reversed());
            assertThat(HistoryIndex.findCsns(log, key, csns.get(index), csn + 1, Integer.MAX_VALUE))
                .isEqualTo(csns.subList(index + 1, csns.size()).reversed());
          }
        });
  }

  private List<Integer> listRootLevels() {
    return log.getHistorySummaries().getRoots().nodes().stream().map(IndexNode::level).toList();
  }

  private void commitBatches(Random random, int batchCount) {
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      log.commitBatch(writeBatch(random, 2).finishBatch(), 0);
    }
  }

  private void buildAllSummaries() {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = log.getHistorySummaries().buildSummaries(/* isDeferred= */ false);
    }
  }

  private void reopenLog() {
    log.close();
    log = openLog(log.getRange());
  }

  private WriteLog openLog(WriteLog.Range range) {
    return new WriteLog(disk, "state", SETTINGS, range, Metrics.DISCARDING);
  }

  private BatchWriter writeBatch(Random random, int changeCount) {
    BatchWriter writer = new BatchWriter(log, csn);
    long fromCsn = csn;
    for (int index = 0; index < changeCount; index++) {
      RecordKey key = RecordKey.of("p", "k" + random.nextInt(50));
      csn += 1 + random.nextInt(2) * random.nextInt(300);
      writer.addChange(key.computeStableHash(), csn);
      expectedCsnsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(csn);
    }
    Command.Section section = new Command.Section(Command.Kind.EXPIRY, "", 0, new byte[0]);
    writer.addSection(
        new LoggedSection(fromCsn, ++csn, 0, new Command(0, 0, List.of(section)), new byte[0]));
    return writer;
  }
}
