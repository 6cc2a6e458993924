package io.oxbow.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.SslHandler;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.server.process.IoThreads;
import io.oxbow.server.process.ThreadLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A link over one socket. The {@link Link} methods belong to the listener's loop and the others to
 * the socket's thread. If that loop can poll sockets, both are one thread, and messages skip the
 * task queue.
 */
final class SocketLink implements Link {
  /** Messages below this size are copied into a shared buffer, and so into one TLS record. */
  private static final int COALESCED_BYTES = 16 << 10;

  /** What a queued message costs beyond its content, so that empty ones are bounded too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final LinkResources resources;
  private final String peerName;
  private final String peerSite;
  private final EventLoop loop;
  private final LinkListener listener;
  private final MessageDecoder decoder;
  private final Queue<byte[]> unsentMessages = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final AtomicBoolean isCloseReported = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private volatile @Nullable Channel socket;
  private volatile @Nullable String handshakeFailure;
  private volatile @Nullable String peerCredentialId;
  private volatile int protocolVersion;
  private volatile long handshakeRoundTripMillis;
  private volatile boolean isOpen;
  private volatile boolean isClosed;

  SocketLink(
      LinkResources resources,
      String peerName,
      String peerSite,
      EventLoop loop,
      LinkListener listener,
      MessageDecoder decoder) {
    this.resources = resources;
    this.peerName = peerName;
    this.peerSite = peerSite;
    this.loop = loop;
    this.listener = listener;
    this.decoder = decoder;
  }

  @Override
  public String getPeerName() {
    return peerName;
  }

  @Override
  public String getPeerSite() {
    return peerSite;
  }

  @Override
  public @Nullable String getPeerCredentialId() {
    return peerCredentialId;
  }

  void setPeerCredentialId(@Nullable String credentialId) {
    peerCredentialId = credentialId;
  }

  @Override
  public boolean isRemote() {
    return !peerSite.equals(resources.policy().getOwnSite());
  }

  @Override
  public void setFragmentBytes(int byteCount) {
    Channel channel = socket;
    SslHandler tls = channel == null ? null : channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.setWrapDataSize(Math.min(byteCount + MESSAGE_OVERHEAD_BYTES, COALESCED_BYTES));
    }
  }

  @Override
  public void limitRetransmissionInterval(long extraMillis) {
    runOnSocketThread(channel -> SocketTuning.limitRetransmissionInterval(channel, extraMillis));
  }

  @Override
  public int getProtocolVersion() {
    return protocolVersion;
  }

  @Override
  public void send(byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      Invariants.check(false, "message of %s bytes to %s is too long", message.length, peerName);
    }
    // The periodic check would let the first messages in a newer format pass.
    if (isOpen && !isClosed && !resources.policy().acceptsVersion(peerSite, protocolVersion)) {
      close();
    }
    if (isClosed) {
      return;
    }
    queuedBytes.addAndGet(Integer.BYTES + message.length);
    unsentMessages.add(message);
    // One flush, behind the tasks already queued, covers all that this turn of the loop sends.
    if (isOpen && isFlushScheduled.compareAndSet(false, true)) {
      runOnSocketThread(this::flushMessages);
    }
  }

  @Override
  public void flush() {
    Channel channel = socket;
    if (channel != null && !unsentMessages.isEmpty() && channel.eventLoop().inEventLoop()) {
      flushMessages(channel);
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public long getPartialMessageBytes() {
    return decoder.getPartialMessageBytes();
  }

  @Override
  public long getHandshakeRoundTripMillis() {
    return handshakeRoundTripMillis;
  }

  void setHandshakeRoundTripMillis(long millis) {
    handshakeRoundTripMillis = millis;
  }

  @Override
  public @Nullable String getHandshakeFailure() {
    return handshakeFailure;
  }

  void recordFailure(String failure) {
    handshakeFailure = failure;
  }

  void reportSetUpStep() {
    if (!isOpen) {
      notifyListener(() -> listener.onSetUpStep(this));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    runOnSocketThread(
        channel -> {
          flushMessages(channel);
          IoThreads.closeChannel(channel);
        });
    reportClose();
  }

  @Override
  public void discardUnsent() {
    runOnSocketThread(
        channel -> {
          if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
          }
        });
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns the thread of the listener's loop if it can poll the socket, and otherwise null. */
  @Nullable IoEventLoop findListenerSocketThread() {
    return loop instanceof ThreadLoop threadLoop ? threadLoop.findSocketThread() : null;
  }

