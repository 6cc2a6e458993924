package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The position of a read across partitions. It grants no right, so it needs no signature.
 *
 * @param viewId names the pinned view at its member
 * @param after the {@code after} of the scan within {@code partition}; null for its start
 */
public record FleetCursor(long viewId, long csn, String partition, @Nullable String after) {
  private static final int FORMAT_VERSION = 1;

  /** Returns the cursor of {@link #encode}, or null if {@code text} is not one. */
  public static @Nullable FleetCursor decode(String text) {
    try {
      ByteReader input = new ByteReader(Base64.getUrlDecoder().decode(text));
      input.expectVersion(FORMAT_VERSION, "cursor");
      FleetCursor cursor =
          new FleetCursor(
              input.readLong(),
              SessionToken.readCounter(input),
              input.readString(),
              QueryCodec.readOptional(input, ByteReader::readString));
      return input.hasRemaining() ? null : cursor;
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  public static Refusal createInvalidRefusal() {
    return new Refusal(
        ErrorCode.INVALID,
        "after is not the next of a page of a read across partitions",
        "after",
        0);
  }

  public String encode() {
    ByteWriter output = new ByteWriter(96);
    output.writeByte(FORMAT_VERSION);
    output.writeLong(viewId);
    output.writeVarint(csn);
    output.writeString(partition);
    QueryCodec.writeOptional(output, after, ByteWriter::writeString);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
