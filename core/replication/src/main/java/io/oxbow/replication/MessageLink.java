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
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Setting;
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
  private static final byte[] LAST_HEARTBEAT =
      Envelope.newBuilder()
          .setHeartbeat(Heartbeat.newBuilder().setIsLast(true))
          .build()
          .toByteArray();

  /** The longest step of a set-up: a round trip of 10 s, with some queueing. */
  public static final long MAX_STEP_MILLIS = 15_000;

  /** A link below 1 Mbit/s is slow. */
  public static final long SLOW_BYTES_PER_SECOND = 125_000;

  /** The longest silence of a set-up: a lost packet at that round trip. */
  static final long MAX_SET_UP_SILENCE_MILLIS = 3 * MAX_STEP_MILLIS;

  /** A link with this round trip is long. */
  public static final long LONG_ROUND_TRIP_MILLIS = 2000;

  /** The default windows fill a link of 20 Mbit/s up to this round trip. */
  private static final long SHORT_ROUND_TRIP_MILLIS = 200;

  private static final long FAST_BYTES_PER_MILLI = 2500;
  private static final long MAX_EXTRA_WINDOW_BYTES = 8 << 20;

  /** Two packets. More would delay the other links of a thin uplink beyond their timeouts. */
  public static final int MIN_PADDING_BYTES = 3 << 10;

  private static final int LONG_LINK_PADDING_BYTES = 8 << 10;

  /** Smaller messages compress badly. */
  private static final int MIN_MESSAGE_BYTES = 8 << 10;

  /** How far the set-up of an outgoing link has come. */
  public enum Stage {
    CONNECTING,
    /** The other end's kernel has answered, as it does for a paused process. */
    CONNECTED,
    ANSWERED
  }

  /** Receives one link's events. A {@link MalformedDataException} from it closes the link. */
  public interface Handler {
    void onOpen(MessageLink link);

    void onMessage(MessageLink link, Envelope message);

    /** Called once, never from inside a call to the link; also if it never opened. */
    void onClose(MessageLink link);

    /** Called after each step of a remote link's set-up. */
    default void onSetUpStep(MessageLink link) {}

    /**
     * Called if a step of a remote link's set-up outlasts its timeout. Returns whether that step
     * goes on, for at least {@link #MAX_STEP_MILLIS}.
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
      PathEstimate path,
      PartialMessages partialMessages,
      String senderKey) {}

  private final Context context;
  private final EventLoop loop;
  private final Timeouts timeouts;
  private final Link link;
  private final LinkActivity activity;
  private final Handler handler;
  private final LinkSetUp setUp;
  private final LinkEchoes echoes;

  /** Both are null unless the link joins two locations. */
  private @Nullable PacedStream stream;

  private @Nullable LinkTimeouts pathTimeouts;
  private boolean isStepExtended;

  /** Whether this end has accepted a remote link, and the last step of its set-up is under way. */
  private boolean awaitsFirstMessage;

  private long silentMillis;
  private boolean needsRate;
  private boolean hasTimedOut;
  private boolean isLost;
  private boolean open;
  private boolean closed;
  private long millisWithoutData;
  private long millisSinceHeartbeat;
  private long receivedMessageBytes;

  private MessageLink(Context context, Link link, Handler handler) {
    this.context = context;
    this.loop = context.loop();
    this.timeouts = context.timeouts();
    setUp = new LinkSetUp(context.clock().getMonotonicMillis());
    this.link = link;
    this.activity = new LinkActivity(link, HEARTBEAT);
    this.handler = handler;
    echoes = new LinkEchoes(this, activity);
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
        new PathEstimate(),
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
      PathEstimate path,
      PartialMessages partialMessages) {
    LinkDispatcher dispatcher = new LinkDispatcher(null);
    Link link = environment.getNetwork().connect(nodeName, channel, loop, dispatcher);
    Context context =
        new Context(environment.getClock(), loop, timeouts, path, partialMessages, "");
    MessageLink created = new MessageLink(context, link, handler);
    dispatcher.addLink(link, created);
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
                  environment.getClock(),
                  loop,
                  timeouts,
                  new PathEstimate(),
                  partialMessages,
                  link.getPeerName());
          MessageLink accepted = new MessageLink(context, link, handlerFactory.apply(link));
          accepted.awaitsFirstMessage = link.isRemote();
          return accepted;
        };
    environment.getNetwork().listen(channel, loop, new LinkDispatcher(acceptor));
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

  /** Returns whether the peer knows the messages of the {@link LinkProtocol} {@code version}. */
  public boolean hasProtocol(int version) {
    return getProtocolVersion() >= version;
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
    return pathTimeouts == null ? 0 : pathTimeouts.getRoundTripMillis();
  }

  /** The same, without the queues that have built up since the link opened. */
  public long getMinRoundTripMillis() {
    return pathTimeouts == null ? 0 : pathTimeouts.getMinRoundTripMillis();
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

  /** Returns the interval of a periodic message that has {@code intervalMillis} on a fast link. */
  public long scaleIntervalMillis(long intervalMillis) {
    return pathTimeouts == null
        ? intervalMillis
        : Math.max(intervalMillis, pathTimeouts.getMinIntervalMillis());
  }

  private long getSilenceTimeoutMillis() {
    return pathTimeouts == null ? timeouts.silenceMillis() : pathTimeouts.getSilenceTimeoutMillis();
  }

  /**
   * Announces that the link will carry data. It then measures its rate with padding, so that the
   * first burst need not wait for the window to grow. A long link does that at once, and any other
   * when it is idle, unless it {@code isKnownSlow}.
   */
  public void prepareTransfer(boolean isKnownSlow) {
    if (stream != null && getMinRoundTripMillis() >= LONG_ROUND_TRIP_MILLIS) {
      stream.measureRate(LONG_LINK_PADDING_BYTES);
    }
    needsRate = !isKnownSlow;
  }

  public Stage getStage() {
    return setUp.getStage();
  }

  /** Returns the time since the attempt started. */
  public long getAgeMillis() {
    return context.clock().getMonotonicMillis() - setUp.getStartMillis();
  }

  /** Returns whether the path seems cut, although the link's timeout has not ended. */
  public boolean isSilent() {
    return pathTimeouts != null && silentMillis >= pathTimeouts.getExpectedSilenceMillis();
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
    echoes.recordSentBytes(envelope.length);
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

  public LinkEchoes getEchoes() {
    return echoes;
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
        activity.sendMessage(LAST_HEARTBEAT);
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

  void closeAsLost() {
    isLost |= !closed;
    close();
  }

  private void checkLiveness() {
    if (closed) {
      return;
    }
    silentMillis = activity.recordTick() * timeouts.heartbeatMillis();
    millisWithoutData = activity.isReceiving() ? 0 : millisWithoutData + timeouts.heartbeatMillis();
    long timeoutMillis = awaitsFirstMessage ? MAX_SET_UP_SILENCE_MILLIS : getSilenceTimeoutMillis();
    if (open ? silentMillis >= timeoutMillis : checkStepOverdue()) {
      hasTimedOut = true;
      closeAsLost();
      return;
    }
    if (stream != null && pathTimeouts != null) {
      if (needsRate && stream.getMeter().isIdleAndUnmeasured()) {
        stream.measureRate(MIN_PADDING_BYTES);
      }
      pathTimeouts.handleTick(context.clock().getMonotonicMillis());
      stream.announceTimeout(pathTimeouts.computeAnnouncementMillis());
      stream.handleTick();
    }
    millisSinceHeartbeat += timeouts.heartbeatMillis();
    if (open && millisSinceHeartbeat >= scaleIntervalMillis(timeouts.heartbeatMillis())) {
      millisSinceHeartbeat = 0;
      activity.sendHeartbeatIfIdle();
    }
    loop.schedule(timeouts.heartbeatMillis(), this::checkLiveness);
  }

  private boolean checkStepOverdue() {
    if (!link.isRemote()) {
      return silentMillis >= timeouts.connectMillis();
    }
    if (!isStepExtended
        && silentMillis
            >= setUp.computeStepTimeoutMillis(timeouts.connectMillis(), context.path())) {
      isStepExtended = handler.extendAttempt(this);
      return !isStepExtended;
    }
    return isStepExtended && silentMillis >= setUp.computeExtendedTimeoutMillis();
  }

  void handleSetUpStep() {
    if (!closed && !open) {
      activity.resetSilence();
      isStepExtended = false;
      setUp.recordStep(context.clock().getMonotonicMillis());
      if (link.isRemote()) {
        handler.onSetUpStep(this);
      }
    }
  }

  void handleOpen() {
    if (closed) {
      return;
    }
    open = true;
    activity.resetSilence();
    if (link.isRemote() && hasProtocol(LinkProtocol.RELEASE_0_7)) {
      long nowMillis = context.clock().getMonotonicMillis();
      setUp.reportRate(context.path(), link.getHandshakeRoundTripMillis(), nowMillis);
      FragmentReceiver receiver =
          new FragmentReceiver(context.partialMessages(), context.senderKey());
      stream = new PacedStream(context.clock(), link, activity, receiver);
      pathTimeouts = new LinkTimeouts(timeouts, link, stream, context.path(), nowMillis);
      stream.announceTimeout(pathTimeouts.computeAnnouncementMillis());
    }
    handler.onOpen(this);
  }

  void handleMessage(byte[] bytes) {
    if (closed) {
      return;
    }
    activity.resetSilence();
    if (awaitsFirstMessage && pathTimeouts != null) {
      pathTimeouts.setAssumedRoundTripMillis(silentMillis);
    }
    awaitsFirstMessage = false;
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
      if (message.getHeartbeat().getIsLast()) {
        close();
      } else if (message.hasHeartbeat()) {
        echoes.handleHeartbeat(message.getHeartbeat());
      } else if (stream == null || !stream.handleControlMessage(message)) {
        millisWithoutData = 0;
        handler.onMessage(this, message);
      }
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      closeMalformed(e);
    }
  }
}
