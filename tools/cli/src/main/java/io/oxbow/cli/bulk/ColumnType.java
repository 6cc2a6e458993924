package io.oxbow.cli.bulk;

/** The JSON type that a CSV column's cells become. */
enum ColumnType {
  TEXT("text"),
  INTEGER("an integer of at most 64 bits"),
  /** An integer, or null for an empty cell. */
  OPTIONAL_INTEGER("an integer of at most 64 bits, or nothing"),
  DECIMAL("a number"),
  BOOLEAN("true or false"),
  JSON("JSON"),
  /** The column is not stored. */
  SKIP("anything");

  private final String expectation;

  ColumnType(String expectation) {
    this.expectation = expectation;
  }

  String getExpectation() {
    return expectation;
  }
}
