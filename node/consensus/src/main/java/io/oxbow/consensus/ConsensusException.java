package io.oxbow.consensus;

/** A request to the replicated log was refused or timed out. Repeating it is safe. */
public final class ConsensusException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConsensusException(String message) {
    super(message);
  }
}
