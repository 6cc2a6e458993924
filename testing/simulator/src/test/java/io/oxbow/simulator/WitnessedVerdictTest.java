package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import io.oxbow.witness.WitnessSettings;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What sites and their backlogs see of the witnesses. */
final class WitnessedVerdictTest {
  private static final String SITE = "site-001";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final List<String> ALL_NODES =
      Stream.concat(COMMIT_NODES.stream(), NODES.stream()).toList();
  private static final long TIMEOUT_MILLIS = 120_000;

  /** The backlog in flight is a second of throughput, and the status is up to 100 ms old. */
  private static final long MAX_LAG_MILLIS = 1_150;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
  private long lastSequence;

  @BeforeEach
  void startFleet() {
    cluster.addWitnesses(WitnessSettings.DEFAULTS);
    COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    NODES.forEach(cluster::startNode);
    waitUntil(() -> ALL_NODES.stream().allMatch(cluster::isReady));
  }

  @Test
  void everyNodeMarksUnprotectedVerdictUntilWitnessesCatchUp() {
    long protectedCsn = commitWrite();
    simulation.runFor(1_000);
    killTwoWitnesses();
    long csn = commitWrite();
    assertThat(cluster.findService(NODES.getFirst()).isUnprotected(csn)).isTrue();
    verifyMarks(protectedCsn, csn);

    // The restarted nodes have only their disks, and the empty ones only a peer's copy.
    simulation.getNetwork().isolate(NODES);
    ALL_NODES.forEach(name -> simulation.getNode(name).crash());
    ALL_NODES.forEach(cluster::startNode);
    verifyMarks(protectedCsn, csn);
    replaceDisk(NODES.getLast());
    verifyMarks(protectedCsn, csn);
    NODES.forEach(name -> simulation.getNode(name).crash());
    NODES.forEach(cluster::startNode);
    verifyMarks(protectedCsn, csn);
    replaceDisk(COMMIT_NODES.getLast());
    waitUntil(() -> cluster.isReady(COMMIT_NODES.getLast()));
    assertThat(cluster.findService(COMMIT_NODES.getLast()).isUnprotected(csn)).isTrue();

    simulation.getNetwork().healAll();
    WITNESSES.forEach(cluster::startNode);
    simulation.runFor(10_000);
    long laterCsn = commitWrite();
    waitUntilAllServe(laterCsn);
    assertThat(ALL_NODES).noneMatch(name -> cluster.findService(name).isUnprotected(csn));
  }

  @Test
  void backlogDrainsAtPaceOfSlowWitnessesWithoutTimeout() {
    buildBacklog();
    setWitnessBandwidth(400_000);
    simulation.getNetwork().healAll();
    long startMillis = simulation.getNowMillis();
    assertThat(measureMaxLagMillisOfDrain()).isLessThan(MAX_LAG_MILLIS);
    assertThat(simulation.getNowMillis() - startMillis).isGreaterThan(5_000);
    assertThat(simulation.getCounterTotal("commit_witness_timeouts")).isZero();
  }

  @Test
  void backlogWaitsForWitnessesThatCatchUp() {
    killTwoWitnesses();
    setWitnessBandwidth(400_000);
    for (int count = 0; count < 100; count++) {
      var _ = submitWrites(COMMIT_NODES.getFirst(), "direct-" + count, 1, 20, 0);
    }
    buildBacklog();
    WITNESSES.forEach(cluster::startNode);
    simulation.runFor(1_500);
    simulation.getNetwork().healAll();
    NodeService member = cluster.findService(COMMIT_NODES.getFirst());
    waitUntil(() -> !member.isUnprotected(Long.MAX_VALUE));
    assertThat(countTentativeWrites()).isPositive();
    waitUntil(() -> countTentativeWrites() == 0);
  }

