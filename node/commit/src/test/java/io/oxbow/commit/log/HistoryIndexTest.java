package io.oxbow.commit.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryIndexTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final Map<RecordKey, List<Long>> expectedCsnsByKey = new HashMap<>();
  private WriteLog log = openLog(WriteLog.Range.EMPTY);
  private long csn;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsEveryChangeAcrossMergesRestartsAndTheOpenBatch(long seed) {
    Random random = new Random(seed);
    for (int batchIndex = 0; batchIndex < 600; batchIndex++) {
      log.commitBatch(
          writeBatch(random, random.nextInt(300) == 0 ? 140_000 : random.nextInt(40)).finishBatch(),
          0);
      if (random.nextInt(300) == 0) {
        log.close();
        log = openLog(log.getRange());
      }
    }
    writeBatch(random, 200).finishRecord();

    expectedCsnsByKey.forEach(
        (key, expected) -> {
          assertThat(HistoryIndex.findCsns(log, key, Long.MAX_VALUE, Integer.MAX_VALUE))
              .isEqualTo(expected.reversed());
          int index = random.nextInt(expected.size());
          assertThat(HistoryIndex.findCsns(log, key, expected.get(index), 3))
              .isEqualTo(expected.subList(Math.max(0, index - 3), index).reversed());
        });
    assertThat(HistoryIndex.findCsns(log, RecordKey.of("p", "absent"), Long.MAX_VALUE, 1))
        .isEmpty();
  }

  @Test
  void smallBatchesLeaveAShortChainOfRuns() {
    Random random = new Random(1);
    for (int batchIndex = 0; batchIndex < 2 * 256 + 16 + 3; batchIndex++) {
      log.commitBatch(writeBatch(random, 2).finishBatch(), 0);
    }
    int runCount = 0;
    for (long end = csn; end > 0; runCount++) {
      end =
          BatchDirectory.readHistoryRun(
                  log.getBatches(), log.getBatches().findLastBatchThrough(end))
              .getFromCsn();
    }
    assertThat(runCount).isEqualTo(2 + 1 + 3);
  }

  private WriteLog openLog(WriteLog.Range range) {
    return new WriteLog(disk, "state", WriteLogSettings.DEFAULTS, range, Metrics.DISCARDING);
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
    writer.addSection(
        new LoggedSection(fromCsn, ++csn, 0, new Command(0, 0, List.of()), new byte[0]));
    return writer;
  }
}
