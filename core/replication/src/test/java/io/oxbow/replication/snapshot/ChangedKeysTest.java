package io.oxbow.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangedKeysTest {
  @Test
  void fewKeysAreListed() {
    List<RecordKey> keys = createKeys("reservation/", 100);

    assertThat(collectKeys(keys).getListedKeys()).isEqualTo(keys);
  }

  @Test
  void manyKeysAreAllKeptAndExcludeMostOthers() {
    List<RecordKey> manyKeys = createKeys("reservation/", 500_000);
    List<RecordKey> fewKeys = createKeys("stock/", 100);
    ChangedKeys changedKeys = collectKeys(manyKeys);
    assertThat(changedKeys.getListedKeys()).isNull();

    changedKeys.addKeys(collectKeys(fewKeys));

    assertThat(manyKeys).allMatch(changedKeys::mayContainKey);
    assertThat(fewKeys).allMatch(changedKeys::mayContainKey);
    assertThat(createKeys("pallet/", 100_000).stream().filter(changedKeys::mayContainKey).count())
        .isLessThan(7_000);
  }

  private static List<RecordKey> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(id -> RecordKey.of("global", prefix + id)).toList();
  }

  private static ChangedKeys collectKeys(List<RecordKey> keys) {
    ChangedKeys changedKeys = new ChangedKeys();
    keys.forEach(changedKeys::addKey);
    return changedKeys;
  }
}
