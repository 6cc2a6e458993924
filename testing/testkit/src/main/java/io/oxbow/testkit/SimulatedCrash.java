package io.oxbow.testkit;

/** Unwinds the code that was using a {@link SimulatedDisk} when its power failed. */
public final class SimulatedCrash extends Error {
  private static final long serialVersionUID = 1L;

  SimulatedCrash() {
    super("simulated power loss");
  }
}
