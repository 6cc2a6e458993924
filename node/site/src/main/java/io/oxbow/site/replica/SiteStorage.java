package io.oxbow.site.replica;

import io.oxbow.engine.Histories;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.AbandonedEntries;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.HistoryRelease;
import io.oxbow.site.log.KnownRestoresFile;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.log.LogTruncator;
import io.oxbow.site.log.RetainedCopy;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.log.TailStart;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A site node's files, and the upkeep that bounds their size. Owned by the main loop. */
public final class SiteStorage implements AutoCloseable {
  public static final String STORE_NAME = "state";

  private static final String DISCARDED_VECTOR_FILE = "/discarded-vector";
  private static final int DISCARDED_VECTOR_FORMAT_VERSION = 1;
  private static final long MAX_SEGMENT_BYTES = 8 << 20;
  private static final long MIN_SEGMENT_BYTES = 4 << 10;
  private static final int SWEEP_KEYS_PER_CALL = 2000;

  /** A burst of deletions is swept in this many tasks a second, between those that apply frames. */
  private static final int MAX_SWEEP_STEPS = 10;

  private final Disk disk;
  private final SiteSettings settings;
  private final PeerRetention retention;
  private final CommittedStore store;
  private final SegmentLog tailSegments;
  private final SegmentLog commitSegments;
  private final RetainedWrites retainedWrites;
  private final KnownRestoresFile knownRestores;
  private final AtomicBoolean maintaining = new AtomicBoolean();
  private volatile AbandonedEntries abandonedEntries;
  private volatile long freeBytes;
  private VersionVector discardedVector;
  private long maintenanceCount;

