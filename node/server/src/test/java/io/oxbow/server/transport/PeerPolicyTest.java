package io.oxbow.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.Channel;
import io.oxbow.server.config.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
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

  @Test
  void onlyACommitNodeOpensALinkToAWitness() {
    List<Topology.Node> nodes =
        Stream.of("hq-1", "depot-1", "witness-1", "witness-2", "witness-3")
            .map(name -> new Topology.Node(name, name.replaceFirst("-.*", ""), name, 1, 2))
            .toList();
    Topology topology =
        new Topology(
            "fleet",
            Path.of("/backups"),
            nodes,
            List.of(new Topology.Site("depot", "depot", List.of(), List.of())));

    assertThat(checkHello(topology, "hq-1", Channel.WITNESS, "witness-1")).isEqualTo("hq");
    assertThatThrownBy(() -> checkHello(topology, "depot-1", Channel.REVOCATIONS, "witness-1"))
        .isInstanceOf(LinkRefusedException.class);
    assertThatThrownBy(() -> checkHello(topology, "witness-1", Channel.FEED, "hq-1"))
        .isInstanceOf(LinkRefusedException.class);
  }

  private static String checkHello(
      Topology topology, String source, Channel channel, String target) {
    Function<String, PeerPolicy> createPolicy =
        name -> new PeerPolicy(topology.getNode(name), () -> topology, () -> Catalog.EMPTY, null);
    return createPolicy
        .apply(target)
        .checkHello(createPolicy.apply(source).createHello(channel, target), null);
  }
}
