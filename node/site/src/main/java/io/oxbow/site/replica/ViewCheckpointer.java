package io.oxbow.site.replica;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replay.ScopedView;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.PageCheckpoints;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.log.TentativeLog;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints the view of a long tail, so that a restart executes only the writes that followed.
 * Owned by the main loop.
 *
 * <p>A checkpoint is valid only on the committed prefix that it was taken on. It is therefore taken
 * only while no commits arrive, which is when a tail grows, and deleted when they arrive again.
 * Their arrival shows in the commit log: in a drain, the published prefix may not move for seconds.
 */
public final class ViewCheckpointer {
  public static final String DIRECTORY = "view";

  private static final Logger LOG = LoggerFactory.getLogger(ViewCheckpointer.class);

  private static final long POLL_MILLIS = 500;

  /** The polls from a commit, or from the end of a checkpoint, to the next checkpoint. */
  private static final int MIN_IDLE_POLLS = 3;

  /** A checkpoint rewrites the hash indexes, so the interval grows with the tail. */
  private static final int TAIL_LENGTH_PER_INTERVAL = 16;

  /** A step takes about 0.2 ms, and the delay limits the writes to 256 MiB a second. */
  private static final int PAGES_PER_STEP = 16;

  private static final long STEP_DELAY_MILLIS = 1;

  private final EventLoop mainLoop;
  private final PageCheckpoints checkpoints;
  private final Replica replica;
  private final TentativeLog tail;
  private final ScopedView view;
  private final long minIntervalWrites;
  private final Metrics.Counter checkpointCounter;

  /** The commit log's position at the last poll. */
  private Position loggedPosition;

  private int idlePollCount;

  /** The entries of the last checkpoint that began, or null if there is none. */
  private @Nullable VersionVector savedVector;

  private boolean isObsolete;

  /** Restores {@code replica}, which must be new, if the disk has a checkpoint that suits it. */
  public ViewCheckpointer(
      Environment environment,
      PageCheckpoints checkpoints,
      Replica replica,
      ScopedView view,
      long minIntervalWrites) {
    this.mainLoop = environment.getMainLoop();
    this.checkpoints = checkpoints;
    this.replica = replica;
    this.tail = replica.getTail();
    this.view = view;
    this.minIntervalWrites = minIntervalWrites;
    Metrics metrics = environment.getMetrics();
    checkpointCounter =
        metrics.getCounter("site_view_checkpoints", "Checkpoints of the tentative view");
    Metrics.Counter restoredWrites =
        metrics.getCounter("site_restored_writes", "Writes that a start took from a checkpoint");
    loggedPosition = replica.getCommitLog().getPosition();
    if (checkpoints.restoreCheckpoint(this::tryLoadState)) {
      replica.watchUnpublishedEntries();
      restoredWrites.add(view.getWriteCount());
      LOG.info(
          "restored {} of {} tentative writes from the view's checkpoint",
          view.getWriteCount(),
          tail.getWriteCount());
    }
  }

  public void start() {
    mainLoop.schedule(POLL_MILLIS, this::pollReplica);
  }

  private void pollReplica() {
    Position previous = loggedPosition;
    loggedPosition = replica.getCommitLog().getPosition();
    boolean hasAdvanced = !loggedPosition.equals(previous) || hasUnpublishedCommits();
    idlePollCount = hasAdvanced || !checkpoints.isIdle() ? 0 : idlePollCount + 1;
    isObsolete |= hasAdvanced && savedVector != null;
    if (isObsolete && checkpoints.tryDeleteCheckpoints()) {
      isObsolete = false;
      savedVector = null;
    }
    if (idlePollCount >= MIN_IDLE_POLLS && isCheckpointDue() && replica.canTransferState()) {
      beginCheckpoint();
    }
    start();
  }

  private boolean hasUnpublishedCommits() {
    Position published = replica.getPrefix().getPosition();
    return published.getCsn() != loggedPosition.getCsn()
        || !CommittedPrefix.isSameLineage(published, loggedPosition);
  }

  private byte[] encodePublishedPosition() {
    return replica.getPrefix().getPosition().toByteArray();
  }

  private boolean isCheckpointDue() {
    long unsavedCount =
        countWritesThrough(replica.getPublishedVector())
            - (savedVector == null ? 0 : countWritesThrough(savedVector));
    return unsavedCount
        >= Math.max(minIntervalWrites, tail.getWriteCount() / TAIL_LENGTH_PER_INTERVAL);
  }

  private void beginCheckpoint() {
    VersionVector vector = replica.getPublishedVector();
    savedVector = vector;
    ByteWriter output = new ByteWriter(1 << 16);
    output.writeBytes(encodePublishedPosition());
    Vectors.writeVector(output, vector);
    output.writeVarint(countWritesThrough(vector));
    transferState(Archive.createForSaving(output), vector);
    checkpoints.beginCheckpoint(output.toByteArray());
    writePages(vector);
  }

  private void writePages(VersionVector vector) {
    if (!checkpoints.isWritingPages()) {
      return;
    }
    // A checkpoint that is ahead of the durable log would replace one that a restart can use.
    if (checkpoints.writePages(PAGES_PER_STEP) && tail.getDurableVector().dominates(vector)) {
      checkpoints.commitCheckpoint();
      checkpointCounter.increment();
    } else {
      mainLoop.schedule(STEP_DELAY_MILLIS, () -> writePages(vector));
    }
  }

  private boolean tryLoadState(ByteReader input) {
    byte[] savedPosition = input.readBytes();
    VersionVector vector = Vectors.readVector(input);
    if (!Arrays.equals(savedPosition, encodePublishedPosition())
        || !tail.getReceivedVector().dominates(vector)
        || input.readVarint() != countWritesThrough(vector)) {
      return false;
    }
    transferState(Archive.createForLoading(input), vector);
    savedVector = vector;
    return true;
  }

  private void transferState(Archive archive, VersionVector publishedVector) {
    replica.transferState(archive, publishedVector);
    view.transferState(archive);
  }

  private long countWritesThrough(VersionVector vector) {
    return tail.getWriteCount() - tail.countWritesAfter(vector);
  }
}
