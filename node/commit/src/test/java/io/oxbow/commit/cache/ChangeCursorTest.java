package io.oxbow.commit.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor.Direction;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangeCursorTest {
  private record Snapshot(long endAddress, NavigableMap<RecordKey, Long> addresses) {}

  private final RecordCache cache = new RecordCache(64 << 20, 0);
  private final List<FlushUnit> flushUnits = new ArrayList<>(List.of(new FlushUnit("")));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void cursorsOfOldAndNewViewsReturnTheNewestEntryOfEachKey(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<RecordKey, Long> addresses = new TreeMap<>();
    List<Snapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 150; round++) {
      if (random.nextInt(50) == 0) {
        flushUnits.add(new FlushUnit(""));
      }
      for (int count = random.nextInt(1 << random.nextInt(8)); count > 0; count--) {
        RecordKey key = createKey(random.nextInt(1000));
        addresses.put(key, addChange(key));
      }
      snapshots.add(new Snapshot(cache.getEndAddress(), new TreeMap<>(addresses)));
      for (int count = random.nextInt(20); count > 0; count--) {
        Snapshot view =
            random.nextInt(3) > 0 ? snapshots.getLast() : snapshots.get(random.nextInt(round + 1));
        int first = random.nextInt(1000);
        RecordKey start = createKey(first);
        RecordKey end = createKey(first + random.nextInt(200));
        Direction direction = random.nextBoolean() ? Direction.ASCENDING : Direction.DESCENDING;
        ChangeCursor cursor = openCursor(view.endAddress(), start, end, direction);
        List<Long> actual = new ArrayList<>();
        for (long address; (address = cursor.readNextAddress()) != RecordCache.NOT_FOUND; ) {
          actual.add(address);
        }
        assertThat(direction == Direction.ASCENDING ? actual : actual.reversed())
            .isEqualTo(List.copyOf(view.addresses().subMap(start, end).values()));
      }
    }
  }

  /** A pass over the partition for each cursor would visit 15,000 changes on average. */
  @Test
  void cursorsBetweenChangesVisitFewOfThem() {
    SplittableRandom random = new SplittableRandom(1);
    int cursorCount = 10_000;
    long scannedCount = 0;
    for (int index = 0; index < cursorCount; index++) {
      for (int count = 0; count < 3; count++) {
        addChange(createKey(random.nextInt(100_000)));
      }
      int first = random.nextInt(100_000);
      scannedCount +=
          openCursor(
                  cache.getEndAddress(),
                  createKey(first),
                  createKey(first + 10),
                  Direction.ASCENDING)
              .getScannedCount();
    }
    assertThat(scannedCount / cursorCount).isLessThan(200);
  }

  private long addChange(RecordKey key) {
    long address = cache.put(key, 1, null, /* mayBeCached= */ true);
    flushUnits.getLast().addChange(key, address, RecordCache.getEntryBytes(key, null));
    return address;
  }

  private ChangeCursor openCursor(
      long endAddress, RecordKey start, RecordKey end, Direction direction) {
    KeyRange range = new KeyRange(start.getEncoded(), end.getEncoded());
    return new ChangeCursor(cache.getWindow(), flushUnits, endAddress, range, direction);
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of("p", "k%06d".formatted(number));
  }
}
