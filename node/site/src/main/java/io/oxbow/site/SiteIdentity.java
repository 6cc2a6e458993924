package io.oxbow.site;

import java.util.List;
import java.util.function.Supplier;

/**
 * A site node's name and the nodes that it talks to.
 *
 * @param peers the other nodes of its replica set according to the topology file, which {@code
 *     Membership} uses only where the catalog names none
 * @param commitNodeNames the current members of the commit group
 */
public record SiteIdentity(
    String nodeName,
    String siteName,
    List<Peer> peers,
    Supplier<List<String>> commitNodeNames,
    Supplier<Credential> credential) {

  /**
   * The certificate that the node has loaded.
   *
   * @param id empty without TLS
   * @param isReportedRevoked whether other nodes refuse it as revoked
   */
  public record Credential(String id, boolean isReportedRevoked) {}

  /** Creates the identity of a node without a certificate. */
  public SiteIdentity(
      String nodeName, String siteName, List<Peer> peers, Supplier<List<String>> commitNodeNames) {
    this(nodeName, siteName, peers, commitNodeNames, () -> new Credential("", false));
  }

  /** Another node of the replica set. */
  public record Peer(String name, String site) {}
}
