package io.oxbow.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Heartbeat;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Clock;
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
 *
 * <p>A link between two locations is a {@link PacedStream}, and its timeouts follow what that
 * measures.
 */
public final class MessageLink {
  private static final Logger LOG = LoggerFactory.getLogger(MessageLink.class);
  private static final byte[] HEARTBEAT =
      Envelope.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build().toByteArray();

  /** The longest step of a set-up: a round trip of 10 s, with some queueing. */
  public static final long MAX_STEP_MILLIS = 15_000;

  /** A link below 1 Mbit/s is slow. */
  public static final long SLOW_BYTES_PER_SECOND = 125_000;

  /** A heartbeat may wait for this many bytes of the site's other connections. */
  private static final long SILENT_BYTES = 16 << 10;

  /** The default windows fill a link of 20 Mbit/s up to this round trip. */
  private static final long SHORT_ROUND_TRIP_MILLIS = 200;

  private static final long FAST_BYTES_PER_MILLI = 2500;
  private static final long MAX_EXTRA_WINDOW_BYTES = 8 << 20;

  /** Two packets. More would delay the other links of a thin uplink beyond their timeouts. */
  public static final int MIN_PADDING_BYTES = 3 << 10;

  private static final int LONG_LINK_PADDING_BYTES = 8 << 10;
  private static final int MAX_PADDING_BYTES = 64 << 10;

  /** Smaller messages compress badly. */
  private static final int MIN_MESSAGE_BYTES = 8 << 10;

  /** Receives one link's events. A {@link MalformedDataException} from it closes the link. */
  public interface Handler {
    void onOpen(MessageLink link);

    void onMessage(MessageLink link, Envelope message);

    /** Called once, never from inside a call to the link; also if it never opened. */
    void onClose(MessageLink link);

    /**
     * Called once if a step of a remote link's set-up outlasts its timeout. Returns whether the
     * attempt goes on, with {@link #MAX_STEP_MILLIS} for each step.
     */
    default boolean extendAttempt(MessageLink link) {
      return false;
    }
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

  /**
   * What a link is created with. {@code senderKey} selects its entry of {@code partialMessages}.
   */
  private record Context(
      Clock clock,
      EventLoop loop,
      Timeouts timeouts,
      PartialMessages partialMessages,
      String senderKey) {}

  private final Context context;
  private final EventLoop loop;
  private final Timeouts timeouts;
  private final Link link;
  private final LinkActivity activity;
  private final Handler handler;
  private @Nullable PacedStream stream;
  private long stepTimeoutMillis;

  /** Stands for the round trip of a remote link until that is measured. */
  private long assumedRoundTripMillis;

  /** Whether this end has accepted a remote link, and the last step of its set-up is under way. */
  private boolean awaitsFirstMessage;

  private long silentMillis;
  private boolean needsRate;
  private boolean isSetUpAnswered;
  private boolean hasTimedOut;
  private boolean isLost;
  private boolean open;
  private boolean closed;
  private long millisWithoutData;
  private long handshakeStepCount;
  private long receivedMessageBytes;
  private long sentBytes;
  private long sentBytesAtEchoRequest;
  private long deliveredBytes;
  private boolean awaitsEcho;

  private MessageLink(Context context, Link link, Handler handler) {
    this.context = context;
    this.loop = context.loop();
    this.timeouts = context.timeouts();
    stepTimeoutMillis = timeouts.connectMillis();
    this.link = link;
    this.activity = new LinkActivity(link, HEARTBEAT);
    this.handler = handler;
    millisWithoutData = Integer.MAX_VALUE;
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
    return connect(
        environment,
        loop,
        timeouts,
        nodeName,
        channel,
        handler,
        new PartialMessages(environment.getMetrics()));
  }

