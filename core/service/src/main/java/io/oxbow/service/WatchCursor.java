package io.oxbow.service;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * How far a watcher has read. A watch first scans its records, and then reads the changes since the
 * start of that scan.
 *
 * @param sourceId names the sequence of changes. A node that has another one resets the watcher.
 * @param position the last change of that sequence that the copy has
 * @param scanAfter the key at which the scan continues, or null once it has ended
 * @param isCurrent whether the copy equals the view from which the last page was read
 */
public record WatchCursor(
    long sourceId, long position, @Nullable String scanAfter, boolean isCurrent) {
  private static final int FORMAT_VERSION = 1;
  private static final int SCANNING = 1;
  private static final int CURRENT = 2;

  /** Throws {@link MalformedDataException} unless {@code text} is from {@link #encode}. */
  public static WatchCursor decode(String text) {
    ByteReader input;
    try {
      input = new ByteReader(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("the watch cursor is not base64url: " + e.getMessage());
    }
    input.expectVersion(FORMAT_VERSION, "the watch cursor");
    int phase = input.readByte();
    WatchCursor cursor =
        new WatchCursor(
            input.readLong(),
            input.readVarint(),
            phase == SCANNING ? input.readString() : null,
            phase == CURRENT);
    if (cursor.position < 0 || !cursor.encode().equals(text)) {
      throw new MalformedDataException("the watch cursor is not in its canonical form");
    }
    return cursor;
  }

  public String encode() {
    ByteWriter output = new ByteWriter(32);
    output.writeByte(FORMAT_VERSION);
    output.writeByte(scanAfter != null ? SCANNING : isCurrent ? CURRENT : 0);
    output.writeLong(sourceId);
    output.writeVarint(position);
    if (scanAfter != null) {
      output.writeString(scanAfter);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
