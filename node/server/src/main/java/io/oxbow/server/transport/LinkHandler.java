package io.oxbow.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.IoThreads;
import io.oxbow.server.security.NodeIdentity;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One socket's handshake, and afterwards the delivery of its messages. Owned by the socket's
 * thread. An open link is checked again periodically, so that a revocation, an expiry or the
 * removal of a CA closes it.
 */
final class LinkHandler extends SimpleChannelInboundHandler<byte[]> {
  private static final long RECHECK_INTERVAL_MILLIS = 2000;

  /** A handshake must not sleep through the next period in which a flapping path is up. */
  private static final long HANDSHAKE_RETRANSMISSION_MILLIS = 2500;

  private final SocketNetwork network;
  private final MessageDecoder decoder;
  private final @Nullable Hello outgoingHello;
  private @Nullable SocketLink link;
  private @Nullable Future<?> timer;
  private long helloSentNanos = System.nanoTime();
  private boolean isOpen;
  private boolean isRefused;
  private boolean hasReceivedHello;
  private boolean hasReceivedMessage;

  /** An accepted socket has neither {@code link} nor {@code outgoingHello}. */
  LinkHandler(
      SocketNetwork network,
      MessageDecoder decoder,
      @Nullable SocketLink link,
      @Nullable Hello outgoingHello) {
    this.network = network;
    this.decoder = decoder;
    this.link = link;
    this.outgoingHello = outgoingHello;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel socket = context.channel();
    timer =
        context
            .executor()
            .schedule(
                () -> IoThreads.closeChannel(socket),
                network.getSettings().handshakeTimeoutMillis(),
                TimeUnit.MILLISECONDS);
    var _ = socket.closeFuture().addListener(_ -> cancelTimer());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    SocketTuning.limitRetransmissionInterval(context.channel(), HANDSHAKE_RETRANSMISSION_MILLIS);
    if (outgoingHello != null) {
      // The proxy and TLS handlers hold this back until their own handshakes are done.
      var _ =
          writeMessage(context, outgoingHello.encode())
              .addListener(_ -> helloSentNanos = System.nanoTime());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, byte[] message) {
    if (isRefused) {
      return;
    }
    if (link == null) {
      if (hasReceivedHello) {
        throw new MalformedDataException("a message precedes the reply to the hello");
      }
      hasReceivedHello = true;
      handleHello(context, message);
    } else if (isOpen) {
      if (outgoingHello == null && !hasReceivedMessage) {
        hasReceivedMessage = true;
        network.getRevocationReports().recordAcceptance();
      }
      link.deliverMessage(context.channel(), message);
    } else {
      HelloReply reply = HelloReply.decode(message);
      NodeIdentity identity = readPeerIdentity(context);
      RevocationReports reports = network.getRevocationReports();
      boolean isCommitNode = identity != null && identity.site().equals(Topology.COMMIT_SITE);
      if (reply.kind() == LinkRefusedException.Kind.REVOKED) {
        network.getPolicy().checkPeer(link.getPeerName(), identity);
        reports.recordRefusal(isCommitNode, System.nanoTime());
      }
      if (!reply.refusal().isEmpty()) {
        throw new LinkRefusedException(
            reply.kind(), "refused by the other end: " + reply.refusal());
      }
      String site = network.getPolicy().checkPeer(link.getPeerName(), identity);
      network.getPolicy().checkVersion(site, reply.version());
      link.setHandshakeRoundTripMillis(
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - helloSentNanos));
      reports.recordOpen(isCommitNode);
      var _ = context.channel().closeFuture().addListener(_ -> reports.recordClose(isCommitNode));
      openLink(context, link, identity, reply.version());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!isRefused) {
      isRefused = true;
      network.reportLinkFailure(describePeer(context), link, cause);
    }
    IoThreads.closeChannel(context.channel());
  }

  private void handleHello(ChannelHandlerContext context, byte[] message) {
    NodeIdentity identity;
    SocketLink accepted;
    Hello hello;
    try {
      identity = readPeerIdentity(context);
      hello = Hello.decode(message);
      accepted = network.acceptLink(hello, identity, decoder);
    } catch (LinkRefusedException | MalformedDataException e) {
      isRefused = true;
      network.reportLinkFailure(describePeer(context), null, e);
      var _ =
          writeMessage(context, HelloReply.createRefusal(e).encode())
              .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    Runnable accept = () -> acceptLink(context, accepted, identity, hello.negotiateVersion());
    IoEventLoop listenerThread = accepted.findListenerSocketThread();
    if (listenerThread == null || listenerThread.inEventLoop()) {
      accept.run();
    } else {
      IoThreads.moveChannel(context.channel(), listenerThread, accept);
    }
  }

  private void acceptLink(
      ChannelHandlerContext context,
      SocketLink accepted,
      @Nullable NodeIdentity identity,
      int version) {
    var _ = writeMessage(context, HelloReply.createAcceptance(version).encode());
    // A listener must not get onClose for an accepted link that it never saw open.
    if (context.channel().isActive()) {
      link = accepted;
      accepted.attachSocket(context.channel());
      openLink(context, accepted, identity, version);
    }
  }

  private void openLink(
      ChannelHandlerContext context,
      SocketLink opened,
      @Nullable NodeIdentity identity,
      int version) {
    cancelTimer();
    SocketTuning.limitRetransmissionInterval(context.channel(), 0);
    isOpen = true;
    Runnable recheckPeer =
        () -> {
          try {
            network.getPolicy().checkPeer(opened.getPeerName(), identity);
          } catch (LinkRefusedException e) {
            exceptionCaught(context, e);
          }
        };
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                recheckPeer,
                RECHECK_INTERVAL_MILLIS,
                RECHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    opened.setPeerCredentialId(identity == null ? null : identity.credentialId());
    opened.open(context.channel(), version);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private String describePeer(ChannelHandlerContext context) {
    return link == null
        ? "from " + context.channel().remoteAddress()
        : "with " + link.getPeerName();
  }

  private static @Nullable NodeIdentity readPeerIdentity(ChannelHandlerContext context) {
    return PeerPolicy.readIdentity(context.pipeline().get(SslHandler.class));
  }

  private static ChannelFuture writeMessage(ChannelHandlerContext context, byte[] message) {
    ByteBuf buffer = context.alloc().ioBuffer(Integer.BYTES + message.length);
    return context.writeAndFlush(buffer.writeInt(message.length).writeBytes(message));
  }
}
