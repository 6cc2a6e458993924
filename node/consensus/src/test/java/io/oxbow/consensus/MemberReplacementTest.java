package io.oxbow.consensus;

import static io.oxbow.consensus.TestGroup.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.consensus.LogStatus.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemberReplacementTest {
  private static final String NEW_MEMBER = "commit-new";

  private final TestGroup group = TestGroup.startFive(1, TestGroup.SMALL_LIMITS);
  private final TestMember leader = group.awaitLeader();
  private final List<String> followers = group.getFollowers();

  @BeforeEach
  void startNewMember() {
    group.commitEverywhere(100);
    group.simulation.addNode(NEW_MEMBER, "hq");
    group.startMember(NEW_MEMBER);
  }

  @Test
  void deadMemberIsReplacedAndLearnsOfItOnReturn() {
    String dead = followers.getFirst();
    group.getNode(dead).crash();
    assertThat(awaitCompletion(leader.log.replaceMember(dead, NEW_MEMBER))).isCompleted();
    group.commitEverywhere(10);
    assertThat(group.getStatus(NEW_MEMBER).voters())
        .hasSize(5)
        .contains(NEW_MEMBER)
        .doesNotContain(dead);

    group.startMember(dead);
    group.getNode(followers.get(1)).crash();
    group.getNode(followers.get(2)).crash();
    group.simulation.runFor(3_000);
    group.commitCommands(10);
    assertThat(group.getStatus(dead).phase()).isEqualTo(Phase.REMOVED);
  }

  /** With a log that was never truncated, the new member syncs it long before it has a state. */
  @Test
  void replacementEndsOnlyOnceTheNewMemberHasItsState() {
    TestGroup slowGroup =
        TestGroup.startFive(
            1,
            new ConsensusSettings(
                1_000, 1 << 30, 3_600_000, 1_024, 0, 1_024, 4_096, 16, 8, 100, 200));
    slowGroup.commitEverywhere(100);
    slowGroup.simulation.addNode(NEW_MEMBER, "hq");
    slowGroup.startMember(NEW_MEMBER);

    CompletableFuture<Void> result =
        slowGroup.awaitLeader().log.replaceMember(slowGroup.getFollowers().getFirst(), NEW_MEMBER);
    slowGroup.simulation.runUntil(result::isDone, TIMEOUT_MILLIS);

    assertThat(result).isCompleted();
    assertThat(slowGroup.getMember(NEW_MEMBER).getAppliedIndex()).isGreaterThan(100);
  }

  /** An empty log starts with the founders as its voters. */
  @Test
  void emptyMemberIsRebuiltAfterAllFoundersWereReplaced() {
    group.getNode(NEW_MEMBER).crash();
    for (String founder : group.founders) {
      String successor = founder + "-successor";
      group.peerNames =
          group.peerNames.stream().map(name -> name.equals(founder) ? successor : name).toList();
      group.getNode(founder).crash();
      group.simulation.addNode(successor, "hq");
      group.startMember(successor);
      group.commitCommands(100);
      assertThat(awaitCompletion(group.awaitLeader().log.replaceMember(founder, successor)))
          .isCompleted();
      group.commitEverywhere(100);
    }

    String emptied = group.getFollowers().getFirst();
    group.restartWithEmptyDisk(emptied);
    group.commitEverywhere(1);

    assertThat(group.getStatus(emptied).firstIndex()).isGreaterThan(1);
    assertThat(group.getStatus(emptied).voters()).isEqualTo(group.peerNames);
  }

  @Test
  void fourOfFiveRestartDirectlyAfterAReplacement() {
    awaitCompletion(leader.log.replaceMember(followers.getFirst(), NEW_MEMBER)).join();
    group.simulation.runFor(50);
    group.getRunningMembers().forEach(member -> group.getNode(member.getName()).crash());

    List.of(leader.getName(), NEW_MEMBER, followers.get(2), followers.get(3))
        .forEach(group::startMember);

    group.commitEverywhere(10);
    assertThat(group.getStatus(NEW_MEMBER).voters()).hasSize(5);
  }

  @Test
  void fourOfFiveRestartAfterTheLeaderHasReplacedItself() {
    awaitCompletion(leader.log.replaceMember(leader.getName(), NEW_MEMBER)).join();
    group.simulation.runFor(50);
    group.getRunningMembers().forEach(member -> group.getNode(member.getName()).crash());

    followers.forEach(group::startMember);

    group.commitEverywhere(10);
    assertThat(group.awaitLeader().log.getStatus().voters()).contains(NEW_MEMBER).hasSize(5);
  }

  @Test
  void leaderReplacesItself() {
    assertThat(awaitCompletion(leader.log.replaceMember(leader.getName(), NEW_MEMBER)))
        .isCompleted();
    group.commitCommands(10);
    assertThat(leader.log.getStatus().phase()).isEqualTo(Phase.REMOVED);
    assertThat(group.awaitLeader().log.getStatus().voters()).doesNotContain(leader.getName());
  }

  @Test
  void leaderThatReachesHalfOfSixVotersStepsDown() {
    TestMember successor = interruptReplacementAtSixVoters();

    group.simulation.getNetwork().isolate(group.getFollowers().subList(0, 3));
    group.simulation.runFor(1_500);

    assertThat(successor.isLeader()).isFalse();
  }

  @Test
  void leaderThatReachesOneOtherVoterAndALearnerStepsDown() {
    group.getMember(NEW_MEMBER).environment.setStalled(true);
    leader.stallCheckpoints();
    var _ = leader.log.replaceMember(followers.getFirst(), NEW_MEMBER);
    group.simulation.runFor(2_000);
    assertThat(leader.log.getStatus().learners()).containsExactly(NEW_MEMBER);

    group.simulation.getNetwork().isolate(followers.subList(0, 3));
    group.simulation.runFor(1_500);

    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void halfOfSixVotersCommitNothing() {
    TestMember successor = interruptReplacementAtSixVoters();

    group.simulation.getNetwork().isolate(group.getFollowers().subList(0, 3));
    long commandCount = group.history.getCommandCount();
    successor.propose(10);
    group.simulation.runFor(500);
    assertThat(group.history.getCommandCount()).isEqualTo(commandCount);

    group.simulation.getNetwork().healAll();
    group.commitEverywhere(1);
    assertThat(
            awaitCompletion(
                group.awaitLeader().log.replaceMember(followers.getFirst(), NEW_MEMBER)))
        .isCompleted();
  }

  @Test
  void mistypedNewMemberIsRefusedAndNeverEntersTheLog() {
    long lastIndex = leader.log.getStatus().lastIndex();

    CompletableFuture<Void> mistyped = leader.log.replaceMember(followers.getFirst(), "commit-nwe");

    assertThat(awaitCompletion(mistyped).exceptionNow())
        .hasMessageContaining("no commit node named commit-nwe");
    assertThat(leader.log.getStatus().lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void laterRequestSupersedesOneWhoseLearnerHasStopped() {
    group.simulation.addNode("commit-spare", "hq");
    group.startMember("commit-spare");
    CompletableFuture<Void> first = leader.log.replaceMember(followers.getFirst(), "commit-spare");
    group.simulation.runUntil(() -> !leader.log.getStatus().learners().isEmpty(), TIMEOUT_MILLIS);
    group.getNode("commit-spare").crash();
    group.simulation.runFor(3_000);
    assertThat(leader.log.getStatus().learners()).containsExactly("commit-spare");

    assertThat(awaitCompletion(leader.log.replaceMember(followers.getFirst(), NEW_MEMBER)))
        .isCompleted();
    assertThat(first).isCompletedExceptionally();
    assertThat(leader.log.getStatus().learners()).isEmpty();
  }

  @Test
  void requestWithoutEffectSucceedsOnlyIfItRepeatsTheLatestReplacement() {
    String removed = followers.getFirst();
    awaitCompletion(leader.log.replaceMember(removed, NEW_MEMBER)).join();

    assertThat(awaitCompletion(leader.log.replaceMember(removed, NEW_MEMBER))).isCompleted();
    for (CompletableFuture<Void> result :
        List.of(
            awaitCompletion(leader.log.replaceMember("commit-mistyped", NEW_MEMBER)),
            awaitCompletion(leader.log.replaceMember(removed, followers.getLast())))) {
      assertThat(result.exceptionNow()).hasMessageContaining("is not a voter");
    }
  }

  @Test
  void invalidRequestsAreRefused() {
    ReplicatedLog followerLog = group.getMember(followers.getFirst()).log;
    for (CompletableFuture<Void> result :
        List.of(
            followerLog.replaceMember(followers.getLast(), NEW_MEMBER),
            leader.log.replaceMember("stranger", NEW_MEMBER),
            leader.log.replaceMember(followers.getFirst(), followers.getLast()))) {
      assertThat(awaitCompletion(result).exceptionNow()).isInstanceOf(ConsensusException.class);
    }
  }

  @Test
  void nameOfRemovedMemberIsRefused() {
    String removed = followers.getFirst();
    awaitCompletion(leader.log.replaceMember(removed, NEW_MEMBER)).join();
    assertThat(awaitCompletion(leader.log.replaceMember(NEW_MEMBER, removed)).exceptionNow())
        .hasMessageContaining("choose a new name");
  }

  private TestMember interruptReplacementAtSixVoters() {
    var _ = leader.log.replaceMember(followers.getFirst(), NEW_MEMBER);
    group.simulation.runUntil(
        () ->
            followers.stream().filter(name -> group.getStatus(name).voters().size() == 6).count()
                > 0,
        TIMEOUT_MILLIS);
    group.getNode(leader.getName()).crash();
    group.startMember(leader.getName());
    group.commitEverywhere(1);
    TestMember successor = group.awaitLeader();
    assertThat(successor.log.getStatus().voters()).hasSize(6);
    return successor;
  }

  private CompletableFuture<Void> awaitCompletion(CompletableFuture<Void> result) {
    group.simulation.runUntil(result::isDone, TIMEOUT_MILLIS);
    return result;
  }
}
