package io.oxbow.site.recovery;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.QueryClient;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.site.log.OpenStampProgress;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.peer.QueryLink;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the tentative logs that {@link SiteRepair} set aside, since a write that was acknowledged
 * on one disk may exist nowhere else. Owned by the main loop.
 *
 * <p>A log's entries build on commits that the log has dropped, and the replica may have got an
 * older state from a peer. So the import waits for a CSN that the commit group confirms as its
 * latest. It ends at the first unreadable record, on which every later one may depend. The entries
 * that have committed are retained, for a resubmission.
 */
public final class TailSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(TailSalvage.class);

  private static final long POLL_MILLIS = 200;
  private static final long STEP_INTERVAL_MILLIS = 5;
  private static final long MAX_UNSYNCED_BYTES = 1 << 20;

  /** Every site may read the system partition. Only the CSN of the reply is used. */
  private static final RecordKey PROBE_KEY = RecordKey.of(Catalog.SYSTEM_PARTITION, "csn");

  private static final RequestContext PROBE_CONTEXT =
      new RequestContext(
          new Caller("repair", "", Role.SCANNER, Caller.ANY_SITE), SessionToken.EMPTY);

  private final EventLoop mainLoop;
  private final EventLoop storeLoop;
  private final Disk disk;
  private final Parts parts;
  private final Replica replica;
  private final int stepBytes;
  private final Metrics.Counter salvagedWrites;
  private final ArrayDeque<String> directories;
  private VersionVector discardedVector = VersionVector.EMPTY;

  /** What an import needs from the node. */
  public record Parts(
      Replica replica,
      SiteStorage storage,
      QueryLink queries,
      BooleanSupplier canImport,
      Runnable requestRound) {}

  public TailSalvage(
      Environment environment, Disk disk, EventLoop storeLoop, Parts parts, int stepBytes) {
    this.mainLoop = environment.getMainLoop();
    this.storeLoop = storeLoop;
    this.disk = disk;
    this.parts = parts;
    this.replica = parts.replica();
    this.stepBytes = stepBytes;
    salvagedWrites =
        environment
            .getMetrics()
            .getCounter("site_salvaged_writes", "Writes imported from a log that was set aside");
    directories = new ArrayDeque<>(SiteRepair.listSalvageDirectories(disk));
    if (!directories.isEmpty()) {
      mainLoop.execute(this::requestLatestCsn);
    }
  }

  /** Returns how many logs await their import. */
  public int getPendingLogCount() {
    return directories.size();
  }

  private void requestLatestCsn() {
    new QueryClient(parts.queries())
        .getRecord(
            PROBE_CONTEXT,
            PROBE_KEY,
            ReadView.LATEST,
            Responders.create(
                (result, _) -> waitForCsn(result.csn()),
                _ -> mainLoop.schedule(POLL_MILLIS, this::requestLatestCsn)));
  }

  private void waitForCsn(long csn) {
    if (parts.canImport().getAsBoolean() && replica.getCsn() >= csn) {
      mainLoop.execute(this::importNextLog);
    } else {
      mainLoop.schedule(POLL_MILLIS, () -> waitForCsn(csn));
    }
  }

  private void importNextLog() {
    if (!directories.isEmpty()) {
      try {
        discardedVector = SiteStorage.readDiscardedVector(disk, directories.getFirst());
      } catch (DamagedDataException e) {
        LOG.warn("importing {} may repeat writes that a restore lost", directories.getFirst(), e);
        discardedVector = VersionVector.EMPTY;
      }
      importEntries(new LogPrefixReader(disk, directories.getFirst()));
    }
  }

  private void importEntries(LogPrefixReader reader) {
    TentativeLog tail = replica.getTail();
    parts.requestRound().run();
    for (long bytes = 0; bytes < stepBytes && tail.getUnsyncedBytes() < MAX_UNSYNCED_BYTES; ) {
      byte[] record = reader.readNext();
      if (record == null) {
        reader.close();
        deleteWhenDurable(tail.getReceivedVector());
        return;
      }
      Entry entry = TentativeLog.decodeEntry(record);
      long writeCount = tail.getWriteCount();
      if (!discardedVector.covers(entry.originId(), entry.timestamp())) {
        replica.receiveEntries(List.of(entry));
      }
      salvagedWrites.add(tail.getWriteCount() - writeCount);
      bytes += record.length;
    }
    mainLoop.schedule(STEP_INTERVAL_MILLIS, () -> importEntries(reader));
  }

  private void deleteWhenDurable(VersionVector imported) {
    VersionVector uncommitted = replica.subtractCommitted(imported);
    if (!replica.getTail().getDurableVector().dominates(uncommitted)) {
      mainLoop.schedule(POLL_MILLIS, () -> deleteWhenDurable(imported));
    } else {
      deleteLog();
    }
  }

  private void deleteLog() {
    String directory = directories.getFirst();
    long csn = replica.getCsn();
    storeLoop.execute(
        () -> {
          parts.storage().getRetainedWrites().retainSalvagedLog(directory, csn);
          mainLoop.execute(() -> finishImport(directory));
        });
  }

  private void finishImport(String directory) {
    // An entry with an open stamp looks committed, so the import has passed over it.
    parts.storage().setOpenStampProgress(OpenStampProgress.NONE);
    storeLoop.execute(
        () -> {
          SiteRepair.deleteSalvageDirectory(disk, directory);
          LOG.info("imported the readable writes of {}, and deleted it", directory);
          mainLoop.execute(
              () -> {
                directories.removeFirst();
                importNextLog();
              });
        });
  }
}
