package io.oxbow.commit.archive;

import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SharedDirectories;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the write log to the archive. The leader appends, and every member reads how far the
 * archive reaches, so a new leader continues it. Two leaders only write some CSNs twice. No commit
 * waits for the archive: while it fails or hangs, its lag grows.
 *
 * <p>Owned by the main loop. One step at a time runs on a loop of its own.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final long INTERVAL_MILLIS = 1000;
  private static final long STOP_INTERVAL_MILLIS = 50;
  private static final int MAX_STEP_BYTES = 8 << 20;

  /** In the member's directory, once it has seen an archive. An empty one is then suspect. */
  private static final String SEEN_FILE = "has-archive";

  /** Beyond this many unarchived samples, the lag is measured more coarsely. */
  private static final int MAX_SAMPLE_COUNT = 4096;

  private record Sample(long csn, long timeMillis) {}

  private final Clock clock;
  private final EventLoop loop;
  private final EventLoop archiveLoop;
  private final Path directory;
  private final Disk disk;
  private final String nodeName;
  private final CommitState state;
  private final ReplicatedLog log;
  private final BooleanSupplier isLeader;
  private final Metrics.Counter gapCount;
  private final Queue<Sample> unarchivedSamples = new ArrayDeque<>();
  private boolean isStepRunning;
  private boolean isStopping;
  private volatile long archivedCsn;

  /** Owned by the archive loop, like {@link #lastError}. */
  private final Map<ArchivedHistory, ArchiveWriter> writers = new HashMap<>();

  private String lastError = "";
  private boolean hasSeenArchive;

  private Archiver(
      Environment environment,
      Disk disk,
      String nodeName,
      CommitState state,
      ReplicatedLog log,
      BooleanSupplier isLeader) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.archiveLoop = environment.createLoop("commit-archive");
    this.directory = Path.of(state.getWriteLogSettings().archiveDirectory());
    this.disk = disk;
    this.nodeName = nodeName;
    hasSeenArchive = disk.exists(SEEN_FILE);
    this.state = state;
    this.log = log;
    this.isLeader = isLeader;
    Metrics metrics = environment.getMetrics();
    gapCount =
        metrics.getCounter(
            "commit_archive_gaps",
            "Ranges of the write log that expired before they were archived");
    metrics.registerGauge(
        "commit_archived_csn", "The CSN through which the archive is durable", () -> archivedCsn);
    metrics.registerGauge(
        "commit_archive_lag_seconds",
        "The age of the oldest commit that the archive lacks",
        this::getLagSeconds);
  }

  /**
   * Starts archiving, or returns null if the settings name no directory. {@code isLeader} is called
   * on the main loop.
   */
  public static @Nullable Archiver start(
      Environment environment,
      Disk disk,
      String nodeName,
      CommitState state,
      ReplicatedLog log,
      BooleanSupplier isLeader) {
    if (state.getWriteLogSettings().archiveDirectory().isEmpty()) {
      return null;
    }
    Archiver archiver = new Archiver(environment, disk, nodeName, state, log, isLeader);
    environment.getMainLoop().execute(archiver::onTimer);
    return archiver;
  }

  /** Returns the CSN through which the archive is durable. Any thread may call this. */
  public long getArchivedCsn() {
    return archivedCsn;
  }

  /**
   * Runs {@code onArchived} once the archive has every commit that this member has applied. From
   * now on it appends even as a follower, since the leader may stop first. Any thread may call
   * this.
   */
  public void archiveAppliedCommits(Runnable onArchived) {
    loop.execute(
        () -> {
          isStopping = true;
          waitUntilArchived(state.getApplied().csn(), onArchived);
        });
  }

  private void waitUntilArchived(long csn, Runnable onArchived) {
    if (archivedCsn >= csn) {
      onArchived.run();
    } else {
      startStep();
      loop.schedule(STOP_INTERVAL_MILLIS, () -> waitUntilArchived(csn, onArchived));
    }
  }

  private double getLagSeconds() {
    dropArchivedSamples();
    Sample oldest = unarchivedSamples.peek();
    return oldest == null ? 0 : (clock.getMonotonicMillis() - oldest.timeMillis()) / 1000.0;
  }

  private void dropArchivedSamples() {
    while (!unarchivedSamples.isEmpty() && unarchivedSamples.peek().csn() <= archivedCsn) {
      unarchivedSamples.remove();
    }
  }

  private void onTimer() {
    loop.schedule(INTERVAL_MILLIS, this::onTimer);
    dropArchivedSamples();
    if (unarchivedSamples.size() < MAX_SAMPLE_COUNT) {
      unarchivedSamples.add(new Sample(state.getApplied().csn(), clock.getMonotonicMillis()));
    }
    startStep();
  }

  private void startStep() {
    Restores restores = state.getApplied().catalog().getRestores();
    long historyId = restores.getHistoryId(log.getStatus().historyId());
    if (isStepRunning || historyId == 0) {
      return;
    }
    isStepRunning = true;
    boolean maySkipGap = isLeader.getAsBoolean();
    boolean mayAppend = maySkipGap || isStopping;
    RestoreRecord restore = restores.findLatest();
    ArchivedHistory history =
        new ArchivedHistory(restore == null ? 0 : restore.generation(), historyId);
    long forkCsn = restore == null ? 0 : restore.forkCsn();
    archiveLoop.execute(
        () -> {
          boolean hasMore = runStep(history, forkCsn, mayAppend, maySkipGap);
          loop.execute(
              () -> {
                isStepRunning = false;
                if (hasMore) {
                  startStep();
                }
              });
        });
  }

  /** Returns whether the log has more to append. A fault of the member's own disk is not caught. */
  private boolean runStep(
      ArchivedHistory history, long forkCsn, boolean mayAppend, boolean maySkipGap) {
    if (!tryArchiveAccess(() -> refreshArchivedCsn(history))) {
      return false;
    }
    if (archivedCsn > 0 && !hasSeenArchive) {
      disk.openFile(SEEN_FILE).close();
      disk.syncDirectory("");
      hasSeenArchive = true;
    }
    if (!mayAppend) {
      return false;
    }
    List<WriteLog.EncodedRecord> records = readRecords(archivedCsn);
    // The leader would continue after a follower's gap, although its own log may cover that.
    if (!maySkipGap && !records.isEmpty() && records.getFirst().getFromCsn() > archivedCsn) {
      return false;
    }
    boolean isWritten =
        records.isEmpty() || tryArchiveAccess(() -> appendRecords(history, records, forkCsn));
    if (isWritten) {
      lastError = "";
    }
    return isWritten
        && records.stream().mapToLong(record -> record.bytes().length).sum() >= MAX_STEP_BYTES;
  }

  private void refreshArchivedCsn(ArchivedHistory history) {
    // Creating it would hide a missing mount.
    if (!Files.isDirectory(directory)) {
      throw new UnusableDirectoryException("write_log.archive_directory is not a directory");
    }
    try (Disk archive = LocalDisk.openReadOnly(directory)) {
      if (hasSeenArchive && ArchivedHistory.listHistories(archive, history.historyId()).isEmpty()) {
        SharedDirectories.checkEmptyIsAccepted("write_log.archive_directory", directory);
      }
      long endCsn = history.readEnd(archive).csn();
      archivedCsn =
          endCsn > 0
              ? endCsn
              : history.findFirstCsn(archive, state.getApplied().catalog().getRestores());
    }
  }

  private List<WriteLog.EncodedRecord> readRecords(long afterCsn) {
    List<WriteLog.EncodedRecord> records = new ArrayList<>();
    for (long csn = afterCsn, sizeBytes = 0; sizeBytes < MAX_STEP_BYTES; ) {
      long cursor = csn;
      WriteLog.EncodedRecord record =
          state.<WriteLog.@Nullable EncodedRecord>useStore(
              _ -> state.getWriteLog().readRecordAfter(cursor));
      if (record == null || (!records.isEmpty() && record.getFromCsn() > csn)) {
        break;
      }
      records.add(record);
      csn = record.toCsn();
      sizeBytes += record.bytes().length;
    }
    return records;
  }

  private void appendRecords(
      ArchivedHistory history, List<WriteLog.EncodedRecord> records, long forkCsn) {
    long afterCsn = Math.max(archivedCsn, records.getFirst().getFromCsn());
    writers
        .computeIfAbsent(
            history,
            _ -> new ArchiveWriter(directory.resolve(history.getDirectory()).resolve(nodeName)))
        .appendRecords(afterCsn, records, forkCsn);
    if (afterCsn > archivedCsn) {
      gapCount.increment();
      LOG.warn(
          "the archive lacks CSNs ({}, {}], which the write log does not hold; take a new backup",
          archivedCsn,
          afterCsn);
    }
    archivedCsn = records.getLast().toCsn();
  }

  private boolean tryArchiveAccess(Runnable access) {
    try {
      access.run();
      return true;
    } catch (UncheckedIOException | UnusableDirectoryException | DamagedDataException e) {
      if (!e.toString().equals(lastError)) {
        lastError = e.toString();
        LOG.warn("cannot use the archive in {}: {}", directory, lastError);
      }
      return false;
    }
  }
}
