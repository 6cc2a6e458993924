package io.oxbow.witness;

import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Metadata;
import io.oxbow.witness.wire.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A witness's durable state: its promise, its log and that log's lineage. Damage leaves a witness
 * that is not intact, as a new disk does. Owned by the main loop; changes block on the disk.
 */
final class WitnessStore {
  static final String METADATA_FILE = "witness-metadata";
  static final String DAMAGED_LOG_DIRECTORY = WitnessLog.DIRECTORY + ".damaged";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessStore.class);
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private final WitnessLog log;
  private Metadata metadata = Metadata.getDefaultInstance();

  WitnessStore(Disk disk, long segmentBytes, Metrics metrics) {
    this.disk = disk;
    Metrics.Counter repairs =
        metrics.getCounter("witness_repairs", "Starts that set a damaged log aside");
    WitnessLog opened;
    try {
      opened = openFiles(segmentBytes);
    } catch (DamagedDataException e) {
      LOG.error("the witness's data is damaged ({}); fetching its log again", e.getMessage());
      repairs.increment();
      setLogAside();
      opened = new WitnessLog(disk, segmentBytes);
    }
    log = opened;
    removeHolesAfterEnd();
  }

  WitnessLog getLog() {
    return log;
  }

  Metadata getMetadata() {
    return metadata;
  }

  /** Returns null until a group has joined. */
  @Nullable Lineage getLineage() {
    return metadata.hasLineage() ? Lineage.fromRecord(metadata.getLineage()) : null;
  }

  /** Returns the ranges of entries through {@code durableIndex}. */
  List<IndexRange> listRanges(long durableIndex) {
    List<IndexRange> ranges = new ArrayList<>();
    long firstIndex = log.getFirstIndex();
    for (IndexRange hole : metadata.getHolesList()) {
      if (hole.getFirstIndex() > firstIndex && hole.getLastIndex() < durableIndex) {
        ranges.add(Messages.createRange(firstIndex, hole.getFirstIndex() - 1));
        firstIndex = hole.getLastIndex() + 1;
      }
    }
    if (firstIndex > 0 && firstIndex <= durableIndex) {
      ranges.add(Messages.createRange(firstIndex, durableIndex));
    }
    return ranges;
  }

  /** Records {@code promise} if its generation exceeds the promised one. */
  void raisePromise(Promise promise) {
    if (promise.getGeneration() > metadata.getPromise().getGeneration()) {
      updateMetadata(content -> content.setPromise(promise));
    }
  }

  void recordBackup() {
    updateMetadata(content -> content.setHasBackup(true));
  }

  void setIntact(boolean isIntact) {
    updateMetadata(content -> content.setIsIntact(isIntact));
    if (isIntact) {
      disk.delete(DAMAGED_LOG_DIRECTORY);
    }
  }

  /**
   * Removes the entries that conflict with {@code lineage}, and only then records it, so that no
   * crash gives an entry another generation. The log must be synced.
   */
  void adoptLineage(Lineage lineage) {
    Lineage previous = getLineage();
    long commonIndex = previous == null ? 0 : previous.findCommonIndex(lineage);
    if (commonIndex < log.getLastIndex()) {
      LOG.warn(
          "removing entries {} to {}, which generation {} has replaced",
          commonIndex + 1,
          log.getLastIndex(),
          lineage.getLast().generation());
      log.truncateAfter(commonIndex);
      removeHolesAfterEnd();
    }
    updateMetadata(content -> content.setLineage(lineage.toRecord()));
  }

  /** Must precede the append of entry {@code nextIndex}, which does not follow the last one. */
  void recordHole(long nextIndex) {
    if (log.getLastIndex() > 0) {
      LOG.warn("nobody has entries {} to {}", log.getLastIndex() + 1, nextIndex - 1);
      updateMetadata(
          content -> content.addHoles(Messages.createRange(log.getLastIndex() + 1, nextIndex - 1)));
    }
  }

  private WitnessLog openFiles(long segmentBytes) {
    byte[] stored = disk.readSmallFile(METADATA_FILE, FORMAT_VERSION);
    if (stored != null) {
      metadata = Messages.parse(Metadata.parser(), stored);
    }
    String reason = DamageMarker.readReason(disk);
    if (reason != null) {
      throw new DamagedDataException(reason);
    }
    if (metadata.hasLineage() && disk.listFiles(WitnessLog.DIRECTORY).isEmpty()) {
      throw new DamagedDataException("the directory " + WitnessLog.DIRECTORY + " is missing");
    }
    WitnessLog opened = new WitnessLog(disk, segmentBytes);
    if (!metadata.hasLineage() && opened.getLastIndex() > 0) {
      opened.getSegments().close();
      throw new DamagedDataException("the file " + METADATA_FILE + " describes no log");
    }
    return opened;
  }

  /** Records the loss first and deletes the marker last, so that a crash repeats the repair. */
  private void setLogAside() {
    metadata = Metadata.newBuilder().setPromise(metadata.getPromise()).build();
    disk.replaceSmallFile(METADATA_FILE, FORMAT_VERSION, metadata.toByteArray());
    if (disk.exists(WitnessLog.DIRECTORY)) {
      disk.delete(DAMAGED_LOG_DIRECTORY);
      disk.rename(WitnessLog.DIRECTORY, DAMAGED_LOG_DIRECTORY);
    }
    DamageMarker.deleteMarker(disk);
  }

  /** A crash or a truncation may have removed the entry that followed a hole. */
  private void removeHolesAfterEnd() {
    List<IndexRange> holes =
        metadata.getHolesList().stream()
            .filter(hole -> hole.getLastIndex() < log.getLastIndex())
            .filter(hole -> hole.getFirstIndex() > log.getFirstIndex())
            .toList();
    updateMetadata(content -> content.clearHoles().addAllHoles(holes));
  }

  private void updateMetadata(Consumer<Metadata.Builder> change) {
    Metadata.Builder builder = metadata.toBuilder();
    change.accept(builder);
    Metadata updated = builder.build();
    if (!updated.equals(metadata)) {
      disk.replaceSmallFile(METADATA_FILE, FORMAT_VERSION, updated.toByteArray());
      metadata = updated;
    }
  }
}
