package io.oxbow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scoped with textbook replay. {@code -Dreplay.seeds=N} runs more histories. */
class ScopedViewPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("replay.seeds", 64);

  @Test
  void matchesTextbookReplayOnRandomHistories(@TempDir Path directory) {
    long replayCount = 0;
    long pageLoadCount = 0;
    long restartCount = 0;
    try (Disk disk = LocalDisk.open(directory)) {
      for (long seed = 0; seed < SEED_COUNT; seed++) {
        try (RandomHistory history = new RandomHistory(seed, disk)) {
          history.runRounds(25);
          history.drainTail();
          replayCount += history.getReplayCount();
          restartCount += history.getRestartCount();
          pageLoadCount += history.getPageLoadCount();
        } catch (AssertionError | RuntimeException failure) {
          throw new AssertionError("history with seed " + seed + " failed", failure);
        }
      }
    }
    assertThat(replayCount).isGreaterThan(5_000);
    assertThat(restartCount).isGreaterThan(100);
    assertThat(pageLoadCount).isGreaterThan(1_000);
  }
}
