package io.oxbow.server.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.proxy.ProxyConnectionEvent;

/**
 * Reports the steps of an outgoing link's set-up. It follows the proxy's handler and precedes that
 * of TLS, so it sees the other end's bytes as they arrive. Owned by the socket's thread.
 */
final class SetUpReporter extends ChannelInboundHandlerAdapter {
  private final SocketLink link;
  private final boolean isProxied;

  SetUpReporter(SocketLink link, boolean isProxied) {
    this.link = link;
    this.isProxied = isProxied;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!isProxied) {
      link.reportSetUpStep();
    }
    context.fireChannelActive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ProxyConnectionEvent) {
      link.reportSetUpStep();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    link.reportSetUpStep();
    context.fireChannelRead(bytes);
  }
}
