package io.oxbow.commit.state;

import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member stores atomically with its records, besides their position.
 *
 * @param samples past CSNs with their times on the {@link StoreClock}, oldest first, which date
 *     tombstones and verdicts
 * @param writeLogRange the part of the write log that the records may refer to
 */
public record StoreMetadata(long appliedIndex, List<Sample> samples, WriteLog.Range writeLogRange) {
  /**
   * Version 1 has no range of the write log. Its times are the wall clock's, and the store's clock
   * continues them.
   */
  private static final int FORMAT_VERSION = 2;

  /** The samples understate an age by at most this fraction of it. */
  private static final int AGE_RESOLUTION = 16;

  /** Every version through {@code csn} was written by {@code timeMillis}. */
  public record Sample(long timeMillis, long csn) {}

  public static StoreMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new StoreMetadata(0, List.of(), WriteLog.Range.EMPTY);
    }
    ByteReader input = new ByteReader(bytes);
    input.expectVersion(bytes[0] == 1 ? 1 : FORMAT_VERSION, "commit store metadata");
    long appliedIndex = input.readVarint();
    WriteLog.Range range =
        bytes[0] == 1
            ? WriteLog.Range.EMPTY
            : new WriteLog.Range(input.readVarint(), input.readVarint());
    List<Sample> samples = new ArrayList<>();
    while (input.hasRemaining()) {
      samples.add(new Sample(input.readVarint(), input.readVarint()));
    }
    return new StoreMetadata(appliedIndex, samples, range);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(256);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(appliedIndex);
    output.writeVarint(writeLogRange.startCsn());
    output.writeVarint(writeLogRange.endCsn());
    for (Sample sample : samples) {
      output.writeVarint(sample.timeMillis());
      output.writeVarint(sample.csn());
    }
    return output.toByteArray();
  }

  /** Returns the metadata of a later state. Its samples become sparser with their age. */
  public StoreMetadata advance(long index, Sample current, RetentionSettings retention) {
    long minAgeMillis =
        Math.min(retention.acknowledgedVerdictMillis(), retention.tombstoneMillis());
    List<Sample> next = new ArrayList<>(samples);
    next.add(current);
    for (int middle = next.size() - 2; middle > 0; middle--) {
      long newerMillis = next.get(middle + 1).timeMillis();
      long ageMillis = Math.max(minAgeMillis, current.timeMillis() - newerMillis);
      if (newerMillis - next.get(middle - 1).timeMillis() <= ageMillis / AGE_RESOLUTION) {
        next.remove(middle);
      }
    }
    return new StoreMetadata(index, next, writeLogRange);
  }

  public StoreMetadata withWriteLogRange(WriteLog.Range range) {
    return new StoreMetadata(appliedIndex, samples, range);
  }

  /** Returns the highest CSN that is known to be at least {@code ageMillis} old. */
  public long findCsnOlderThan(long nowMillis, long ageMillis) {
    long csn = 0;
    for (Sample sample : samples) {
      if (nowMillis - sample.timeMillis() >= ageMillis) {
        csn = sample.csn();
      }
    }
    return csn;
  }
}
