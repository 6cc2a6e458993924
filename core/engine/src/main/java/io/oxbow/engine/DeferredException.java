package io.oxbow.engine;


/** Ends an execution that touches a partition that this node does not hold. */
final class DeferredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  DeferredException() {
    super(null, null, false, false);
  }
}
