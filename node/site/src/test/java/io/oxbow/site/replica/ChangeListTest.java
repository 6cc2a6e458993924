package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.RecordKey;
import io.oxbow.replay.Rebase;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ChangeListTest {
  @Test
  void returnsConcatenatedChangesAtAnyIndex() {
    Random random = new Random(1);
    List<Rebase.Change> expected = new ArrayList<>();
    ChangeList merged = new ChangeList();
    for (int changeCount : new int[] {3, 0, 1024, 2500, 1}) {
      ChangeList part = new ChangeList();
      for (int index = 0; index < changeCount; index++) {
        byte[] value = new byte[random.nextInt(200)];
        random.nextBytes(value);
        RecordKey key = RecordKey.of("partition", "key-" + expected.size());
        expected.add(new Rebase.Change(key, random.nextInt(5) == 0 ? null : value));
        part.addChange(expected.getLast());
      }
      merged.addChanges(part);
    }

    assertThat(merged.size()).isEqualTo(expected.size());
    for (int step = 0; step < 2 * expected.size(); step++) {
      int index = step < expected.size() ? step : random.nextInt(expected.size());
      assertThat(merged.get(index).key()).isEqualTo(expected.get(index).key());
      assertThat(merged.get(index).value()).isEqualTo(expected.get(index).value());
    }
  }
}
