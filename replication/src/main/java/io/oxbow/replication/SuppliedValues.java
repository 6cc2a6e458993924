package io.oxbow.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prototype: the values that a block's writes read at their site. Each write has a list in the
 * order of its reads, so no key travels. In a list, null is a value that is not supplied, and an
 * empty array an absent record.
 */
public final class SuppliedValues {
  private static final int COMPRESSION_LEVEL = 3;

  private SuppliedValues() {}

  public static ByteString encode(List<List<byte @Nullable []>> writes) {
    ByteWriter output = new ByteWriter(4096);
    for (List<byte @Nullable []> values : writes) {
      output.writeVarint(values.size());
      for (byte[] value : values) {
        output.writeByte(value == null ? 0 : 1);
        if (value != null) {
          output.writeBytes(value);
        }
      }
    }
    return ByteString.copyFrom(Zstd.compress(output.toByteArray(), COMPRESSION_LEVEL));
  }

  public static List<List<byte @Nullable []>> decode(ByteString encoded) {
    List<List<byte @Nullable []>> writes = new ArrayList<>();
    if (encoded.isEmpty()) {
      return writes;
    }
    ByteReader input = new ByteReader(decompress(encoded.toByteArray()));
    while (input.hasRemaining()) {
      List<byte @Nullable []> values = new ArrayList<>(2);
      for (int remaining = input.readLength(); remaining > 0; remaining--) {
        values.add(input.readByte() == 0 ? null : input.readBytes());
      }
      writes.add(values);
    }
    return writes;
  }

  private static byte[] decompress(byte[] compressed) {
    long rawBytes = Zstd.getFrameContentSize(compressed);
    if (rawBytes < 0 || rawBytes > Blocks.MAX_RAW_BYTES) {
      throw new MalformedDataException("supplied values declare " + rawBytes + " bytes");
    }
    try {
      return Zstd.decompress(compressed, (int) rawBytes);
    } catch (ZstdException e) {
      throw new MalformedDataException("supplied values do not decompress", e);
    }
  }
}
