package io.oxbow.replication;

import com.github.luben.zstd.ZstdException;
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
    ByteReader input = new ByteReader(decompressPayload(block));
    input.expectVersion(FORMAT_VERSION, "block");
    List<Entry> entries = new ArrayList<>();
    long timestamp = 0;
    long previousOriginId = Long.MAX_VALUE;
    long writeCount = 0;
    while (input.hasRemaining()) {
      long originId = input.readLong();
      long distance = input.readVarint();
      timestamp += distance;
      if (distance < 0 || timestamp < 0 || (distance == 0 && originId <= previousOriginId)) {
        throw new MalformedDataException("block entry " + entries.size() + " is out of order");
      }
      Entry entry = Entry.readBody(originId, timestamp, input);
      entries.add(entry);
      writeCount += entry.writeCount();
      previousOriginId = originId;
    }
    if (writeCount != block.getWriteCount()) {
      throw new MalformedDataException(
          "block holds " + writeCount + " writes but declares " + block.getWriteCount());
    }
    return entries;
  }

  /** Returns the write count that a serialized block declares, or 0 if it is malformed. */
  public static long peekWriteCount(byte[] serialized) {
    CodedInputStream input = CodedInputStream.newInstance(serialized);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Block.WRITE_COUNT_FIELD_NUMBER) {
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
    try {
      byte[] raw = block.getCompressed() ? new byte[rawBytes] : payload;
      int actualBytes =
          block.getCompressed()
              ? CODEC.decompressBytes(payload, 0, payload.length, raw)
              : payload.length;
      if (actualBytes != rawBytes) {
        throw new MalformedDataException(
            "block holds " + actualBytes + " bytes but declares " + rawBytes);
      }
      return raw;
    } catch (ZstdException e) {
      throw new MalformedDataException("block payload does not decompress", e);
    }
  }
}
