package io.oxbow.cluster;

import java.net.URI;
import java.nio.file.Path;

/**
 * The fixed facts about one node of a local cluster.
 *
 * @param site {@code hq} for a commit node, and {@code witness} for a witness
 * @param url the base URL of the HTTP API, without a trailing slash
 */
public record ClusterNode(
    String name, String site, URI url, Path dataDirectory, Path configurationFile, Path logFile) {
  public boolean isCommitNode() {
    return site.equals(ClusterNames.HEADQUARTERS);
  }

  public boolean isWitness() {
    return site.equals(ClusterNames.WITNESSES);
  }
}
