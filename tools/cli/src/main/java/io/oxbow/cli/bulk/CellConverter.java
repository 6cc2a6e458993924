package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.cli.JsonInput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns CSV cells into JSON values, and refuses ambiguous ones. Owned by one thread. */
final class CellConverter {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d{1,3})?");
  private static final int MAX_NUMBER_LENGTH = 100;

  /** A cell that is not of its column's type. The message continues "COLUMN is CELL, ". */
  static final class CellException extends Exception {
    CellException(String message) {
      super(message);
    }
  }

  private final NumberParser numbers;
  private final boolean usesDecimalPoint;

  /** No locale with a decimal comma has the comma as its {@code delimiter}. */
  CellConverter(@Nullable Locale locale, char delimiter) {
    numbers = new NumberParser(locale);
    usesDecimalPoint = locale == null && delimiter == ',';
  }

  void writeValue(String cell, ColumnType type, JsonGenerator generator)
      throws IOException, CellException {
    if (cell.isEmpty() && type != ColumnType.INTEGER) {
      generator.writeNull();
      return;
    }
    try {
      switch (type) {
        case TEXT, SKIP -> generator.writeString(cell);
        case INTEGER, OPTIONAL_INTEGER ->
            generator.writeNumber(
                hasOnlyDigits(cell) ? Long.parseLong(cell) : parseNumber(cell).longValueExact());
        case DECIMAL -> generator.writeNumber(formatDecimal(cell));
        case BOOLEAN -> {
          if (!cell.equalsIgnoreCase("true") && !cell.equalsIgnoreCase("false")) {
            throw new CellException("expected " + type.getExpectation());
          }
          generator.writeBoolean(Boolean.parseBoolean(cell));
        }
        case JSON -> {
          JsonInput.MAPPER.readTree(cell);
          generator.writeRawValue(cell.strip());
        }
      }
    } catch (NumberFormatException | ArithmeticException | JacksonException _) {
      throw new CellException("expected " + type.getExpectation());
    }
  }

  private String formatDecimal(String cell) throws CellException {
    boolean hasExponent = cell.indexOf('e') >= 0 || cell.indexOf('E') >= 0;
    return (usesDecimalPoint || hasExponent) && JSON_NUMBER.matcher(cell).matches()
        ? cell
        : parseNumber(cell).toString();
  }

  private BigDecimal parseNumber(String cell) throws CellException {
    if (cell.length() > MAX_NUMBER_LENGTH) {
      throw new CellException("expected at most " + MAX_NUMBER_LENGTH + " characters");
    }
    NavigableSet<BigDecimal> candidates = numbers.parseCandidates(cell);
    if (candidates.isEmpty()) {
      throw new NumberFormatException(cell);
    }
    if (candidates.size() > 1) {
      throw new CellException(
          "which may mean %s or %s; pass the file's locale, such as --locale en-US or --locale de-DE"
              .formatted(candidates.first(), candidates.last()));
    }
    return candidates.first();
  }

  private static boolean hasOnlyDigits(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (!Character.isDigit(cell.charAt(index))) {
        return false;
      }
    }
    return true;
  }
}
