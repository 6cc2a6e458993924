package io.oxbow.engine.record;

/** Ends an execution that touches a partition that this node does not hold. */
public final class DeferredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DeferredException() {
    super(null, null, false, false);
  }
}
