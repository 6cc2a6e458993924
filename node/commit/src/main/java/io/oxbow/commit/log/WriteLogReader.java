package io.oxbow.commit.log;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.DamagedDataException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link WriteLog}, and keeps the last records that it decoded. One thread at a time uses
 * it, and every call may block on the disk.
 */
public final class WriteLogReader {
  /** A verdict run may span adjacent blocks. */
  private static final int MAX_CACHED_RECORDS = 4;

  private final WriteLog log;
  private final ArrayDeque<List<LoggedSection>> cachedRecords = new ArrayDeque<>();

  public WriteLogReader(WriteLog log) {
    this.log = log;
  }

  /**
   * Returns the first section that ends after {@code csn}, or null. It starts after {@code csn} if
   * the log lacks the CSNs between.
   */
  public @Nullable LoggedSection findSectionAfter(long csn) {
    List<LoggedSection> sections = readSections(csn);
    int low = 0;
    for (int high = sections.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (sections.get(middle).getToCsn() > csn) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return sections.isEmpty() ? null : sections.get(low);
  }

  /** Returns {@code record} with its verdict run if it holds a {@link RunReference}, else as is. */
  public Effect resolveRecord(Effect record) {
    RunReference reference = RunReference.find(record);
    if (reference == null) {
      return record;
    }
    SessionKey session = SetRecords.getKeySession(record.key());
    String partition = record.key().getPartition();
    VerdictRun.Builder run =
        new VerdictRun.Builder(reference.firstSequence(), reference.commitTimeMillis());
    for (long csn = reference.firstCsn(); csn <= record.version(); ) {
      LoggedSection section = getSection(csn);
      if (Catalog.getSetPartition(section.getReplicaSet()).equals(partition)) {
        for (LoggedWrite logged : section.listWrites()) {
          if (logged.verdict().sequence() == run.getNextSequence()
              && logged.verdict().csn() <= record.version()
              && logged.write().getSessionKey().equals(session)) {
            run.addVerdict(logged.verdict());
          }
        }
      }
      csn = section.getToCsn() + 1;
    }
    byte[] value = run.build();
    Invariants.check(
        RunReference.computeChecksum(value) == reference.checksum(),
        "the verdict run derived for %s does not match %s",
        record,
        reference);
    log.countResolvedRun();
    return new Effect(record.key(), record.version(), value);
  }

  /**
   * Returns the write that was executed at {@code csn}, or null if the log no longer has that CSN.
   */
  public @Nullable LoggedWrite findWrite(long csn) {
    LoggedSection section = findSectionAfter(csn - 1);
    return section == null || section.getFromCsn() >= csn ? null : section.getWrite(csn);
  }

  /** Returns the key of the verdict run that ends with the write at {@code csn}. */
  RecordKey getRunKey(long csn) {
    LoggedWrite last = getSection(csn).getWrite(csn);
    return new SetRecords(last.replicaSet())
        .createVerdictRunKey(last.write().getSessionKey(), last.verdict().sequence());
  }

  private LoggedSection getSection(long csn) {
    LoggedSection section = findSectionAfter(csn - 1);
    if (section == null || section.getFromCsn() >= csn) {
      throw new DamagedDataException(
          "the write log lacks CSN " + csn + ", which the store refers to");
    }
    return section;
  }

  private List<LoggedSection> readSections(long afterCsn) {
    for (List<LoggedSection> sections : cachedRecords) {
      if (sections.getFirst().getFromCsn() <= afterCsn
          && afterCsn < sections.getLast().getToCsn()) {
        return sections;
      }
    }
    WriteLog.EncodedRecord record = log.readRecordAfter(afterCsn);
    if (record == null) {
      return List.of();
    }
    if (cachedRecords.size() == MAX_CACHED_RECORDS) {
      cachedRecords.removeLast();
    }
    cachedRecords.addFirst(record.decodeSections());
    return cachedRecords.getFirst();
  }
}
