package io.oxbow.commit.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.RecordKey;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.SplitRecords;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KeyFilterTest {
  private static final int KEY_COUNT = 1_000;

  private final List<RecordKey> storedKeys = createKeys("stored");
  private final List<RecordKey> otherKeys = createKeys("other");

  @Test
  void provesAbsenceOnlyAfterLoadingEveryStoredKey() {
    KeyFilter filter = new KeyFilter(4 * KEY_COUNT, KEY_COUNT);
    List<RecordKey> addedKeys = createKeys("added");
    addedKeys.forEach(filter::add);
    try (CommittedStore store = createStore();
        StateView view = store.openView()) {
      while (filter.isLoading()) {
        assertThat(filter.isSelective()).isFalse();
        assertThat(otherKeys).allMatch(filter::mayContain);
        filter.loadKeys(view, 100);
      }
    }
    assertThat(storedKeys).allMatch(filter::mayContain);
    assertThat(filter.isSelective()).isTrue();
    assertThat(addedKeys).allMatch(filter::mayContain);
    assertThat(otherKeys.stream().filter(filter::mayContain).count()).isLessThan(KEY_COUNT / 10);
  }

  @Test
  void stopsLoadingAndProvesNothingWhenTheStoreExceedsItsCapacity() {
    KeyFilter filter = new KeyFilter(Long.BYTES, 0);
    try (CommittedStore store = createStore();
        StateView view = store.openView()) {
      filter.loadKeys(view, 100);
    }
    assertThat(filter.isLoading()).isFalse();
    assertThat(storedKeys).allMatch(filter::mayContain);
  }

  @Test
  void verdictRunsNeitherFillTheFilterNorCountAsAbsent() {
    KeyFilter filter = new KeyFilter(4 * KEY_COUNT, KEY_COUNT);
    try (CommittedStore store = createStore();
        StateView view = store.openView()) {
      filter.loadKeys(view, Integer.MAX_VALUE);
    }
    for (int sequence = 1; sequence <= 20 * KEY_COUNT; sequence++) {
      RecordKey key = new SetRecords("a").createVerdictRunKey(SessionKey.of("ana", "s"), sequence);
      filter.add(key);
      assertThat(filter.mayContain(key)).isTrue();
    }

    assertThat(filter.isSelective()).isTrue();
  }

  @Test
  void loadingSkipsTheBodiesAndVerdictRunsOfALargeStore() {
    List<RecordKey> excludedKeys = new ArrayList<>();
    storedKeys.forEach(key -> excludedKeys.add(SplitRecords.getBodyKey(key)));
    for (int sequence = 1; sequence <= 20 * KEY_COUNT; sequence++) {
      SetRecords set = new SetRecords("set-" + sequence % 2);
      excludedKeys.add(set.createVerdictRunKey(SessionKey.of("ana", "s"), sequence));
    }
    RecordKey keyAfterRuns = RecordKey.of("_set.set-0", "z");
    try (CommittedStore store = createStore()) {
      store.apply(
          Stream.concat(excludedKeys.stream(), Stream.of(keyAfterRuns))
              .map(key -> new Effect(key, 2, new byte[] {1}))
              .toList(),
          Position.newBuilder().setCsn(2).build());
      KeyFilter filter = new KeyFilter(2 * KEY_COUNT, store.estimateHeadCount());
      int stepCount = 0;
      for (; filter.isLoading(); stepCount++) {
        try (StateView view = store.openView()) {
          filter.loadKeys(view, 100);
        }
      }

      assertThat(stepCount).isLessThan(KEY_COUNT / 100 + 5);
      assertThat(filter.isSelective()).isTrue();
      assertThat(storedKeys).allMatch(filter::mayContain);
      assertThat(excludedKeys).allMatch(filter::mayContain);
      assertThat(filter.mayContain(keyAfterRuns)).isTrue();
    }
  }

  @Test
  void loadsNothingWhenTheEstimateExceedsItsCapacity() {
    KeyFilter filter = new KeyFilter(Long.BYTES, KEY_COUNT);
    assertThat(filter.isLoading()).isFalse();
    assertThat(storedKeys).allMatch(filter::mayContain);
  }

  private CommittedStore createStore() {
    CommittedStore store =
        new CommittedStore(
            new Simulation(1)
                .addNode("hq-1", "hq")
                .getDisk()
                .openStore("state", StoreOptions.forSiteNode()));
    store.apply(
        storedKeys.stream().map(key -> new Effect(key, 1, new byte[] {1})).toList(),
        Position.newBuilder().setCsn(1).build());
    return store;
  }

  private static List<RecordKey> createKeys(String prefix) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> RecordKey.of("partition-" + index % 7, prefix + index))
        .toList();
  }
}
