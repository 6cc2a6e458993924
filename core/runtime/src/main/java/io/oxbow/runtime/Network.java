package io.oxbow.runtime;

/** Opens links to other nodes by name. Addresses and authentication are the transport's job. */
public interface Network {
  /**
   * Accepts links of {@code channel}, and calls {@code listener} on {@code loop}. It replaces an
   * earlier listener, which keeps the links that it has.
   */
  void listen(Channel channel, EventLoop loop, LinkListener listener);

  /**
   * Makes one connection attempt. {@code listener} gets {@code onOpen} on success, or only {@code
   * onClose} on failure. Through a silent cut it may get neither, so callers set a timeout.
   */
  Link connect(String nodeName, Channel channel, EventLoop loop, LinkListener listener);
}