  /** Waits for the drain, and returns the longest time from a commit to its second witness. */
  private long measureMaxLagMillisOfDrain() {
    NodeService leader =
        COMMIT_NODES.stream()
            .map(cluster::findService)
            .filter(member -> member.getStatus().leader())
            .findFirst()
            .orElseThrow();
    NavigableMap<Long, Long> commitMillisByIndex = new TreeMap<>();
    long deadlineMillis = simulation.getNowMillis() + TIMEOUT_MILLIS;
    long maxLagMillis = 0;
    while (countTentativeWrites() > 0) {
      simulation.runFor(2);
      long nowMillis = simulation.getNowMillis();
      assertThat(nowMillis).isLessThan(deadlineMillis);
      NodeStatus status = leader.getStatus();
      commitMillisByIndex.putIfAbsent(getIndex(status, "group", "commit_index"), nowMillis);
      Map.Entry<Long, Long> oldest =
          commitMillisByIndex.higherEntry(getIndex(status, "protection", "witnessed_index"));
      if (oldest != null) {
        maxLagMillis = Math.max(maxLagMillis, nowMillis - oldest.getValue());
      }
    }
    return maxLagMillis;
  }

  private static long getIndex(NodeStatus status, String section, String field) {
    return (Long) WitnessAudit.getDetails(status, section).get(field);
  }

  private void verifyMarks(long protectedCsn, long unprotectedCsn) {
    waitUntilAllServe(unprotectedCsn);
    for (String name : ALL_NODES) {
      assertThat(cluster.findService(name).isUnprotected(protectedCsn)).as(name).isFalse();
      assertThat(cluster.findService(name).isUnprotected(unprotectedCsn)).as(name).isTrue();
    }
  }

  private void waitUntilAllServe(long csn) {
    waitUntil(
        () ->
            ALL_NODES.stream()
                .allMatch(
                    name ->
                        cluster.isReady(name)
                            && cluster.findService(name).getStatus().csn() >= csn));
  }

  private void replaceDisk(String name) {
    cluster.getCsnMonitor().recordDiskLoss(name);
    simulation.getNode(name).crash();
    simulation.getNode(name).getDisk().wipe();
    cluster.startNode(name);
  }

  private void killTwoWitnesses() {
    WITNESSES.subList(0, 2).forEach(name -> simulation.getNode(name).kill());
    ProtectionOperator.suspendProtection(cluster);
  }

  private void setWitnessBandwidth(long bytesPerSecond) {
    for (String member : COMMIT_NODES) {
      WITNESSES.forEach(name -> simulation.getNetwork().setBandwidth(member, name, bytesPerSecond));
    }
  }

  /** Leaves about 4 MB of writes, which do not compress further, at the cut site. */
  private void buildBacklog() {
    simulation.getNetwork().isolate(NODES);
    for (int count = 0; count < 40; count++) {
      var _ = submitWrites(NODES.getFirst(), "backlog-" + count, 1, 100, 0);
    }
  }

  private long commitWrite() {
    lastSequence++;
    WriteStatus verdict =
        submitWrites(NODES.getFirst(), "live", lastSequence, lastSequence, 30_000);
    assertThat(verdict.isTentative()).isFalse();
    return verdict.csn();
  }

  private WriteStatus submitWrites(
      String node, String session, long firstSequence, long endSequence, long waitMillis) {
    List<WriteSubmission> submissions =
        LongStream.rangeClosed(firstSequence, endSequence)
            .mapToObj(
                sequence ->
                    WriteRequest.createCall(session, sequence, "put_records", drawArguments()))
            .map(WriteSubmission::new)
            .toList();
    List<Answer<List<WriteResult>>> answers = new ArrayList<>();
    cluster.<List<WriteResult>>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(NodePair.CONTEXT, submissions, waitMillis, responder),
        answers::add);
    waitUntil(() -> !answers.isEmpty());
    return (WriteStatus) answers.getFirst().value().getLast();
  }

  private Map<String, Object> drawArguments() {
    byte[] padding = new byte[1_000];
    simulation.getRandom().nextBytes(padding);
    return Map.of(
        "partition",
        SITE,
        "records",
        Map.of("item", Map.of("text", HexFormat.of().formatHex(padding))));
  }

  private long countTentativeWrites() {
    return cluster.findService(NODES.getFirst()).getStatus().tentativeCount();
  }

  private void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT_MILLIS);
  }
}
