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
    String nodeName, String siteName, List<Peer> peers, Supplier<List<String>> commitNodeNames) {

  /** Another node of the replica set. */
  public record Peer(String name, String site) {}
}
