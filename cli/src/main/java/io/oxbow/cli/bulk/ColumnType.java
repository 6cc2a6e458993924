package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.cli.JsonInput;
import java.io.IOException;
import java.util.regex.Pattern;

/** How a CSV cell becomes a JSON value. Nothing is guessed: {@code 1.234} is no integer. */
enum ColumnType {
  TEXT("text"),
  INTEGER("an integer without separators or a fraction"),
  /** An integer, or null for an empty cell. */
  OPTIONAL_INTEGER("an integer without separators or a fraction, or nothing"),
  DECIMAL("a number with a decimal point and no separators"),
  BOOLEAN("true or false"),
  JSON("JSON"),
  /** The column is not stored. */
  SKIP("anything");

  private static final Pattern DECIMAL_NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d{1,3})?");

  /** Three zeros could be thousands, as in {@code 5.000}. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]00?$");

  private final String expectation;

  ColumnType(String expectation) {
    this.expectation = expectation;
  }

  String getExpectation() {
    return expectation;
  }

  private static long parseInteger(String cell) {
    boolean plain = cell.indexOf('.') < 0 && cell.indexOf(',') < 0;
    return Long.parseLong(plain ? cell : ZERO_FRACTION.matcher(cell).replaceFirst(""));
  }

  /** Returns false, and writes nothing, if {@code cell} is not of this type. */
  boolean writeValue(String cell, JsonGenerator generator) throws IOException {
    if (cell.isEmpty() && this != INTEGER) {
      generator.writeNull();
      return true;
    }
    try {
      switch (this) {
        case TEXT, SKIP -> generator.writeString(cell);
        case INTEGER, OPTIONAL_INTEGER -> generator.writeNumber(parseInteger(cell));
        case DECIMAL -> {
          if (!DECIMAL_NUMBER.matcher(cell).matches()) {
            return false;
          }
          generator.writeNumber(cell);
        }
        case BOOLEAN -> {
          if (!cell.equalsIgnoreCase("true") && !cell.equalsIgnoreCase("false")) {
            return false;
          }
          generator.writeBoolean(Boolean.parseBoolean(cell));
        }
        case JSON -> generator.writeRawValue(JsonInput.MAPPER.readTree(cell).toString());
      }
      return true;
    } catch (NumberFormatException | JacksonException _) {
      return false;
    }
  }
}
