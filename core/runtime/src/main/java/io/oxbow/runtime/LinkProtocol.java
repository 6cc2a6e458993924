package io.oxbow.runtime;

/**
 * The versions of a link's framing and messages. A link uses the highest that both ends know, so
 * that nodes of the previous release keep working while a fleet is upgraded. Each feature version
 * has its own protocol, by which a finalized fleet recognizes an older node.
 */
public final class LinkProtocol {
  /** That release closes a link on a message type that it does not know. */
  public static final int RELEASE_0_6 = 6;

  /** The first protocol whose members can form one group with those of the next. */
  public static final int RELEASE_0_7 = 7;

  public static final int RELEASE_0_8 = 8;

  /** The oldest protocol that this release speaks. */
  public static final int PREVIOUS = RELEASE_0_6;

  public static final int CURRENT = RELEASE_0_8;

  private LinkProtocol() {}
}
