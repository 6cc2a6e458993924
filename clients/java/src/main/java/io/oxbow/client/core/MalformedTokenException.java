package io.oxbow.client.core;

/** The application has supplied a text that cannot be sent as a bearer token. */
public final class MalformedTokenException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public MalformedTokenException() {
    super("the bearer token must be one line of printable ASCII");
  }
}
