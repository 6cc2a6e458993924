package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Channel;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.StoreOptions;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage and divergence, each in a cluster that has no other fault. */
class RepairTest {
  private static final String SITE = "site-001";
  private static final String NODE = "site-001-a";
  private static final RecordKey STOCK_KEY = RecordKey.of(SITE, "stock/bolt");
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  /** Enough for a commit node to compare each of its partitions at the default pace. */
  private static final long ROTATION_MILLIS = 600_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
  private final SimulatedNode node = simulation.getNode(NODE);
  private final List<Throwable> failures = new ArrayList<>();
  private long lastSequence;

  @BeforeEach
  void startCluster() {
    cluster.getCsnMonitor().recordDiskLoss(NODE);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    names.forEach(cluster::startNode);
    simulation.runUntil(() -> names.stream().allMatch(cluster::isReady), 30_000);
    simulation.runFor(1000);
    receiveOneBolt();
    simulation.runFor(5000);
  }

  @Test
  void importsSingleDiskWritesThatPrecedeADamagedRecord() {
    isolateNode();
    receiveOneBolt();
    receiveOneBolt();
    Map.Entry<String, Long> segment = restartToTrimTentativeLog();
    node.getDisk().flipBit(segment.getKey(), segment.getValue() * Byte.SIZE - 1);

    reconnectNode();

    assertThat(node.getMetrics().getCount("site_repairs")).isEqualTo(1);
    assertThat(node.getMetrics().getCount("site_salvaged_writes")).isEqualTo(1);
    assertThat(readStock("hq-1")).containsEntry("available", 2L);
    assertThat(node.getDisk().listFiles("")).noneMatch(name -> name.startsWith("salvage"));
  }

  @Test
  void importsEveryWriteBehindADamagedSegmentHeader() {
    isolateNode();
    receiveOneBolt();
    node.getDisk().flipBit(restartToTrimTentativeLog().getKey(), 3);

    reconnectNode();

    assertThat(readStock("hq-1")).containsEntry("available", 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 6, 8, 10, 13, 17, 25, 40, 55, 70})
  void keepsSingleDiskWritesIfPowerFailsDuringTheRepair(int operationCount) {
    isolateNode();
    receiveOneBolt();
    node.kill();
    DamageMarker.writeMarker(node.getDisk(), new DamagedDataException("a block of the store"));
    node.getDisk().crashAfterOperations(operationCount);
    reconnectNode();
    node.getDisk().clearFaults();

    reconnectNode();

    assertThat(readStock("hq-1")).containsEntry("available", 2L);
    assertThat(readStock(NODE)).containsEntry("available", 2L);
  }

