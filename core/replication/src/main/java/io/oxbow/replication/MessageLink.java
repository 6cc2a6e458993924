package io.oxbow.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Heartbeat;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link that carries {@link Envelope}s, sends heartbeats while idle, and closes after silence, so
 * that a silent or one-way cut looks like any other disconnection. Owned by its listener's loop.
 */
public final class MessageLink {
  private static final Logger LOG = LoggerFactory.getLogger(MessageLink.class);
  private static final byte[] HEARTBEAT =
      Envelope.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build().toByteArray();

  /** Receives one link's events. A {@link MalformedDataException} from it closes the link. */
  public interface Handler {
    void onOpen(MessageLink link);

    void onMessage(MessageLink link, Envelope message);

    /** Called once, never from inside a call to the link; also if it never opened. */
    void onClose(MessageLink link);
  }

  /**
   * How often an idle link sends, how long it may be silent, and how long a set-up step may take.
   */
  public record Timeouts(
      @Setting("link.heartbeat_millis") long heartbeatMillis,
      @Setting("link.silence_millis") long silenceMillis,
      @Setting("link.connect_millis") long connectMillis) {
    public static final Timeouts DEFAULT = new Timeouts(500, 3000, 2000);
  }

  private final EventLoop loop;
  private final Timeouts timeouts;
  private final Link link;
  private final LinkActivity activity;
  private final Handler handler;
  private boolean open;
  private boolean closed;
  private long millisWithoutData;
  private long handshakeStepCount;
  private long receivedMessageBytes;
  private long sentBytes;
  private long sentBytesAtEchoRequest;
  private long deliveredBytes;
  private boolean awaitsEcho;

  private MessageLink(EventLoop loop, Timeouts timeouts, Link link, Handler handler) {
    this.loop = loop;
    this.timeouts = timeouts;
    this.link = link;
    this.activity = new LinkActivity(link, HEARTBEAT);
    this.handler = handler;
    millisWithoutData = timeouts.silenceMillis();
    loop.schedule(timeouts.heartbeatMillis(), this::checkLiveness);
  }

  /** Makes one connection attempt. Call it on {@code loop}. */
  public static MessageLink connect(
      Environment environment,
      EventLoop loop,
      Timeouts timeouts,
      String nodeName,
      Channel channel,
      Handler handler) {
    Dispatcher dispatcher = new Dispatcher(null);
    Link link = environment.getNetwork().connect(nodeName, channel, loop, dispatcher);
    MessageLink created = new MessageLink(loop, timeouts, link, handler);
    dispatcher.links.put(link, created);
    return created;
  }

  /** Accepts links of {@code channel}, with one handler from {@code handlerFactory} for each. */
  public static void listen(
      Environment environment,
      EventLoop loop,
      Timeouts timeouts,
      Channel channel,
      Function<Link, Handler> handlerFactory) {
    Dispatcher dispatcher =
        new Dispatcher(link -> new MessageLink(loop, timeouts, link, handlerFactory.apply(link)));
    environment.getNetwork().listen(channel, loop, dispatcher);
  }

  public String getPeerName() {
    return link.getPeerName();
  }

  public String getPeerSite() {
    return link.getPeerSite();
  }

  /** See {@link Link#getProtocolVersion}. */
  public int getProtocolVersion() {
    return link.getProtocolVersion();
  }

  /** Returns whether the peer knows the message types that this release has added. */
  public boolean hasCurrentProtocol() {
    return getProtocolVersion() >= LinkProtocol.CURRENT;
  }

  /** See {@link Link#getHandshakeFailure}. */
  public @Nullable String getHandshakeFailure() {
    return link.getHandshakeFailure();
  }

  public boolean isOpen() {
    return open && !closed;
  }

  public long getQueuedBytes() {
    return link.getQueuedBytes();
  }

  public void send(Envelope.Builder message) {
    sendEncoded(message.build().toByteArray());
  }

  /** Sends an envelope that is already encoded. A link that is not open drops it. */
  public void sendEncoded(byte[] envelope) {
    if (isOpen()) {
      activity.sendMessage(envelope);
      sentBytes += envelope.length;
    }
  }

