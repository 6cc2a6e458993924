package io.oxbow.commit.log;

import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends one flush unit's sections to the write log, without I/O. One thread uses it. */
public final class BatchWriter {
  /** Bounds what the look-up of one verdict reads; a full block of a backlog exceeds it. */
  private static final int RECORD_BYTES = 32 << 10;

  /**
   * A finished batch, for {@link WriteLog#commitBatch}.
   *
   * @param referencesByVersion what the store gets in place of verdict runs
   */
  public record Result(
      long fromCsn,
      long toCsn,
      long startPosition,
      long directoryPosition,
      Map<Long, Effect> referencesByVersion) {}

  private final WriteLog log;
  private final long fromCsn;
  private final long startPosition;
  private final BatchDirectory directory;
  private final Map<Long, Effect> referencesByVersion = new HashMap<>();
  private final ByteWriter recordBody = new ByteWriter(4 << 10);
  private @Nullable SectionRecords openRecord;
  private final Postings.Builder openPostings;
  private final List<Postings> publishedPostings = new ArrayList<>();
  private long toCsn;

  public BatchWriter(WriteLog log, long fromCsn) {
    this.log = log;
    this.fromCsn = fromCsn;
    this.toCsn = fromCsn;
    this.startPosition = log.getBatches().getEndPosition();
    this.directory = new BatchDirectory(fromCsn, startPosition);
    this.openPostings = new Postings.Builder(fromCsn, 1 << 10);
  }

  public void addSection(LoggedSection section) {
    Invariants.check(
        section.getFromCsn() == toCsn,
        "a section from CSN %s follows CSN %s",
        section.getFromCsn(),
        toCsn);
    if (openRecord == null) {
      openRecord = new SectionRecords(toCsn, recordBody);
    }
    openRecord.addSection(section);
    toCsn = section.getToCsn();
  }

  /**
   * Records that the write at {@code csn}, which is not below earlier ones, changed the key with
   * this {@code RecordKey.computeStableHash}.
   */
  public void addChange(long stableKeyHash, long csn) {
    openPostings.addPosting(Postings.shortenHash(stableKeyHash), csn);
  }

  /** Adds the changes that {@link HistoryIndex#exportPostings} returned for the next CSNs. */
  public void addPostings(byte[] exported) {
    new Postings(0, exported).forEach(openPostings::addPosting);
  }

  /** Ends a command. A record holds whole commands, because an archive replays them as units. */
  public void finishCommand() {
    if (openRecord != null && openRecord.getRawBytes() >= RECORD_BYTES) {
      finishRecord();
    }
  }

  /** Adds a record whose value is a {@link RunReference} to this batch. */
  public void addReference(Effect reference) {
    referencesByVersion.put(reference.version(), reference);
  }

  /** Adds another member's {@code record}, without the commands that this log already has. */
  public void addRecord(WriteLog.EncodedRecord record) {
    if (record.getFromCsn() == toCsn) {
      finishRecord();
      toCsn = record.toCsn();
      appendRecord(record.bytes());
      return;
    }
    long startCsn = toCsn;
    record.decodeSections().stream()
        .dropWhile(section -> section.getFromCsn() < startCsn || section.getSectionIndex() > 0)
        .forEach(this::addSection);
    finishRecord();
    Invariants.check(
        toCsn == record.toCsn(), "no command starts at CSN %s of a copied record", startCsn);
  }

  /** Makes the commands added so far readable. */
  public void finishRecord() {
    if (openRecord != null) {
      appendRecord(openRecord.encode());
      openRecord = null;
    }
  }

  private void appendRecord(byte[] record) {
    long position = log.getBatches().appendRecord(record);
    directory.addRecord(toCsn, position);
    publishedPostings.add(openPostings.takePostings());
    log.publishRecord(toCsn, position, publishedPostings.getLast());
  }

  public Result finishBatch() {
    finishRecord();
    referencesByVersion.keySet().stream()
        .mapToLong(Long::longValue)
        .sorted()
        .forEach(directory::addRun);
    HashPages historyPages = HistoryIndex.appendLeaf(log.getBatches(), fromCsn, publishedPostings);
    long rootsPosition = log.getHistorySummaries().getRoots().position();
    return new Result(
        fromCsn,
        toCsn,
        startPosition,
        directory.appendTo(log.getBatches(), rootsPosition, historyPages),
        referencesByVersion);
  }
}
