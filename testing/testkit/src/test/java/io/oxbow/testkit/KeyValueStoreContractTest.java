package io.oxbow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreOptions;
import io.oxbow.storage.StoreSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated store is only useful while it behaves as RocksDB does, so both run these. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class KeyValueStoreContractTest {
  @Parameter boolean simulated;
  private Disk disk;
  private KeyValueStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    disk = simulated ? new SimulatedDisk(1) : LocalDisk.open(directory);
    store = disk.openStore("state", StoreOptions.forSiteNode());
  }

  @AfterEach
  void closeStore() {
    store.close();
    disk.close();
  }

  @Test
  void appliesTheOperationsOfABatchInOrder() {
    StoreBatch batch = createBatch("a", "b", "c", "d", "e");
    batch.delete(encode("a"));
    batch.deleteRange(encode("b"), encode("e"));
    batch.put(encode("c"), new byte[300]);
    store.write(batch);
    assertThat(listKeys(store)).containsExactly("c", "e");
    assertThat(store.multiGet(List.of(encode("c"), encode("d"), encode("e"))))
        .containsExactly(new byte[300], null, encode("e"));
  }

  @Test
  void countsTheKeysOfARangeAfterReopening() {
    store.ingest(
        List.of(store.prepareRun(createBatch("a", "b", "c")), store.prepareRun(createBatch("x"))));
    store.close();
    store = disk.openStore("state", StoreOptions.forSiteNode());

    assertThat(store.estimateKeyCount(encode("a"), encode("x"))).isEqualTo(3);
  }

  @Test
  void readsLeadingValuesUntilTheyReachTheLimit() {
    StoreBatch batch = createBatch("a", "f");
    batch.put(encode("c"), new byte[0]);
    batch.put(encode("d"), new byte[100]);
    store.write(batch);
    List<byte[]> keys = List.of(encode("a"), encode("b"), encode("c"), encode("d"), encode("f"));

    assertThat(store.getLeadingValues(keys, 100))
        .containsExactly(encode("a"), null, new byte[0], new byte[100]);
  }

  @Test
  void keepsIteratorsWithinTheirBounds() {
    store.write(createBatch("a", "b", "d", "f", "g"));
    try (StoreIterator iterator = store.openIterator(encode("b"), encode("f"))) {
      assertThat(iterator.seek(encode("a"))).isTrue();
      assertThat(iterator.getKey()).isEqualTo(encode("b"));
      assertThat(iterator.movePrevious()).isFalse();
      assertThat(iterator.seekForPrev(encode("f"))).isTrue();
      assertThat(iterator.getValue()).isEqualTo(encode("d"));
      assertThat(iterator.moveNext()).isFalse();
      assertThat(iterator.seekForPrev(encode("a"))).isFalse();
      assertThat(iterator.seek(encode("f"))).isFalse();
      assertThatThrownBy(iterator::getKey).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void hidesLaterWritesAndIngestionsFromASnapshot() {
    store.write(createBatch("a"));
    StoreSnapshot snapshot = store.openSnapshot();
    store.write(createBatch("b"));
    StoreBatch deleting = new StoreBatch();
    deleting.delete(encode("a"));
    deleting.put(encode("x"), encode("x"));
    store.ingest(List.of(store.prepareRun(deleting), store.prepareRun(createBatch("c", "y"))));
    assertThat(listKeys(snapshot)).containsExactly("a");
    assertThat(listKeys(store)).containsExactly("b", "c", "x", "y");
    snapshot.close();
    assertThatThrownBy(() -> snapshot.get(encode("a"))).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void refusesAnUnsortedRun() {
    assertThatThrownBy(() -> store.prepareRun(createBatch("b", "a")))
        .isInstanceOf(RuntimeException.class);
  }

  @Test
  void throwsOnUseAfterClose() {
    StoreSnapshot snapshot = store.openSnapshot();
    store.close();
    assertThatThrownBy(() -> store.get(encode("a"))).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> snapshot.get(encode("a"))).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void installsACopiedCheckpoint() {
    store.write(createBatch("a"));
    for (String name : store.createCheckpoint("checkpoints/1")) {
      try (DiskFile source = disk.openFile("checkpoints/1/" + name);
          DiskFile target = disk.openFile("received/1/" + name)) {
        target.write(0, source.read(0, (int) source.getSizeBytes()));
        target.sync();
      }
    }
    store.write(createBatch("b"));
    store.flush();
    store.close();
    disk.installCheckpoint("received/1", "state");
    store = disk.openStore("state", StoreOptions.forCommitNode(32 << 20, 4));
    assertThat(listKeys(store)).containsExactly("a");
    assertThat(store.getSizeBytes()).isPositive();
    assertThat(store.getCompactionDebtBytes()).isZero();
    assertThat(disk.exists("received/1")).isFalse();
  }

  static StoreBatch createBatch(String... keys) {
    StoreBatch batch = new StoreBatch();
    for (String key : keys) {
      batch.put(encode(key), encode(key));
    }
    return batch;
  }

  static List<String> listKeys(KeyValueReader reader) {
    List<String> keys = new ArrayList<>();
    try (StoreIterator iterator = reader.openIterator(encode("a"), encode("z"))) {
      for (boolean found = iterator.seek(encode("a")); found; found = iterator.moveNext()) {
        keys.add(new String(iterator.getKey(), UTF_8));
      }
    }
    return keys;
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
