package io.oxbow.commit.hints;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.log.Command;
import io.oxbow.replication.Sha256;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What {@code HintEncoder} and {@code HintedUpload} share. A hint's body is:
 *
 * <pre>
 * body      = version assumptions baseVector originCount origin* maxCharge
 *             componentCount keyCount key* freeKeyCount freeKey*
 *             sessionCount session* shapeCount shape* effectCount writeCount write* contentHash*
 *             baseChecksum*
 * origin    = originId firstTimestamp lastTimestamp
 * key       = bytes flags ^component ^firstWrite (lastWriter-firstWrite, if it is written)
 *             (baseVersion | baseValue) (value, if it is written)
 * freeKey   = bytes (0 if unknown | 1 if absent | baseVersion+1 bytes)
 * shape     = outcome flags partitions
 * write     = 0 carried | 1 carried execution | 2 ^component summary
 * summary   = session ^sequence ^acknowledged requires effectCount ^keyIndex* shape detail
 *             (carried, if it is mispredicted)
 * requires  = distance* 0
 * execution = outcome detail readCount (2*freeKeyIndex | 2*freeKeyIndex+1 value)*
 *             effectCount (freeKeyIndex value)*
 * carried   = the write's length and bytes, or 0 if they must be taken from the block
 * value     = 0 if absent, otherwise its length + 1 and its bytes
 * </pre>
 *
 * A field with {@code ^} is a signed distance from its highest earlier value, in its session if it
 * belongs to one. Those are nearly constant, and so compress well. There is a content hash for each
 * summary. The body ends with the CRC-32C of each key's committed base value, in four bytes and in
 * reverse order. Release 0.7.0 neither writes nor reads those.
 *
 * <p>A free key is in no component. A read without a value got the one that its key last had in the
 * hint.
 */
public final class HintFormat {
  public static final int VERSION = 2;

  public static final int WRITE_WITHOUT_EXECUTION = 0;
  public static final int WRITE_WITH_EXECUTION = 1;
  public static final int WRITE_IN_COMPONENT = 2;

  /** The key's first access is a read. Its base version is 0 if it had no value. */
  public static final int KEY_IS_READ = 1;

  /** That read returned a value which the preparer only expected the key to have. */
  public static final int KEY_IS_SPECULATED = 2;

  /** Other replica sets hold the key's partition too. */
  public static final int KEY_IS_SHARED = 4;

  /** A write of the component changes the key. */
  public static final int KEY_IS_WRITTEN = 8;

  /** The verdict repeats the write's prediction byte for byte. */
  public static final int WRITE_REPEATS_PREDICTION = 1;

  /** The write is an exception for its supervisor. */
  public static final int WRITE_IS_MISPREDICTED = 2;

  /** The write's version makes its verdict say whether it differs from the prediction. */
  public static final int WRITE_HAS_RESULT_CHANGE = 4;

  /** Bounds a message. A block with a larger hint is left to each member. */
  public static final int MAX_BODY_BYTES = 8 << 20;

  private static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 1);

  /** The highest value so far of a field that is encoded as its distance from that. */
  public static final class RunningMaximum {
    private long maximum;

    public void writeValue(ByteWriter output, long value) {
      output.writeSignedVarint(value - maximum);
      maximum = Math.max(maximum, value);
    }

    public long readValue(ByteReader input) {
      long value = maximum + input.readSignedVarint();
      maximum = Math.max(maximum, value);
      return value;
    }
  }

  private HintFormat() {}

  /** Returns a block's identity. It resists collisions, since sites choose the bytes. */
  public static ByteString computeDigest(Command.Section section) {
    ByteWriter prefix = new ByteWriter(32);
    prefix.writeString(section.replicaSet());
    MessageDigest digest = Sha256.createDigest();
    digest.update(prefix.getBuffer(), 0, prefix.getLength());
    return ByteString.copyFrom(digest.digest(section.payload()));
  }

  public static void writeValue(ByteWriter output, byte @Nullable [] value) {
    output.writeVarint(value == null ? 0 : value.length + 1L);
    if (value != null) {
      output.writeRaw(value);
    }
  }

  public static byte @Nullable [] readValue(ByteReader input) {
    int length = (int) input.readVarint() - 1;
    return length < 0 ? null : input.readRaw(length);
  }

  public static Hint.Builder compressBody(ByteString blockDigest, ByteWriter body) {
    byte[] output = new byte[(int) Zstd.compressBound(body.getLength())];
    int length = CODEC.compressBytes(body.getBuffer(), body.getLength(), output, 0, output.length);
    return Hint.newBuilder()
        .setBlockDigest(blockDigest)
        .setHasBaseChecksums(true)
        .setBodyBytes(body.getLength())
        .setBodyChecksum(computeChecksum(body.getBuffer(), body.getLength()))
        .setPayload(ByteString.copyFrom(output, 0, length));
  }

  public static Hint.Derivation createDerivation(Command.Section block, ByteWriter inputs) {
    return Hint.Derivation.newBuilder()
        .setReplicaSet(block.replicaSet())
        .setBlock(UnsafeByteOperations.unsafeWrap(block.payload()))
        .setInputs(UnsafeByteOperations.unsafeWrap(inputs.getBuffer(), 0, inputs.getLength()))
        .setInputsChecksum(computeChecksum(inputs.getBuffer(), inputs.getLength()))
        .build();
  }

  /** Returns the block in the derivation of {@code hint}, or null if that is absent or damaged. */
  public static Command.@Nullable Section openBlock(Hint hint) {
    Hint.Derivation derivation = hint.getDerivation();
    CRC32C checksum = new CRC32C();
    checksum.update(derivation.getInputs().asReadOnlyByteBuffer());
    Command.Section block =
        new Command.Section(
            Command.Kind.UPLOAD,
            derivation.getReplicaSet(),
            /* submitterId= */ 0,
            derivation.getBlock().toByteArray());
    return !derivation.getInputs().isEmpty()
            && (int) checksum.getValue() == derivation.getInputsChecksum()
            && computeDigest(block).equals(hint.getBlockDigest())
        ? block
        : null;
  }

  /**
   * Returns a reader of the body of {@code hint} after its version, or null if the hint is damaged,
   * exceeds {@code maxBytes} or is of another release.
   */
  public static @Nullable ByteReader openBody(Hint hint, long maxBytes) {
    byte[] body = hint.getHasBaseChecksums() ? decompressBody(hint, maxBytes) : null;
    ByteReader input = body == null ? null : new ByteReader(body);
    return input != null && input.readByte() == VERSION ? input : null;
  }

  /** Returns the checksum of a base {@code value}, which is 0 for no value. */
  public static int computeBaseChecksum(byte @Nullable [] value) {
    return value == null ? 0 : computeChecksum(value, value.length);
  }

  /** Returns whether a record is the base that a hint describes. Version 0 means no value there. */
  public static boolean matchesBase(
      long baseVersion, int baseChecksum, long version, byte @Nullable [] value) {
    return value == null
        ? baseVersion == 0
        : baseVersion != 0 && version == baseVersion && computeBaseChecksum(value) == baseChecksum;
  }

  /** Returns the body of {@code hint}, or null if it is damaged or exceeds {@code maxBytes}. */
  public static byte @Nullable [] decompressBody(Hint hint, long maxBytes) {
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

  static int computeChecksum(byte[] body, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(body, 0, length);
    return (int) checksum.getValue();
  }
}
