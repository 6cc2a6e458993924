package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static io.oxbow.simulator.SimulatedCluster.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A site writes steadily while a commit member is slow. All times are simulated. */
@ParameterizedClass
@MethodSource("listSeeds")
final class SlowMemberTest {
  private static final String SITE = SITES.getFirst();
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long WRITE_INTERVAL_MILLIS = 50;
  private static final int RANDOM_BYTES_PER_WRITE = 1_400;

  /** About a third of what the site's writes need. */
  private static final long THROTTLED_BYTES_PER_SECOND = 10_000;

  enum Fault {
    PAUSED,
    CUT_FROM_GROUP,
    THROTTLED,
    DISK_BLOCKED
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final List<Long> acceptTimesMillis = new ArrayList<>();

  /** The seed decides which members lead, feed the site and terminate its upload. */
  SlowMemberTest(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
  }

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("firstSeed", 1), seed -> seed + 1)
        .limit(Long.getLong("seeds", 3));
  }

  @BeforeEach
  void startCluster() {
    COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    NODES.forEach(cluster::startNode);
    simulation.runUntil(() -> NODES.stream().allMatch(cluster::isReady), TIMEOUT_MILLIS);
    simulation.runFor(2_000);
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSED, false, 2000",
    "PAUSED, true, 2000",
    "THROTTLED, false, 3000",
    "THROTTLED, true, 3000",
    "DISK_BLOCKED, false, 3000",
    "DISK_BLOCKED, true, 3000"
  })
  void slowLeaderIsReplaced(Fault fault, boolean feedsSite, long maxVerdictMillis) {
    String leader = getLeader();
    while (isFeedingSite(leader) != feedsSite) {
      moveFeed();
    }

    injectFault(fault, leader);

    assertThat(measureVerdictMillis(3_000)).isLessThan(maxVerdictMillis);
    assertThat(listOtherMembers(leader)).anyMatch(name -> getStatus(name).leader());
    assertThat(measureVerdictMillis(5_000)).isLessThan(maxVerdictMillis);
    assertThat(simulation.getCounterTotal("consensus_elections_won")).isEqualTo(2);
    if (fault != Fault.PAUSED) {
      assertThat(getStatus(leader).leader()).isFalse();
      assertThat(cluster.isReady(leader)).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_FROM_GROUP", "THROTTLED", "DISK_BLOCKED"})
  void slowFollowerIsNotReadyAndFeedsNobody(Fault fault) {
    while (isFeedingSite(getLeader())) {
      moveFeed();
    }
    String member = getFeedingMember();

    injectFault(fault, member);

    assertThat(measureVerdictMillis(3_000)).isLessThan(2_900);
    assertThat(cluster.isReady(member)).isFalse();
    assertThat(isFeedingSite(member)).isFalse();
    assertThat(measureVerdictMillis(3_000)).isLessThan(500);
    assertThat(cluster.isReady(member)).isFalse();
    assertThat(simulation.getCounterTotal("consensus_elections_won")).isOne();

    simulation.getNetwork().healAll();
    simulation.getNode(member).setDiskBlocked(false);
    throttleMember(member, 0);
    simulation.runUntil(() -> cluster.isReady(member), TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"false, 2300", "false, 1200", "false, 400", "true, 800", "true, 400"})
  void memberThatRarelyRunsCostsNoMoreThanAStoppedOne(boolean isLeader, long pauseMillis) {
    while (isFeedingSite(getLeader())) {
      moveFeed();
    }
    String member = isLeader ? getLeader() : getFeedingMember();
    repeatPauses(member, pauseMillis);

    assertThat(measureVerdictMillis(5_000)).isLessThan(3_500);
    assertThat(measureVerdictMillis(10_000)).isLessThan(500);
    assertThat(cluster.isReady(member)).isFalse();
  }

  @Test
  void siteFollowsTheRedirectOfADemotedMember() {
    while (isFeedingSite(getLeader())) {
      moveFeed();
    }
    String target = getLeader();
    simulation
        .getNetwork()
        .interceptMessages(
            Channel.UPLOAD,
            (message, send) ->
                send.accept(isFeedingSite(target) ? message : addFeedTarget(message, target)));

    assertThat(measureVerdictMillis(2_000)).isLessThan(500);
    assertThat(getFeedingMember()).isEqualTo(target);
  }

  private static byte[] addFeedTarget(byte[] message, String target) {
    try {
      Envelope.Builder envelope = Envelope.parseFrom(message).toBuilder();
      if (envelope.hasLeaderReply()) {
        envelope.getLeaderReplyBuilder().addFeedTargets(target);
      }
      return envelope.build().toByteArray();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void pauseOfAllMembersDeposesNoLeader() {
    COMMIT_NODES.forEach(name -> simulation.getNode(name).pause());
    simulation.runFor(2_000);
    COMMIT_NODES.forEach(name -> simulation.getNode(name).resume());
    simulation.runFor(500);

    assertThat(COMMIT_NODES).allMatch(cluster::isReady);
    assertThat(measureVerdictMillis(3_000)).isLessThan(2_000);
    assertThat(simulation.getCounterTotal("consensus_deposed_leaders")).isZero();
  }

  private void repeatPauses(String member, long pauseMillis) {
    simulation.getNode(member).pause();
    simulation.schedule(pauseMillis, () -> simulation.getNode(member).resume());
    simulation.schedule(pauseMillis + 20, () -> repeatPauses(member, pauseMillis));
  }

  @Test
  void saturatedNetworkCausesNoElectionAndMovesNoFeed() {
    COMMIT_NODES.forEach(name -> throttleMember(name, THROTTLED_BYTES_PER_SECOND));

    assertGroupIsSlowAndStable();
    assertThat(simulation.getCounterTotal("consensus_link_probes")).isBetween(1L, 20L);
    assertThat(simulation.getCounterTotal("consensus_forwarding_checks")).isLessThanOrEqualTo(20);
  }

  @Test
  void diskStallsOfAllMembersCauseNoElectionAndMoveNoFeed() {
    for (String name : COMMIT_NODES) {
      simulation.schedule(1_000, () -> simulation.getNode(name).setDiskBlocked(true));
      simulation.schedule(5_000, () -> simulation.getNode(name).setDiskBlocked(false));
    }

    assertGroupIsSlowAndStable();
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_FROM_GROUP", "DISK_BLOCKED"})
  void siteIsNotConnectedWhileTheGroupHasNoQuorum(Fault fault) {
    List<String> faulty = listOtherMembers(getFeedingMember()).subList(0, 3);
    faulty.forEach(name -> injectFault(fault, name));
    assertThat(measureVerdictMillis(7_000)).isGreaterThan(6_000);

    for (int step = 0; step < 500; step++) {
      assertThat(NODES).noneMatch(this::isConnected);
      simulation.runFor(10);
    }

    simulation.getNetwork().healAll();
    faulty.forEach(name -> simulation.getNode(name).setDiskBlocked(false));
    simulation.runUntil(() -> NODES.stream().allMatch(this::isConnected), TIMEOUT_MILLIS);
    simulation.runUntil(() -> getStatus(NODES.getFirst()).tentativeCount() == 0, TIMEOUT_MILLIS);
  }

  private void assertGroupIsSlowAndStable() {
    String member = getFeedingMember();
    long maxVerdictMillis = 0;
    for (int step = 0; step < 120; step++) {
      maxVerdictMillis = Math.max(maxVerdictMillis, measureVerdictMillis(100));
      assertThat(COMMIT_NODES).allMatch(cluster::isReady);
      assertThat(isFeedingSite(member)).isTrue();
    }
    assertThat(maxVerdictMillis).isGreaterThan(3_000);
    assertThat(simulation.getCounterTotal("consensus_elections_won")).isOne();
  }

  private void injectFault(Fault fault, String member) {
    switch (fault) {
      case PAUSED -> simulation.getNode(member).pause();
      case CUT_FROM_GROUP ->
          listOtherMembers(member).forEach(other -> simulation.getNetwork().cut(member, other));
      case THROTTLED -> throttleMember(member, THROTTLED_BYTES_PER_SECOND);
      case DISK_BLOCKED -> simulation.getNode(member).setDiskBlocked(true);
    }
  }

  private void throttleMember(String member, long bytesPerSecond) {
    listOtherMembers(member)
        .forEach(other -> simulation.getNetwork().setBandwidth(member, other, bytesPerSecond));
  }

  /** Writes for {@code durationMillis}, and returns the highest age of a tentative write. */
  private long measureVerdictMillis(long durationMillis) {
    long maxAgeMillis = 0;
    for (long elapsed = 0; elapsed < durationMillis; elapsed += WRITE_INTERVAL_MILLIS) {
      submitWrite();
      simulation.runFor(WRITE_INTERVAL_MILLIS);
      int pendingCount = (int) getStatus(NODES.getFirst()).tentativeCount();
      if (pendingCount > 0) {
        long acceptMillis = acceptTimesMillis.get(acceptTimesMillis.size() - pendingCount);
        maxAgeMillis = Math.max(maxAgeMillis, simulation.getNowMillis() - acceptMillis);
      }
    }
    return maxAgeMillis;
  }

  private void submitWrite() {
    byte[] bytes = new byte[RANDOM_BYTES_PER_WRITE];
    simulation.getRandom().nextBytes(bytes);
    Map<String, ?> record = Map.of("text", HexFormat.of().formatHex(bytes));
    Map<String, ?> arguments = Map.of("partition", SITE, "records", Map.of("note", record));
    WriteRequest request =
        WriteRequest.createCall("load", acceptTimesMillis.size() + 1, "put_records", arguments);
    List<WriteSubmission> submissions = List.of(new WriteSubmission(request));
    acceptTimesMillis.add(simulation.getNowMillis());
    cluster.<List<WriteResult>>sendRequest(
        NODES.getFirst(),
        TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder),
        answer -> assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class));
  }

  private void moveFeed() {
    String member = getFeedingMember();
    NODES.forEach(name -> simulation.getNetwork().resetLinks(name, member));
    simulation.runFor(2_000);
  }

  private String getFeedingMember() {
    return COMMIT_NODES.stream().filter(this::isFeedingSite).findFirst().orElseThrow();
  }

  private boolean isFeedingSite(String member) {
    List<?> sites = (List<?>) getStatus(member).details().get("sites");
    return ((Map<?, ?>) sites.getFirst()).containsKey("feed_csn");
  }

  private boolean isConnected(String node) {
    return (Boolean) getStatus(node).details().get("site_connected");
  }

  private String getLeader() {
    return COMMIT_NODES.stream().filter(name -> getStatus(name).leader()).findFirst().orElseThrow();
  }

  private NodeStatus getStatus(String name) {
    return cluster.findService(name).getStatus();
  }

  private static List<String> listOtherMembers(String member) {
    return COMMIT_NODES.stream().filter(name -> !name.equals(member)).toList();
  }
}
