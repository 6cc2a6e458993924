package io.oxbow.replay.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PageCheckpointsTest {
  private static final String DIRECTORY = "view";
  private static final PageCacheLimits LIMITS = new PageCacheLimits(64 << 10, 64 << 10);

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** By checkpoint number, which is the checkpoint's heap state. */
  private final List<Map<Integer, Long>> savedValues = new ArrayList<>();

  private SimulatedDisk disk = new SimulatedDisk(1);
  private SplittableRandom random = new SplittableRandom(1);
  private PageCheckpoints checkpoints;
  private Map<Integer, Long> valuesByPage;
  private int restoredNumber;

  /** The checkpoint that is known to be durable, or -1. */
  private int durableNumber = -1;

  @Test
  void powerLossAtAnyOperationLeavesAWholeCheckpoint() {
    int restoreCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      disk = new SimulatedDisk(seed);
      random = new SplittableRandom(seed);
      savedValues.clear();
      durableNumber = -1;
      for (int crash = 0; crash < 10; crash++) {
        restoreCount += restartCache() ? 1 : 0;
        assertThat(restoredNumber).as("seed %d", seed).isGreaterThanOrEqualTo(durableNumber);
        assertValues();
        disk.crashAfterOperations(1 + random.nextInt(150));
        assertThatThrownBy(this::runUntilCrash).isInstanceOf(SimulatedCrash.class);
        disk.crash();
      }
    }
    assertThat(restoreCount).isGreaterThan(50);
  }

  @Test
  void deletionReturnsTheFiles() {
    saveCheckpoint();
    valuesByPage.keySet().forEach(checkpoints.getPages()::freePage);
    assertThat(checkpoints.getPages().reclaimSpace()).isFalse();

    assertThat(checkpoints.tryDeleteCheckpoints()).isTrue();
    runTasks();
    assertThat(checkpoints.getPages().reclaimSpace()).isTrue();
    runTasks();

    assertThat(disk.listFiles(DIRECTORY)).isEmpty();
  }

  @Test
  void filesThatAwaitDeletionAreReused() {
    var _ = restartCache();
    PageCache pages = checkpoints.getPages();
    for (int round = 0; round < 3; round++) {
      valuesByPage.keySet().forEach(pages::freePage);
      valuesByPage.clear();
      reclaimAllSpace();
      allocatePages(1000);
      assertThat(disk.listFiles(DIRECTORY)).hasSize(2);
    }
    runTasks();

    assertValues();
  }

  @Test
  void longLivedPagesDoNotKeepSparseFiles() {
    var _ = restartCache();
    allocatePages(4000);
    beginCheckpoint();
    assertThat(checkpoints.writePages(10)).isTrue();
    checkpoints.commitCheckpoint();
    runTasks();
    assertThat(restartCache()).isTrue();
    assertThat(checkpoints.tryDeleteCheckpoints()).isTrue();
    runTasks();
    assertThat(disk.listFiles(DIRECTORY)).hasSize(8);

    for (int page : List.copyOf(valuesByPage.keySet())) {
      if (page % 10 != 0) {
        checkpoints.getPages().freePage(page);
        valuesByPage.remove(page);
      }
    }
    reclaimAllSpace();
    runTasks();

    assertThat(disk.listFiles(DIRECTORY)).hasSizeLessThanOrEqualTo(2);
    assertValues();
  }

  @ParameterizedTest
  @EnumSource
  void damagedManifestDiscardsTheCheckpoint(SimulatedDisk.Damage damage) {
    saveCheckpoint();
    disk.damageRandomFile(DIRECTORY + "/manifest", damage);

    assertThat(restartCache()).isFalse();
    assertThat(disk.listFiles(DIRECTORY)).isEmpty();
  }

  /** Release 0.5.0, which wrote version 3, deferred writes that a view now runs. */
  @Test
  void checkpointOfAnEarlierReleaseIsDiscarded() {
    saveCheckpoint();
    String path = DIRECTORY + "/manifest";
    disk.replaceSmallFile(path, 3, disk.readSmallFile(path, 1, Byte.MAX_VALUE));

    assertThat(restartCache()).isFalse();
    assertThat(disk.listFiles(DIRECTORY)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATION", "DELETION"})
  void incompletePageFileDiscardsTheCheckpoint(SimulatedDisk.Damage damage) {
    saveCheckpoint();
    disk.damageRandomFile(DIRECTORY + "/0", damage);

    assertThat(restartCache()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"BIT_FLIP", "BAD_SECTOR"})
  void damagedPageIsReportedWhenItIsLoaded(SimulatedDisk.Damage damage) {
    saveCheckpoint();
    disk.damageRandomFile(DIRECTORY + "/0", damage);

    assertThat(restartCache()).isTrue();
    assertThatThrownBy(this::assertValues)
        .isInstanceOf(DamagedDataException.class)
        .matches(error -> PageCheckpoints.isPageDamage(error.getMessage(), DIRECTORY));
  }

  private void saveCheckpoint() {
    var _ = restartCache();
    allocatePages(10);
    beginCheckpoint();
    assertThat(checkpoints.writePages(10)).isTrue();
    checkpoints.commitCheckpoint();
    runTasks();
  }

  private void allocatePages(int pageCount) {
    for (int count = 0; count < pageCount; count++) {
      writeValue(checkpoints.getPages().allocatePage());
    }
  }

  private void reclaimAllSpace() {
    while (checkpoints.getPages().reclaimSpace()) {}
  }

  private void runUntilCrash() {
    boolean isCommitting = false;
    while (true) {
      changeRandomPage();
      var _ = checkpoints.getPages().reclaimSpace();
      if (!tasks.isEmpty() && random.nextInt(3) == 0) {
        tasks.remove().run();
      }
      if (checkpoints.isIdle()) {
        durableNumber = isCommitting ? savedValues.size() - 1 : durableNumber;
        isCommitting = false;
        beginCheckpoint();
      } else if (random.nextInt(40) == 0 && checkpoints.tryDeleteCheckpoints()) {
        durableNumber = -1;
      } else if (checkpoints.isWritingPages() && checkpoints.writePages(random.nextInt(2))) {
        checkpoints.commitCheckpoint();
        isCommitting = true;
      }
    }
  }

  private void beginCheckpoint() {
    checkpoints.beginCheckpoint(new byte[] {(byte) savedValues.size()});
    savedValues.add(Map.copyOf(valuesByPage));
  }

  private void changeRandomPage() {
    int page = 1 + random.nextInt(12);
    if (!valuesByPage.containsKey(page)) {
      writeValue(checkpoints.getPages().allocatePage());
    } else if (random.nextInt(3) == 0) {
      assertThat(readValue(page)).isEqualTo(valuesByPage.remove(page));
      checkpoints.getPages().freePage(page);
    } else {
      writeValue(page);
    }
  }

  private void writeValue(int page) {
    valuesByPage.put(page, random.nextLong());
    NativeMemory.putLong(checkpoints.getPages().getPointerForWrite(page), valuesByPage.get(page));
  }

  private long readValue(int page) {
    return NativeMemory.getLong(checkpoints.getPages().getPointerForRead(page));
  }

  private void assertValues() {
    assertThat(checkpoints.getPages().getAllocatedBytes())
        .isEqualTo((long) valuesByPage.size() * PageCache.PAGE_BYTES);
    valuesByPage.forEach((page, value) -> assertThat(readValue(page)).isEqualTo(value));
  }

  private boolean restartCache() {
    tasks.clear();
    restoredNumber = -1;
    valuesByPage = new HashMap<>();
    checkpoints = new PageCheckpoints(disk, DIRECTORY, LIMITS, tasks::add, tasks::add, tasks::add);
    return checkpoints.restoreCheckpoint(
        input -> {
          restoredNumber = input.readByte();
          valuesByPage.putAll(savedValues.get(restoredNumber));
          return true;
        });
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