  @Test
  void refusesToStartWhenFourRepairsAreUnfinished() {
    isolateNode();
    recordFailures(node);
    for (int repair = 0; repair < 5; repair++) {
      assertThat(failures).isEmpty();
      node.kill();
      DamageMarker.writeMarker(node.getDisk(), new DamagedDataException("a block of the store"));
      cluster.startNode(NODE);
      simulation.runFor(100);
    }
    assertThat(failures).singleElement().isInstanceOf(UnusableDirectoryException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheStateOfADivergedSiteNode(boolean isDeleted) {
    // A snapshot puts the record in the store's files, where no frame will overwrite it.
    node.kill();
    node.getDisk().wipe();
    reconnectNode();
    recordFailures(node);
    alterStock(node, value -> isDeleted ? null : addBolts(value));
    cluster.startNode(NODE);

    simulation.runUntil(() -> !failures.isEmpty(), ROTATION_MILLIS);
    reconnectNode();

    assertThat(failures.getFirst()).hasMessageContaining("partition site-001");
    assertThat(node.getMetrics().getCount("digest_mismatches")).isEqualTo(3);
    assertThat(readStock(NODE)).containsEntry("available", 1L);
  }

  @Test
  void repairsEachNodeOnceIfAllNodesOfASiteHaveTheSameDivergedRecord() {
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    alterStockOnAllSiteNodes();

    restartNodesForOneRotation(names);

    assertThat(failures)
        .hasSizeGreaterThanOrEqualTo(names.size())
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("partition site-001"));
    List<Map<String, Object>> stocks = names.stream().map(this::readStock).toList();
    assertThat(stocks).allSatisfy(stock -> assertThat(stock).containsEntry("available", 1L));
    assertThat(failures).hasSameSizeAs(names);
  }

  @Test
  void repairsADivergedNodeFromAPeerThatAgreesWithTheGroup() {
    node.kill();
    node.getDisk().wipe();
    reconnectNode();
    recordFailures(node);
    alterStock(node, RepairTest::addBolts);
    cluster.startNode(NODE);
    simulation.runUntil(() -> !failures.isEmpty(), ROTATION_MILLIS);
    simulation.getNetwork().isolate(SimulatedCluster.getNodeNames(SITE));

    cluster.startNode(NODE);
    simulation.runFor(20_000);
    assertThat(cluster.isReady(NODE)).as("while no peer can ask the group").isFalse();
    simulation.getNetwork().healAll();
    simulation.runUntil(() -> cluster.isReady(NODE), 30_000);

    assertThat(readStock(NODE)).containsEntry("available", 1L);
    assertThat(failures).hasSize(1);
  }

  @Test
  void repairsChecksumDamageFromAPeerWhileTheSiteIsCutOff() {
    simulation.getNetwork().isolate(SimulatedCluster.getNodeNames(SITE));
    node.kill();
    DamageMarker.writeMarker(node.getDisk(), new DamagedDataException("a block of the store"));

    cluster.startNode(NODE);
    simulation.runUntil(() -> cluster.isReady(NODE), 10_000);

    assertThat(readStock(NODE)).containsEntry("available", 1L);
  }

  @Test
  void rebuildsEachOfTwoEquallyDivergedCommitNodesOnce() {
    List<String> names = List.of("hq-1", "hq-2");
    simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    for (String name : names) {
      recordFailures(simulation.getNode(name));
      alterStock(simulation.getNode(name), RepairTest::addBolts);
      cluster.startNode(name);
      simulation.runUntil(() -> cluster.isReady(name), 30_000);
    }

    simulation.runUntil(() -> !failures.isEmpty(), ROTATION_MILLIS);
    for (int second = 0; second < 30; second++) {
      names.forEach(cluster::startNode);
      simulation.runFor(1000);
    }

    assertThat(failures).hasSameSizeAs(names);
    names.forEach(name -> assertThat(readStock(name)).containsEntry("available", 1L));
  }

  @Test
  void repairsADivergedSiteWhoseNodesRestartAfterAllHaveStopped() {
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    alterStockOnAllSiteNodes();
    simulation.runUntil(() -> failures.size() == names.size(), ROTATION_MILLIS);

    names.forEach(cluster::startNode);
    simulation.runFor(ROTATION_MILLIS);

    assertThat(failures).hasSameSizeAs(names);
    names.forEach(name -> assertThat(readStock(name)).containsEntry("available", 1L));
  }

  @Test
  void rebuildsADivergedCommitNodeAndStopsNoOtherNode() {
    SimulatedNode member = simulation.getNode("hq-2");
    recordFailures(member);
    simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    alterStock(member, RepairTest::addBolts);
    cluster.startNode("hq-2");

    simulation.runUntil(() -> !failures.isEmpty(), ROTATION_MILLIS);
    cluster.startNode("hq-2");
    simulation.runUntil(() -> cluster.isReady("hq-2"), 30_000);
    simulation.runFor(2000);

    assertThat(failures).singleElement().asString().contains("partition site-001");
    assertThat(readStock("hq-2")).containsEntry("available", 1L);
    assertThat(member.getMetrics().getCount("commit_repairs")).isOne();
    assertThat(member.getDisk().listFiles("")).noneMatch(name -> name.contains("damaged"));
  }

  @ParameterizedTest
  @CsvSource({"500, false, 0", "500, true, 0", "1, true, 0", "1, true, 1000"})
  void stopsOnlyTheDivergedMemberThatReceivesAnUpload(
      int writeCount, boolean isCold, long digestDelayMillis) {
    SimulatedNode member = simulation.getNode("hq-2");
    recordFailures(member);
    simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    List<String> siteNames = SimulatedCluster.getNodeNames(SITE);
    List<Throwable> siteFailures = new ArrayList<>();
    for (String name : siteNames) {
      cluster.getCsnMonitor().recordDiskLoss(name);
      recordFailures(simulation.getNode(name), siteFailures);
    }
    simulation.getNetwork().isolate(siteNames);
    receiveBolts(writeCount);
    List<String> others =
        SimulatedCluster.COMMIT_NODES.stream().filter(name -> !name.equals("hq-2")).toList();
    for (String name : isCold ? others : List.<String>of()) {
      simulation.getNode(name).kill();
      cluster.startNode(name);
      simulation.runUntil(() -> cluster.isReady(name), 30_000);
    }
    alterStock(member, RepairTest::addBolts);
    cluster.startNode("hq-2");
    simulation.runUntil(() -> cluster.isReady("hq-2"), 30_000);
    simulation.runFor(1000);

    long startCsn = cluster.findService("hq-1").getStatus().csn();
    // With prompt digests, the member stops before it has a frame to withhold.
    if (digestDelayMillis > 0) {
      delayChangeDigests(digestDelayMillis);
    }
    siteNames.forEach(name -> simulation.getNetwork().heal(name, "hq-2"));
    simulation.runUntil(
        () -> cluster.findService("hq-1").getStatus().csn() >= startCsn + writeCount, 30_000);
    simulation.runFor(10_000);
    assertThat(simulation.getCounterTotal("commit_used_hints") > 0).isEqualTo(writeCount > 1);
    assertThat(readStock("hq-1")).containsEntry("available", writeCount + 1L);
    assertThat(failures).singleElement().asString().contains("the changes of the command");
    assertThat(siteNames)
        .as("while the site reaches no healthy member")
        .allSatisfy(name -> assertThat(readStock(name)).containsEntry("available", 1L));
    simulation.getNetwork().healAll();
    cluster.startNode("hq-2");
    simulation.runFor(20_000);

    assertThat(SimulatedCluster.COMMIT_NODES)
        .allSatisfy(
            name -> assertThat(readStock(name)).containsEntry("available", writeCount + 1L));
    assertThat(siteNames)
        .allSatisfy(
            name -> assertThat(readStock(name)).containsEntry("available", writeCount + 1L));
    restartNodesForOneRotation(siteNames);
    assertThat(siteFailures).isEmpty();
    assertThat(failures).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"of-no-site", "_reverts"})
  void findsADivergedRecordInAPartitionThatNoSiteHolds(String partition) {
    SimulatedNode member = simulation.getNode("hq-2");
    recordFailures(member);
    simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    member.kill();
    try (CommittedStore store =
        new CommittedStore(member.getDisk().openStore("state", StoreOptions.forSiteNode()))) {
      store.apply(
          List.of(new Effect(RecordKey.of(partition, "stray"), 1, Values.fromJava(Map.of()))),
          store.getPosition());
      store.flush();
    }
    cluster.startNode("hq-2");

    simulation.runUntil(() -> !failures.isEmpty(), ROTATION_MILLIS);

    assertThat(failures).singleElement().asString().contains("partition " + partition);
  }

