package io.oxbow.engine.write;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call of a stored procedure the retry of an exception. That one write checks that the
 * exception is open, runs, and resolves the exception if it succeeds.
 *
 * @param csn the exception's CSN on the list of the accepting site
 * @param id see {@code ExceptionIndex}; null for the call of a {@code LockedRetry}
 * @param originalIdHash that of the rejected write, whose {@code write_id()} the retry has, so that
 *     the writes which observed its prediction recognize its records; null before write version 4
 */
public record ExceptionRetry(
    long csn, @Nullable String id, String note, @Nullable Long originalIdHash) {
  public static final String SESSION_PREFIX = "retry-";

  /** The code of a retry whose exception is resolved or absent. */
  public static final String NOT_OPEN = "exception_not_open";

  /** The built-in procedure that precedes the call of a {@code LockedRetry}. */
  public static final String CHECK_OPEN_PROCEDURE = "check_exception_open";

  /** The limit on the note of a retry or a resolution. */
  public static final int MAX_NOTE_BYTES = 500;

  private static final Pattern SESSION_PATTERN =
      Pattern.compile(SESSION_PREFIX + "(\\d{1,18})-[0-9a-f-]{36}");
  private static final int MAX_ID_LENGTH = 32;

  /** Returns the CSN of the exception that {@code session} retries, or 0 for another session. */
  public static long parseSessionCsn(String session) {
    Matcher matcher = SESSION_PATTERN.matcher(session);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(csn);
    writer.writeString(id == null ? "" : id);
    writer.writeString(note);
    writer.writeLong(Objects.requireNonNull(originalIdHash));
  }

  static ExceptionRetry readFrom(ByteReader reader, int writeFormatVersion) {
    long csn = reader.readVarint();
    String id = reader.readString();
    String note = reader.readString();
    int noteBytes = note.getBytes(StandardCharsets.UTF_8).length;
    if (csn < 1 || id.isEmpty() || id.length() > MAX_ID_LENGTH || noteBytes > MAX_NOTE_BYTES) {
      throw new MalformedDataException(
          "retry has CSN %d, an id of length %d and a note of %d bytes"
              .formatted(csn, id.length(), noteBytes));
    }
    return new ExceptionRetry(csn, id, note, writeFormatVersion < 4 ? null : reader.readLong());
  }
}
