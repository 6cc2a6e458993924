package io.oxbow.replication.state;

import com.github.luben.zstd.Zstd;
import io.oxbow.engine.RecordKey;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Up to {@link #MAX_RUN_COUNT} verdict runs of one session as one row, which is local to its store.
 * Its key is {@code 0x00 'p'} and that of its last run. It reproduces each run's key, version and
 * value, so no reader of a view can tell. docs/internals/storage.md has the format.
 */
final class VerdictPack {
  /** A look-up decodes the whole pack. */
  static final int MAX_RUN_COUNT = 256;

  static final int MAX_RUN_BYTES = 16 << 10;
  static final KeyRange ALL_PACKS = new KeyRange(new byte[] {0, 'p'}, new byte[] {0, 'q'});

  private static final int FORMAT_VERSION = 1;
  private static final int PREFIX_BYTES = 2;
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
    ByteWriter hashes = new ByteWriter(Long.BYTES * runs.size());
    ByteWriter positions = new ByteWriter(4 * runs.size());
    ByteWriter times = new ByteWriter(2 * runs.size());
    ByteWriter csns = new ByteWriter(3 * runs.size());
    ByteWriter shapeIndexes = new ByteWriter(runs.size());
    ByteWriter shapes = new ByteWriter(256);
    Map<ByteBuffer, Integer> indexesByShape = new HashMap<>();
    long previousSequence = 0;
    long previousMillis = 0;
    long previousVersion = 0;
    for (Effect run : runs) {
      ByteReader input = new ByteReader(run.getLiveValue());
      int runFormat = input.readByte();
      long firstSequence = input.readVarint();
      long timeMillis = input.readVarint();
      hashes.writeLong(input.readLong());
      long firstCsn = input.readSignedVarint();
      long lastSequence = VerdictKeys.getSequence(run.key().getEncoded());
      positions.writeSignedVarint(firstSequence - previousSequence - 1);
      positions.writeSignedVarint(lastSequence - firstSequence);
      positions.writeSignedVarint(run.version() - firstCsn);
      times.writeSignedVarint(timeMillis - previousMillis);
      csns.writeSignedVarint(firstCsn - previousVersion);
      // The run's format, and all that follows the CSN of its first verdict.
      byte[] shape =
          Arrays.copyOfRange(input.getBuffer(), input.getPosition() - 1, input.getBuffer().length);
      shape[0] = (byte) runFormat;
      Integer index = indexesByShape.putIfAbsent(ByteBuffer.wrap(shape), indexesByShape.size());
      shapeIndexes.writeVarint(index == null ? 0 : index + 1);
      if (index == null) {
        shapes.writeBytes(shape);
      }
      previousSequence = lastSequence;
      previousMillis = timeMillis;
      previousVersion = run.version();
    }
    ByteWriter output = new ByteWriter(16 * runs.size());
    output.writeByte(FORMAT_VERSION);
    output.writeBytes(hashes.toByteArray());
    writeCompressed(output, List.of(times, csns));
    writeCompressed(output, List.of(positions, shapeIndexes, shapes));
    return output.toByteArray();
  }

  static List<Effect> decode(byte[] packKey, byte[] value) {
    byte[] lastRunKey = getLastRunKey(packKey);
    ByteReader input = new ByteReader(value);
    input.expectVersion(FORMAT_VERSION, "verdict pack");
    ByteReader hashes = new ByteReader(input.readBytes());
    ByteReader numbers = readCompressed(input);
    ByteReader times = new ByteReader(numbers.readBytes());
    ByteReader csns = new ByteReader(numbers.readBytes());
    ByteReader rest = readCompressed(input);
    ByteReader positions = new ByteReader(rest.readBytes());
    ByteReader shapeIndexes = new ByteReader(rest.readBytes());
    ByteReader newShapes = new ByteReader(rest.readBytes());
    List<byte[]> shapes = new ArrayList<>();
    List<Effect> runs = new ArrayList<>(MAX_RUN_COUNT);
    ByteWriter run = new ByteWriter(128);
    long lastSequence = 0;
    long timeMillis = 0;
    long version = 0;
    while (hashes.hasRemaining()) {
      int index = (int) shapeIndexes.readVarint();
      if (index == 0) {
        shapes.add(newShapes.readBytes());
      }
      byte[] shape = index == 0 ? shapes.getLast() : shapes.get(index - 1);
      long firstSequence = lastSequence + 1 + positions.readSignedVarint();
      lastSequence = firstSequence + positions.readSignedVarint();
      timeMillis += times.readSignedVarint();
      long firstCsn = version + csns.readSignedVarint();
      version = firstCsn + positions.readSignedVarint();
      run.truncate(0);
      run.writeByte(shape[0]);
      run.writeVarint(firstSequence);
      run.writeVarint(timeMillis);
      run.writeLong(hashes.readLong());
      run.writeSignedVarint(firstCsn);
      run.writeRaw(shape, 1, shape.length - 1);
      RecordKey key = RecordKey.wrap(VerdictKeys.replaceSequence(lastRunKey, lastSequence));
      runs.add(new Effect(key, version, run.toByteArray()));
    }
    return runs;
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
