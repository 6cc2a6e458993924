package io.oxbow.replication;

import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Routes the network's events to the {@link MessageLink} of each link. Owned by their loop. */
final class LinkDispatcher implements LinkListener {
  private final Map<Link, MessageLink> links = new HashMap<>();
  private final @Nullable Function<Link, MessageLink> acceptor;

  /** {@code acceptor} wraps accepted links, and is null for an outgoing one. */
  LinkDispatcher(@Nullable Function<Link, MessageLink> acceptor) {
    this.acceptor = acceptor;
  }

  void addLink(Link link, MessageLink wrapper) {
    links.put(link, wrapper);
  }

  @Override
  public void onSetUpStep(Link link) {
    MessageLink target = links.get(link);
    if (target != null) {
      target.handleSetUpStep();
    }
  }

  @Override
  public void onOpen(Link link) {
    MessageLink target = acceptor == null ? links.get(link) : links.computeIfAbsent(link, acceptor);
    if (target != null) {
      target.handleOpen();
    }
  }

  @Override
  public void onMessage(Link link, byte[] message) {
    MessageLink target = links.get(link);
    if (target != null) {
      target.handleMessage(message);
    }
  }

  @Override
  public void onClose(Link link) {
    MessageLink target = links.remove(link);
    if (target != null) {
      target.closeAsLost();
    }
  }
}