  /** The same, for a link that may continue the message of an earlier one, to any node. */
  public static MessageLink connect(
      Environment environment,
      EventLoop loop,
      Timeouts timeouts,
      String nodeName,
      Channel channel,
      Handler handler,
      PartialMessages partialMessages) {
    Dispatcher dispatcher = new Dispatcher(null);
    Link link = environment.getNetwork().connect(nodeName, channel, loop, dispatcher);
    Context context = new Context(environment.getClock(), loop, timeouts, partialMessages, "");
    MessageLink created = new MessageLink(context, link, handler);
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
    PartialMessages partialMessages = new PartialMessages(environment.getMetrics());
    Function<Link, MessageLink> acceptor =
        link -> {
          Context context =
              new Context(
                  environment.getClock(), loop, timeouts, partialMessages, link.getPeerName());
          MessageLink accepted = new MessageLink(context, link, handlerFactory.apply(link));
          accepted.awaitsFirstMessage = link.isRemote();
          return accepted;
        };
    environment.getNetwork().listen(channel, loop, new Dispatcher(acceptor));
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
    return link.getQueuedBytes() + (stream == null ? 0 : stream.getQueuedBytes());
  }

  /** Returns whether a message waits for the link's window. */
  public boolean isBacklogged() {
    return stream != null && stream.getQueuedBytes() > 0;
  }

  /** Returns the round trip of a link between two locations, and 0 for any other. */
  public long getRoundTripMillis() {
    if (stream == null) {
      return 0;
    }
    return hasMeasurements() ? stream.getMeter().getRoundTripMillis() : assumedRoundTripMillis;
  }

  /** The same, without the queues that have built up since the link opened. */
  public long getMinRoundTripMillis() {
    return stream != null && hasMeasurements()
        ? stream.getMeter().getMinRoundTripMillis()
        : getRoundTripMillis();
  }

  public boolean hasMeasurements() {
    return stream != null && stream.getMeter().hasRoundTrip();
  }

  /**
   * Returns the rate of the slower saturated direction, or {@link Long#MAX_VALUE} if neither is.
   */
  public long getSaturatedBytesPerSecond() {
    return stream == null ? Long.MAX_VALUE : stream.getSaturatedBytesPerSecond();
  }

  /**
   * Returns the size at which bulk data should end a message: at most {@code maxBytes}, and up to a
   * second of the link's rate. It is a power of two, so that the next link often chooses the same.
   */
  public int getMessageBytes(int maxBytes) {
    if (stream == null) {
      return maxBytes;
    }
    long rateBytes = Long.highestOneBit(stream.getMeter().getBytesPerSecond());
    return (int) Math.min(maxBytes, Math.max(MIN_MESSAGE_BYTES, rateBytes));
  }

  /**
   * Returns the transfer time that the link's incomplete messages have had, which a move to another
   * node would probably waste. It is {@link Long#MAX_VALUE} if an earlier link began one.
   */
  public long getMessageAgeMillis() {
    return stream == null ? 0 : stream.getMessageAgeMillis();
  }

  /** Returns what a timeout that suits a fast link must add on this one. */
  public long getExtraTimeoutMillis() {
    return getSilenceTimeoutMillis() - timeouts.silenceMillis();
  }

  /** Returns what a window of credit that suits a short round trip must add on this link. */
  public long getExtraWindowBytes() {
    return Math.clamp(
        (getMinRoundTripMillis() - SHORT_ROUND_TRIP_MILLIS) * FAST_BYTES_PER_MILLI,
        0,
        MAX_EXTRA_WINDOW_BYTES);
  }

  /**
   * Gives both ends the silence timeout of {@code other} while that is slow and saturated. An idle
   * link cannot measure the queue that they share, and would take its growth for silence.
   */
  public void shareTimeoutOf(MessageLink other) {
    if (stream != null && isOpen()) {
      boolean isSlow = other.getSaturatedBytesPerSecond() < SLOW_BYTES_PER_SECOND;
      boolean isIdle = getSaturatedBytesPerSecond() == Long.MAX_VALUE;
      stream.shareTimeout(isSlow && isIdle ? other.getMeasuredTimeoutMillis() : 0);
    }
  }

