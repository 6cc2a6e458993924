package io.oxbow.commit.admission;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's connection to its {@link MemberSession} at the current leader, which may be the member
 * itself. It is connected from the leader's first message until the link closes or the term ends.
 * Owned by the main loop.
 */
public final class LeaderLink {
  private static final long RECONNECT_MILLIS = 50;

  /** A user of the link. */
  public interface Listener {
    /** A new session has begun. What was sent in earlier ones may or may not be in the log. */
    void onLeaderConnected();

    void onLeaderMessage(Envelope message);
  }

  private final Environment environment;
  private final MessageLink.Timeouts timeouts;
  private final String nodeName;
  private final List<Listener> listeners = new ArrayList<>();
  private @Nullable String leaderName;
  private @Nullable MessageLink link;
  private @Nullable Consumer<Envelope.Builder> sender;

  LeaderLink(Environment environment, MessageLink.Timeouts timeouts, String nodeName) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.nodeName = nodeName;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public boolean isConnected() {
    return sender != null;
  }

  /** Sends {@code message}, or drops it while the link is not connected. */
  public void sendMessage(Envelope.Builder message) {
    if (sender != null) {
      sender.accept(message);
    }
  }

  void onLeaderChanged(@Nullable String leader) {
    leaderName = leader;
    sender = null;
    if (link != null) {
      link.close();
      link = null;
    }
    connectToLeader();
  }

  /** Handles a message of the session that {@code sessionSender} sends to. */
  void receiveMessage(Envelope message, Consumer<Envelope.Builder> sessionSender) {
    if (sender == null) {
      sender = sessionSender;
      listeners.forEach(Listener::onLeaderConnected);
    }
    listeners.forEach(listener -> listener.onLeaderMessage(message));
  }

  private void connectToLeader() {
    if (link == null && leaderName != null && !leaderName.equals(nodeName)) {
      link =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              timeouts,
              leaderName,
              Channel.UPLOAD,
              new Handler());
    }
  }

  private final class Handler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink opened) {}

    @Override
    public void onMessage(MessageLink source, Envelope message) {
      receiveMessage(message, source::send);
    }

    @Override
    public void onClose(MessageLink closed) {
      if (closed.equals(link)) {
        link = null;
        sender = null;
        environment.getMainLoop().schedule(RECONNECT_MILLIS, LeaderLink.this::connectToLeader);
      }
    }
  }
}