  private void delayChangeDigests(long delayMillis) {
    simulation
        .getNetwork()
        .interceptMessages(
            Channel.FEED,
            (message, send) -> {
              if (TailMergeTest.parseEnvelope(message).hasChangeDigests()) {
                simulation.schedule(delayMillis, () -> send.accept(message));
              } else {
                send.accept(message);
              }
            });
  }

  /** Restarts each stopped node, as a service manager does. */
  private void restartNodesForOneRotation(List<String> names) {
    for (long millis = 0; millis < ROTATION_MILLIS; millis += 2000) {
      simulation.runFor(2000);
      names.forEach(cluster::startNode);
    }
    simulation.runUntil(() -> names.stream().allMatch(cluster::isReady), 30_000);
  }

  /** Does what the server does when its node stops. A failure of any other node fails the test. */
  private void recordFailures(SimulatedNode target) {
    recordFailures(target, failures);
  }

  private static void recordFailures(SimulatedNode target, List<Throwable> recordedFailures) {
    target.setFailureHandler(
        failure -> {
          DamageMarker.recordFailure(target.getDisk(), failure);
          recordedFailures.add(failure);
        });
  }

  private void isolateNode() {
    simulation.getNetwork().isolate(List.of(NODE));
    simulation.runFor(2000);
  }

