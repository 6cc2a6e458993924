package io.oxbow.replication.state;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.compression.ColumnReader;
import io.oxbow.replication.compression.ColumnWriter;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;

/**
 * Encodes one partition's effects, in their order, for frames and snapshots. A chunk is versioned,
 * checksummed, and compressed if that pays; docs/internals/storage.md has the format. Any thread
 * may use it.
 */
public final class EffectChunks {
  /** The most bytes that a chunk's effects may take before compression. */
  public static final int MAX_RAW_BYTES = 256 << 20;

  /**
   * The changes of an epoch or a flush unit are in key order, and continue in another chunk only
   * after one with this many bytes. Larger chunks compress no better, and are decoded whole.
   */
  public static final int FULL_RAW_BYTES = 256 << 10;

  /** Version 1 has the same layout, but no heads or bodies. */
  private static final int FORMAT_VERSION = 2;

  /** Has the same effects, compressed by a {@link ColumnWriter}. Release 0.6.0 cannot read it. */
  private static final int COLUMNS_VERSION = 3;

  private static final int UNCOMPRESSED = 0;
  private static final int MIN_COMPRESSIBLE_BYTES = 256;
  private static final int COMPRESSION_LEVEL = 1;

  /** Bounds what a small chunk can make the decoder allocate. */
  private static final int MAX_COMPRESSION_RATIO = 256;

  /** Each decoded key repeats the name. Internal names are longer than those of clients. */
  private static final int MAX_PARTITION_BYTES = 128;

  private static final ZstdCodec CODEC = new ZstdCodec(COMPRESSION_LEVEL);

  /** It takes about half the time, and gives a third more bytes. */
  private static final ZstdCodec FAST_CODEC = new ZstdCodec(/* level= */ -4);

  private EffectChunks() {}

  /** Encodes one or more effects, all of one partition. */
  public static byte[] encode(List<Effect> effects) {
    Builder builder = new Builder(effects.getFirst().key().getPartition());
    effects.forEach(builder::add);
    return builder.build();
  }

  /** Returns the partition of {@code chunk}, without verifying or decompressing it. */
  public static String readPartition(ByteString chunk) {
    int headerBytes = Math.min(chunk.size(), MAX_PARTITION_BYTES + Integer.BYTES);
    ByteReader input = new ByteReader(chunk.substring(0, headerBytes).toByteArray());
    var _ = input.readVersion(COLUMNS_VERSION, "effect chunk");
    return input.readString();
  }

  public static List<Effect> decode(ByteString chunk) {
    return decode(chunk.toByteArray());
  }

  /**
   * Returns the effects of {@code chunk}.
   *
   * @throws MalformedDataException if it does not follow the format
   */
  public static List<Effect> decode(byte[] chunk) {
    return readChunk(chunk, (partition, body) -> decodeBody(partition, new ByteReader(body)));
  }

  /**
   * Returns {@code chunk} with the columns that {@code createColumns} makes of its partition and
   * its uncompressed effects, or unchanged if that is no smaller.
   */
  public static byte[] convertToColumns(
      byte[] chunk, BiFunction<byte[], byte[], ColumnWriter> createColumns) {
    return readChunk(
        chunk,
        (partition, body) -> {
          byte[] payload = createColumns.apply(partition, body).compressColumns(body.length);
          if (payload == null || body.length > (long) payload.length * MAX_COMPRESSION_RATIO) {
            return chunk;
          }
          byte[] converted =
              createChunk(COLUMNS_VERSION, partition, body.length, payload, 0, payload.length);
          return converted.length < chunk.length ? converted : chunk;
        });
  }

