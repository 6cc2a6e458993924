package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import io.oxbow.witness.WitnessSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites write steadily to a protected group, whose members fail. All times are simulated. */
@ParameterizedClass
@MethodSource("listSeeds")
final class MemberFailureTest {
  private static final long WRITE_INTERVAL_MILLIS = 50;

  /** Leaves 0.5 s of the limit of 1.5 s for the execution of the writes that have accumulated. */
  private static final long MAX_VERDICT_MILLIS = 1_000;

  enum Fault {
    KILLED,
    POWER_LOSS,
    PAUSED
  }

  private final RecoveryCluster fleet;
  private final Simulation simulation;
  private final List<Long> acceptTimesMillis = new ArrayList<>();

  MemberFailureTest(long seed) {
    fleet = new RecoveryCluster(seed, SITES.toArray(String[]::new));
    simulation = fleet.simulation;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 1));
  }

  @BeforeEach
  void startFleet() {
    fleet.cluster.addWitnesses(WitnessSettings.DEFAULTS);
    SITES.forEach(fleet::startSite);
    fleet.waitUntil(() -> WitnessAudit.isProtected(fleet.getStatus(getLeader())));
  }

  @ParameterizedTest
  @EnumSource
  void failedLeaderDelaysVerdictsBriefly(Fault fault) {
    assertThat(measureFailure(fault, getLeader())).isLessThan(MAX_VERDICT_MILLIS);
  }

  /** Each failure moves links, so the later ones meet feeds and uploads at any members. */
  @ParameterizedTest
  @EnumSource
  void failedFollowersDelayVerdictsBriefly(Fault fault) {
    String leader = getLeader();
    for (String member : COMMIT_NODES) {
      if (!member.equals(leader)) {
        assertThat(measureFailure(fault, member)).as(member).isLessThan(MAX_VERDICT_MILLIS);
      }
    }
    assertThat(simulation.getCounterTotal("consensus_elections_won")).isOne();
  }

  /**
   * Each member is paused in turn, so one of them has the site node's query link. Only one of the
   * nodes has the uplink.
   */
  @ParameterizedTest
  @ValueSource(strings = {RecoveryCluster.NODE_A, RecoveryCluster.NODE_B, RecoveryCluster.NODE_C})
  void latestReadAvoidsAPausedMember(String node) {
    assertThat(listBlockingMembers(node, /* isLinkOpen= */ true)).isEmpty();
  }

  @Test
  void firstLatestReadAvoidsAPausedMember() {
    assertThat(listBlockingMembers(RecoveryCluster.NODE_C, /* isLinkOpen= */ false)).isEmpty();
  }

  /** A second leader within 30 s costs the election timeout of 1 s, but no query timeout of 3 s. */
  @Test
  void latestReadAvoidsLeadersThatArePausedInQuickSuccession() {
    for (int pauseIndex = 0; pauseIndex < COMMIT_NODES.size(); pauseIndex++) {
      assertThat(isLatestReadServed(RecoveryCluster.NODE_A)).isTrue();
      SimulatedNode leader = simulation.getNode(getLeader());
      leader.pause();
      assertThat(isLatestReadServed(RecoveryCluster.NODE_A, /* maxMillis= */ 1_500))
          .as("pause %d", pauseIndex)
          .isTrue();
      simulation.runFor(2_000);
      leader.resume();
      simulation.runFor(4_000);
    }
  }

  private List<String> listBlockingMembers(String node, boolean isLinkOpen) {
    List<String> blockingMembers = new ArrayList<>();
    for (String member : COMMIT_NODES) {
      if (isLinkOpen) {
        assertThat(isLatestReadServed(node)).as("before the pause of %s", member).isTrue();
      } else {
        fleet.killNodes(List.of(node));
        fleet.startNodes(List.of(node));
        simulation.runFor(2_000);
      }
      boolean isLeader = member.equals(getLeader());
      simulation.getNode(member).pause();
      if (!isLatestReadServed(node)) {
        blockingMembers.add(member);
      }
      simulation.getNode(member).resume();
      // A second leader within 30 s is deposed only by the election timeout of 1 s.
      simulation.runFor(isLeader ? 30_000 : 4_000);
    }
    return blockingMembers;
  }

  /** Returns whether a {@code latest} read succeeds within {@code MAX_VERDICT_MILLIS}. */
  private boolean isLatestReadServed(String node) {
    return isLatestReadServed(node, MAX_VERDICT_MILLIS);
  }

  private boolean isLatestReadServed(String node, long maxMillis) {
    RecordKey key = RecordKey.of("global", "stock/bolt");
    List<SimulatedCluster.Answer<RecordResult>> answers = new ArrayList<>();
    long startMillis = simulation.getNowMillis();
    fleet.cluster.<RecordResult>sendRequest(
        node,
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) ->
            service.getRecord(NodePair.CONTEXT, key, ReadView.LATEST, responder),
        answers::add);
    simulation.runUntil(() -> !answers.isEmpty(), RecoveryCluster.TIMEOUT_MILLIS);
    return answers.getFirst().value() != null
        && simulation.getNowMillis() - startMillis < maxMillis;
  }

  /** Returns the longest verdict from the failure of {@code member} until after its return. */
  private long measureFailure(Fault fault, String member) {
    measureVerdictMillis(500 + simulation.getRandom().nextInt(500));
    SimulatedNode node = simulation.getNode(member);
    switch (fault) {
      case KILLED -> node.kill();
      case POWER_LOSS -> node.crash();
      case PAUSED -> node.pause();
    }
    long failedMillis = measureVerdictMillis(4_000);
    if (fault == Fault.PAUSED) {
      node.resume();
    } else {
      fleet.cluster.startNode(member);
    }
    return Math.max(failedMillis, measureVerdictMillis(4_000));
  }

  /** Writes for {@code durationMillis}, and returns the highest age of a tentative write. */
  private long measureVerdictMillis(long durationMillis) {
    long maxAgeMillis = 0;
    for (long elapsed = 0; elapsed < durationMillis; elapsed += WRITE_INTERVAL_MILLIS) {
      acceptTimesMillis.add(simulation.getNowMillis());
      SITES.forEach(this::submitWrite);
      simulation.runFor(WRITE_INTERVAL_MILLIS);
      for (String site : SITES) {
        int pendingCount = (int) fleet.getStatus(site + "-a").tentativeCount();
        if (pendingCount > 0) {
          long acceptMillis =
              acceptTimesMillis.get(Math.max(0, acceptTimesMillis.size() - pendingCount));
          maxAgeMillis = Math.max(maxAgeMillis, simulation.getNowMillis() - acceptMillis);
        }
      }
    }
    return maxAgeMillis;
  }

  private void submitWrite(String site) {
    List<WriteSubmission> submissions =
        List.of(
            new WriteSubmission(RecoveryCluster.createReceipt(site, acceptTimesMillis.size(), 1)));
    fleet.cluster.<List<WriteResult>>sendRequest(
        site + "-a",
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder),
        answer -> assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class));
  }

  private String getLeader() {
    return COMMIT_NODES.stream()
        .filter(name -> fleet.getStatus(name).leader())
        .findFirst()
        .orElseThrow();
  }
}
