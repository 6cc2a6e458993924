package io.oxbow.engine.value;

import java.util.Locale;

/** The type of an encoded value. */
public enum ValueType {
  NULL,
  BOOL,
  INT,
  /** A JSON number with a fraction or an exponent, kept as its text and never computed with. */
  DECIMAL,
  STRING,
  LIST,
  MAP;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
