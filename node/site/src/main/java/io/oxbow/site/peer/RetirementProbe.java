package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.List;

/**
 * Connects to a peer that should have connected to this node, but has not. A peer stops connecting
 * once it knows that this node's site was retired, and says so only when asked. Any other peer
 * closes the link. Owned by the main loop.
 */
final class RetirementProbe implements MessageLink.Handler {
  /** Longer than a peer's backoff between two attempts. */
  private static final long DELAY_MILLIS = 1000;

  private final ReconnectingLink connection;
  private final Runnable onRetired;
  private long unlinkedMillis;

  RetirementProbe(Environment environment, String peerName, Runnable onRetired) {
    this.onRetired = onRetired;
    connection = new ReconnectingLink(environment, Channel.PEER, () -> List.of(peerName), 0, this);
  }

  void handleTick(long elapsedMillis, boolean hasSession) {
    unlinkedMillis = hasSession ? 0 : unlinkedMillis + elapsedMillis;
    connection.setEnabled(unlinkedMillis > DELAY_MILLIS);
  }

  void close() {
    connection.setEnabled(false);
  }

  @Override
  public void onOpen(MessageLink link) {}

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    link.close();
    if (message.hasSiteRetired()) {
      onRetired.run();
    }
  }

  @Override
  public void onClose(MessageLink link) {}
}
