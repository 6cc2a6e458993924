package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.state.SessionRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers install the leader's effects, and execute a command whose effects do not come. */
final class SharedEffectsTest {
  private static final int WRITE_COUNT = 2_000;

  private TestGroup group;
  private ScriptedSite site;
  private String leader;
  private List<String> followers;

  @BeforeEach
  void startGroup() {
    TestSettings settings = new TestSettings();
    settings.maxSharedCommandBytes = 1;
    group = new TestGroup(11, settings);
    site = group.addSite("site-1");
    group.simulation.runFor(1_000);
    leader = group.getLeader();
    followers = TestGroup.MEMBERS.stream().filter(name -> !name.equals(leader)).toList();
  }

  @Test
  void onlyTheLeaderExecutesABacklog() {
    long leaderCount = countExecutions(leader);
    List<Long> followerCounts = followers.stream().map(this::countExecutions).toList();
    site.addBacklog(WRITE_COUNT);
    site.waitUntilDrained();

    assertMembersAgree();
    assertThat(countExecutions(leader) - leaderCount).isGreaterThanOrEqualTo(WRITE_COUNT);
    assertThat(followers.stream().map(this::countExecutions)).isEqualTo(followerCounts);
  }

  @Test
  void followersExecuteWhatAStalledLeaderHasCommitted() {

    long startCount = countExecutions(followers.getFirst());
    group.simulation.getNode(leader).setBackgroundDelayMillis(5);
    site.addBacklog(WRITE_COUNT);
    group.simulation.runUntil(
        () -> getIndex(followers.getFirst(), "commit_index") > getIndex(leader, "applied_index"),
        TestGroup.TIMEOUT_MILLIS);
    group.simulation.getNode(leader).pause();

    site.waitUntilDrained();
    group.simulation.getNode(leader).resume();
    assertMembersAgree();
    assertThat(countExecutions(followers.getFirst())).isGreaterThan(startCount);
  }

  private void assertMembersAgree() {
    group.waitUntilReady();
    assertThat(site.listVerdicts(site.name)).hasSize(WRITE_COUNT);
    for (String partition : List.of(site.setRecords.getPartition(), SessionRecord.PARTITION)) {
      for (String follower : followers) {
        assertThat(group.listRecords(follower, partition))
            .isEqualTo(group.listRecords(leader, partition));
      }
    }
  }

  private long getIndex(String member, String field) {
    return (Long)
        ((Map<?, ?>) group.getMember(member).getStatus().details().get("group")).get(field);
  }

  private long countExecutions(String member) {
    return group.simulation.getNode(member).getMetrics().getCount("commit_executions");
  }
}
