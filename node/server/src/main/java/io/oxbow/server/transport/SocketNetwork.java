package io.oxbow.server.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Network;
import io.oxbow.server.config.AddressCache;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.IoThreads;
import io.oxbow.server.process.NodeThreads;
import io.oxbow.server.security.NodeIdentity;
import io.oxbow.server.security.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and accepts a node's links. Thread-safe. */
public final class SocketNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SocketNetwork.class);

  /** A refused node retries about every second, which must not flood the log. */
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Options options;
  private final PeerPolicy policy;
  private final RevocationReports revocationReports = new RevocationReports();
  private final LinkResources resources;
  private final EventLoopGroup socketThreads;
  private final Executor resolver;
  private final Metrics.Counter refusedLinks;
  private final Map<Channel, Acceptor> acceptors = new ConcurrentHashMap<>();
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  /**
   * How a node joins the network.
   *
   * @param tls null for plaintext
   * @param proxy the HTTP CONNECT proxy for outgoing links, if any
   * @param catalog called on any thread
   */
  public record Options(
      Topology.Node self,
      Supplier<Topology> topology,
      @Nullable Supplier<TlsContexts> tls,
      @Nullable InetSocketAddress proxy,
      Supplier<Catalog> catalog,
      ServerSettings.Transport settings,
      AddressCache addresses) {}

  private record Acceptor(EventLoop loop, LinkListener listener) {}

  public SocketNetwork(Options options, NodeThreads threads, Metrics metrics) {
    this.options = options;
    policy = new PeerPolicy(options.self(), options.topology(), options.catalog(), options.tls());
    resources =
        new LinkResources(
            threads,
            policy,
            options.settings(),
            metrics.getCounter("link_sent_bytes", "Bytes sent to other nodes, before TLS"),
            metrics.getCounter("link_received_bytes", "Bytes received from other nodes"));
    refusedLinks =
        metrics.getCounter("link_refusals", "Links that failed authentication or the handshake");
    socketThreads =
        options.self().isCommitNode()
            ? threads.createIoGroup("links", options.settings().commitThreadCount())
            : threads.getMainGroup();
    resolver = threads.createWorkerPool("resolver", 4);
  }

  /** Starts to accept links on {@code address}. It blocks, so no loop may call it. */
  public io.netty.channel.Channel bind(InetSocketAddress address) {
    return IoThreads.bindListener(
        socketThreads,
        address,
        "node links",
        socket -> {
          if (options.tls() != null) {
            addTlsHandler(socket, options.tls().get().linkServer());
          }
          MessageDecoder decoder = new MessageDecoder();
          socket.pipeline().addLast(decoder, new LinkHandler(this, decoder, null, null));
        });
  }

  @Override
  public void listen(Channel channel, EventLoop loop, LinkListener listener) {
    acceptors.put(channel, new Acceptor(loop, listener));
  }

  @Override
  public Link connect(String nodeName, Channel channel, EventLoop loop, LinkListener listener) {
    Topology.Node peer = options.topology().get().findNode(nodeName);
    MessageDecoder decoder = new MessageDecoder();
    SocketLink link =
        new SocketLink(
            resources, nodeName, peer == null ? "" : peer.site(), loop, listener, decoder);
    if (peer == null) {
      failLink(link, new LinkRefusedException("the node is not in this node's topology"));
      return link;
    }
    LinkHandler handler =
        new LinkHandler(this, decoder, link, policy.createHello(channel, nodeName));
    boolean isProxied = findProxy(peer) != null;
    InetAddress known = isProxied ? null : findAddress(peer.host());
    if (known != null || isProxied) {
      loop.execute(() -> connectSocket(peer, known, link, decoder, handler));
    } else {
      // A name server behind a cut uplink blocks for seconds, which no loop can afford.
      resolver.execute(
          () ->
              connectSocket(
                  peer,
                  link.isClosed() ? null : options.addresses().resolveHost(peer.host()),
                  link,
                  decoder,
                  handler));
    }
    return link;
  }

  /** Returns whether this node reaches no commit node, and some node has refused it as revoked. */
  public boolean isReportedRevoked() {
    return revocationReports.isRevoked(System.nanoTime());
  }

  RevocationReports getRevocationReports() {
    return revocationReports;
  }

  PeerPolicy getPolicy() {
    return policy;
  }

  ServerSettings.Transport getSettings() {
    return options.settings();
  }

  /** Returns the link for an accepted socket, or throws {@link LinkRefusedException}. */
  SocketLink acceptLink(Hello hello, @Nullable NodeIdentity identity, MessageDecoder decoder) {
    String site = policy.checkHello(hello, identity);
    Acceptor acceptor = acceptors.get(hello.channel());
    if (acceptor == null) {
      throw new LinkRefusedException("this node does not serve channel " + hello.channel());
    }
    return new SocketLink(
        resources, hello.sourceName(), site, acceptor.loop(), acceptor.listener(), decoder);
  }

  /**
   * Logs a failure that needs an operator, and records it in {@code link}. Lost connections are
   * routine, and the roles log them.
   */
  void reportLinkFailure(String peerDescription, @Nullable SocketLink link, Throwable cause) {
    if (cause instanceof Error) {
      resources.threads().reportFailure(cause);
    }
    if (cause instanceof IOException
        && !(cause instanceof SSLException || cause instanceof UnknownHostException)) {
      LOG.debug("link {} failed: {}", peerDescription, cause.toString());
      return;
    }
    refusedLinks.increment();
    Throwable rootCause = cause;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    if (link != null) {
      link.recordFailure(String.valueOf(rootCause.getMessage()));
    }
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    if (now - next >= 0 && nextWarningNanos.compareAndSet(next, now + WARNING_INTERVAL_NANOS)) {
      LOG.warn("link {} failed: {}", peerDescription, rootCause.getMessage());
    }
  }

  private @Nullable InetSocketAddress findProxy(Topology.Node peer) {
    String site = options.settings().proxiedSite();
    return site.isEmpty() || site.equals(peer.site()) ? options.proxy() : null;
  }

  private @Nullable InetAddress findAddress(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null ? literal : options.addresses().findAddress(host, resolver);
  }

  private void connectSocket(
      Topology.Node peer,
      @Nullable InetAddress address,
      SocketLink link,
      MessageDecoder decoder,
      LinkHandler handler) {
    if (link.isClosed()) {
      return;
    }
    InetSocketAddress proxy = findProxy(peer);
    InetSocketAddress target =
        address != null
            ? new InetSocketAddress(address, peer.nodePort())
            : InetSocketAddress.createUnresolved(peer.host(), peer.nodePort());
    InetSocketAddress firstHop = proxy == null ? target : proxy;
    if (firstHop.isUnresolved()) {
      failLink(link, new UnknownHostException("cannot resolve host " + peer.host()));
      return;
    }
    if (options.tls() == null && !firstHop.getAddress().isLoopbackAddress()) {
      failLink(link, new LinkRefusedException("plaintext links are allowed on loopback only"));
      return;
    }
    SocketChannel socket;
    try {
      socket = IoThreads.createSocket();
    } catch (ChannelException e) {
      failLink(link, e);
      return;
    }
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    if (proxy != null) {
      HttpProxyHandler tunnel = new HttpProxyHandler(proxy);
      tunnel.setConnectTimeoutMillis(options.settings().handshakeTimeoutMillis());
      socket.pipeline().addLast(tunnel);
    }
    socket.pipeline().addLast(new SetUpReporter(link, proxy != null));
    if (options.tls() != null) {
      addTlsHandler(socket, options.tls().get().linkClient());
    }
    socket.pipeline().addLast(decoder, handler);
    var _ =
        Objects.<EventLoopGroup>requireNonNullElse(link.findListenerSocketThread(), socketThreads)
            .register(socket)
            .addListener(
                registered -> {
                  if (!registered.isSuccess()) {
                    failLink(link, registered.cause());
                    return;
                  }
                  link.attachSocket(socket);
                  var _ =
                      socket.connect(target).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                });
  }

  private void addTlsHandler(io.netty.channel.Channel socket, SslContext context) {
    SslHandler tls = context.newHandler(socket.alloc());
    tls.setHandshakeTimeoutMillis(options.settings().handshakeTimeoutMillis());
    SocketTuning.disableSessionTickets(tls);
    socket.pipeline().addLast(tls);
  }

  private void failLink(SocketLink link, Throwable cause) {
    reportLinkFailure("with " + link.getPeerName(), link, cause);
    link.reportClose();
  }
}
