package io.oxbow.runtime;

/** Receives a link's events, never from inside a call to the link or to the network. */
public interface LinkListener {
  /**
   * Called before {@link #onOpen} at the end that connects: once the connection is established, and
   * then whenever bytes of the handshake arrive. A network without a handshake never calls it.
   */
  default void onSetUpStep(Link link) {}

  void onOpen(Link link);

  void onMessage(Link link, byte[] message);

  /** Called exactly once for each link, whichever end closed it. */
  void onClose(Link link);
}