  /** Gives the link its registered socket, and closes that if the link was closed meanwhile. */
  void attachSocket(Channel channel) {
    socket = channel;
    var _ = channel.closeFuture().addListener(_ -> reportClose());
    if (isClosed) {
      IoThreads.closeChannel(channel);
    }
  }

  /** Ends the handshake: sends what was queued, and tells the listener. */
  void open(Channel channel, int negotiatedVersion) {
    protocolVersion = negotiatedVersion;
    decoder.allowFullSizeMessages();
    isOpen = true;
    flushMessages(channel);
    notifyListener(() -> listener.onOpen(this));
  }

  void deliverMessage(Channel channel, byte[] message) {
    resources.receivedBytes().add(Integer.BYTES + message.length);
    if (isOnListenerLoop()) {
      notifyListener(() -> listener.onMessage(this, message));
      return;
    }
    long cost = (long) MESSAGE_OVERHEAD_BYTES + message.length;
    long resumeBytes = resources.settings().maxUndeliveredBytes() / 2;
    if (undeliveredBytes.addAndGet(cost) > resources.settings().maxUndeliveredBytes()) {
      channel.config().setAutoRead(false);
    }
    notifyListener(
        () -> {
          listener.onMessage(this, message);
          long remaining = undeliveredBytes.addAndGet(-cost);
          if (remaining <= resumeBytes && remaining + cost > resumeBytes) {
            runOnSocketThread(this::resumeReading);
          }
        });
  }

  /** Queues the one {@code onClose}, behind the messages that have arrived. */
  void reportClose() {
    if (isCloseReported.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            isClosed = true;
            listener.onClose(this);
          });
    }
  }

  private void resumeReading(Channel channel) {
    if (undeliveredBytes.get() <= resources.settings().maxUndeliveredBytes()) {
      channel.config().setAutoRead(true);
    }
  }

  private void notifyListener(Runnable event) {
    Runnable unlessClosed =
        () -> {
          if (!isClosed) {
            event.run();
          }
        };
    if (isOnListenerLoop()) {
      resources.threads().runTask(unlessClosed);
    } else {
      loop.execute(unlessClosed);
    }
  }

  private boolean isOnListenerLoop() {
    return loop instanceof ThreadLoop threadLoop && threadLoop.isCurrentThread();
  }

  private void flushMessages(Channel channel) {
    isFlushScheduled.set(false);
    if (!isOpen) {
      return;
    }
    ByteBuf coalesced = null;
    for (byte[] message; (message = unsentMessages.poll()) != null; ) {
      boolean isSmall = message.length < COALESCED_BYTES;
      if (coalesced == null) {
        coalesced = channel.alloc().ioBuffer(Integer.BYTES + (isSmall ? message.length : 0));
      }
      coalesced.writeInt(message.length);
      if (isSmall) {
        coalesced.writeBytes(message);
      }
      if (!isSmall || coalesced.readableBytes() >= COALESCED_BYTES) {
        writeBuffer(channel, coalesced);
        coalesced = null;
      }
      if (!isSmall) {
        writeBuffer(channel, Unpooled.wrappedBuffer(message));
      }
    }
    if (coalesced != null) {
      writeBuffer(channel, coalesced);
    }
    channel.flush();
  }

  private void writeBuffer(Channel channel, ByteBuf buffer) {
    int byteCount = buffer.readableBytes();
    var _ =
        channel
            .write(buffer)
            .addListener(
                written -> {
                  queuedBytes.addAndGet(-byteCount);
                  if (written.isSuccess()) {
                    resources.sentBytes().add(byteCount);
                  } else {
                    // A later buffer must not follow a lost one.
                    IoThreads.closeChannel(channel);
                  }
                });
  }

  private void runOnSocketThread(Consumer<Channel> action) {
    Channel channel = socket;
    if (channel == null) {
      return;
    }
    try {
      channel.eventLoop().execute(() -> resources.threads().runTask(() -> action.accept(channel)));
    } catch (RejectedExecutionException e) {
      resources.threads().reportFailure(e);
    }
  }
}