  /** Returns whether the last link that this one took a timeout from was slow. */
  public boolean sharesSlowLink() {
    return stream != null && stream.getSharedTimeoutMillis() > 0;
  }

  private long getSilenceTimeoutMillis() {
    return Math.max(
        getMeasuredTimeoutMillis(), stream == null ? 0 : stream.getSharedTimeoutMillis());
  }

  /** A lost packet stops a connection for about three round trips, two of them with its queue. */
  private long getMeasuredTimeoutMillis() {
    long transferMillis =
        Math.min(MAX_STEP_MILLIS, SILENT_BYTES * 1000 / getSaturatedBytesPerSecond());
    return Math.max(
        timeouts.silenceMillis(),
        getMinRoundTripMillis() + 2 * getRoundTripMillis() + transferMillis);
  }

  /**
   * Announces that the link will carry data. It then measures its rate with padding, so that the
   * first burst need not wait for the window to grow. A long link does that at once, and any other
   * when it is idle, unless it {@code isKnownSlow}.
   */
  public void prepareTransfer(boolean isKnownSlow) {
    if (stream != null && getMinRoundTripMillis() >= timeouts.connectMillis()) {
      stream.measureRate(LONG_LINK_PADDING_BYTES);
    }
    needsRate = !isKnownSlow;
  }

  /** Returns whether a step of the set-up has taken a long time, and has then been answered. */
  public boolean isSetUpAnswered() {
    return isSetUpAnswered;
  }

  /** Returns whether silence closed the link. */
  public boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Returns whether silence or the network closed the link, and neither end chose to. */
  public boolean isLost() {
    return isLost;
  }

  public void send(Envelope.Builder message) {
    Envelope built = message.build();
    sendEncoded(stream == null ? built.toByteArray() : FragmentSender.encodeResumably(built));
  }

  /** Sends an envelope that is already encoded. A link that is not open drops it. */
  public void sendEncoded(byte[] envelope) {
    if (!isOpen()) {
      return;
    }
    sentBytes += envelope.length;
    if (stream == null) {
      activity.sendMessage(envelope);
    } else {
      stream.sendMessage(envelope);
    }
  }

  /** See {@link Link#flush}. */
  public void flush() {
    link.flush();
  }

  /** Returns whether part of a message has arrived, as it does on a slow link. */
  public boolean isMessageArriving() {
    return link.getPartialMessageBytes() > 0
        || (stream != null && stream.getPartialMessageBytes() > 0);
  }

  /** Returns whether bytes other than heartbeats have arrived within the silence timeout. */
  public boolean isReceivingData() {
    return isOpen() && millisWithoutData < getSilenceTimeoutMillis();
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

  /** Requests an echo that passes the queued messages, with padding in each direction. */
  public void requestPaddedEcho(int sentPaddingBytes, int echoPaddingBytes) {
    awaitsEcho = true;
    sendPadded(
        Heartbeat.newBuilder().setRequestsEcho(true).setEchoPaddingBytes(echoPaddingBytes),
        sentPaddingBytes);
  }

  private void sendPadded(Heartbeat.Builder heartbeat, int paddingBytes) {
    heartbeat.setPadding(
        ByteString.copyFrom(new byte[Math.clamp(paddingBytes, 0, MAX_PADDING_BYTES)]));
    activity.sendMessage(Envelope.newBuilder().setHeartbeat(heartbeat).build().toByteArray());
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
      if (stream != null && !isLost) {
        sendPadded(Heartbeat.newBuilder().setIsLast(true), 0);
      }
      if (hasTimedOut) {
        link.discardUnsent();
      }
      link.close();
      if (stream != null) {
        stream.close();
      }
      loop.execute(() -> handler.onClose(this));
    }
  }

