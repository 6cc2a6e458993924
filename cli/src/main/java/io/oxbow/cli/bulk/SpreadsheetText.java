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

  /** The inverse of {@link #protectText}. */
  static String unprotectText(String cell) {
    return cell.startsWith("'") && INTERPRETED.matcher(cell.substring(1)).matches()
        ? cell.substring(1)
        : cell;
  }
}
