package io.oxbow.commit.execution;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.oxbow.commit.log.Command;
import io.oxbow.replication.Sha256;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteWriter;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What {@link HintEncoder} and {@link HintDecoder} share. A hint's body is:
 *
 * <pre>
 * body    = version assumptions writeCount maxCharge componentCount effectCount
 *           sessionCount session* shapeCount shape* keyCount key* write*
 * shape   = outcome flags partitions
 * key     = bytes component flags (baseVersion | baseValue) (0 | lastWriter+1 value)
 * write   = 0 | component+1 session sequence acknowledged contentHash requires shape detail
 *           effectCount keyIndex*
 * value   = 0 if absent, otherwise its length + 1 and its bytes
 * </pre>
 *
 * A write of 0 is left to each member. {@link HintedBlock} explains the components.
 */
final class HintFormat {
  static final int VERSION = 1;

  /** The key's first access is a read. Its base version is 0 if it had no value. */
  static final int KEY_IS_READ = 1;

  /** That read returned a value which the preparer only expected the key to have. */
  static final int KEY_IS_SPECULATED = 2;

  /** Other replica sets hold the key's partition too. */
  static final int KEY_IS_SHARED = 4;

  /** The verdict repeats the write's prediction byte for byte. */
  static final int WRITE_IS_PREDICTED_SUCCESS = 1;

  /** The write is an exception for its supervisor. */
  static final int WRITE_IS_MISPREDICTED = 2;

  /** Bounds a message. A block with a larger hint is left to each member. */
  static final int MAX_BODY_BYTES = 8 << 20;

  private static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 1);

  private HintFormat() {}

  /** Returns a block's identity. It resists collisions, since sites choose the bytes. */
  static ByteString computeDigest(Command.Section section) {
    ByteWriter prefix = new ByteWriter(32);
    prefix.writeString(section.replicaSet());
    MessageDigest digest = Sha256.createDigest();
    digest.update(prefix.getBuffer(), 0, prefix.getLength());
    return ByteString.copyFrom(digest.digest(section.payload()));
  }

  static Hint.Builder compressBody(ByteString blockDigest, ByteWriter body) {
    byte[] output = new byte[(int) Zstd.compressBound(body.getLength())];
    int length = CODEC.compressBytes(body.getBuffer(), body.getLength(), output, 0, output.length);
    return Hint.newBuilder()
        .setBlockDigest(blockDigest)
        .setBodyBytes(body.getLength())
        .setBodyChecksum(computeChecksum(body.getBuffer(), body.getLength()))
        .setPayload(ByteString.copyFrom(output, 0, length));
  }

  /** Returns the body of {@code hint}, or null if it is damaged or exceeds {@code maxBytes}. */
  static byte @Nullable [] decompressBody(Hint hint, long maxBytes) {
    // A message that has lost its fields describes an empty body, whose checksum is 0 too.
    if (hint.getBodyBytes() == 0
        || Integer.toUnsignedLong(hint.getBodyBytes()) > Math.min(maxBytes, MAX_BODY_BYTES)) {
      return null;
    }
    byte[] payload = hint.getPayload().toByteArray();
    byte[] body = new byte[hint.getBodyBytes()];
    try {
      int length = CODEC.decompressBytes(payload, 0, payload.length, body);
      return length == body.length && computeChecksum(body, length) == hint.getBodyChecksum()
          ? body
          : null;
    } catch (ZstdException e) {
      return null;
    }
  }

  private static int computeChecksum(byte[] body, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(body, 0, length);
    return (int) checksum.getValue();
  }
}
