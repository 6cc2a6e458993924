package io.oxbow.cli.bulk;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps text as text when a spreadsheet opens a CSV file. A leading apostrophe stops it from
 * running the cell as a formula, or converting it to a number, date or boolean. It also tells empty
 * text from an empty cell, and text from JSON.
 */
final class SpreadsheetText {
  private static final Pattern INTERPRETED =
      Pattern.compile(
          "(?is)|[\\s=+\\-@'{\\[\uFF1D\uFF0B\uFF0D\uFF20].*|[\\d.,($][\\d\\s.,:/%()et+-]*|true|false");

  /** How other programs protect text: as a formula that has it as its value. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*+)\"");

  private SpreadsheetText() {}

  static boolean isInterpreted(String text) {
    return INTERPRETED.matcher(text).matches();
  }

  static String protectText(String text) {
    return isInterpreted(text) ? "'" + text : text;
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
    if (cell.startsWith("=")) {
      Matcher formula = TEXT_FORMULA.matcher(cell);
      return formula.matches() ? formula.group(1) : cell;
    }
    return cell.startsWith("'") && isInterpreted(cell.substring(1)) ? cell.substring(1) : cell;
  }

  /** Release 0.2.0 kept formulas, and an apostrophe that is alone or precedes a bracket. */
  static String unprotectLegacyText(String cell) {
    return cell.startsWith("=")
            || cell.equals("'")
            || cell.startsWith("'{")
            || cell.startsWith("'[")
        ? cell
        : unprotectText(cell);
  }
}
