package io.oxbow.commit.execution.flush;

import io.oxbow.commit.execution.flush.IncrementalCheckpoint.Descriptor;
import io.oxbow.commit.execution.flush.IncrementalCheckpoint.Step;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs one {@link IncrementalCheckpoint}. Each step passes through the cache and the flusher,
 * like a command whose effects are known, and ends at an index of the Raft log. So a crash leaves a
 * committed prefix, from which the installation continues, and the member's own logs get no gap.
 * Owned by the executor loop; a worker reads one step ahead.
 */
public final class ChangeImporter {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeImporter.class);
  private static final long BACKPRESSURE_MILLIS = 10;

  /** The pipeline's part. Called on the executor loop. */
  public interface Target {
    boolean isStorageLagging();

    void applyStep(Step step);

    /** Ends the installation at {@code index}. The entries since the last step used no CSN. */
    void finishImport(long index);
  }

  private final Disk disk;
  private final String directory;
  private final CommitState state;
  private final EventLoop loop;
  private final Executor workers;
  private final Metrics metrics;
  private final Target target;

  /** Owned by the one read that is running. */
  private @Nullable IncrementalCheckpoint checkpoint;

  public ChangeImporter(
      Disk disk,
      String directory,
      CommitState state,
      EventLoop loop,
      Executor workers,
      Metrics metrics,
      Target target) {
    this.disk = disk;
    this.directory = directory;
    this.state = state;
    this.loop = loop;
    this.workers = workers;
    this.metrics = metrics;
    this.target = target;
  }

  public void start() {
    startRead(state.getApplied().csn());
  }

  /** Damage only ends the installation early: the state is intact, and the member asks again. */
  private void startRead(long afterCsn) {
    workers.execute(
        () -> {
          try {
            readStep(afterCsn);
          } catch (DamagedDataException e) {
            LOG.error("an incremental checkpoint is damaged: {}", e.getMessage());
            endImport(0);
          }
        });
  }

  private void readStep(long afterCsn) {
    Descriptor descriptor = IncrementalCheckpoint.readDescriptor(disk, directory);
    if (descriptor == null || afterCsn < descriptor.afterCsn()) {
      LOG.warn("the state has fallen behind an incremental checkpoint, to CSN {}", afterCsn);
      endImport(0);
    } else if (afterCsn >= descriptor.csn()) {
      endImport(descriptor.index());
    } else {
      if (checkpoint == null) {
        checkpoint =
            new IncrementalCheckpoint(
                disk, directory, descriptor, state.getWriteLogSettings(), metrics);
        // A full disk would stop every start. The next fetch takes the rest, or a full copy.
        if (disk.getFreeBytes() < checkpoint.getSizeBytes()) {
          LOG.warn(
              "the disk has no room to install an incremental checkpoint after CSN {}", afterCsn);
          endImport(0);
          return;
        }
      }
      Step step = checkpoint.readStep(afterCsn);
      loop.execute(() -> applyStep(step));
    }
  }

  private void applyStep(Step step) {
    if (target.isStorageLagging()) {
      loop.schedule(BACKPRESSURE_MILLIS, () -> applyStep(step));
      return;
    }
    startRead(step.toCsn());
    target.applyStep(step);
    metrics
        .getCounter("commit_imported_generations", "Steps of incremental checkpoints installed")
        .increment();
  }

  private void endImport(long index) {
    if (checkpoint != null) {
      checkpoint.close();
    }
    loop.execute(
        () -> {
          AppliedState applied = state.getApplied();
          target.finishImport(Math.max(index, applied.index()));
        });
  }
}
