package io.oxbow.client;

/** The state that a read sees. */
public enum View {
  /** The node's committed prefix, followed by its tentative writes. Always available. */
  TENTATIVE,
  /** The node's committed prefix. Waits for the verdicts of what the client wrote or read. */
  COMMITTED,
  /** The commit group's current state. Linearizable, and refused while the site is cut off. */
  LATEST
}
