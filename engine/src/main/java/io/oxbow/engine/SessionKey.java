package io.oxbow.engine;

import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A session id scoped to its principal, encoded as {@code principal 0x00 session}. The encoding has
 * no other zero byte. Immutable: arrays are shared, not copied, and nobody may modify them.
 */
public final class SessionKey implements Comparable<SessionKey> {
  /** The limit on a principal and on a session id, each. */
  public static final int MAX_NAME_BYTES = 128;

  static final String NAME_DESCRIPTION =
      "1 to " + MAX_NAME_BYTES + " bytes without control characters";

  private final byte[] encoded;
  private final int principalLength;
  private final int hash;

  private SessionKey(byte[] encoded, int principalLength) {
    this.encoded = encoded;
    this.principalLength = principalLength;
    this.hash = (int) ByteHashing.computeHash(encoded, 0, encoded.length);
  }

  /** Throws {@link MalformedDataException} unless both names satisfy {@link #isValidName}. */
  public static SessionKey of(String principal, String session) {
    return wrap(encodeNames(principal, session));
  }

  static byte[] encodeNames(String principal, String session) {
    if (!isValidName(principal) || !isValidName(session)) {
      throw createNameError();
    }
    return (principal + '\0' + session).getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether {@code name} is 1 to 128 bytes of Unicode text without control characters. */
  public static boolean isValidName(String name) {
    int asciiLength = 0;
    while (asciiLength < name.length() && isPrintableAscii(name.charAt(asciiLength))) {
      asciiLength++;
    }
    return asciiLength == name.length() ? isValidLength(asciiLength) : isValidUnicodeName(name);
  }

  private static boolean isPrintableAscii(char character) {
    return character >= ' ' && character <= '~';
  }

  private static boolean isValidUnicodeName(String name) {
    for (int index = 0; index < name.length(); ) {
      int codePoint = name.codePointAt(index);
      if (Character.isISOControl(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE) {
        return false;
      }
      index += Character.charCount(codePoint);
    }
    return isValidLength(name.getBytes(StandardCharsets.UTF_8).length);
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
        || !isValidLength(separator - start)
        || !isValidLength(end - separator - 1)) {
      throw createNameError();
    }
    return separator;
  }

  private static boolean isValidLength(int length) {
    return length >= 1 && length <= MAX_NAME_BYTES;
  }

  private static MalformedDataException createNameError() {
    return new MalformedDataException("principal and session must each be " + NAME_DESCRIPTION);
  }

  static SessionKey copyOf(byte[] buffer, int start, int separator, int end) {
    return new SessionKey(Arrays.copyOfRange(buffer, start, end), separator - start);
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
