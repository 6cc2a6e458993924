package io.oxbow.engine.write;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A session id scoped to its principal, encoded as {@code principal 0x00 session}. The encoding has
 * no other zero byte. Immutable: arrays are shared, not copied, and nobody may modify them.
 */
public final class SessionKey implements Comparable<SessionKey> {
  /** The limit on the name of a principal, a credential, a site or a procedure. */
  public static final int MAX_NAME_BYTES = 128;

  /** The limit on a session id, which leaves room for a random suffix after a name. */
  public static final int MAX_SESSION_BYTES = 160;

  public static final String SESSION_DESCRIPTION =
      "1 to " + MAX_SESSION_BYTES + " bytes without control characters";

  public static final String NAME_DESCRIPTION =
      "1 to " + MAX_NAME_BYTES + " bytes without control characters";

  private final byte[] encoded;
  private final int principalLength;
  private final int hash;

  private SessionKey(byte[] encoded, int principalLength) {
    this.encoded = encoded;
    this.principalLength = principalLength;
    this.hash = (int) ByteHashing.computeHash(encoded, 0, encoded.length);
  }

  /** Throws {@link MalformedDataException} unless both names are valid. */
  public static SessionKey of(String principal, String session) {
    return wrap(encodeNames(principal, session));
  }

  static byte[] encodeNames(String principal, String session) {
    if (!isValidName(principal) || !isValidSession(session)) {
      throw createNameError();
    }
    return (principal + '\0' + session).getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether {@code name} is 1 to 128 bytes of Unicode text without control characters. */
  public static boolean isValidName(String name) {
    return isValidText(name, MAX_NAME_BYTES);
  }

  /** Like {@link #isValidName}, with the limit {@link #MAX_SESSION_BYTES}. */
  public static boolean isValidSession(String session) {
    return isValidText(session, MAX_SESSION_BYTES);
  }

  private static boolean isValidText(String name, int maxBytes) {
    int asciiLength = 0;
    while (asciiLength < name.length() && isPrintableAscii(name.charAt(asciiLength))) {
      asciiLength++;
    }
    return asciiLength == name.length()
        ? isValidLength(asciiLength, maxBytes)
        : isValidUnicodeText(name, maxBytes);
  }

  private static boolean isPrintableAscii(char character) {
    return character >= ' ' && character <= '~';
  }

  private static boolean isValidUnicodeText(String name, int maxBytes) {
    for (int index = 0; index < name.length(); ) {
      int codePoint = name.codePointAt(index);
      if (Character.isISOControl(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE) {
        return false;
      }
      index += Character.charCount(codePoint);
    }
    return isValidLength(name.getBytes(StandardCharsets.UTF_8).length, maxBytes);
  }

  /** Takes ownership of the result of {@link #getEncoded}. */
  public static SessionKey wrap(byte[] encoded) {
    return new SessionKey(encoded, findSeparator(encoded, 0, encoded.length));
  }

  /** Checks the encoding in {@code buffer[start, end)}, and returns the index of its separator. */
  static int findSeparator(byte[] buffer, int start, int end) {
    int separator = start;
    while (separator < end && buffer[separator] != 0) {
      separator++;
    }
    int sessionEnd = separator + 1;
    while (sessionEnd < end && buffer[sessionEnd] != 0) {
      sessionEnd++;
    }
    if (sessionEnd != end
        || !isValidLength(separator - start, MAX_NAME_BYTES)
        || !isValidLength(end - separator - 1, MAX_SESSION_BYTES)) {
      throw createNameError();
    }
    return separator;
  }

  private static boolean isValidLength(int length, int maxBytes) {
    return length >= 1 && length <= maxBytes;
  }

  private static MalformedDataException createNameError() {
    return new MalformedDataException(
        "principal must be " + NAME_DESCRIPTION + ", and session " + SESSION_DESCRIPTION);
  }

  static SessionKey copyOf(byte[] buffer, int start, int separator, int end) {
    return new SessionKey(Arrays.copyOfRange(buffer, start, end), separator - start);
  }

  /**
   * Returns the prefix of the keys that have a session of {@code principal} after {@code prefix}.
   */
  public static RecordKey appendPrincipal(RecordKey prefix, String principal) {
    ByteWriter output = new ByteWriter(64);
    output.writeRaw(prefix.getEncoded());
    output.writeRaw((principal + '\0').getBytes(StandardCharsets.UTF_8));
    return RecordKey.wrap(output.toByteArray());
  }

  /** Returns the key of another session of this principal. */
  public SessionKey withSession(String session) {
    return of(getPrincipal(), session);
  }

  public byte[] getEncoded() {
    return encoded;
  }

  public String getPrincipal() {
    return new String(encoded, 0, principalLength, StandardCharsets.UTF_8);
  }

  public String getSession() {
    int start = principalLength + 1;
    return new String(encoded, start, encoded.length - start, StandardCharsets.UTF_8);
  }

  @Override
  public int compareTo(SessionKey other) {
    return Arrays.compareUnsigned(encoded, other.encoded);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SessionKey key
        && hash == key.hash
        && Arrays.equals(encoded, key.encoded);
  }

  /** Returns a well-mixed hash that is the same in every process. */
  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return getPrincipal() + "/" + getSession();
  }
}
