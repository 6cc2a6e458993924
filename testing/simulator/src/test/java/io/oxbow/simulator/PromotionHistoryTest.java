package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random resends, reads, cuts and restarts at a cut site, of whose nodes some have missed a
 * subscription. Each write appends its id to one record.
 */
final class PromotionHistoryTest extends SessionTestBase {
  private static final String APPEND =
      """
      {"name": "append",
       "parameters": {"partition": "partition", "source": {"type": "partition", "access": "read"},
                      "id": "string"},
       "let": [{"other": "read(source, 'setting')"}, {"list": "read(partition, 'list')"}],
       "update": [{"put": {"partition": "partition", "key": "'list'",
         "value": {"ids": "get_field(list, 'ids', '') + id + ' '", "n": "get_field(other, 'n', 0)"}}}]}
      """;

  /** A scanner with its outbox, and the ids that its last read showed. */
  private record Client(ScriptedScanner scanner, List<WriteRequest> writes, Set<String> seenIds) {}

  private final Set<String> appliedIds = new HashSet<>();
  private final Map<String, Set<String>> followedIds = new HashMap<>();
  @AutoClose private final Recorder recorder = new Recorder();
  private Random random;

  /** Each seed has a promotion. They cover the combinations of uplinks and small steps. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 35, 38})
  void viewsKeepEachWriteThatHasRun(int seed) {
    random = new Random(seed * 7919L);
    Map<String, Object> smallSteps = Map.of("siteRebaseWrites", 2, "siteReplaySteps", 1);
    cluster =
        ScriptedScanner.startCluster(
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS, seed % 2 == 0 ? smallSteps : Map.of()),
            CommitSettings.DEFAULTS);
    ViewOracle oracle =
        new ViewOracle(recorder, new WriteLedger(cluster, recorder, RetentionSettings.DEFAULTS));
    boolean hasUplinks = seed % 4 >= 2;
    commitAtHeadquarters(
        "register_procedure", Map.of("definition", Values.toJavaMap(Values.fromJson(APPEND))));
    isolateNodes(SITE_NODES.subList(0, 1 + random.nextInt(2)));
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    isolateNodes(SITE_NODES);
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.cut(NODE_A, NODE_B);
    network.cut(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);
    List<Client> clients =
        Stream.generate(
                () -> new Client(new ScriptedScanner(cluster), new ArrayList<>(), new HashSet<>()))
            .limit(6)
            .toList();

    for (int step = 0; step < 90; step++) {
      int index = random.nextInt(3);
      Client reader = clients.get(3 + index);
      switch (random.nextInt(step < 40 ? 7 : hasUplinks ? 10 : 9)) {
        case 0, 1, 2 -> sendOutbox(clients.get(index), "s" + index);
        case 3, 4 -> readAndCheck(reader);
        case 5 -> mergeNewReader(reader);
        case 6 -> submitFollower(reader, "f" + step);
        case 7 -> changeLink(network);
        case 8 -> restartNode(pickNode());
        default -> connectUplinkBriefly(network, pickNode());
      }
      checkViews(oracle);
    }
    SITE_NODES.forEach(node -> SITE_NODES.forEach(peer -> network.heal(node, peer)));
    cluster.getSimulation().runFor(20_000);

    checkViews(oracle);
    assertThat(recorder.getCounts()).containsKey("oracle_promotions");
    List<String> ids = readIds(new ScriptedScanner(cluster), NODE_A);
    assertThat(ids).containsAll(appliedIds);
    for (String node : SITE_NODES) {
      for (Client reader : clients.subList(3, 6)) {
        assertThat(readIds(reader.scanner(), node)).as(node).isEqualTo(ids);
      }
    }
  }

  private void checkViews(ViewOracle oracle) {
    for (String node : SITE_NODES) {
      var _ = oracle.checkView(node, ((SiteNode) cluster.findService(node)).readPublishedView());
    }
    assertThat(recorder.getViolations()).isEmpty();
  }

  private void connectUplinkBriefly(SimulatedNetwork network, String node) {
    SimulatedCluster.COMMIT_NODES.forEach(member -> network.heal(node, member));
    cluster.getSimulation().runFor(random.nextInt(1500));
    SimulatedCluster.COMMIT_NODES.forEach(member -> network.cut(node, member));
  }

  private void sendOutbox(Client client, String session) {
    client.writes().add(createAppend(session, client.writes().size() + 1));
    client
        .scanner()
        .submitWrites(pickNode(), 0, client.writes().toArray(WriteRequest[]::new))
        .forEach(this::recordResult);
  }

  private void submitFollower(Client reader, String session) {
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(createAppend(session, 1), 1, true));
    followedIds.put(session + ":1", Set.copyOf(reader.seenIds()));
    for (int attempt = 0; attempt < 2; attempt++) {
      ScriptedScanner follower = new ScriptedScanner(cluster);
      follower.token = reader.scanner().token;
      follower
          .<List<WriteResult>>requestValue(
              pickNode(),
              (service, responder) ->
                  service.submitWrites(follower.getContext(), submissions, 0, responder))
          .forEach(this::recordResult);
    }
  }

  private void recordResult(WriteResult result) {
    if (result instanceof WriteStatus status && status.outcome() == Outcome.APPLIED) {
      appliedIds.add(status.session() + ":" + status.sequence());
    }
  }

  private void mergeNewReader(Client reader) {
    Client other = new Client(new ScriptedScanner(cluster), List.of(), new HashSet<>());
    readAndCheck(other);
    reader.scanner().token = reader.scanner().token.merge(other.scanner().token);
    reader.seenIds().addAll(other.seenIds());
  }

  private void readAndCheck(Client reader) {
    List<String> ids = readIds(reader.scanner(), pickNode());
    if (ids != null) {
      assertThat(ids).containsAll(reader.seenIds());
      reader.seenIds().addAll(ids);
    }
  }

  /** Returns null if the read is refused. It checks what every view must satisfy. */
  private @Nullable List<String> readIds(ScriptedScanner reader, String node) {
    RecordKey key = RecordKey.of(PARTITION, "list");
    RecordResult record =
        reader
            .<RecordResult>sendRequest(
                node,
                (service, responder) ->
                    service.getRecord(reader.getContext(), key, ReadView.TENTATIVE, responder))
            .value();
    if (record == null || record.value() == null) {
      return record == null ? null : List.of();
    }
    List<String> ids = List.of(((String) Values.toJavaMap(record.value()).get("ids")).split(" "));
    Map<String, Long> lastSequences = new HashMap<>();
    for (String id : ids) {
      String[] parts = id.split(":", -1);
      long sequence = Long.parseLong(parts[1]);
      assertThat(sequence).as("%s", ids).isGreaterThan(lastSequences.getOrDefault(parts[0], 0L));
      lastSequences.put(parts[0], sequence);
      assertThat(ids).as("follower %s", id).containsAll(followedIds.getOrDefault(id, Set.of()));
    }
    return ids;
  }

  private void changeLink(SimulatedNetwork network) {
    int index = random.nextInt(3);
    if (random.nextBoolean()) {
      network.heal(SITE_NODES.get(index), SITE_NODES.get((index + 1) % 3));
    } else {
      network.cut(SITE_NODES.get(index), SITE_NODES.get((index + 1) % 3));
    }
    cluster.getSimulation().runFor(random.nextInt(3000));
  }

  private void restartNode(String node) {
    cluster.getSimulation().runFor(1000);
    cluster.getSimulation().getNode(node).kill();
    cluster.startNode(node);
    cluster.getSimulation().runUntil(() -> cluster.isReady(node), 60_000);
  }

  private WriteRequest createAppend(String session, long sequence) {
    String source = random.nextBoolean() ? PARTITION : SimulatedCluster.OPTIONAL_PARTITION;
    return WriteRequest.createCall(
        session,
        sequence,
        "append",
        Map.of("partition", PARTITION, "source", source, "id", session + ":" + sequence));
  }

  private String pickNode() {
    return SITE_NODES.get(random.nextInt(SITE_NODES.size()));
  }
}
