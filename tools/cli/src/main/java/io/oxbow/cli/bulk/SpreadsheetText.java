package io.oxbow.cli.bulk;

import java.util.regex.Pattern;

/**
 * Keeps text as text when a spreadsheet opens a CSV file. A leading apostrophe stops it from
 * running the cell as a formula, or converting it to a number, date or boolean.
 */
final class SpreadsheetText {
  private static final Pattern INTERPRETED =
      Pattern.compile(
          "(?is)[\\s=+\\-@'\uFF1D\uFF0B\uFF0D\uFF20].*|[\\d.,($][\\d\\s.,:/%()et+-]*|true|false");

  private SpreadsheetText() {}

  static String protectText(String text) {
    return INTERPRETED.matcher(text).matches() ? "'" + text : text;
  }

  /**
   * Also trims no-break spaces, which spreadsheets keep from pasted text, and the byte order marks
   * of concatenated files.
   */
  static String trimCell(String cell) {
    int start = 0;
    int end = cell.length();
    while (start < end && isSpace(cell.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(cell.charAt(end - 1))) {
      end--;
    }
    return cell.substring(start, end);
  }

  private static boolean isSpace(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || character == '\uFEFF';
  }

  /** The inverse of {@link #protectText}. */
  static String unprotectText(String cell) {
    return cell.startsWith("'") && INTERPRETED.matcher(cell.substring(1)).matches()
        ? cell.substring(1)
        : cell;
  }
}
