package io.oxbow.runtime;

/** Receives a link's events, never from inside a call to the link or to the network. */
public interface LinkListener {
  void onOpen(Link link);

  void onMessage(Link link, byte[] message);

  /** Called exactly once for each link, whichever end closed it. */
  void onClose(Link link);
}
