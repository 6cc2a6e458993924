package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A second member's statement on a hint: whether it has derived the same body, and which of the
 * hint's committed records it holds too.
 *
 * @param bodyChecksum tells the hint from others of the same block
 * @param hasSameBody false if the member derived another body, or lacks the hint's catalog
 * @param csn the member read its records at this CSN or a later one
 * @param unconfirmedKeys the keys for which it found another record. The indexes of the free keys
 *     follow those of the components' keys.
 */
public record HintConfirmation(
    ByteString blockDigest,
    int bodyChecksum,
    boolean hasSameBody,
    long csn,
    BitSet unconfirmedKeys) {

  /** Returns the reply after which no member uses {@code hint}. */
  public static HintConfirmation createRefusal(Hint hint) {
    return new HintConfirmation(
        hint.getBlockDigest(), hint.getBodyChecksum(), /* hasSameBody= */ false, 0, new BitSet());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeBytes(blockDigest.toByteArray());
    output.writeSignedVarint(bodyChecksum);
    output.writeByte(hasSameBody ? 1 : 0);
    output.writeVarint(csn);
    output.writeBytes(unconfirmedKeys.toByteArray());
    output.writeLong(HintFormat.computeChecksum(output.getBuffer(), output.getLength()));
    return output.toByteArray();
  }

  /** Returns null if {@code message} is damaged. */
  public static @Nullable HintConfirmation decode(byte[] message) {
    int length = message.length - Long.BYTES;
    if (length < 0
        || new ByteReader(message, length, Long.BYTES).readLong()
            != HintFormat.computeChecksum(message, length)) {
      return null;
    }
    ByteReader input = new ByteReader(message, 0, length);
    return new HintConfirmation(
        ByteString.copyFrom(input.readBytes()),
        (int) input.readSignedVarint(),
        input.readByte() == 1,
        input.readVarint(),
        BitSet.valueOf(input.readBytes()));
  }
}
