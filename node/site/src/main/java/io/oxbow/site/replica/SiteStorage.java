package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.OpenStamps;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.CatalogDigest;
import io.oxbow.replication.wire.ResubmissionOffer;
import io.oxbow.replication.wire.ResubmissionRequest;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.CommitOrderLog;
import io.oxbow.site.log.GenerationRegister;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.log.LogTruncator;
import io.oxbow.site.log.OpenStampProgress;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.log.TailStart;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A site node's files, and the upkeep that bounds their size. Owned by the main loop. */
public final class SiteStorage implements AutoCloseable {
  public static final String STORE_NAME = "state";

  private static final String DISCARDED_VECTOR_FILE = "/discarded-vector";
  private static final int DISCARDED_VECTOR_FORMAT_VERSION = 1;

  /** The scratch stores that a crash has left, and what only the recovery of release 0.6.0 read. */
  private static final List<String> UNUSED_FILES =
      List.of(
          ResubmissionSpool.STORE_NAME,
          RetainedImport.STORE_NAME,
          "abandoned-vector",
          "known-restores",
          "retained-copy",
          "single-disk-range",
          "upload-horizon");

  private static final long MAX_SEGMENT_BYTES = 8 << 20;
  private static final long MIN_SEGMENT_BYTES = 4 << 10;
  private static final int SWEEP_KEYS_PER_CALL = 2000;

  /** A burst of deletions is swept in this many tasks a second, between those that apply frames. */
  private static final int MAX_SWEEP_STEPS = 10;

  /** A crash loses the commit order since its last flush, which a scan then has to fill. */
  private static final int COMMIT_ORDER_FLUSH_SECONDS = 10;

  private final Disk disk;
  private final SiteSettings settings;
  private final PeerRetention retention;
  private final CommittedStore store;
  private final SegmentLog tailSegments;
  private final SegmentLog commitSegments;
  private final RetainedWrites retainedWrites;
  private final CommitOrderLog commitOrder;
  private final CommitOrderScan commitOrderScan;

  private final AtomicBoolean maintaining = new AtomicBoolean();
  private volatile OpenStampProgress openStampProgress;

  /** Owned by the store's loop. */
  private volatile @Nullable ResubmissionSpool spool;

  /** Owned by the store's loop. */
  private volatile @Nullable RetainedImport retainedImport;