  /** Verifies {@code chunk}, and passes its partition and its uncompressed effects on. */
  private static <T> T readChunk(byte[] chunk, BiFunction<byte[], byte[], T> readBody) {
    int checksumOffset = chunk.length - Integer.BYTES;
    if (checksumOffset < 0
        || ByteBuffer.wrap(chunk).getInt(checksumOffset)
            != computeChecksum(chunk, checksumOffset)) {
      throw new MalformedDataException(
          "effect chunk of " + chunk.length + " bytes does not match its checksum");
    }
    ByteReader input = new ByteReader(chunk, 0, checksumOffset);
    int version = input.readVersion(COLUMNS_VERSION, "effect chunk");
    byte[] partition = input.readBytes();
    if (!isValidPartition(partition)) {
      throw new MalformedDataException("effect chunk has an invalid partition name");
    }
    long rawBytes = input.readVarint();
    int offset = input.getPosition();
    return readBody.apply(
        partition,
        rawBytes == UNCOMPRESSED
            ? Arrays.copyOfRange(chunk, offset, checksumOffset)
            : decompressBody(chunk, version, offset, checksumOffset, rawBytes));
  }

  /**
   * Returns whether another chunk may continue the epoch or flush unit of a valid {@code chunk}.
   */
  public static boolean isFull(byte[] chunk) {
    return readRawBytes(chunk) >= FULL_RAW_BYTES;
  }

  /** Returns the size of the effects of a valid {@code chunk} before compression. */
  public static long readRawBytes(byte[] chunk) {
    ByteReader input = new ByteReader(chunk);
    var _ = input.readVersion(COLUMNS_VERSION, "effect chunk");
    input.skip(input.readLength());
    long rawBytes = input.readVarint();
    int storedBytes = chunk.length - input.getPosition() - Integer.BYTES;
    return rawBytes == UNCOMPRESSED ? storedBytes : rawBytes;
  }

  private static List<Effect> decodeBody(byte[] partition, ByteReader input) {
    List<Effect> effects = new ArrayList<>();
    long version = 0;
    while (input.hasRemaining()) {
      int keyLength = input.readLength();
      byte[] key = Arrays.copyOf(partition, partition.length + 1 + keyLength);
      System.arraycopy(
          input.getBuffer(), input.skip(keyLength), key, partition.length + 1, keyLength);
      version += input.readSignedVarint();
      long valueLength = input.readVarint() - 1;
      if (version < 0 || valueLength < EffectSink.DELETION || valueLength > MAX_RAW_BYTES) {
        throw new MalformedDataException(
            "effect has version " + version + " and value length " + valueLength);
      }
      byte[] value = valueLength == EffectSink.DELETION ? null : input.readRaw((int) valueLength);
      effects.add(new Effect(RecordKey.wrap(key), version, value));
    }
    return effects;
  }

  private static byte[] decompressBody(
      byte[] chunk, int version, int start, int end, long rawBytes) {
    int length = end - start;
    if (rawBytes < 0 || rawBytes > Math.min(MAX_RAW_BYTES, (long) length * MAX_COMPRESSION_RATIO)) {
      throw new MalformedDataException(
          "effect chunk claims " + rawBytes + " bytes from " + length + " compressed ones");
    }
    if (version != COLUMNS_VERSION) {
      return CODEC.decompressExactly(chunk, start, end, (int) rawBytes);
    }
    ColumnReader reader = new ColumnReader(chunk, start, end, (int) rawBytes);
    long[] counterValues = new long[ColumnReader.COUNTER_COUNT];
    ColumnReader.Counters counters = _ -> counterValues;
    while (reader.hasRows()) {
      reader.restoreRow(reader.readShape(), counters);
    }
    return reader.finishOutput();
  }

  private static byte[] createChunk(
      int version, byte[] partition, int rawBytes, byte[] payload, int offset, int length) {
    ByteWriter header = new ByteWriter(partition.length + 32);
    header.writeByte(version);
    header.writeBytes(partition);
    header.writeVarint(rawBytes);
    ByteBuffer chunk =
        ByteBuffer.allocate(header.getLength() + length + Integer.BYTES)
            .put(header.getBuffer(), 0, header.getLength())
            .put(payload, offset, length);
    return chunk.putInt(computeChecksum(chunk.array(), chunk.position())).array();
  }

