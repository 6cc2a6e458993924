package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.Rebase;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ChangeListTest {
  private final Random random = new Random(1);
  private final ChangeList.SegmentPool pool = new ChangeList.SegmentPool();

  @Test
  void returnsConcatenatedChangesAtAnyIndex() {
    List<Rebase.Change> expected = new ArrayList<>();
    ChangeList merged = new ChangeList(pool);
    for (int changeCount : new int[] {3, 0, 1024, 2500, 1}) {
      merged.addChanges(createRandomList(changeCount, expected));
    }

    assertSameChanges(merged, expected);
  }

  @Test
  void keepsItsChangesWhileOtherListsReuseSegments() {
    List<Rebase.Change> retainedChanges = new ArrayList<>();
    ChangeList retained = createRandomList(2000, retainedChanges);

    for (int round = 0; round < 10; round++) {
      List<Rebase.Change> expected = new ArrayList<>();
      ChangeList list = createRandomList(random.nextInt(3000), expected);
      assertSameChanges(list, expected);
      list.releaseSegments();
    }

    assertSameChanges(retained, retainedChanges);
  }

  @Test
  void refusesReadsAfterItsRelease() {
    ChangeList list = createRandomList(1, new ArrayList<>());

    list.releaseSegments();

    assertThatThrownBy(list::getFirst).hasMessageContaining("after the release");
  }

  /** Also adds the changes to {@code expected}. One value in 100 may exceed a segment. */
  private ChangeList createRandomList(int changeCount, List<Rebase.Change> expected) {
    ChangeList list = new ChangeList(pool);
    for (int index = 0; index < changeCount; index++) {
      int maxValueBytes = random.nextInt(100) == 0 ? 2 * ChangeList.SEGMENT_BYTES : 200;
      byte[] value = new byte[random.nextInt(maxValueBytes)];
      random.nextBytes(value);
      RecordKey key = RecordKey.of("partition", "key-" + expected.size());
      expected.add(new Rebase.Change(key, random.nextInt(5) == 0 ? null : value));
      list.addChange(expected.getLast());
    }
    return list;
  }

  private void assertSameChanges(ChangeList actual, List<Rebase.Change> expected) {
    assertThat(actual.size()).isEqualTo(expected.size());
    for (int step = 0; step < 2 * expected.size(); step++) {
      int index = step < expected.size() ? step : random.nextInt(expected.size());
      assertThat(actual.get(index).key()).isEqualTo(expected.get(index).key());
      assertThat(actual.get(index).value()).isEqualTo(expected.get(index).value());
    }
  }
}
