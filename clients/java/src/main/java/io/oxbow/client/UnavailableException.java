package io.oxbow.client;

/** No answer arrived in time. A write may still take effect. */
public final class UnavailableException extends OxbowException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super(message);
  }

  /** Restores the thread's interrupt status, and returns the exception to throw. */
  static UnavailableException fromInterrupt() {
    Thread.currentThread().interrupt();
    return new UnavailableException("interrupted while waiting for an answer");
  }
}
