package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uploads that a follower terminates. */
final class UploadForwardingTest {
  private static final int WRITE_COUNT = 3_000;

  private final TestGroup group = new TestGroup(3, new TestSettings());
  private final ScriptedSite site = group.addSite("site-1");

  @Test
  void uploadOutlastsTheLeader() {
    startDrainAtFollower();
    group.simulation.getNode(group.getLeader()).kill();

    assertEachWriteHasOneVerdict(site);
    assertThat(site.closedUploadCount).isZero();
    assertThat(group.simulation.getCounterTotal("commit_resent_blocks")).isPositive();
  }

  @Test
  void uploadOutlastsTheLinkToTheLeader() {
    String follower = startDrainAtFollower();
    group.simulation.getNetwork().resetLinks(follower, group.getLeader());

    assertEachWriteHasOneVerdict(site);
    assertThat(site.closedUploadCount).isZero();
  }

  @Test
  void siteResumesAtAnotherMemberWhenItsForwarderIsKilled() {
    group.simulation.getNode(startDrainAtFollower()).kill();

    assertEachWriteHasOneVerdict(site);
    assertThat(site.closedUploadCount).isOne();
  }

  @Test
  void forwarderThatIsCutFromTheLeaderClosesItsUploads() {
    String follower = startDrainAtFollower();
    group.simulation.getNetwork().cut(follower, group.getLeader());

    group.simulation.runUntil(() -> site.closedUploadCount > 0, 3_000);
    assertEachWriteHasOneVerdict(site);
  }

  @Test
  void leaderShowsTheReportsThatAFollowerReceives() {
    startDrainAtFollower();
    site.waitUntilDrained();
    group.simulation.runFor(1_000);

    assertThat(getSiteStatus().get("connected")).isEqualTo(true);
    assertThat(getSiteStatus().get("csn")).isEqualTo(site.position.getCsn());
  }

  @Test
  void newLeaderKnowsSinceWhenASiteIsCut() {
    startDrainAtFollower();
    site.waitUntilDrained();
    group.simulation.runFor(1_000);
    TestGroup.MEMBERS.forEach(member -> group.simulation.getNetwork().cut(site.nodeName, member));
    group.simulation.runFor(60_000);

    String leader = group.getLeader();
    group.simulation.getNode(leader).kill();
    group.simulation.runFor(10_000);

    assertThat(group.getLeader()).isNotEqualTo(leader);
    assertThat(getSiteStatus().get("connected")).isEqualTo(false);
    assertThat((Long) getSiteStatus().get("report_age_ms")).isBetween(69_500L, 71_000L);
  }

  @Test
  void backlogFallsSteadilyOnASlowLink() {
    startDrainAtFollower();
    site.waitUntilDrained();
    TestGroup.MEMBERS.forEach(
        member -> group.simulation.getNetwork().setBandwidth(site.nodeName, member, 4_000));
    long startMillis = group.simulation.getNowMillis();
    site.addBacklog(10 * WRITE_COUNT);

    group.simulation.runUntil(
        () ->
            getSiteStatus().get("tentative_count") instanceof Long count
                && count > 4 * WRITE_COUNT
                && count < 6 * WRITE_COUNT,
        600_000);
    long elapsedMillis = group.simulation.getNowMillis() - startMillis;

    assertThat(site.isDrained()).isFalse();
    assertThat((Long) getSiteStatus().get("drain_estimate_ms"))
        .isBetween(elapsedMillis, 2 * elapsedMillis);
  }

  @Test
  void backlogOnASlowLinkDoesNotReturnToThatOfAnOldReport() {
    startDrainAtFollower();
    site.waitUntilDrained();
    TestGroup.MEMBERS.forEach(
        member -> group.simulation.getNetwork().setBandwidth(site.nodeName, member, 4_000));
    site.addBacklog(2 * WRITE_COUNT);
    group.simulation.runUntil(() -> getBacklogCount() > WRITE_COUNT, 60_000);

    List<Long> counts = new ArrayList<>();
    while (getBacklogCount() > 0 && counts.size() < 10_000) {
      counts.add(getBacklogCount());
      group.simulation.runFor(20);
    }

    assertThat(counts.stream().distinct()).hasSizeGreaterThan(3);
    assertThat(counts).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(getBacklogCount()).isZero();
  }

  @Test
  void backlogsAtOneMemberAreSpreadOverAllMembers() {
    List<ScriptedSite> sites =
        IntStream.range(0, 5).mapToObj(index -> group.addSite("cut-" + index)).toList();
    site.moveUpload("hq-2");
    sites.forEach(each -> each.moveUpload("hq-2"));
    slowExecution();
    sites.forEach(each -> each.addBacklog(WRITE_COUNT));

    group.simulation.runUntil(
        () ->
            sites.stream()
                .map(ScriptedSite::getUploadMember)
                .toList()
                .containsAll(TestGroup.MEMBERS),
        1_000);
    sites.forEach(this::assertEachWriteHasOneVerdict);
    assertThat(site.closedUploadCount).as("reconnections of the live site").isZero();
  }

  private long getBacklogCount() {
    return (Long) getSiteStatus().get("tentative_count");
  }

  private Map<?, ?> getSiteStatus() {
    List<?> sites = (List<?>) group.getMember(group.getLeader()).getStatus().details().get("sites");
    return (Map<?, ?>) sites.getFirst();
  }

  /** Returns the follower at which the site is in the middle of its backlog. */
  private String startDrainAtFollower() {
    String follower = group.getLeader().equals("hq-2") ? "hq-3" : "hq-2";
    site.moveUpload(follower);
    slowExecution();
    site.addBacklog(WRITE_COUNT);
    group.waitUntil(() -> site.getCommittedTimestamp() > 0);
    assertThat(site.getCommittedTimestamp()).isLessThan(WRITE_COUNT / 2);
    return follower;
  }

  private void slowExecution() {
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(3));
  }

  private void assertEachWriteHasOneVerdict(ScriptedSite drained) {
    drained.waitUntilDrained();
    assertThat(drained.listVerdicts(drained.name)).hasSize(WRITE_COUNT);
    assertThat(group.simulation.getCounterTotal("commit_duplicates")).isZero();
  }
}
