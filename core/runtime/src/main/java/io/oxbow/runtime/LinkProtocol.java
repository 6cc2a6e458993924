package io.oxbow.runtime;

/**
 * The versions of a link's framing and messages. A link uses the highest that both ends know, so
 * that sites of the previous release keep working while a fleet is upgraded.
 */
public final class LinkProtocol {
  /** The protocol of release 0.6.0, which closes a link on a message type that it does not know. */
  public static final int PREVIOUS = 6;

  public static final int CURRENT = 7;

  private LinkProtocol() {}
}