  /** See {@link Link#flush}. */
  public void flush() {
    link.flush();
  }

  /** Returns whether part of a message has arrived, as it does on a slow link. */
  public boolean isMessageArriving() {
    return link.getPartialMessageBytes() > 0;
  }

  /** Returns whether bytes other than heartbeats have arrived within the silence timeout. */
  public boolean isReceivingData() {
    return isOpen() && millisWithoutData < timeouts.silenceMillis();
  }

  /** Returns the bytes that have arrived, including those of an incomplete message. */
  public long getReceivedBytes() {
    return receivedMessageBytes + link.getPartialMessageBytes();
  }

  /** Returns the bytes that were sent before the last echo request that has been answered. */
  public long getDeliveredBytes() {
    return deliveredBytes;
  }

  /** Requests an echo, which waits behind the queued messages of both directions. */
  public void requestEcho() {
    awaitsEcho = true;
    sentBytesAtEchoRequest = sentBytes;
    send(Envelope.newBuilder().setHeartbeat(Heartbeat.newBuilder().setRequestsEcho(true)));
  }

  public boolean awaitsEcho() {
    return awaitsEcho;
  }

  /** Closes the link because the peer sent something that {@code cause} describes. */
  public void closeMalformed(Exception cause) {
    LOG.warn("closing the link to {}: malformed message: {}", getPeerName(), cause.getMessage());
    close();
  }

  public void close() {
    if (!closed) {
      closed = true;
      link.close();
      loop.execute(() -> handler.onClose(this));
    }
  }

  private void checkLiveness() {
    if (closed) {
      return;
    }
    long silentMillis = activity.recordTick() * timeouts.heartbeatMillis();
    millisWithoutData = activity.isReceiving() ? 0 : millisWithoutData + timeouts.heartbeatMillis();
    if (!open) {
      long stepCount = link.getHandshakeStepCount();
      // A paused node's kernel accepts at once, which must not delay the move to another node.
      if (stepCount > handshakeStepCount && silentMillis > timeouts.heartbeatMillis()) {
        activity.resetSilence();
        silentMillis = 0;
      }
      handshakeStepCount = stepCount;
    }
    if (silentMillis >= (open ? timeouts.silenceMillis() : timeouts.connectMillis())) {
      close();
      return;
    }
    if (open) {
      activity.sendHeartbeatIfIdle();
    }
    loop.schedule(timeouts.heartbeatMillis(), this::checkLiveness);
  }

  private void handleOpen() {
    if (!closed) {
      open = true;
      activity.resetSilence();
      handler.onOpen(this);
    }
  }

  private void handleMessage(byte[] bytes) {
    if (closed) {
      return;
    }
    activity.resetSilence();
    receivedMessageBytes += bytes.length;
    try {
      Envelope message = Envelope.parseFrom(bytes);
      if (message.hasHeartbeat()) {
        handleHeartbeat(message.getHeartbeat());
      } else {
        millisWithoutData = 0;
        handler.onMessage(this, message);
      }
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      closeMalformed(e);
    }
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getIsEcho()) {
      awaitsEcho = false;
      deliveredBytes = sentBytesAtEchoRequest;
    }
    // Echoes that the peer does not read must not accumulate here.
    if (heartbeat.getRequestsEcho() && getQueuedBytes() < Link.MAX_MESSAGE_BYTES) {
      send(Envelope.newBuilder().setHeartbeat(Heartbeat.newBuilder().setIsEcho(true)));
    }
  }

  /** Routes the network's events to the wrapper of each link. */
  private static final class Dispatcher implements LinkListener {
    private final Map<Link, MessageLink> links = new HashMap<>();
    private final @Nullable Function<Link, MessageLink> acceptor;

    Dispatcher(@Nullable Function<Link, MessageLink> acceptor) {
      this.acceptor = acceptor;
    }

    @Override
    public void onOpen(Link link) {
      MessageLink target =
          acceptor == null ? links.get(link) : links.computeIfAbsent(link, acceptor);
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
        target.close();
      }
    }
  }
}