  private void closeAsLost() {
    isLost |= !closed;
    close();
  }

  private void checkLiveness() {
    if (closed) {
      return;
    }
    silentMillis = activity.recordTick() * timeouts.heartbeatMillis();
    millisWithoutData = activity.isReceiving() ? 0 : millisWithoutData + timeouts.heartbeatMillis();
    if (!open) {
      long stepCount = link.getHandshakeStepCount();
      // A paused node's kernel accepts at once, which must not delay the move to another node.
      if (stepCount > handshakeStepCount && silentMillis > timeouts.heartbeatMillis()) {
        activity.resetSilence();
        silentMillis = 0;
        isSetUpAnswered = true;
      }
      handshakeStepCount = stepCount;
    }
    long timeoutMillis = awaitsFirstMessage ? MAX_STEP_MILLIS : getSilenceTimeoutMillis();
    if (open ? silentMillis >= timeoutMillis : checkStepOverdue()) {
      hasTimedOut = true;
      closeAsLost();
      return;
    }
    if (stream != null) {
      if (needsRate && stream.getMeter().isIdleAndUnmeasured()) {
        stream.measureRate(MIN_PADDING_BYTES);
      }
      stream.handleTick();
    }
    if (open) {
      activity.sendHeartbeatIfIdle();
    }
    loop.schedule(timeouts.heartbeatMillis(), this::checkLiveness);
  }

  private boolean checkStepOverdue() {
    if (silentMillis >= stepTimeoutMillis
        && stepTimeoutMillis < MAX_STEP_MILLIS
        && link.isRemote()
        && handler.extendAttempt(this)) {
      stepTimeoutMillis = MAX_STEP_MILLIS;
    }
    return silentMillis >= stepTimeoutMillis;
  }

  private void handleOpen() {
    if (!closed) {
      open = true;
      activity.resetSilence();
      if (link.isRemote() && hasCurrentProtocol()) {
        assumedRoundTripMillis = link.getHandshakeRoundTripMillis();
        FragmentReceiver receiver =
            new FragmentReceiver(context.partialMessages(), context.senderKey());
        stream = new PacedStream(context.clock(), link, activity, receiver);
      }
      handler.onOpen(this);
    }
  }

  private void handleMessage(byte[] bytes) {
    if (closed) {
      return;
    }
    activity.resetSilence();
    if (awaitsFirstMessage) {
      awaitsFirstMessage = false;
      assumedRoundTripMillis = silentMillis;
    }
    receivedMessageBytes += bytes.length;
    try {
      Envelope message = Envelope.parseFrom(bytes);
      if (stream != null && message.hasFragment()) {
        millisWithoutData = 0;
        ByteString joined = stream.addFragment(message);
        if (joined == null) {
          return;
        }
        message = Envelope.parseFrom(joined);
      }
      if (message.hasHeartbeat()) {
        handleHeartbeat(message.getHeartbeat());
      } else if (stream == null || !stream.handleControlMessage(message)) {
        millisWithoutData = 0;
        handler.onMessage(this, message);
      }
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      closeMalformed(e);
    }
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.getIsLast()) {
      close();
      return;
    }
    if (heartbeat.getIsEcho()) {
      awaitsEcho = false;
      deliveredBytes = sentBytesAtEchoRequest;
    }
    // Echoes that the peer does not read must not accumulate here.
    if (heartbeat.getRequestsEcho() && getQueuedBytes() < Link.MAX_MESSAGE_BYTES) {
      Heartbeat.Builder echo = Heartbeat.newBuilder().setIsEcho(true);
      if (heartbeat.getEchoPaddingBytes() == 0) {
        send(Envelope.newBuilder().setHeartbeat(echo));
      } else {
        sendPadded(echo, heartbeat.getEchoPaddingBytes());
      }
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
        target.closeAsLost();
      }
    }
  }
}
