package io.oxbow.witness;

/** The witnesses have refused a request of a {@link WitnessClient}, or cannot answer it. */
public final class WitnessException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WitnessException(String message) {
    super(message);
  }
}
