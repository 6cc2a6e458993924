package io.oxbow.commit.revert;

/** A revert that cannot be planned or continued. The message says what the admin can do. */
public final class RevertException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RevertException(String message) {
    super(message);
  }
}
