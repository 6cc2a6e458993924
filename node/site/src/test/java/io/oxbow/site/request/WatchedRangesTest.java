package io.oxbow.site.request;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WatchedRangesTest {
  private final WatchedRanges ranges = new WatchedRanges();

  @Test
  void listsEachChangedKeyOnceInEveryRangeThatContainsIt() {
    Random random = new Random(1);
    Map<RecordKey, WatchedRanges.Range> rangesByPrefix = new HashMap<>();
    for (int count = 0; count < 40; count++) {
      RecordKey prefix = drawKey(random);
      rangesByPrefix.put(prefix, ranges.openRange(prefix, ReadView.TENTATIVE, 0));
    }
    WatchedRanges.Range committed = ranges.openRange(RecordKey.of("p", ""), ReadView.COMMITTED, 0);
    LinkedHashSet<RecordKey> changedKeys = new LinkedHashSet<>();
    for (int count = 0; count < 2000; count++) {
      changedKeys.addLast(drawKey(random));
      ranges.onKeyChanged(changedKeys.getLast(), /* isCommitted= */ false);
    }
    rangesByPrefix.forEach(
        (prefix, range) ->
            assertEquals(
                changedKeys.stream().filter(key -> key.startsWith(prefix)).toList(),
                List.copyOf(range.getChangesAfter(0).values())));
    assertEquals(Map.of(), committed.getChangesAfter(0));
  }

  @Test
  void overflowResetsOnlyTheWatchersThatMissAChange() {
    WatchedRanges.Range idle = ranges.openRange(RecordKey.of("p", "a"), ReadView.TENTATIVE, 0);
    WatchedRanges.Range busy = ranges.openRange(RecordKey.of("p", "b"), ReadView.TENTATIVE, 0);
    long position = ranges.getPosition();
    for (int index = 0; index <= WatchedRanges.MAX_CHANGE_COUNT; index++) {
      assertTrue(busy.hasAllChangesAfter(position));
      ranges.onKeyChanged(RecordKey.of("p", "b" + index), /* isCommitted= */ true);
    }
    assertEquals(WatchedRanges.MAX_CHANGE_COUNT, ranges.getChangeCount());
    assertFalse(busy.hasAllChangesAfter(position));
    assertTrue(busy.hasAllChangesAfter(position + 1));
    assertTrue(idle.hasAllChangesAfter(position));
  }

  @Test
  void anExpiredRangeFreesItsKeysAndResetsItsWatchers() {
    RecordKey key = RecordKey.of("p", "a");
    var _ = ranges.openRange(key, ReadView.TENTATIVE, 0);
    ranges.openRange(RecordKey.of("p", "b"), ReadView.TENTATIVE, 0).addWaiter(() -> {});
    ranges.onKeyChanged(key, /* isCommitted= */ false);
    long position = ranges.getPosition();
    ranges.removeRangesUnusedSince(1);
    assertEquals(1, ranges.getRangeCount());
    assertEquals(0, ranges.getChangeCount());
    assertFalse(ranges.openRange(key, ReadView.TENTATIVE, 2).hasAllChangesAfter(position));
  }

  private static RecordKey drawKey(Random random) {
    String digits = Integer.toString(random.nextInt(1, 100), 3).substring(1);
    return RecordKey.of(random.nextBoolean() ? "p" : "pq", digits);
  }
}
