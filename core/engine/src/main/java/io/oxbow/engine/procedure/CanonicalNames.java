package io.oxbow.engine.procedure;

import java.text.Normalizer;
import org.jspecify.annotations.Nullable;

/**
 * Finds what makes a name look like another one. The answer depends on the JDK's Unicode tables, so
 * it may refuse a write but must never decide a verdict.
 */
final class CanonicalNames {
  /** Scripts from here on, and emoji, are shaped by joiners and variation selectors. */
  private static final int FIRST_SHAPED_CODE_POINT = 0x600;

  private CanonicalNames() {}

  /** Returns the problem as the rest of a sentence about the field, or null if there is none. */
  static @Nullable String findProblem(String name) {
    if (name.startsWith(" ") || name.endsWith(" ") || name.contains("  ")) {
      return "must not have a leading, trailing or repeated space";
    }
    boolean isAscii = true;
    int previous = 0;
    for (int index = 0; index < name.length(); index += Character.charCount(previous)) {
      int codePoint = name.codePointAt(index);
      if (codePoint >= 0x80) {
        isAscii = false;
        if (isShapingControl(codePoint) ? !isShaped(previous) : isInvisible(codePoint)) {
          return "must not contain the invisible or space character U+%04X".formatted(codePoint);
        }
      }
      previous = codePoint;
    }
    return isAscii || Normalizer.isNormalized(name, Normalizer.Form.NFC)
        ? null
        : "must be in Unicode normalization form NFC";
  }

  private static boolean isShaped(int codePoint) {
    return codePoint >= FIRST_SHAPED_CODE_POINT
        && Character.UnicodeScript.of(codePoint) != Character.UnicodeScript.LATIN;
  }

  /** Matches the zero-width non-joiner and joiner, and the variation selectors. */
  private static boolean isShapingControl(int codePoint) {
    return codePoint == 0x200c
        || codePoint == 0x200d
        || (codePoint >= 0xfe00 && codePoint <= 0xfe0f)
        || (codePoint >= 0xe0100 && codePoint <= 0xe01ef);
  }

  private static boolean isInvisible(int codePoint) {
    return switch (codePoint) {
      // The combining grapheme joiner, the Hangul fillers and the blank Braille pattern.
      case 0x34f, 0x115f, 0x1160, 0x3164, 0xffa0, 0x2800 -> true;
      default ->
          Character.isSpaceChar(codePoint) || Character.getType(codePoint) == Character.FORMAT;
    };
  }
}
