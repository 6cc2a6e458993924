package io.oxbow.server.transport;

import io.netty.handler.ssl.SslHandler;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.NodeIdentity;
import io.oxbow.server.security.TlsContexts;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Decides which nodes may be at the other end of a link. Thread-safe. */
record PeerPolicy(
    Topology.Node self,
    Supplier<Topology> topology,
    Supplier<Catalog> catalog,
    @Nullable Supplier<TlsContexts> tlsContexts,
    NodeIndex nodeIndex) {

  PeerPolicy(
      Topology.Node self,
      Supplier<Topology> topology,
      Supplier<Catalog> catalog,
      @Nullable Supplier<TlsContexts> tlsContexts) {
    this(self, topology, catalog, tlsContexts, new NodeIndex());
  }

  /** Returns the verified identity behind {@code tls}, or null for a plaintext link. */
  static @Nullable NodeIdentity readIdentity(@Nullable SslHandler tls) {
    if (tls == null) {
      return null;
    }
    try {
      return NodeIdentity.fromChain(
          Arrays.stream(tls.engine().getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList());
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      throw new LinkRefusedException(String.valueOf(e.getMessage()));
    }
  }

  Hello createHello(Channel channel, String targetName) {
    return new Hello(topology.get().clusterId(), channel, self.name(), targetName);
  }

  /** Returns the site that sent {@code hello}, or throws {@link LinkRefusedException}. */
  String checkHello(Hello hello, @Nullable NodeIdentity identity) {
    String clusterId = topology.get().clusterId();
    if (!hello.clusterId().equals(clusterId)) {
      throw new LinkRefusedException(
          "cluster id is " + hello.clusterId() + ", expected " + clusterId);
    }
    if (!hello.targetName().equals(self.name())) {
      throw new LinkRefusedException("this node is " + self.name() + ", not " + hello.targetName());
    }
    String site = checkPeer(hello.sourceName(), identity);
    checkVersion(site, hello.negotiateVersion());
    boolean isCommitGroupChannel =
        hello.channel() == Channel.CONSENSUS
            || hello.channel() == Channel.CATCH_UP
            || hello.channel() == Channel.HINTS
            || self.isWitness();
    if (site.equals(Topology.WITNESS_SITE)) {
      throw new LinkRefusedException("witness " + hello.sourceName() + " may not open a link");
    }
    if (isCommitGroupChannel && !site.equals(Topology.COMMIT_SITE)) {
      throw new LinkRefusedException(
          "site node " + hello.sourceName() + " may not use channel " + hello.channel());
    }
    return site;
  }

  /** Returns whether a node of {@code site} that speaks {@code version} may have a link. */
  boolean acceptsVersion(String site, int version) {
    return version >= LinkProtocol.CURRENT || version >= getMinVersion(site);
  }

  /** Throws {@link LinkRefusedException} unless {@link #acceptsVersion} is true. */
  void checkVersion(String site, int version) {
    if (!acceptsVersion(site, version)) {
      throw new LinkRefusedException(
          LinkRefusedException.Kind.PROTOCOL,
          "the link has protocol version %d, but %s version %d; upgrade the older node"
              .formatted(
                  version,
                  isBetweenMembers(site) ? "commit nodes need" : "this finalized fleet needs",
                  getMinVersion(site)));
    }
  }

  private int getMinVersion(String site) {
    int version =
        LinkProtocol.RELEASE_0_6 + catalog.get().getFeatureVersion() - FeatureVersion.RELEASE_0_6;
    // A member of release 0.6.0 would execute newer commands differently.
    return isBetweenMembers(site) ? Math.max(version, LinkProtocol.RELEASE_0_7) : version;
  }

  String getOwnSite() {
    return self.site();
  }

  private boolean isBetweenMembers(String site) {
    return self.isCommitNode() && site.equals(Topology.COMMIT_SITE);
  }

  /** Returns the site of the node {@code name}, if it is known and {@code identity} proves it. */
  String checkPeer(String name, @Nullable NodeIdentity identity) {
    String site = getSite(name);
    if (identity == null) {
      return site;
    }
    if (!identity.name().equals(name) || !identity.site().equals(site)) {
      throw new LinkRefusedException(
          "the certificate names node %s at site %s, expected node %s at site %s"
              .formatted(identity.name(), identity.site(), name, site));
    }
    if (Instant.now().isAfter(identity.expiresAt())) {
      throw new LinkRefusedException(
          "certificate %s of node %s expired at %s"
              .formatted(identity.credentialId(), name, identity.expiresAt()));
    }
    if (tlsContexts != null && !tlsContexts.get().trustsIssuerOf(identity.chain())) {
      throw new LinkRefusedException(
          "certificate %s of node %s is from a CA that is no longer trusted"
              .formatted(identity.credentialId(), name));
    }
    Caller caller =
        new Caller(
            Catalog.NODE_PRINCIPAL_PREFIX + name, identity.credentialId(), Role.SCANNER, site);
    if (catalog.get().isRevoked(caller)) {
      throw new LinkRefusedException(
          LinkRefusedException.Kind.REVOKED,
          "certificate "
              + identity.credentialId()
              + " of node "
              + name
              + HelloReply.REVOKED_SUFFIX);
    }
    return site;
  }

  /**
   * The file names the commit nodes and the witnesses, since a restore needs them before it has a
   * current catalog.
   */
  private String getSite(String name) {
    Topology.Node listed = nodeIndex.findNode(topology.get(), name);
    String registeredSite = catalog.get().findSiteOfNode(name);
    if (listed != null && (!listed.isSiteNode() || registeredSite == null)) {
      return listed.site();
    }
    if (registeredSite == null) {
      throw new LinkRefusedException("node " + name + " is not in the topology of " + self.name());
    }
    return registeredSite;
  }
}
