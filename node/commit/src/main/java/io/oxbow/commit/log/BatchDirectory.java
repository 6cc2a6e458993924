package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.stream.LongStream;

/**
 * The last record of a batch of the write log. It has the position of the list of referenced runs,
 * that of the {@link HistorySummaries.Roots}, the {@link HashPages} of its postings, and then the
 * last CSN and the position of each record of sections, as distances from the previous ones.
 */
final class BatchDirectory {
  private static final int FORMAT_VERSION = 1;

  private final ByteWriter entries = new ByteWriter(64);
  private final ByteWriter runCsns = new ByteWriter(64);
  private long lastCsn;
  private long lastPosition;
  private long lastRunCsn;

  BatchDirectory(long fromCsn, long startPosition) {
    lastCsn = fromCsn;
    lastRunCsn = fromCsn;
    lastPosition = startPosition;
  }

  /** Returns the first record that ends after {@code afterCsn}, as {@code batch} does. */
  static WriteLog.EncodedRecord readRecordAfter(IndexedLog log, Batch batch, long afterCsn) {
    ByteReader input = openDirectory(log, batch.directoryPosition());
    var _ = input.readVarint();
    var _ = input.readVarint();
    var _ = input.skip(input.readLength());
    long csn = batch.fromCsn();
    long position = batch.startPosition();
    do {
      csn += input.readVarint();
      position += input.readVarint();
    } while (csn <= afterCsn);
    return new WriteLog.EncodedRecord(csn, log.readRecord(position));
  }

  static long readRootsPosition(IndexedLog log, Batch batch) {
    ByteReader input = openDirectory(log, batch.directoryPosition());
    var _ = input.readVarint();
    return input.readVarint();
  }

  static HashPages readHistoryPages(IndexedLog log, long directoryPosition) {
    ByteReader input = openDirectory(log, directoryPosition);
    var _ = input.readVarint();
    var _ = input.readVarint();
    var _ = input.readLength();
    return HashPages.readFrom(input);
  }

  /**
   * Returns the last CSN of each run that was stored as a reference to {@code batch}, ascending.
   */
  static long[] readRunCsns(IndexedLog log, Batch batch) {
    ByteReader input =
        new ByteReader(log.readRecord(openDirectory(log, batch.directoryPosition()).readVarint()));
    LongStream.Builder csns = LongStream.builder();
    for (long csn = batch.fromCsn(); input.hasRemaining(); ) {
      csn += input.readVarint();
      csns.add(csn);
    }
    return csns.build().toArray();
  }

  void addRecord(long toCsn, long position) {
    entries.writeVarint(toCsn - lastCsn);
    entries.writeVarint(position - lastPosition);
    lastCsn = toCsn;
    lastPosition = position;
  }

  void addRun(long csn) {
    runCsns.writeVarint(csn - lastRunCsn);
    lastRunCsn = csn;
  }

  /** Appends the list of runs and then the directory, and returns the position of the latter. */
  long appendTo(IndexedLog log, long rootsPosition, HashPages historyPages) {
    ByteWriter output = new ByteWriter(entries.getLength() + 16);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(log.appendRecord(runCsns.toByteArray()));
    output.writeVarint(rootsPosition);
    output.writeBytes(historyPages.encode());
    output.writeRaw(entries.getBuffer(), 0, entries.getLength());
    return log.appendRecord(output.toByteArray());
  }

  private static ByteReader openDirectory(IndexedLog log, long position) {
    ByteReader input = new ByteReader(log.readRecord(position));
    input.expectVersion(FORMAT_VERSION, "write log directory");
    return input;
  }
}