  private volatile long freeBytes;
  private volatile VersionVector discardedVector;
  private final AtomicLong maintenanceCount = new AtomicLong();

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
      if (!FrameParts.isInterrupted(store)) {
        SnapshotReceiver.recoverInstallation(disk, store);
      }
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
    commitOrder = CommitOrderLog.open(disk, settings.siteRetainedWriteBytes());
    commitOrderScan = new CommitOrderScan(store, commitOrder);
    openStampProgress = OpenStampProgress.read(disk);
    UNUSED_FILES.forEach(disk::delete);
    freeBytes = disk.getFreeBytes();
  }

  public RetainedWrites getRetainedWrites() {
    return retainedWrites;
  }

  public GenerationRegister getGenerationRegister() {
    return new GenerationRegister(disk);
  }

  public CommitOrderLog getCommitOrder() {
    return commitOrder;
  }

  /** Returns whether this disk may hold an entry that {@code prefix} covers, but has not run. */
  public boolean hasUnsubmittedOpenStamps(CommittedPrefix prefix) {
    Restores restores = prefix.getCatalog().getRestores();
    Effect open =
        restores.findLatest() == null
            ? null
            : prefix.getState().get(OpenStamps.createKey(prefix.getSetRecords().getReplicaSet()));
    return open != null
        && (open.version() > openStampProgress.searchedCsn()
            || !restores.containsCsn(openStampProgress.executedCsn()));
  }

  /** Blocks on the disk. */
  public void setOpenStampProgress(OpenStampProgress progress) {
    progress.write(disk);
    openStampProgress = progress;
  }

  /** Blocks on the disk. */
  public void recordOpenStampSearch(long searchedCsn, long executedCsn) {
    setOpenStampProgress(
        new OpenStampProgress(searchedCsn, executedCsn, openStampProgress.submittedVector()));
  }

  /**
   * Adopts the {@link OpenStampProgress} of a peer whose entries this node copies, so that it does
   * not submit again what that peer has resubmitted. Blocks on the disk.
   */
  public void addSubmittedEntries(VersionVector submitted, long executedCsn) {
    OpenStampProgress own = openStampProgress;
    if (!own.submittedVector().dominates(submitted)) {
      setOpenStampProgress(
          new OpenStampProgress(
              own.searchedCsn(),
              Math.max(own.executedCsn(), executedCsn),
              own.submittedVector().merge(submitted)));
    }
  }

  OpenStampProgress getOpenStampProgress() {
    return openStampProgress;
  }

  /** Returns the part of an offer that the store has. Any thread may call it; it blocks. */
  public ResubmissionOffer.Builder readOffer() {
    try (CommittedPrefix prefix = CommittedPrefix.load(store.openView())) {
      ResubmissionOffer.Builder offer =
          ResubmissionOffer.newBuilder()
              .setCommittedVector(
                  ResubmissionCodec.encodeVector(prefix.getSetReader().readCommittedVector()));
      RestoreRecord latest = prefix.getCatalog().getRestores().findLatest();
      offer.setGenerationHistoryId(latest == null ? 0 : latest.historyId());
      offer.addAllRestoreRecords(
          ResubmissionCodec.encodeRestores(prefix.getCatalog().getRestores()));
      for (Effect record :
          prefix
              .getState()
              .scan(RecordKey.of(Catalog.SYSTEM_PARTITION, ""), null, Integer.MAX_VALUE)) {
        String name = record.key().getKey();
        LostCatalogChanges.computeDigest(name, record.getLiveValue())
            .ifPresent(
                digest ->
                    offer.addCatalogDigests(
                        CatalogDigest.newBuilder()
                            .setKey(name)
                            .setCsn(record.version())
                            .setDigest(digest)));
      }
      return offer;
    }
  }

  /** Replaces the spool. Only the store's loop may call this and the next two methods. */
  public void openSpool(ResubmissionRequest request) {
    deleteSpool();
    spool = new ResubmissionSpool(disk, this, request);
  }

  public ResubmissionSpool getSpool() {
    return Objects.requireNonNull(spool);
  }

  public void deleteSpool() {
    ResubmissionSpool deleted = spool;
    spool = null;
    if (deleted != null) {
      deleted.delete();
    }
  }

  /** Only the store's loop may call this and the next two methods. */
  public void openRetainedImport() {
    retainedImport = new RetainedImport(disk, this);
  }

  public RetainedImport getRetainedImport() {
    return Objects.requireNonNull(retainedImport);
  }

  public void deleteRetainedImport() {
    RetainedImport deleted = retainedImport;
    retainedImport = null;
    if (deleted != null) {
      deleted.delete();
    }
  }

  /** Returns whether {@link #maintain} would keep further retained writes. */
  public boolean hasSpaceForRetainedWrites() {
    return freeBytes >= 2 * settings.siteDiskReserveBytes();
  }

  /** The spool may use half of the reserve, since the node cannot follow without it. */
  public boolean hasSpaceForSpool() {
    return freeBytes >= settings.siteDiskReserveBytes() / 2;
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

  /**
   * Returns the vector of the entries that committed in a history which this node has left without
   * a resubmission.
   */
  public VersionVector getDiscardedVector() {
    return discardedVector;
  }

  /**
   * Durably marks the entries of {@code committed} as no longer tentative. Call it before a
   * snapshot of an unrelated history is installed: that lowers the committed vector, and a restart
   * would upload the committed entries that the tentative log has not truncated yet.
   */
  public void discardEntries(VersionVector committed) {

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
    return maintenanceCount.get();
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
    maintenanceCount.incrementAndGet();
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
    if (!hasUnsubmittedOpenStamps(replica.getPrefix())) {
      // The quota of retained writes must not drop an entry that has yet to run.
      replica.getTail().truncate(truncator);
    }
    storeLoop.execute(
        () -> {
          if (flushNeeded || maintenanceCount.get() % COMMIT_ORDER_FLUSH_SECONDS == 0) {
            commitOrder.flush();
          }
          if (flushNeeded) {
            store.flush();
          }
          sweepStore(maxSweptVersion, logStartCsn, MAX_SWEEP_STEPS, storeLoop);
        });
  }

  private void sweepStore(long maxVersion, long logStartCsn, int stepCount, EventLoop storeLoop) {
    boolean hasMore = maxVersion > 0 && store.sweepTombstones(maxVersion, SWEEP_KEYS_PER_CALL);
    hasMore |= store.sweepReplacedBodies(logStartCsn, SWEEP_KEYS_PER_CALL);
    hasMore |=
        store.compactVerdicts(
            1000 * maintenanceCount.get(),
            settings.retentionTombstoneMillis(),
            SWEEP_KEYS_PER_CALL);
    hasMore |= commitOrderScan.scanSlice();
    if (hasMore && stepCount > 1) {
      storeLoop.execute(() -> sweepStore(maxVersion, logStartCsn, stepCount - 1, storeLoop));
    } else {
      // New writes need the space more, so twice the reserve stays free.
      long quotaBytes =
          Math.min(
              settings.siteRetainedWriteBytes(),
              retainedWrites.getSizeBytes()
                  + disk.getFreeBytes()
                  - 2 * settings.siteDiskReserveBytes());
      retainedWrites.dropBatches(quotaBytes);
      commitOrder.truncate(quotaBytes);
      freeBytes = disk.getFreeBytes();
      maintaining.set(false);
    }
  }

  @Override
  public void close() {
    ResubmissionSpool open = spool;
    if (open != null) {
      open.close();
    }
    RetainedImport openImport = retainedImport;
    if (openImport != null) {
      openImport.close();
    }
    tailSegments.close();
    commitSegments.close();
    commitOrder.close();
    store.close();
  }
}
