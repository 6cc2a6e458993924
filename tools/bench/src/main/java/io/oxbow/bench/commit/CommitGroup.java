package io.oxbow.bench.commit;

import io.oxbow.bench.load.Fleet;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.Topology;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The running commit group under test.
 *
 * @param keys the identities of the site nodes, or null for plaintext
 * @param localCluster null if the members run on other machines
 */
record CommitGroup(
    Topology topology,
    @Nullable KeyDirectory keys,
    HttpClient httpClient,
    String adminToken,
    @Nullable LocalCluster localCluster) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  List<String> listMemberNames() {
    return topology.listCommitNodes().stream().map(Topology.Node::name).toList();
  }

  /** Returns the roles of the members' and witnesses' processes on this machine, by their ids. */
  Map<Long, String> findProcessRoles() {
    Map<Long, String> roles = new HashMap<>();
    if (localCluster != null) {
      localCluster
          .getProcessIds()
          .forEach((name, processId) -> roles.put(processId, topology.getNode(name).getRole()));
    }
    return roles;
  }

  Fleet createFleet() {
    return Fleet.fromTopology(
        topology, adminToken, keys == null ? null : keys.getCaCertificateFile());
  }

  HttpResponse<String> fetchPath(Topology.Node member, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(member.formatUrl(keys != null) + path))
            .header("Authorization", "Bearer " + adminToken)
            .timeout(REQUEST_TIMEOUT)
            .build();
    return httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  @Override
  public String toString() {
    return "the commit group " + listMemberNames();
  }
}