  public SiteStorage(Disk disk, SiteSettings settings) {
    this.disk = disk;
    this.settings = settings;
    retention = new PeerRetention(disk, settings);
    SegmentLogOptions options =
        SegmentLogOptions.withSegmentBytes(
            Math.clamp(settings.logRetentionBytes() / 4, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
    // A repair deletes the files in this process, so a failure must leave none of them open.
    ArrayDeque<Runnable> closers = new ArrayDeque<>();
    try {
      KeyValueStore keyValueStore = disk.openStore(STORE_NAME, StoreOptions.forSiteNode());
      closers.push(keyValueStore::close);
      store = new CommittedStore(keyValueStore);
      SnapshotReceiver.recoverInstallation(disk, store);
      if (TailStart.hasLostSegment(disk)) {
        throw new DamagedDataException(
            "the oldest segment of " + LogDirectories.TAIL_DIRECTORY + " is missing");
      }
      tailSegments = SegmentLog.open(disk, LogDirectories.TAIL_DIRECTORY, options);
      closers.push(tailSegments::close);
      TailStart.recordPosition(disk, tailSegments.getStartPosition());
      discardedVector = readDiscardedVector(disk, LogDirectories.TAIL_DIRECTORY);
      commitSegments = SegmentLog.open(disk, LogDirectories.COMMIT_LOG_DIRECTORY, options);
    } catch (DamagedDataException e) {
      closers.forEach(Runnable::run);
      throw e;
    }
    retainedWrites = new RetainedWrites(disk);
    abandonedEntries = AbandonedEntries.load(disk, discardedVector);
    knownRestores = new KnownRestoresFile(disk);
    freeBytes = disk.getFreeBytes();
  }

  public RetainedWrites getRetainedWrites() {
    return retainedWrites;
  }

  /** Returns the entries that an admin gave up. Any thread may call it; it blocks on the disk. */
  public AbandonedEntries readAbandonedEntries() {
    AbandonedEntries stored = abandonedEntries;
    if (stored.isFinal()) {
      return stored;
    }
    try (CommittedPrefix prefix = CommittedPrefix.load(store.openView())) {
      return stored.excludeKeptEntries(prefix.getSetReader(), prefix.getCatalog().getRestores());
    }
  }

  /** Any thread may call it; it blocks on the disk. */
  public KnownRestores readKnownRestores() {
    StateView view = store.openView();
    if (Histories.getGeneration(view.getPosition().getCsn()) == 0) {
      view.close();
      return knownRestores.getRestores();
    }
    try (CommittedPrefix prefix = CommittedPrefix.load(view)) {
      return knownRestores
          .getRestores()
          .mergeRestores(
              KnownRestores.readState(prefix.getSetReader(), prefix.getCatalog().getRestores()));
    }
  }

  /** Any thread may call it; it blocks on the disk. */
  public void addKnownRestores(KnownRestores added) {
    knownRestores.addRestores(added);
  }

  /** Durably adds the entries that a peer knows to be given up. */
  public void addAbandonedEntries(AbandonedEntries added) {
    AbandonedEntries merged = abandonedEntries.mergeEntries(added);
    if (!Arrays.equals(merged.encode(), abandonedEntries.encode())) {
      storeAbandonedEntries(merged);
    }
  }

  private void storeAbandonedEntries(AbandonedEntries entries) {
    entries.write(disk);
    abandonedEntries = entries;
  }

  public CommittedStore getStore() {
    return store;
  }

  public SegmentLog getTailSegments() {
    return tailSegments;
  }

  public SegmentLog getCommitSegments() {
    return commitSegments;
  }

  /** Reads what {@link #discardEntries} stored beside the tentative log in {@code directory}. */
  public static VersionVector readDiscardedVector(Disk disk, String directory) {
    byte[] stored =
        disk.readSmallFile(directory + DISCARDED_VECTOR_FILE, DISCARDED_VECTOR_FORMAT_VERSION);
    return stored == null ? VersionVector.EMPTY : Vectors.readVector(new ByteReader(stored));
  }

  /** Returns the vector of the entries that committed in a history which this node has left. */
  public VersionVector getDiscardedVector() {
    return discardedVector;
  }

  /**
   * Durably marks the entries of {@code committed} as no longer tentative. Call it before a
   * snapshot of another history is installed: that lowers the committed vector, and a restart would
   * upload the committed entries that the tentative log has not truncated yet.
   */
  public void discardEntries(VersionVector committed) {
    if (store.getPosition().getHistoryId() == 0) {
      return;
    }
    addKnownRestores(readKnownRestores());
    HistoryRelease release = HistoryRelease.read(disk);
    if (!release.followsReport()) {
      // A peer may have given up entries that are tentative here. In the live segment, every later
      // recovery would take them for commits whose verdicts have expired.
      tailSegments.sealRecords();
    }
    // The history's recovered writes are not in its committed vector.
    storeAbandonedEntries(
        readAbandonedEntries()
            .addLeftHistory(
                store.getPosition(),
                committed.merge(discardedVector).merge(RetainedCopy.read(disk).discardedVector()),
                release));
    if (!discardedVector.dominates(committed)) {
      discardedVector = discardedVector.merge(committed);
      ByteWriter output = new ByteWriter(64);
      Vectors.writeVector(output, discardedVector);
      disk.replaceSmallFile(
          LogDirectories.TAIL_DIRECTORY + DISCARDED_VECTOR_FILE,
          DISCARDED_VECTOR_FORMAT_VERSION,
          output.toByteArray());
    }
  }

  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns how many tasks {@link #maintain} has given to the store's loop. */
  long getMaintenanceCount() {
    return maintenanceCount;
  }

  boolean isMaintenanceRunning() {
    return maintaining.get();
  }

  /**
   * Truncates the logs and sweeps tombstones, on {@code storeLoop}. Call it once a second.
   *
   * @param peerCsns for each other node of the site, its durable CSN or {@link
   *     PeerRetention#UNKNOWN_CSN}
   */
  public void maintain(
      Replica replica, List<Long> peerCsns, boolean receivingSnapshot, EventLoop storeLoop) {
    retention.advanceTime(1000, replica.getCommitLog().getStartCsn(), storeLoop);
    if (!maintaining.compareAndSet(false, true)) {
      return;
    }
    maintenanceCount++;
    CommitLog commitLog = replica.getCommitLog();
    long expiredCsn =
        Math.min(replica.getCsn(), retention.findExpiredCsn(commitLog, peerCsns, freeBytes));
    // The frames are the store's write-ahead log, so they stay until the store has flushed them.
    long durableCsn = store.getDurablePosition().getCsn();
    boolean flushNeeded = expiredCsn > durableCsn && !receivingSnapshot;
    long logStartCsn = commitLog.getStartCsn();
    long maxSweptVersion = receivingSnapshot ? 0 : retention.findSweepCsn(logStartCsn, peerCsns);
    LogTruncator truncator =
        new LogTruncator(
            disk,
            storeLoop,
            tailSegments,
            retainedWrites,
            commitLog.getPosition().getHistoryId(),
            Math.min(replica.getCsn(), commitLog.getDurableCsn()));
    commitLog.truncateThrough(Math.min(expiredCsn, durableCsn), truncator);
    replica.getTail().truncate(truncator);
    storeLoop.execute(
        () -> {
          if (flushNeeded) {
            store.flush();
          }
          sweepStore(maxSweptVersion, logStartCsn, MAX_SWEEP_STEPS, storeLoop);
        });
  }

  private void sweepStore(long maxVersion, long logStartCsn, int stepCount, EventLoop storeLoop) {
    boolean hasMore = maxVersion > 0 && store.sweepTombstones(maxVersion, SWEEP_KEYS_PER_CALL);
    hasMore |= store.sweepReplacedBodies(logStartCsn, SWEEP_KEYS_PER_CALL);
    if (hasMore && stepCount > 1) {
      storeLoop.execute(() -> sweepStore(maxVersion, logStartCsn, stepCount - 1, storeLoop));
    } else {
      // New writes need the space more, so twice the reserve stays free.
      retainedWrites.dropBatches(
          Math.min(
              settings.siteRetainedWriteBytes(),
              retainedWrites.getSizeBytes()
                  + disk.getFreeBytes()
                  - 2 * settings.siteDiskReserveBytes()));
      freeBytes = disk.getFreeBytes();
      maintaining.set(false);
    }
  }

  @Override
  public void close() {
    tailSegments.close();
    commitSegments.close();
    store.close();
  }
}
