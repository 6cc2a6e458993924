package io.oxbow.server.transport;

import io.netty.handler.ssl.SslHandler;
import io.oxbow.runtime.Channel;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.NodeIdentity;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Decides which nodes may be at the other end of a link. Thread-safe. */
record PeerPolicy(
    Topology.Node self, Supplier<Topology> topology, Predicate<NodeIdentity> isRevoked) {

  /** Returns the verified identity behind {@code tls}, or null for a plaintext link. */
  static @Nullable NodeIdentity readIdentity(@Nullable SslHandler tls) {
    if (tls == null) {
      return null;
    }
    try {
      return NodeIdentity.fromCertificate(
          (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      throw new LinkRefusedException(String.valueOf(e.getMessage()));
    }
  }

  Hello createHello(Channel channel, String targetName) {
    return new Hello(topology.get().clusterId(), channel, self.name(), targetName);
  }

  /** Returns the node that sent {@code hello}, or throws {@link LinkRefusedException}. */
  Topology.Node checkHello(Hello hello, @Nullable NodeIdentity identity) {
    String clusterId = topology.get().clusterId();
    if (!hello.clusterId().equals(clusterId)) {
      throw new LinkRefusedException(
          "cluster id is " + hello.clusterId() + ", expected " + clusterId);
    }
    if (!hello.targetName().equals(self.name())) {
      throw new LinkRefusedException("this node is " + self.name() + ", not " + hello.targetName());
    }
    Topology.Node peer = checkPeer(hello.sourceName(), identity);
    boolean isCommitGroupChannel =
        hello.channel() == Channel.CONSENSUS
            || hello.channel() == Channel.CATCH_UP
            || hello.channel() == Channel.EFFECTS;
    if (isCommitGroupChannel && !peer.isCommitNode()) {
      throw new LinkRefusedException(
          "site node " + peer.name() + " may not use channel " + hello.channel());
    }
    return peer;
  }

  /** Returns the node {@code name} if it is in the topology and {@code identity} proves it. */
  Topology.Node checkPeer(String name, @Nullable NodeIdentity identity) {
    Topology.Node peer = topology.get().findNode(name);
    if (peer == null) {
      throw new LinkRefusedException("node " + name + " is not in the topology of " + self.name());
    }
    if (identity == null) {
      return peer;
    }
    if (!identity.name().equals(name) || !identity.site().equals(peer.site())) {
      throw new LinkRefusedException(
          "the certificate names node %s at site %s, expected node %s at site %s"
              .formatted(identity.name(), identity.site(), name, peer.site()));
    }
    if (isRevoked.test(identity)) {
      throw new LinkRefusedException(
          "certificate " + identity.credentialId() + " of node " + name + " is revoked");
    }
    return peer;
  }
}
