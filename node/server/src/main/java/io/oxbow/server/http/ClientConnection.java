package io.oxbow.server.http;

import io.netty.channel.Channel;

/** What an {@link Exchange} needs of the connection that its request arrived on. */
interface ClientConnection {
  Channel getSocket();

  String getRemoteHost();

  /** Charges the connection to the first principal that uses it, or returns false. */
  boolean tryAssignPrincipal(String principal);

  /** Restarts the connection's idle timeout. */
  void recordProgress();

  /** Ends the active exchange, whose response has been written. */
  void finishExchange(ReceivedRequest request);

  /** Closes the socket without TLS's closing alert, which would wait behind unsent responses. */
  void abort();
}
