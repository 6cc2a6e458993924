package io.oxbow.site.replica;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Decides how much a site node keeps for the other nodes of its site: the frames that they lack
 * within a quota, and beyond it the tombstones, for a limited time. Keeping less only makes their
 * return slower. Owned by the main loop.
 */
public final class PeerRetention {
  /** Stands for the CSN of a peer that may need any retained frame. */
  public static final long UNKNOWN_CSN = Long.MAX_VALUE;

  private static final String FILE = LogDirectories.COMMIT_LOG_DIRECTORY + "/tombstone-age";
  private static final int FORMAT_VERSION = 1;

  /** A node reads its whole log when it starts, which limits the useful quota. */
  private static final long MAX_DERIVED_QUOTA_BYTES = 8L << 30;

  /** Frames are held only while the free space is this many times site.disk_reserve_bytes. */
  private static final int FREE_SPACE_FACTOR = 4;

  /**
   * Tombstones outlast the log in any case, for devices' local copies, other sites and old disks,
   * by retention.tombstone_millis divided by this. The default gives a day.
   */
  private static final int GRACE_DIVISOR = 14;

  private static final long SAVE_INTERVAL_MILLIS = 3_600_000;

  /** The start of the log as it was between one and two periods ago. */
  private static final class DelayedCsn {
    long csn;
    long nextCsn;
    long ageMillis;

    void advanceTime(long elapsedMillis, long periodMillis, long logStartCsn) {
      ageMillis += elapsedMillis;
      if (ageMillis >= periodMillis) {
        ageMillis = 0;
        csn = nextCsn;
        nextCsn = logStartCsn;
      }
    }

    void readFrom(ByteReader input) {
      csn = input.readVarint();
      nextCsn = input.readVarint();
      ageMillis = input.readVarint();
    }

    void writeTo(ByteWriter output) {
      output.writeVarint(csn);
      output.writeVarint(nextCsn);
      output.writeVarint(ageMillis);
    }
  }

  private final Disk disk;
  private final SiteSettings settings;
  private final long quotaBytes;

  // Both are saved regularly, so that restarts do not postpone a sweep without limit.
  private final DelayedCsn grace = new DelayedCsn();
  private final DelayedCsn expiry = new DelayedCsn();

  private long unsavedMillis;

  PeerRetention(Disk disk, SiteSettings settings) {
    this.disk = disk;
    this.settings = settings;
    quotaBytes =
        settings.logCatchUpBytes() == Disk.SIZE_FROM_CAPACITY
            ? Math.min(disk.getCapacityBytes() / 16, MAX_DERIVED_QUOTA_BYTES)
            : settings.logCatchUpBytes();
    byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
    if (stored != null) {
      ByteReader input = new ByteReader(stored);
      expiry.readFrom(input);
      // The file of release 0.6.0 ends here.
      if (input.hasRemaining()) {
        grace.readFrom(input);
      }
    }
  }

  void advanceTime(long elapsedMillis, long logStartCsn, Executor storeLoop) {
    grace.advanceTime(
        elapsedMillis, settings.retentionTombstoneMillis() / GRACE_DIVISOR, logStartCsn);
    expiry.advanceTime(elapsedMillis, settings.retentionTombstoneMillis(), logStartCsn);
    unsavedMillis += elapsedMillis;
    if (unsavedMillis >= Math.min(SAVE_INTERVAL_MILLIS, settings.retentionTombstoneMillis())) {
      unsavedMillis = 0;
      ByteWriter output = new ByteWriter(32);
      expiry.writeTo(output);
      grace.writeTo(output);
      storeLoop.execute(() -> disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray()));
    }
  }

  /** Returns the CSN through which {@code log} may be truncated. */
  long findExpiredCsn(CommitLog log, List<Long> peerCsns, long freeBytes) {
    long retentionBytes = settings.logRetentionBytes();
    long expiredCsn = log.findExpiredCsn(retentionBytes, settings.logRetentionMillis());
    if (freeBytes / FREE_SPACE_FACTOR < settings.siteDiskReserveBytes()) {
      return expiredCsn;
    }
    for (long peerCsn : peerCsns) {
      long neededCsn = peerCsn == UNKNOWN_CSN ? log.getStartCsn() : peerCsn;
      if (neededCsn >= log.getStartCsn()) {
        expiredCsn = Math.min(expiredCsn, neededCsn);
      }
    }
    long limitBytes = retentionBytes + Math.min(quotaBytes, Long.MAX_VALUE - retentionBytes);
    return Math.max(expiredCsn, log.findExpiredCsn(limitBytes, Long.MAX_VALUE / 2));
  }

  /** Returns the highest version of a tombstone that may be dropped. */
  long findSweepCsn(long logStartCsn, List<Long> peerCsns) {
    long csn = Math.min(grace.csn, logStartCsn);
    for (long peerCsn : peerCsns) {
      // An empty peer gets a full copy, which needs no tombstone.
      if (peerCsn != 0) {
        csn = Math.min(csn, Math.max(expiry.csn, peerCsn == UNKNOWN_CSN ? 0 : peerCsn));
      }
    }
    return csn;
  }
}
