package io.oxbow.testkit;

import static io.oxbow.testkit.KeyValueStoreContractTest.createBatch;
import static io.oxbow.testkit.KeyValueStoreContractTest.listKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.storage.DiskFile;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreOptions;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private static final int SEED_COUNT = 300;

  @Test
  void dropsTearsOrKeepsUnsyncedWritesAndNames() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      DiskFile file = disk.openFile("file");
      file.write(0, new byte[] {1, 1});
      file.sync();
      file.write(0, new byte[] {2, 2});
      disk.crash();
      outcomes.add(
          disk.exists("file") ? Arrays.toString(disk.openFile("file").read(0, 2)) : "absent");
    }
    assertThat(outcomes).containsExactly("[1, 1]", "[1, 2]", "[2, 1]", "[2, 2]", "absent");
  }

  @Test
  void keepsAPrefixOfAStoresBatches() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      KeyValueStore store = openStore(disk);
      store.write(createBatch("a"));
      store.flush();
      store.write(createBatch("b", "c"));
      store.write(createBatch("d"));
      disk.crash();
      outcomes.add(String.join("", listKeys(openStore(disk))));
    }
    assertThat(outcomes).containsExactly("a", "abc", "abcd");
  }

  @Test
  void replacesASmallFileAtomically() {
    Set<Byte> outcomes = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      disk.replaceSmallFile("raft/term", 1, new byte[] {1});
      boolean finished =
          runWithCrash(
              disk, 1 + seed % 7, () -> disk.replaceSmallFile("raft/term", 1, new byte[] {2}));
      byte content = disk.readSmallFile("raft/term", 1)[0];
      assertThat(content == 2 || !finished).isTrue();
      outcomes.add(content);
    }
    assertThat(outcomes).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void installsACheckpointAtomically() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      try (KeyValueStore store = openStore(disk)) {
        store.write(createBatch("a"));
        store.createCheckpoint("checkpoint");
        store.write(createBatch("b"));
        store.flush();
      }
      boolean finished =
          runWithCrash(disk, 1 + seed % 12, () -> disk.installCheckpoint("checkpoint", "state"));
      String keys = String.join("", listKeys(openStore(disk)));
      assertThat(keys.equals("a") || !finished).isTrue();
      outcomes.add(keys);
    }
    assertThat(outcomes).containsExactly("a", "ab");
  }

  @Test
  void restoresAnOldCopyAndWipes() {
    SimulatedDisk disk = new SimulatedDisk(1);
    disk.replaceSmallFile("file", 1, new byte[] {1});
    SimulatedDisk old = disk.copy();
    disk.replaceSmallFile("file", 1, new byte[] {2});
    disk.restoreFrom(old);
    assertThat(disk.readSmallFile("file", 1)).containsExactly(1);
    disk.wipe();
    assertThat(disk.listFiles("")).isEmpty();
  }

  /** Returns whether {@code action} finished before the crash. */
  private static boolean runWithCrash(SimulatedDisk disk, int operationCount, Runnable action) {
    disk.crashAfterOperations(operationCount);
    try {
      action.run();
      return true;
    } catch (SimulatedCrash e) {
      return false;
    } finally {
      disk.clearFaults();
      disk.crash();
    }
  }

  private static KeyValueStore openStore(SimulatedDisk disk) {
    return disk.openStore("state", StoreOptions.forSiteNode());
  }
}
