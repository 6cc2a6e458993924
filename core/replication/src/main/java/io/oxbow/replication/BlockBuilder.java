package io.oxbow.replication;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.List;

/**
 * Encodes entries as a {@link Block}, which {@link Blocks} decodes. The payload is a version byte,
 * then for each entry its origin id, its timestamp's distance from the previous one, and its body.
 */
public final class BlockBuilder {
  /** Below this size compression gains less than it costs. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  /** Fewer writes do not pay for the definitions of their shapes. */
  private static final int MIN_COLUMN_WRITE_COUNT = 48;

  private static final int SMALL_BLOCK_BYTES = 512;

  private final VersionVector base;
  private final ByteWriter payload;
  private VersionVector end = VersionVector.EMPTY;
  private long lastTimestamp;
  private int writeCount;

  /** Starts a block that builds on the writes of {@code base}. */
  public BlockBuilder(VersionVector base) {
    this(base, SMALL_BLOCK_BYTES);
  }

  /** {@code expectedBytes} sizes the buffer, which grows if that is too little. */
  public BlockBuilder(VersionVector base, int expectedBytes) {
    this.base = base;
    payload = new ByteWriter(Math.max(SMALL_BLOCK_BYTES, expectedBytes));
    payload.writeByte(Blocks.FORMAT_VERSION);
  }

  /** Adds the next entry in tentative order. */
  public void addEntry(Entry entry) {
    payload.writeLong(entry.originId());
    payload.writeVarint(entry.timestamp() - lastTimestamp);
    entry.writeBody(payload);
    lastTimestamp = entry.timestamp();
    end = end.advance(entry.originId(), entry.timestamp());
    writeCount += entry.writeCount();
  }

  /** Adds the next entries, for which the buffer grows at most once. */
  public void addEntries(List<Entry> entries) {
    int maxBytes = 0;
    for (Entry entry : entries) {
      maxBytes += Long.BYTES + ByteWriter.MAX_VARINT_BYTES + entry.getBodyLength();
    }
    payload.reserveCapacity(maxBytes);
    entries.forEach(this::addEntry);
  }

  public int getRawBytes() {
    return payload.getLength();
  }

  public int getWriteCount() {
    return writeCount;
  }

  /** Returns the vector of the entries added so far. */
  public VersionVector getEnd() {
    return end;
  }

  /** Finishes the block. The builder must not be used afterwards. */
  public Block build(boolean allowCompression) {
    boolean compressed = allowCompression && payload.getLength() >= MIN_COMPRESSED_BYTES;
    ByteString bytes =
        compressed
            ? compressPayload()
            : UnsafeByteOperations.unsafeWrap(payload.getBuffer(), 0, payload.getLength());
    return createBlock(bytes).setCompressed(compressed).build();
  }

  /** Finishes the block in the smallest format that every node with {@code catalog} can read. */
  public Block buildCompressed(Catalog catalog) {
    return catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7)
        ? buildColumns()
        : build(/* allowCompression= */ true);
  }

  /**
   * Finishes the block in the smallest format, which the previous release cannot read. Its writes
   * must be well-formed.
   */
  public Block buildColumns() {
    int rawBytes = payload.getLength();
    byte[] columns =
        writeCount < MIN_COLUMN_WRITE_COUNT
            ? null
            : BlockColumns.encodePayload(
                Blocks.decodePayload(new ByteReader(payload.getBuffer(), 0, rawBytes)), rawBytes);
    return columns == null
        ? build(/* allowCompression= */ true)
        : createBlock(UnsafeByteOperations.unsafeWrap(columns))
            .setCompressed(true)
            .setHasColumns(true)
            .build();
  }

  private Block.Builder createBlock(ByteString bytes) {
    return Block.newBuilder()
        .setBase(Vectors.toWire(base))
        .setEnd(Vectors.toWire(end))
        .setWriteCount(writeCount)
        .setRawBytes(payload.getLength())
        .setPayload(bytes);
  }

  private ByteString compressPayload() {
    byte[] output = new byte[(int) Zstd.compressBound(payload.getLength())];
    int length =
        Blocks.CODEC
            .selectCodec(payload.getLength())
            .compressBytes(payload.getBuffer(), payload.getLength(), output, 0, output.length);
    return ByteString.copyFrom(output, 0, length);
  }
}
