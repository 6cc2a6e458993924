package io.oxbow.commit.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class BatchReadsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void scansAndPointReadsAgreeAtEveryDensity() {
    for (int round = 0; round < 200; round++) {
      try (CommittedStore store =
          new CommittedStore(new SimulatedDisk(1).openStore("state", StoreOptions.forSiteNode()))) {
        List<Effect> effects =
            drawKeys().stream().map(key -> new Effect(key, 1, drawValue(key))).toList();
        store.apply(effects, Position.newBuilder().setCsn(1).build());
        List<RecordKey> keys = drawKeys();
        try (StateView view = store.openView()) {
          Effect[] expected = keys.stream().map(view::get).toArray(Effect[]::new);
          assertThat(BatchReads.readRecords(view, keys, new AtomicLong(Long.MAX_VALUE)))
              .containsExactly(expected);
          Effect[] limited = BatchReads.readRecords(view, keys, new AtomicLong(1));
          assertThat(expected).startsWith(limited);
          assertThat(limited).filteredOn(Objects::nonNull).hasSizeLessThan(2);
        }
      }
    }
  }

  private byte @Nullable [] drawValue(RecordKey key) {
    if (random.nextInt(100) == 0) {
      return new byte[KeyValueReader.MAX_BATCHED_VALUE_BYTES];
    }
    return random.nextInt(4) == 0 ? null : key.getKeyBytes();
  }

  private List<RecordKey> drawKeys() {
    return Stream.generate(() -> RecordKey.of("p" + random.nextInt(2), "k" + random.nextInt(1_200)))
        .limit(1L << random.nextInt(12))
        .distinct()
        .sorted()
        .toList();
  }
}
