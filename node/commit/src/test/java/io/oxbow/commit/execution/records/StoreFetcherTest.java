package io.oxbow.commit.execution.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StoreFetcherTest {
  private static final int KEY_COUNT = 200;
  private static final int THREAD_COUNT = 8;

  private final CommitState state =
      new CommitState(
          new SimulatedDisk(1),
          PipelineSettings.DEFAULTS,
          WriteLogSettings.DEFAULTS,
          new Simulation(1).addNode("hq-1", "hq").getMetrics());
  private final List<Runnable> tasks = new ArrayList<>();
  private final Map<RecordKey, @Nullable Effect> fetchedRecords = new HashMap<>();
  private final List<RecordKey> scatteredKeys = createKeys("%03d-suffix");
  private int finishCount;

  @BeforeEach
  void storeEverySecondKey() {
    List<Effect> effects =
        IntStream.range(0, KEY_COUNT / 2)
            .mapToObj(index -> scatteredKeys.get(2 * index))
            .map(key -> new Effect(key, 1, key.getKeyBytes()))
            .toList();
    state.getStore().apply(effects, Position.newBuilder().setCsn(1).build());
  }

  @AfterEach
  void closeState() {
    state.close();
  }

  @Test
  void readsScatteredKeysOnAllThreadsAndFinishesAfterTheLast() {
    startFetch(scatteredKeys, Long.MAX_VALUE);
    assertThat(tasks).hasSize(THREAD_COUNT);
    runTasksInRandomOrder();
    assertThat(fetchedRecords).hasSize(KEY_COUNT);
    fetchedRecords.forEach(
        (key, record) -> assertThat(record).isEqualTo(state.getStore().get(key)));
  }

  @Test
  void slicesShareTheByteLimit() {
    startFetch(scatteredKeys, 1);
    runTasksInRandomOrder();
    assertThat(fetchedRecords.values()).filteredOn(record -> record != null).hasSize(1);
  }

  /** Tasks that start together all see the whole limit, so none may read that much. */
  @Test
  void oneTaskReadsFewLargeRecordsAndLeavesTheRestToFurtherTasks() {
    List<Effect> effects =
        scatteredKeys.stream().map(key -> new Effect(key, 2, new byte[100_000])).toList();
    state.getStore().apply(effects, Position.newBuilder().setCsn(2).build());
    startFetch(scatteredKeys, 64 << 20);

    while (!tasks.isEmpty()) {
      assertThat(finishCount).isZero();
      int previousCount = fetchedRecords.size();
      tasks.removeFirst().run();
      assertThat(fetchedRecords.size() - previousCount).isBetween(1, 3);
    }

    assertThat(finishCount).isOne();
    assertThat(fetchedRecords).hasSize(KEY_COUNT);
    fetchedRecords.forEach((key, record) -> assertThat(record.key()).isEqualTo(key));
  }

  private void startFetch(List<RecordKey> keys, long maxBytes) {
    new StoreFetcher(state, tasks::add, THREAD_COUNT)
        .fetchRecords(
            keys,
            maxBytes,
            (record, index) -> fetchedRecords.put(keys.get(index), record),
            () -> finishCount++);
  }

  private void runTasksInRandomOrder() {
    Collections.shuffle(tasks, new Random(1));
    for (Runnable task : tasks) {
      assertThat(finishCount).isZero();
      task.run();
    }
    assertThat(finishCount).isEqualTo(1);
  }

  private static List<RecordKey> createKeys(String format) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> RecordKey.of("p", format.formatted(index)))
        .toList();
  }
}
