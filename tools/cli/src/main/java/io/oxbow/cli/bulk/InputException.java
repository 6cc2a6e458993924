package io.oxbow.cli.bulk;

/** A line of the input cannot be imported. */
final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InputException(long lineNumber, String cause) {
    super("line " + lineNumber + ": " + cause);
  }
}
