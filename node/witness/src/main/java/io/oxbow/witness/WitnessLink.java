package io.oxbow.witness;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link to one witness, which is reopened after a failure or silence. Owned by its loop. */
final class WitnessLink implements LinkListener {
  /** How often the owner calls {@link #runTick}. */
  static final long TICK_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(WitnessLink.class);
  private static final int MAX_SILENT_TICKS = 30;
  private static final int RECONNECT_DELAY_TICKS = 2;

  /** Receives the events of each connection. A {@link MalformedDataException} closes it. */
  interface Handler {
    /** Returns whether a connection to the holder of certificate {@code credentialId} may open. */
    default boolean acceptsCredential(String credentialId) {
      return true;
    }

    void onOpen();

    void onReply(Reply reply);

    /** Requests that have no reply yet get none. */
    void onClose();
  }

  private record Connection(Link link, LinkActivity activity) {}

  private final Environment environment;
  private final EventLoop loop;
  private final String name;
  private final Handler handler;
  private @Nullable Connection connection;
  private boolean isOpen;
  private int remainingDelayTicks;
  private long requestId;

  WitnessLink(Environment environment, EventLoop loop, String name, Handler handler) {
    this.environment = environment;
    this.loop = loop;
    this.name = name;
    this.handler = handler;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Returns the id of {@code request}, which is lost unless the link is open. */
  long send(Request.Builder request) {
    sendEncoded(request.setId(++requestId).build().toByteArray());
    return requestId;
  }

  void sendEncoded(byte[] request) {
    if (connection != null && isOpen) {
      connection.activity().sendMessage(request);
    }
  }

  /** Dials, or checks the connection. */
  void runTick() {
    if (connection == null) {
      if (--remainingDelayTicks <= 0) {
        Link link = environment.getNetwork().connect(name, Channel.WITNESS, loop, this);
        connection = new Connection(link, new LinkActivity(link, Messages.HEARTBEAT));
      }
    } else if (connection.activity().recordTick() > MAX_SILENT_TICKS) {
      disconnect();
    } else if (isOpen) {
      connection.activity().sendHeartbeatIfIdle();
    }
  }

  /** Closes the connection without an event. Only another tick opens a new one. */
  void close() {
    if (connection != null) {
      connection.link().close();
    }
    connection = null;
    isOpen = false;
  }

  /** The timeout applies to each step, since a slow path needs several round trips. */
  @Override
  public void onSetUpStep(Link link) {
    if (connection != null && connection.link().equals(link)) {
      connection.activity().resetSilence();
    }
  }

  @Override
  public void onOpen(Link link) {
    if (connection == null || !connection.link().equals(link)) {
      return;
    }
    String credentialId = link.getPeerCredentialId();
    if (WitnessNode.SITE.equals(link.getPeerSite())
        && (credentialId == null || handler.acceptsCredential(credentialId))) {
      isOpen = true;
      connection.activity().resetSilence();
      handler.onOpen();
    } else {
      disconnect();
    }
  }

  @Override
  public void onMessage(Link link, byte[] message) {
    if (connection == null || !connection.link().equals(link)) {
      return;
    }
    connection.activity().resetSilence();
    try {
      if (message.length > 0) {
        handler.onReply(Messages.parse(Reply.parser(), message));
      }
    } catch (MalformedDataException e) {
      LOG.warn("closing the link to {}: {}", name, e.getMessage());
      disconnect();
    }
  }

  @Override
  public void onClose(Link link) {
    if (connection != null && connection.link().equals(link)) {
      disconnect();
    }
  }

  private void disconnect() {
    boolean wasOpen = isOpen;
    close();
    remainingDelayTicks = RECONNECT_DELAY_TICKS;
    if (wasOpen) {
      handler.onClose();
    }
  }
}
