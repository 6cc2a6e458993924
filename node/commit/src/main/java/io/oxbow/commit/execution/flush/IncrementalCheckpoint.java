package io.oxbow.commit.execution.flush;

import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.log.HistoryIndex;
import io.oxbow.commit.log.IndexedLog;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a member has committed after some CSN: hard links to the segments of its retained log and
 * its write log, and a {@link Descriptor}. Creating one reads nothing, whatever the size of the
 * store. An instance reads a downloaded one, on one thread at a time. Every call blocks.
 */
public final class IncrementalCheckpoint implements AutoCloseable {
  private static final String DESCRIPTOR_FILE = "/changes";
  private static final String FEED_PREFIX = "/feed-";
  private static final String FEED_DIRECTORY = "/feed";
  private static final int FORMAT_VERSION = 1;

  /**
   * The checkpoint takes any state at {@code afterCsn} or later to {@code csn} and {@code index}.
   *
   * @param writeLogStartCsn where its first batch of the write log starts
   */
  public record Descriptor(long afterCsn, long csn, long index, long writeLogStartCsn) {}

  /** One flush unit of the sender, which ends at a command's boundary, without what precedes it. */
  public record Step(
      long fromCsn,
      long toCsn,
      long index,
      List<byte[]> chunks,
      List<WriteLog.EncodedRecord> records,
      byte[] postings) {}

  private final IndexedLog changes;
  private final WriteLog writes;

  IncrementalCheckpoint(
      Disk disk,
      String directory,
      Descriptor descriptor,
      WriteLogSettings settings,
      Metrics metrics) {
    WriteLog.Range range = new WriteLog.Range(descriptor.writeLogStartCsn(), descriptor.csn());
    writes = new WriteLog(disk, directory, settings, range, metrics);
    try {
      IndexedLog.importSegments(disk, directory + FEED_PREFIX, directory + FEED_DIRECTORY);
      changes =
          new IndexedLog(
              disk, directory + FEED_DIRECTORY, Long.MAX_VALUE, Long.MAX_VALUE, descriptor.csn());
    } catch (DamagedDataException e) {
      writes.close();
      throw e;
    }
  }

  /** Returns null if {@code directory} holds a full checkpoint. */
  public static @Nullable Descriptor readDescriptor(Disk disk, String directory) {
    byte[] content = disk.readSmallFile(directory + DESCRIPTOR_FILE, FORMAT_VERSION);
    if (content == null) {
      return null;
    }
    ByteReader input = new ByteReader(content);
    return new Descriptor(
        input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
  }

  public static boolean isIncremental(Disk disk, String directory) {
    return disk.exists(directory + DESCRIPTOR_FILE);
  }

  /**
   * Writes the checkpoint of the flushed state and returns its index, unless a log has been
   * truncated beyond {@code afterCsn}. Only the flush loop may call it.
   */
  public static OptionalLong writeCheckpoint(
      Disk disk, String directory, CommitState state, FeedLog feedLog, long afterCsn) {
    CommittedStore store = state.getStore();
    long csn = store.getPosition().getCsn();
    long writeLogStartCsn = csn;
    if (afterCsn != csn) {
      WriteLog.Range range = state.getWriteLog().getRange();
      if (!feedLog.hasAllChangesAfter(afterCsn)
          || !state.getApplied().catalog().getRestores().containsCsn(afterCsn)
          || range.startCsn() > afterCsn
          || range.endCsn() != csn) {
        return OptionalLong.empty();
      }
      // Recovery truncates the logs to the store, which must not shorten a linked segment.
      store.flush();
      feedLog.exportChanges(directory + FEED_PREFIX, afterCsn);
      writeLogStartCsn = state.getWriteLog().addToCheckpoint(directory, afterCsn);
    }
    long index = StoreMetadata.decode(store.getMetadata()).appliedIndex();
    ByteWriter content = new ByteWriter(40);
    for (long field : new long[] {afterCsn, csn, index, writeLogStartCsn}) {
      content.writeVarint(field);
    }
    disk.replaceSmallFile(directory + DESCRIPTOR_FILE, FORMAT_VERSION, content.toByteArray());
    return OptionalLong.of(index);
  }

  long getSizeBytes() {
    return changes.getSizeBytes() + writes.getSizeBytes();
  }

  /** Returns the step that follows {@code afterCsn}, which is below the checkpoint's CSN. */
  Step readStep(long afterCsn) {
    IndexedLog.Batch batch = changes.findBatchAfter(afterCsn);
    if (batch == null || batch.fromCsn() > afterCsn) {
      throw new DamagedDataException("the checkpoint lacks the changes after CSN " + afterCsn);
    }
    List<WriteLog.EncodedRecord> records = new ArrayList<>();
    for (long csn = afterCsn; csn < batch.toCsn(); csn = records.getLast().toCsn()) {
      WriteLog.EncodedRecord record = writes.readRecordAfter(csn);
      if (record == null || record.getFromCsn() > csn) {
        throw new DamagedDataException("the checkpoint lacks the writes after CSN " + csn);
      }
      records.add(record);
    }
    FeedLog.FlushUnitChanges flushUnit = FeedLog.readFlushUnit(changes, batch);
    return new Step(
        afterCsn,
        batch.toCsn(),
        flushUnit.appliedIndex(),
        flushUnit.chunks(),
        records,
        HistoryIndex.exportPostings(writes, afterCsn, batch.toCsn()));
  }

  @Override
  public void close() {
    changes.close();
    writes.close();
  }
}
