package io.oxbow.replication;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Decodes what {@link BlockBuilder} encoded. Any thread may use it. */
public final class Blocks {
  /** The largest payload, after decompression. */
  public static final int MAX_RAW_BYTES = 8 << 20;

  static final int FORMAT_VERSION = 1;

  static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 3);

  private Blocks() {}

  /**
   * Returns the block's entries in tentative order, or throws {@link MalformedDataException}. The
   * writes inside them are not examined.
   */
  public static List<Entry> decodeEntries(Block block) {
    List<Entry> entries = decodePayload(new ByteReader(decompressPayload(block)));
    long writeCount = entries.stream().mapToLong(Entry::writeCount).sum();
    if (writeCount != block.getWriteCount()) {
      throw new MalformedDataException(
          "block holds " + writeCount + " writes but declares " + block.getWriteCount());
    }
    return entries;
  }

  static List<Entry> decodePayload(ByteReader input) {
    input.expectVersion(FORMAT_VERSION, "block");
    List<Entry> entries = new ArrayList<>();
    long timestamp = 0;
    long previousOriginId = Long.MAX_VALUE;
    while (input.hasRemaining()) {
      long originId = input.readLong();
      long distance = input.readVarint();
      timestamp += distance;
      if (distance < 0 || timestamp < 0 || (distance == 0 && originId <= previousOriginId)) {
        throw new MalformedDataException("block entry " + entries.size() + " is out of order");
      }
      entries.add(Entry.readBody(originId, timestamp, input));
      previousOriginId = originId;
    }
    return entries;
  }

  /** Returns the write count that a serialized block declares, or 0 if it is malformed. */
  public static long peekWriteCount(byte[] serialized) {
    return peekField(serialized, Block.WRITE_COUNT_FIELD_NUMBER);
  }

  /** Returns the uncompressed size that a serialized block declares, or 0 if it is malformed. */
  public static long peekRawBytes(byte[] serialized) {
    return peekField(serialized, Block.RAW_BYTES_FIELD_NUMBER);
  }

  private static long peekField(byte[] serialized, int fieldNumber) {
    CodedInputStream input = CodedInputStream.newInstance(serialized);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
          return Integer.toUnsignedLong(input.readUInt32());
        }
        var _ = input.skipField(tag);
      }
      return 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private static byte[] decompressPayload(Block block) {
    int rawBytes = block.getRawBytes();
    if (rawBytes < 0 || rawBytes > MAX_RAW_BYTES) {
      throw new MalformedDataException("block declares raw_bytes " + rawBytes);
    }
    byte[] payload = block.getPayload().toByteArray();
    if (block.getHasColumns()) {
      return BlockColumns.decodePayload(payload, rawBytes);
    }
    if (block.getCompressed()) {
      return CODEC.decompressExactly(payload, 0, payload.length, rawBytes);
    }
    if (payload.length != rawBytes) {
      throw new MalformedDataException(
          "block holds " + payload.length + " bytes but declares " + rawBytes);
    }
    return payload;
  }
}
