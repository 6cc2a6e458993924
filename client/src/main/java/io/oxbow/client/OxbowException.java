package io.oxbow.client;

/** A call failed. The subclass says whether it may have had an effect. */
public abstract sealed class OxbowException extends RuntimeException
    permits RefusedException, UnavailableException {
  private static final long serialVersionUID = 1;

  OxbowException(String message) {
    super(message);
  }
}
