package io.oxbow.fleet.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.Backups;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.freight.FreightPack;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OfflineLoaderTest {
  private static final LoadCatalog CATALOG = new LoadCatalog();
  private static final RecordKey PALLET = RecordKey.of("a", "pallet/1");

  @TempDir private Path directory;

  @BeforeAll
  static void registerFreight() {
    FreightPack.getRegistrationArgs()
        .forEach(arguments -> CATALOG.commitCall("freight", "register_procedure", arguments));
  }

  @Test
  void laterRunKeepsOnlyCompletePartitionsWithTheSameInput() throws Exception {
    try (OfflineLoader loader =
        openLoader(CATALOG, Map.of("a", "1", "b", "1", "c", "1", "d", "1"))) {
      loadPallet(loader, "a");
      for (String partition : new String[] {"b", "c", "d"}) {
        assertThat(loadPallet(loader, partition).finishPartition()).isOne();
      }
      assertThat(loader.readStored(SplitRecords.getBodyKey(PALLET))).isNotNull();
    }

    try (OfflineLoader loader = openLoader(CATALOG, Map.of("a", "1", "b", "2", "c", "1"))) {
      for (String partition : new String[] {"a", "b", "d"}) {
        RecordKey key = RecordKey.of(partition, "pallet/1");
        assertThat(loader.findLoadedCount(partition)).isEmpty();
        assertThat(loader.readStored(key)).isNull();
        assertThat(loader.readStored(SplitRecords.getBodyKey(key))).isNull();
      }
      assertThat(loader.findLoadedCount("c")).hasValue(1);
      assertThat(loader.readStored(RecordKey.of("c", "pallet/1"))).isNotNull();
    }

    try (OfflineLoader loader = openLoader(CATALOG, Map.of("b", "1", "c", "1"))) {
      assertThat(loader.findLoadedCount("b")).as("deleted, although its input is back").isEmpty();
    }
    try (OfflineLoader loader = openLoader(new LoadCatalog(), Map.of("c", "1"))) {
      assertThat(loader.findLoadedCount("c")).as("loaded under other rules").isEmpty();
      assertThat(loader.readStored(RecordKey.of("c", "pallet/1"))).isNull();
    }
  }

  @Test
  void rulesSeeTheRecordsThatLeftTheBuffer() throws Exception {
    try (OfflineLoader loader = openLoader(CATALOG, Map.of("a", "1"))) {
      PartitionLoader partition = loadPallet(loader, "a");

      partition.addRecord("pallet/1", Values.fromJava(Map.of("location", "other")));

      assertThatThrownBy(partition::flushChunk)
          .isInstanceOfSatisfying(
              PartitionLoader.RejectedException.class,
              error -> assertThat(error.getKey()).isEqualTo("pallet/1"))
          .hasMessageContaining("exists");
    }
  }

  /** The progress of loads with these names has an odd and an even number of varints. */
  @ParameterizedTest
  @ValueSource(strings = {"global", "leeds"})
  void backupHasTheMetadataOfAMember(String partition) throws Exception {
    try (OfflineLoader loader = openLoader(CATALOG, Map.of(partition, "1"))) {
      assertThat(loadPallet(loader, partition).finishPartition()).isOne();
      loader.finishBackup();
    }

    try (LocalDisk disk = LocalDisk.open(directory.resolve("member"))) {
      var _ = Backups.installLinkedBackup(directory.resolve("backup"), disk);
      assertThat(StoredPosition.read(disk).index()).isZero();
    }
  }

  private OfflineLoader openLoader(LoadCatalog catalog, Map<String, String> inputIds) {
    return new OfflineLoader(directory.resolve("backup"), catalog, catalog.getCatalog(), inputIds);
  }

  /** The buffer is so small that the record is stored at once. */
  private static PartitionLoader loadPallet(OfflineLoader loader, String name) {
    PartitionLoader partition = new PartitionLoader(loader, name, 0, 1);
    partition.addRecord(
        "pallet/1", Values.fromJava(Map.of("location", "yard", "notes", "x".repeat(600))));
    partition.flushChunk();
    return partition;
  }
}
