package io.oxbow.witness;

import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Metadata;
import io.oxbow.witness.wire.Promise;
import io.oxbow.witness.wire.SetAsideLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A witness's durable state: its promise, its log, that log's lineage, and the entries that later
 * generations have replaced. Damage leaves a witness that is not intact, as a new disk does. Owned
 * by the main loop; changes block on the disk.
 */
final class WitnessStore {
  static final String METADATA_FILE = "witness-metadata";
  static final String DAMAGED_LOG_DIRECTORY = WitnessLog.DIRECTORY + ".damaged";

  /** It has one subdirectory for each {@link SetAsideLog}. */
  private static final String SET_ASIDE_DIRECTORY = WitnessLog.DIRECTORY + ".set-aside";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessStore.class);
  private static final int FORMAT_VERSION = 1;

  /** Entries of one branch, through {@code endIndex} at most. */
  record BranchSource(WitnessLog log, long historyId, long endIndex) {}

  private final Disk disk;
  private final long segmentBytes;
  private final Map<String, WitnessLog> setAsideLogs = new TreeMap<>();
  private final WitnessLog log;
  private Metadata metadata = Metadata.getDefaultInstance();

  WitnessStore(Disk disk, long segmentBytes, Metrics metrics) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    Metrics.Counter repairs =
        metrics.getCounter("witness_repairs", "Starts that set a damaged log aside");
    WitnessLog opened;
    try {
      opened = openFiles();
    } catch (DamagedDataException e) {
      LOG.error("the witness's data is damaged ({}); fetching its log again", e.getMessage());
      repairs.increment();
      closeSetAsideLogs();
      setLogAside();
      opened = new WitnessLog(disk, WitnessLog.DIRECTORY, segmentBytes);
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
      deleteDamagedLogs();
    }
  }

  /** Deletes the files that a repair has left, which nothing reads. */
  void deleteDamagedLogs() {
    disk.delete(DAMAGED_LOG_DIRECTORY);
    if (setAsideLogs.isEmpty()) {
      disk.delete(SET_ASIDE_DIRECTORY);
    }
  }

  /**
   * Returns the log that has entry {@code index} of branch {@code historyId}, or null. With an id
   * of 0 it is the current log.
   */
  @Nullable BranchSource findSource(long historyId, long index, long durableIndex) {
    Lineage lineage = getLineage();
    if (lineage != null) {
      HeldLog current = new HeldLog(lineage, listRanges(durableIndex));
      BranchSource source = findSource(log, current, index);
      if (source != null && (historyId == 0 || source.historyId() == historyId)) {
        return source;
      }
    }
    for (SetAsideLog record : metadata.getSetAsideLogsList()) {
      BranchSource source = findSource(getSetAsideLog(record), HeldLog.fromRecord(record), index);
      if (source != null && source.historyId() == historyId) {
        return source;
      }
    }
    return null;
  }

  private static @Nullable BranchSource findSource(WitnessLog entries, HeldLog held, long index) {
    Branch branch = held.lineage().findBranch(index);
    long endIndex =
        Math.min(held.findRangeEnd(held.lineage(), index), held.lineage().getEndIndex(branch));
    return endIndex == 0 ? null : new BranchSource(entries, branch.historyId(), endIndex);
  }

  /** Returns the bytes that {@link #adoptLineage} would copy. The log must be synced. */
  long measureConflictBytes(Lineage lineage) {
    return log.measureBytesAfter(findCommonIndex(lineage));
  }

  /**
   * Sets the entries that conflict with {@code lineage} aside, and only then records it, so that no
   * crash gives an entry another generation. It then continues the log with the entries of {@code
   * lineage} that it had set aside earlier. The log must be synced.
   */
  void adoptLineage(Lineage lineage) {
    long commonIndex = findCommonIndex(lineage);
    if (commonIndex < log.getLastIndex()) {
      setEntriesAside(commonIndex + 1, lineage.getLast().generation());
      log.truncateAfter(commonIndex);
      removeHolesAfterEnd();
    }
    updateMetadata(content -> content.setLineage(lineage.toRecord()));
    for (long lastIndex = -1; lastIndex < log.getLastIndex(); ) {
      lastIndex = log.getLastIndex();
      metadata.getSetAsideLogsList().forEach(record -> reinstateEntries(record, lineage));
    }
  }

  long getSetAsideBytes() {
    return setAsideLogs.values().stream()
        .mapToLong(held -> held.getSegments().getSizeBytes())
        .sum();
  }

  /**
   * Forgets the logs that are set aside, and returns their deletion, which must follow any read.
   */
  Runnable removeSetAsideLogs() {
    updateMetadata(Metadata.Builder::clearSetAsideLogs);
    Map<String, WitnessLog> removed = new TreeMap<>(setAsideLogs);
    setAsideLogs.clear();
    return () ->
        removed.forEach(
            (directory, held) -> {
              LOG.info("deleting {}, which precedes every retained backup", directory);
              held.getSegments().close();
              disk.delete(directory);
            });
  }

  void closeSetAsideLogs() {
    setAsideLogs.values().forEach(held -> held.getSegments().close());
    setAsideLogs.clear();
  }

  private long findCommonIndex(Lineage lineage) {
    Lineage previous = getLineage();
    return previous == null ? 0 : previous.findCommonIndex(lineage);
  }

  private WitnessLog getSetAsideLog(SetAsideLog record) {
    return Objects.requireNonNull(setAsideLogs.get(record.getDirectory()));
  }

  /** After a crash, the copy is either recorded and complete, or is made again. */
  private void setEntriesAside(long firstIndex, int generation) {
    String directory = SET_ASIDE_DIRECTORY + "/" + generation + "-" + firstIndex;
    if (setAsideLogs.containsKey(directory)) {
      return;
    }
    LOG.warn(
        "moving entries {} to {}, which generation {} has replaced, to {}",
        firstIndex,
        log.getLastIndex(),
        generation,
        directory);
    if (disk.exists(directory)) {
      disk.delete(directory);
      disk.syncDirectory(SET_ASIDE_DIRECTORY);
    }
    WitnessLog copy = new WitnessLog(disk, directory, segmentBytes);
    setAsideLogs.put(directory, copy);
    SetAsideLog.Builder record =
        SetAsideLog.newBuilder().setDirectory(directory).setLineage(metadata.getLineage());
    for (IndexRange range : listRanges(log.getLastIndex())) {
      long startIndex = Math.max(firstIndex, range.getFirstIndex());
      if (startIndex <= range.getLastIndex()) {
        copy.copyEntries(log, startIndex, range.getLastIndex());
        record.addRanges(Messages.createRange(startIndex, range.getLastIndex()));
      }
    }
    updateMetadata(content -> content.addSetAsideLogs(record));
  }

  private void reinstateEntries(SetAsideLog record, Lineage lineage) {
    HeldLog held = HeldLog.fromRecord(record);
    long nextIndex =
        log.getLastIndex() == 0 ? record.getRanges(0).getFirstIndex() : log.getLastIndex() + 1;
    log.copyEntries(getSetAsideLog(record), nextIndex, held.findRangeEnd(lineage, nextIndex));
  }

  /** Must precede the append of entry {@code nextIndex}, which does not follow the last one. */
  void recordHole(long nextIndex) {
    if (log.getLastIndex() > 0) {
      LOG.warn("nobody has entries {} to {}", log.getLastIndex() + 1, nextIndex - 1);
      updateMetadata(
          content -> content.addHoles(Messages.createRange(log.getLastIndex() + 1, nextIndex - 1)));
    }
  }

  private WitnessLog openFiles() {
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
    metadata.getSetAsideLogsList().forEach(this::openSetAsideLog);
    WitnessLog opened = new WitnessLog(disk, WitnessLog.DIRECTORY, segmentBytes);
    if (!metadata.hasLineage() && opened.getLastIndex() > 0) {
      opened.getSegments().close();
      throw new DamagedDataException("the file " + METADATA_FILE + " describes no log");
    }
    return opened;
  }

  /** A log that lacks entries is forgotten, since every restore would wait for them. */
  private void openSetAsideLog(SetAsideLog record) {
    WitnessLog opened = new WitnessLog(disk, record.getDirectory(), segmentBytes);
    if (opened.getFirstIndex() == record.getRanges(0).getFirstIndex()
        && opened.getLastIndex() == HeldLog.fromRecord(record).getLastIndex()) {
      setAsideLogs.put(record.getDirectory(), opened);
      return;
    }
    LOG.warn("{} lacks entries, so no restore will use it", record.getDirectory());
    opened.getSegments().close();
    updateMetadata(
        content -> content.removeSetAsideLogs(content.getSetAsideLogsList().indexOf(record)));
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