  /** Returns whether a chunk can carry the partition with this UTF-8 name. */
  public static boolean isValidPartition(byte[] partition) {
    for (byte next : partition) {
      if (next == 0) {
        return false;
      }
    }
    return partition.length > 0 && partition.length <= MAX_PARTITION_BYTES;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** Builds the chunks of one partition, one after another. One thread at a time uses it. */
  public static final class Builder implements EffectSink {
    private final byte[] partition;
    private final ByteWriter body;
    private final ZstdCodec codec;
    private long previousVersion;

    public Builder(String partition) {
      this(partition, new ByteWriter(256), /* prefersSpeed= */ false);
    }

    /** Collects effects in {@code body}, which the caller may reuse once it is done. */
    public Builder(String partition, ByteWriter body, boolean prefersSpeed) {
      codec = prefersSpeed ? FAST_CODEC : CODEC;
      body.truncate(0);
      this.body = body;
      this.partition = partition.getBytes(StandardCharsets.UTF_8);
      if (!isValidPartition(this.partition)) {
        throw new IllegalArgumentException("partition '" + partition + "' is not a valid name");
      }
    }

    @Override
    public void add(
        byte[] keyBuffer,
        int keyOffset,
        int keyLength,
        long version,
        byte[] valueBuffer,
        int valueOffset,
        int valueLength) {
      int separatorIndex = keyOffset + partition.length;
      if (keyLength <= partition.length
          || keyBuffer[separatorIndex] != 0
          || !Arrays.equals(keyBuffer, keyOffset, separatorIndex, partition, 0, partition.length)) {
        throw new IllegalArgumentException(
            "key is not in partition " + new String(partition, StandardCharsets.UTF_8));
      }
      int suffixLength = keyLength - partition.length - 1;
      body.writeVarint(suffixLength);
      body.writeRaw(keyBuffer, separatorIndex + 1, suffixLength);
      body.writeSignedVarint(version - previousVersion);
      previousVersion = version;
      body.writeVarint(valueLength + 1L);
      if (valueLength > 0) {
        body.writeRaw(valueBuffer, valueOffset, valueLength);
      }
    }

    public boolean isEmpty() {
      return body.getLength() == 0;
    }

    /** Returns the size of the added effects before compression. */
    public int getRawBytes() {
      return body.getLength();
    }

    /** Returns the chunk of the added effects, and empties the builder. */
    public byte[] build() {
      int rawBytes = body.getLength();
      if (rawBytes > MAX_RAW_BYTES) {
        throw new IllegalStateException(
            "effects of " + rawBytes + " bytes exceed the chunk limit of " + MAX_RAW_BYTES);
      }
      int payloadOffset = 0;
      int payloadBytes = rawBytes;
      if (rawBytes >= MIN_COMPRESSIBLE_BYTES) {
        // The compressed form follows the raw one in the same buffer.
        int maxBytes = (int) Zstd.compressBound(rawBytes);
        body.reserveCapacity(maxBytes);
        byte[] buffer = body.getBuffer();
        int compressedBytes =
            codec.selectCodec(rawBytes).compressBytes(buffer, rawBytes, buffer, rawBytes, maxBytes);
        if (compressedBytes < rawBytes
            && rawBytes <= (long) compressedBytes * MAX_COMPRESSION_RATIO) {
          payloadOffset = rawBytes;
          payloadBytes = compressedBytes;
        }
      }
      byte[] chunk =
          createChunk(
              FORMAT_VERSION,
              partition,
              payloadBytes < rawBytes ? rawBytes : UNCOMPRESSED,
              body.getBuffer(),
              payloadOffset,
              payloadBytes);
      body.truncate(0);
      previousVersion = 0;
      return chunk;
    }
  }
}
