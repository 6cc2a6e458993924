package io.oxbow.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.server.config.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerPolicyTest {
  @Test
  void catalogNamesTheSiteOfEveryNodeButACommitNode() {
    Topology.Node self = new Topology.Node("hq-1", "hq", "one", 1, 2);
    Topology topology =
        new Topology(
            "fleet",
            List.of(self, new Topology.Node("moved", "other", "two", 1, 2)),
            List.of(new Topology.Site("other", "other", List.of(), List.of())));
    Catalog.Builder catalog = Catalog.EMPTY.toBuilder();
    catalog.applyRecord(
        RecordKey.of(Catalog.SYSTEM_PARTITION, "retired_site/depot"),
        1,
        Values.fromJava(Map.of("site", "depot", "nodes", List.of("moved", "unlisted", "hq-1"))));
    PeerPolicy policy = new PeerPolicy(self, () -> topology, catalog::build, null);

    assertThat(policy.checkPeer("moved", null)).isEqualTo("depot");
    assertThat(policy.checkPeer("unlisted", null)).isEqualTo("depot");
    assertThat(policy.checkPeer("hq-1", null)).isEqualTo("hq");
  }
}
