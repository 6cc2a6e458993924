package io.oxbow.replication.state;

import com.github.luben.zstd.Zstd;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Up to {@link #MAX_RUN_COUNT} verdict runs of one session as one row, which is local to its store.
 * Its key is {@code 0x00 'p'} and that of its last run. It reproduces each run's key, version and
 * value, so no reader of a view can tell. docs/internals/storage.md has the format.
 */
final class VerdictPack {
  /** A look-up decodes the whole pack. With 256 runs, its templates took 2 bytes more a verdict. */
  static final int MAX_RUN_COUNT = 1024;

  static final int MAX_RUN_BYTES = 16 << 10;
  static final KeyRange ALL_PACKS = new KeyRange(new byte[] {0, 'p'}, new byte[] {0, 'q'});

  private static final int FORMAT_VERSION = 1;
  private static final int PREFIX_BYTES = 2;

  /** In a verdict's first byte after its CSN. All other bits are set if partitions follow. */
  private static final int OUTCOME_MASK = 3;

  /** The fractional bits of the milliseconds for a CSN. */
  private static final int TIME_RATE_BITS = 20;

  private static final ZstdCodec CODEC = new ZstdCodec(1);

  private VerdictPack() {}

  /** Returns the stored key that sorts among the packs as {@code key} does among the records. */
  static byte[] addPrefix(byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length)
        .put(ALL_PACKS.startKey())
        .put(key)
        .array();
  }

  static byte[] getLastRunKey(byte[] packKey) {
    return Arrays.copyOfRange(packKey, PREFIX_BYTES, packKey.length);
  }

  /** A tombstone, a reference to a member's write log and an expired run are not packed. */
  static boolean isPackable(Effect run) {
    byte[] value = run.value();
    if (value == null || value.length > MAX_RUN_BYTES || value[0] == 0) {
      return false;
    }
    ByteReader input = new ByteReader(value, 1, value.length - 1);
    var _ = input.readVarint();
    var _ = input.readVarint();
    return input.hasRemaining();
  }

  /** Encodes packable {@code runs} of one session, which are in key order. */
  static byte[] encode(List<Effect> runs) {
    ByteWriter hashesAndCsns = new ByteWriter(12 * runs.size());
    ByteWriter counts = new ByteWriter(runs.size());
    ByteWriter positions = new ByteWriter(4 * runs.size());
    List<byte[]> bodies = new ArrayList<>();
    long[] times = new long[runs.size()];
    long previousSequence = 0;
    long previousCsn = 0;
    for (int index = 0; index < runs.size(); index++) {
      Effect run = runs.get(index);
      ByteReader input = new ByteReader(run.getLiveValue());
      positions.writeByte(input.readByte());
      long firstSequence = input.readVarint();
      times[index] = input.readVarint();
      int count = 0;
      for (long csn = 0; input.hasRemaining(); count++) {
        hashesAndCsns.writeLong(input.readLong());
        csn += input.readSignedVarint();
        hashesAndCsns.writeVarint(csn - previousCsn);
        previousCsn = csn;
        bodies.add(readBody(input));
      }
      long lastSequence = VerdictKeys.getSequence(run.key().getEncoded());
      counts.writeVarint(count);
      positions.writeSignedVarint(firstSequence - previousSequence - 1);
      positions.writeSignedVarint(lastSequence - firstSequence + 1 - count);
      positions.writeSignedVarint(run.version() - previousCsn);
      previousSequence = lastSequence;
    }
    ByteWriter indexes = new ByteWriter(bodies.size());
    ByteWriter content = new ByteWriter(4 * bodies.size());
    TemplateCodec.encode(bodies, indexes, content);
    ByteWriter output = new ByteWriter(16 * runs.size());
    output.writeByte(FORMAT_VERSION);
    output.writeBytes(hashesAndCsns.toByteArray());
    writeCompressed(output, List.of(encodeTimes(runs, times), counts, indexes, positions));
    writeCompressed(output, List.of(content));
    return output.toByteArray();
  }

  static List<Effect> decode(byte[] packKey, byte[] value) {
    byte[] lastRunKey = getLastRunKey(packKey);
    ByteReader input = new ByteReader(value);
    input.expectVersion(FORMAT_VERSION, "verdict pack");
    ByteReader hashesAndCsns = new ByteReader(input.readBytes());
    ByteReader columns = readCompressed(input);
    ByteReader times = new ByteReader(columns.readBytes());
    ByteReader counts = new ByteReader(columns.readBytes());
    Iterator<byte[]> bodies =
        TemplateCodec.decode(
                new ByteReader(columns.readBytes()),
                new ByteReader(readCompressed(input).readBytes()))
            .iterator();
    ByteReader positions = new ByteReader(columns.readBytes());
    long timeRate = times.readSignedVarint();
    List<Effect> runs = new ArrayList<>(MAX_RUN_COUNT);
    ByteWriter verdicts = new ByteWriter(128);
    ByteWriter run = new ByteWriter(128);
    long lastSequence = 0;
    long timeMillis = 0;
    long csn = 0;
    while (counts.hasRemaining()) {
      long count = counts.readVarint();
      verdicts.truncate(0);
      for (int index = 0; index < count; index++) {
        verdicts.writeLong(hashesAndCsns.readLong());
        long delta = hashesAndCsns.readVarint();
        csn += delta;
        verdicts.writeSignedVarint(index == 0 ? csn : delta);
        verdicts.writeRaw(bodies.next());
      }
      run.truncate(0);
      run.writeByte(positions.readByte());
      long firstSequence = lastSequence + 1 + positions.readSignedVarint();
      lastSequence = firstSequence - 1 + count + positions.readSignedVarint();
      long version = csn + positions.readSignedVarint();
      timeMillis += times.readSignedVarint();
      timeMillis +=
          runs.isEmpty() ? 0 : predictMillis(version - runs.getLast().version(), timeRate);
      run.writeVarint(firstSequence);
      run.writeVarint(timeMillis);
      run.writeRaw(verdicts.getBuffer(), 0, verdicts.getLength());
      RecordKey key = RecordKey.wrap(VerdictKeys.replaceSequence(lastRunKey, lastSequence));
      runs.add(new Effect(key, version, run.toByteArray()));
    }
    return runs;
  }

  /**
   * Returns what follows a verdict's CSN. That of a changed verdict includes the rest of its run.
   */
  private static byte[] readBody(ByteReader input) {
    int start = input.getPosition();
    int outcomeAndTag = input.readByte() & 0xff;
    if ((outcomeAndTag & OUTCOME_MASK) == Outcome.DEFERRED.getCode()) {
      var _ = input.skip(input.getBuffer().length - input.getPosition());
    } else {
      boolean listsPartitions = (outcomeAndTag | OUTCOME_MASK) == 0xff;
      // Each partition, and then the detail.
      for (int count = listsPartitions ? input.readLength() : 0; count >= 0; count--) {
        var _ = input.skip(input.readLength());
      }
    }
    return Arrays.copyOfRange(input.getBuffer(), start, input.getPosition());
  }

  /** The time between two runs is nearly proportional to the CSNs between them. */
  private static ByteWriter encodeTimes(List<Effect> runs, long[] times) {
    long csnCount = Math.max(1, runs.getLast().version() - runs.getFirst().version());
    long timeRate = ((times[times.length - 1] - times[0]) << TIME_RATE_BITS) / csnCount;
    ByteWriter output = new ByteWriter(2 * times.length);
    output.writeSignedVarint(timeRate);
    output.writeSignedVarint(times[0]);
    for (int index = 1; index < times.length; index++) {
      long csnDelta = runs.get(index).version() - runs.get(index - 1).version();
      output.writeSignedVarint(times[index] - times[index - 1] - predictMillis(csnDelta, timeRate));
    }
    return output;
  }

  private static long predictMillis(long csnDelta, long timeRate) {
    return (csnDelta * timeRate) >> TIME_RATE_BITS;
  }

  /** Columns with different distributions of bytes get separate calls. */
  private static void writeCompressed(ByteWriter output, List<ByteWriter> columns) {
    ByteWriter raw = new ByteWriter(2048);
    columns.forEach(column -> raw.writeBytes(column.toByteArray()));
    byte[] compressed = new byte[(int) Zstd.compressBound(raw.getLength())];
    int length =
        CODEC.compressBytes(raw.getBuffer(), raw.getLength(), compressed, 0, compressed.length);
    output.writeVarint(raw.getLength());
    output.writeBytes(Arrays.copyOf(compressed, length));
  }

  private static ByteReader readCompressed(ByteReader input) {
    byte[] raw = new byte[(int) input.readVarint()];
    byte[] compressed = input.readBytes();
    var _ = CODEC.decompressBytes(compressed, 0, compressed.length, raw);
    return new ByteReader(raw);
  }
}
