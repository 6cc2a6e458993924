package io.oxbow.engine.value;

/** The syntax of the parameter type {@code name}. */
public final class Names {
  public static final int MAX_BYTES = 128;

  private Names() {}

  /** Returns whether the valid encoded value at {@code buffer[offset]} is a name. */
  public static boolean isName(byte[] buffer, int offset) {
    if (!Encoding.isString(buffer[offset])) {
      return false;
    }
    int start = Encoding.getContentStart(buffer, offset);
    int end = Encoding.getEnd(buffer, offset);
    return end > start && end - start <= MAX_BYTES && !hasControlCharacter(buffer, start, end);
  }

  /** Finds U+0000 to U+001F and U+007F to U+009F in valid UTF-8. */
  public static boolean hasControlCharacter(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      int unit = text[index] & 0xff;
      if (unit < 0x20 || unit == 0x7f || (unit == 0xc2 && (text[index + 1] & 0xff) < 0xa0)) {
        return true;
      }
    }
    return false;
  }
}
