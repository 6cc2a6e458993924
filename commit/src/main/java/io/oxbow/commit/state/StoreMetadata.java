package io.oxbow.commit.state;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member stores atomically with its records, besides their position.
 *
 * @param samples a few past CSNs with their times, oldest first, which date the tombstones
 */
public record StoreMetadata(long appliedIndex, List<Sample> samples) {
  private static final int FORMAT_VERSION = 1;
  private static final int SAMPLES_PER_RETENTION = 16;

  /** Every version through {@code csn} was written by {@code timeMillis}. */
  public record Sample(long timeMillis, long csn) {}

  public static StoreMetadata decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new StoreMetadata(0, List.of());
    }
    ByteReader input = new ByteReader(bytes);
    input.expectVersion(FORMAT_VERSION, "commit store metadata");
    long appliedIndex = input.readVarint();
    List<Sample> samples = new ArrayList<>();
    while (input.hasRemaining()) {
      samples.add(new Sample(input.readVarint(), input.readVarint()));
    }
    return new StoreMetadata(appliedIndex, samples);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(256);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(appliedIndex);
    for (Sample sample : samples) {
      output.writeVarint(sample.timeMillis());
      output.writeVarint(sample.csn());
    }
    return output.toByteArray();
  }

  /** Returns the metadata of a later state, with samples that span {@code retentionMillis}. */
  public StoreMetadata advance(long index, Sample current, long retentionMillis) {
    List<Sample> next = new ArrayList<>(samples);
    if (next.isEmpty()
        || current.timeMillis() - next.getLast().timeMillis()
            >= retentionMillis / SAMPLES_PER_RETENTION) {
      next.add(current);
    }
    while (next.size() > 1 && current.timeMillis() - next.get(1).timeMillis() >= retentionMillis) {
      next.removeFirst();
    }
    return new StoreMetadata(index, next);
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
