package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A second member's statement that it holds the committed records on which a hint is based.
 *
 * @param bodyChecksum tells the hint from others of the same block
 * @param csn the member read its records at this CSN or a later one
 * @param unconfirmedKeys the keys for which it found another record. The indexes of the free keys
 *     follow those of the components' keys.
 */
public record HintConfirmation(
    ByteString blockDigest, int bodyChecksum, long csn, BitSet unconfirmedKeys) {

  /** Returns the confirmation with which the preparer of {@code hint} uses it. */
  public static HintConfirmation createForPreparer(Hint hint) {
    return new HintConfirmation(
        hint.getBlockDigest(), hint.getBodyChecksum(), Long.MAX_VALUE, new BitSet());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeBytes(blockDigest.toByteArray());
    output.writeSignedVarint(bodyChecksum);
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
        input.readVarint(),
        BitSet.valueOf(input.readBytes()));
  }
}