  /** Leaves the node stopped, and returns the path and size of a segment that ends in a record. */
  private Map.Entry<String, Long> restartToTrimTentativeLog() {
    node.kill();
    cluster.startNode(NODE);
    simulation.runFor(100);
    node.kill();
    return node.getDisk().getFileSizes("tentative-log/0").lastEntry();
  }

  private void reconnectNode() {
    simulation.getNetwork().healAll();
    cluster.startNode(NODE);
    simulation.runFor(10_000);
  }

  /** Leaves the site's nodes running, each with the same diverged record. */
  private void alterStockOnAllSiteNodes() {
    List<String> names = SimulatedCluster.getNodeNames(SITE);
    for (String name : names) {
      // A snapshot puts the record in the store's files, where no frame will overwrite it.
      SimulatedNode target = simulation.getNode(name);
      cluster.getCsnMonitor().recordDiskLoss(name);
      target.kill();
      target.getDisk().wipe();
      cluster.startNode(name);
      simulation.runFor(10_000);
      recordFailures(target);
    }
    names.forEach(name -> alterStock(simulation.getNode(name), RepairTest::addBolts));
    names.forEach(cluster::startNode);
  }

  /** Changes the record behind the checksums, as a bug or bad memory would. */
  private void alterStock(SimulatedNode target, UnaryOperator<byte[]> alter) {
    NodeService service = cluster.findService(target.getName());
    long csn = service.getStatus().csn();
    RecordResult record = readRecord(target.getName());
    target.kill();
    try (CommittedStore store =
        new CommittedStore(target.getDisk().openStore("state", StoreOptions.forSiteNode()))) {
      assertThat(store.getPosition().getCsn()).isEqualTo(csn);
      store.apply(
          List.of(new Effect(STOCK_KEY, record.version(), alter.apply(record.value()))),
          store.getPosition());
      store.flush();
    }
  }

  private static byte[] addBolts(byte[] value) {
    return Values.fromJson(Values.toJson(value).replace("\"available\":1", "\"available\":9"));
  }

  private void receiveOneBolt() {
    receiveBolts(1);
  }

  private void receiveBolts(int writeCount) {
    Map<String, ?> args = Map.of("partition", SITE, "sku", "bolt", "quantity", 1L);
    List<WriteSubmission> submissions =
        Stream.generate(
                () -> WriteRequest.createCall("scanner", ++lastSequence, "receive_stock", args))
            .limit(writeCount)
            .map(WriteSubmission::new)
            .toList();
    List<WriteResult> results =
        sendRequest(
            NODE, (service, responder) -> service.submitWrites(CONTEXT, submissions, 0, responder));
    assertThat(results).hasSize(writeCount).hasOnlyElementsOfType(WriteStatus.class);
  }

  private Map<String, Object> readStock(String name) {
    return Recorder.toJava(readRecord(name).value());
  }

  private RecordResult readRecord(String name) {
    return sendRequest(
        name,
        (service, responder) ->
            service.getRecord(CONTEXT, STOCK_KEY, ReadView.COMMITTED, responder));
  }

  private <T> T sendRequest(String name, BiConsumer<NodeService, Responder<T>> request) {
    List<Answer<T>> answers = new ArrayList<>();
    cluster.sendRequest(name, 5000, request, answers::add);
    simulation.runUntil(() -> !answers.isEmpty(), 6000);
    assertThat(answers.getFirst().value()).as("%s", answers).isNotNull();
    return answers.getFirst().value();
  }
}
