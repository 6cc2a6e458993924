package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which a storm's backlogs and a live site's writes commit. */
final class AdmissionTest {
  private static final int BACKLOG_SITE_COUNT = 4;
  private static final int BACKLOG_WRITE_COUNT = 2_000;

  private final TestSettings settings = new TestSettings();
  private final List<ScriptedSite> backlogSites = new ArrayList<>();
  private TestGroup group;
  private ScriptedSite liveSite;

  @Test
  void liveWriteOvertakesBacklogsWhichShareTheRest() {
    startStorm();
    assertThat(countWritesAheadOfLiveWrite()).isLessThan(BACKLOG_WRITE_COUNT);

    group.waitUntil(() -> backlogSites.stream().anyMatch(ScriptedSite::isDrained));
    for (ScriptedSite site : backlogSites) {
      assertThat(site.getCommittedTimestamp()).isGreaterThan(BACKLOG_WRITE_COUNT * 2 / 3);
    }
  }

  @Test
  void longerBacklogGetsALargerShare() {
    startStorm(3 * BACKLOG_WRITE_COUNT);

    group.waitUntil(() -> backlogSites.getLast().isDrained());
    assertThat(backlogSites.getFirst().getCommittedTimestamp())
        .isGreaterThan(2 * BACKLOG_WRITE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8, 9})
  void earlyBacklogsEndLongBeforeLaterOnes(long seed) {
    int writeCount = BACKLOG_WRITE_COUNT / 2;
    settings.maxPreparedBlockBytes = 1;
    group = new TestGroup(seed, settings);
    for (int index = 0; index < 120; index++) {
      backlogSites.add(group.addSite("site-" + index));
    }
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(1));
    for (ScriptedSite site : backlogSites) {
      site.addBacklog(writeCount);
      // An early site whose link is being moved must still arrive before the later ones.
      group.simulation.runFor(site.equals(backlogSites.get(19)) ? 500 : 1);
    }

    group.waitUntil(() -> backlogSites.subList(0, 20).stream().allMatch(ScriptedSite::isDrained));
    LongSummaryStatistics committedCounts =
        backlogSites.subList(100, 120).stream()
            .mapToLong(ScriptedSite::getCommittedTimestamp)
            .summaryStatistics();
    assertThat(committedCounts.getMin()).isPositive();
    assertThat(committedCounts.getAverage()).isLessThan(writeCount / 3.0);
  }

  @Test
  void aDrainedBacklogNoLongerCountsAlthoughItsSiteIsIdle() {
    startStorm();
    backlogSites.forEach(ScriptedSite::waitUntilDrained);
    group.simulation.runFor(100);

    assertThat(
            group
                .simulation
                .getNode(group.getLeader())
                .getMetrics()
                .readGauge("commit_backlog_links"))
        .isZero();
  }

  @Test
  void withoutAdmissionControlALiveWriteWaitsForTheBacklogs() {
    settings.admission =
        new AdmissionSettings(false, 1, 0, 1, 1 << 20, 2 << 10, 64 << 20, 1, 1, 40);
    startStorm();
    assertThat(countWritesAheadOfLiveWrite()).isGreaterThan(3 * BACKLOG_WRITE_COUNT);
  }

  @Test
  void backlogWaitsForSlowFollowers() {
    startStorm();
    String leader = group.getLeader();
    List<String> slow =
        TestGroup.MEMBERS.stream().filter(name -> !name.equals(leader)).limit(2).toList();
    slow.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(10));

    group.waitUntil(() -> getCsn(leader) > (long) BACKLOG_SITE_COUNT * BACKLOG_WRITE_COUNT);
    assertThat(getCsn(leader) - Math.max(getCsn(slow.get(0)), getCsn(slow.get(1))))
        .isLessThan(BACKLOG_WRITE_COUNT);
  }

  @Test
  void backlogWaitsForOneSlowerFollower() {
    startStorm();
    String leader = group.getLeader();
    String slow = leader.equals("hq-2") ? "hq-3" : "hq-2";
    group.simulation.getNode(slow).setBackgroundDelayMillis(3);

    group.waitUntil(() -> getCsn(leader) > (long) BACKLOG_SITE_COUNT * BACKLOG_WRITE_COUNT);
    assertThat(getCsn(leader) - getCsn(slow)).isLessThan(BACKLOG_WRITE_COUNT);
  }

  @Test
  void liveSiteLeavesSlowFollowersWhichStayReady() {
    settings.maxPreparedBlockBytes = 1;
    startStorm(15 * BACKLOG_WRITE_COUNT);
    String leader = group.getLeader();
    List<String> slow =
        TestGroup.MEMBERS.stream().filter(name -> !name.equals(leader)).limit(2).toList();
    liveSite.moveUpload(slow.getFirst());
    liveSite.moveFeed(slow.getLast());
    slow.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(6));

    group.waitUntil(() -> group.simulation.getCounterTotal("commit_demoted_members") == 2);
    group.simulation.runFor(300);

    assertThat(List.of(liveSite.getUploadMember(), liveSite.getFeedMember()))
        .noneMatch(slow::contains);
    backlogSites.forEach(ScriptedSite::waitUntilDrained);
    assertThat(slow).allMatch(name -> group.getMember(name).getStatus().ready());
  }

  @Test
  void movedUploadsAreSpreadAgainAfterTheyHaveGatheredAtOneMember() {
    startStorm(5 * BACKLOG_WRITE_COUNT, 5 * BACKLOG_WRITE_COUNT);
    for (String member : List.of("hq-1", "hq-5", "hq-3")) {
      backlogSites.forEach(site -> site.moveUpload(member));
      group.simulation.runFor(700);

      assertThat(backlogSites).noneMatch(ScriptedSite::isDrained);
      assertThat(backlogSites.stream().map(ScriptedSite::getUploadMember).distinct())
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8, 9, 10})
  void leaderShedsItsSitesInAStorm(long seed) {
    group = new TestGroup(seed, settings);
    String leader = group.getLeader();
    liveSite = group.addSite("live");
    liveSite.moveUpload(leader);
    liveSite.moveFeed(leader);
    for (int index = 0; index < 15; index++) {
      backlogSites.add(group.addSite("site-" + index));
    }
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(1));
    backlogSites.forEach(site -> site.moveUpload(leader));
    backlogSites.forEach(site -> site.addBacklog(2 * BACKLOG_WRITE_COUNT));
    group.simulation.runFor(2_000);

    assertThat(List.of(liveSite.getUploadMember(), liveSite.getFeedMember()))
        .doesNotContain(leader);
    // The move from three uploads to two also needs a follower that prepares 1 MiB in 50 ms.
    assertThat(countUploadsAt(leader)).isLessThanOrEqualTo(3);
    group.waitUntil(() -> countUploadsAt(leader) < 3);
    assertThat(backlogSites)
        .as("before 40% of any backlog has committed")
        .allMatch(site -> site.getCommittedTimestamp() < 2 * BACKLOG_WRITE_COUNT * 2 / 5);
  }

  @Test
  void leaderThatCannotKeepUpResigns() {
    startStorm(5 * BACKLOG_WRITE_COUNT);
    String leader = group.getLeader();
    group.simulation.getNode(leader).setWorkerDelayMillis(160);

    group.simulation.runFor(2_500);
    assertThat(group.simulation.getCounterTotal("commit_demoted_members")).isEqualTo(1);
    assertThat(group.getLeader()).isEqualTo(leader);
    group.simulation.runFor(4_000);

    assertThat(group.getLeader()).isNotEqualTo(leader);
  }

  @Test
  void leaderOnASlowMachineResignsInAStorm() {
    group = new TestGroup(7, settings);
    String leader = group.getLeader();
    for (int index = 0; index < 15; index++) {
      backlogSites.add(group.addSite("site-" + index));
    }
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(1));
    group.simulation.getNode(leader).setWorkerDelayMillis(90);
    backlogSites.forEach(site -> site.addBacklog(2 * BACKLOG_WRITE_COUNT));
    group.simulation.runFor(4_500);

    assertThat(group.getLeader()).isNotEqualTo(leader);
    backlogSites.forEach(ScriptedSite::waitUntilDrained);
  }

  @Test
  void leaderThatItsHostStopsOftenHandsOverInAStorm() {
    group = new TestGroup(7, settings);
    String leader = group.getLeader();
    for (int index = 0; index < 15; index++) {
      backlogSites.add(group.addSite("site-" + index));
    }
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(1));
    backlogSites.forEach(site -> site.addBacklog(2 * BACKLOG_WRITE_COUNT));
    for (int startMillis = 0; startMillis < 4_000; startMillis += 20) {
      group.simulation.schedule(startMillis, group.simulation.getNode(leader)::pause);
      group.simulation.schedule(startMillis + 10, group.simulation.getNode(leader)::resume);
    }
    group.simulation.runFor(4_000);

    assertThat(group.getLeader()).isNotEqualTo(leader);
    backlogSites.forEach(ScriptedSite::waitUntilDrained);
    assertThat(group.simulation.getCounterTotal("consensus_elections_won")).isEqualTo(2);
  }

  @Test
  void uploadsLeaveAMemberWhosePreparersAreSlow() {
    settings.maxPreparedBlockBytes = 1;
    startStorm(5 * BACKLOG_WRITE_COUNT, 5 * BACKLOG_WRITE_COUNT);
    String slow = group.getLeader().equals("hq-2") ? "hq-3" : "hq-2";
    group.simulation.getNode(slow).setLowPriorityDelayMillis(60_000);
    backlogSites.forEach(site -> site.moveUpload(slow));
    group.simulation.runFor(3_000);

    assertThat(backlogSites).noneMatch(site -> site.getUploadMember().equals(slow));
    assertThat(group.simulation.getCounterTotal("commit_bypassed_blocks")).isLessThan(5);
  }

  @Test
  void backlogWaitsOnlyBrieflyForOneStalledFollower() {
    group = new TestGroup(7, settings);
    ScriptedSite site = group.addSite("site-1");
    String leader = group.getLeader();
    site.moveUpload(leader);
    group
        .simulation
        .getNode(leader.equals("hq-2") ? "hq-3" : "hq-2")
        .setBackgroundDelayMillis(60_000);
    site.addBacklog(BACKLOG_WRITE_COUNT);

    group.simulation.runFor(1_000);
    assertThat(getCsn(leader)).isGreaterThan(BACKLOG_WRITE_COUNT);
  }

  /** Followers that report late keep an executed costly command in flight at all times. */
  @Test
  void backlogDrainsBetweenTheCallsOfACostlySite() {
    group = new TestGroup(7, settings);
    registerCostlyProcedure();
    ScriptedSite costlySite = group.addSite("costly");
    ScriptedSite cheapSite = group.addSite("cheap");
    String leader = group.getLeader();
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(10));
    TestGroup.MEMBERS.stream()
        .filter(name -> !name.equals(leader))
        .limit(2)
        .forEach(name -> group.simulation.getNetwork().setDelayMillis(leader, name, 100));
    int callCount = 250;
    for (int sequence = 1; sequence <= callCount; sequence++) {
      costlySite.addEntry(costlySite.createWrite("s", sequence, "costly", Map.of()));
    }
    group.simulation.runFor(3_000);

    cheapSite.addBacklog(500);
    cheapSite.waitUntilDrained();

    assertThat(costlySite.getCommittedTimestamp()).isBetween(10L, callCount - 10L);
  }

  /** A follower's sites get their verdicts only after every costly call that it still lacks. */
  @Test
  void costlyCallsWaitForSlowFollowers() {
    group = new TestGroup(7, settings);
    registerCostlyProcedure();
    ScriptedSite site = group.addSite("costly");
    String leader = group.getLeader();
    site.moveUpload(leader);
    List<String> slow =
        TestGroup.MEMBERS.stream().filter(name -> !name.equals(leader)).limit(2).toList();
    slow.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(10));
    for (int sequence = 1; sequence <= 100; sequence++) {
      site.addEntry(site.createWrite("s", sequence, "costly", Map.of()));
    }
    long startCsn = getCsn(leader);

    group.waitUntil(() -> getCsn(leader) > startCsn + 80);

    assertThat(getCsn(leader) - Math.max(getCsn(slow.get(0)), getCsn(slow.get(1)))).isLessThan(4);
  }

  /** The first write is refused by the execution, or by the member that validates the batch. */
  @ParameterizedTest
  @ValueSource(strings = {"noop", "unregistered"})
  void linkedWriteIsRefusedAfterItsPredecessor(String procedure) {
    group = new TestGroup(7, settings);
    Map<String, ?> receipt = Map.of("partition", "global", "sku", "A", "quantity", 1);
    group.addSite("site-1");
    group.submit(
        "hq-2",
        TestGroup.ADMIN,
        List.of(WriteRequest.createCall("first", 1, "receive_stock", receipt)));
    List<WriteRequest> batch =
        List.of(
            WriteRequest.createCall("first", 1, procedure, Map.of()),
            WriteRequest.createCall("second", 2, "receive_stock", receipt)
                .withLink(WriteLink.createAfter("first", 1)));

    List<WriteResult> results = group.submit("hq-2", TestGroup.ADMIN, batch).value();

    assertThat(results).hasOnlyElementsOfType(Refusal.class);
    assertThat(((Refusal) results.getLast()).code()).isEqualTo(ErrorCode.PREDECESSOR_REFUSED);
  }

  /** Its first pass may have committed a write that the pass which completes it refuses. */
  @Test
  void interruptedBatchGetsNoRefusalThatIsSafeToRetry() {
    group = new TestGroup(7, settings);
    registerCostlyProcedure();
    List<WriteRequest> batch = new ArrayList<>();
    for (int sequence = 1; sequence <= 5; sequence++) {
      batch.add(WriteRequest.createCall("s", sequence, "costly", Map.of()));
    }
    batch.add(WriteRequest.createCall("gap", 2, "noop", Map.of()));

    List<WriteResult> results = group.submit(group.getLeader(), TestGroup.ADMIN, batch).value();

    assertThat(results.subList(0, 5)).hasOnlyElementsOfType(WriteStatus.class);
    assertThat(((Refusal) results.getLast()).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private void registerCostlyProcedure() {
    group.runAdminWrite(
        "register_procedure",
        Map.of(
            "definition",
            Map.of(
                "name",
                "costly",
                "let",
                Map.of("days", "utc_days('2027-01-01T00:00:00Z', '2028-10-01T00:00:00Z')"),
                "check",
                "days.all(a, days.all(b, b != ''))",
                "update",
                List.of())));
  }

  @Test
  void pausedSiteDelaysNobody() {
    startStorm();
    group.simulation.getNode(backlogSites.removeFirst().nodeName).pause();

    backlogSites.forEach(ScriptedSite::waitUntilDrained);
    assertThat(backlogSites).allMatch(site -> site.closedUploadCount == 0);
  }

  @Test
  void siteThatExceedsItsCreditIsDisconnected() {
    group = new TestGroup(7, settings);
    ScriptedSite site = group.addSite("site-1");
    for (int sequence = 1; sequence <= 2_000; sequence++) {
      BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
      builder.addEntry(
          Entry.fromWrites(
              site.originId, sequence, List.of(site.createWrite("s", sequence, "noop", Map.of()))));
      site.sendBlock(builder.build(/* allowCompression= */ false));
    }
    group.simulation.runFor(1_000);

    assertThat(site.closedUploadCount).isEqualTo(1);
    assertThat(site.getCommittedTimestamp()).isLessThan(2_000);
  }

  /** Includes the sites that are moving, which have no member. */
  private long countUploadsAt(String memberName) {
    return backlogSites.stream()
        .map(ScriptedSite::getUploadMember)
        .filter(member -> member == null || member.equals(memberName))
        .count();
  }

  private long getCsn(String member) {
    return group.getMember(member).getStatus().csn();
  }

  private void startStorm() {
    startStorm(BACKLOG_WRITE_COUNT);
  }

  private void startStorm(int firstSiteWriteCount) {
    startStorm(firstSiteWriteCount, BACKLOG_WRITE_COUNT);
  }

  private void startStorm(int firstSiteWriteCount, int otherSiteWriteCount) {
    group = new TestGroup(7, settings);
    liveSite = group.addSite("live");
    for (int index = 0; index < BACKLOG_SITE_COUNT; index++) {
      backlogSites.add(group.addSite("site-" + index));
    }
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).setBackgroundDelayMillis(1));
    group.simulation.runFor(1_000);
    for (ScriptedSite site : backlogSites) {
      site.addBacklog(
          site.equals(backlogSites.getFirst()) ? firstSiteWriteCount : otherSiteWriteCount);
    }
    group.simulation.runFor(30);
  }

  private long countWritesAheadOfLiveWrite() {
    long startCsn = group.getMember(group.getLeader()).getStatus().csn();
    liveSite.addEntry(liveSite.createWrite("live", 1, "noop", Map.of()));
    liveSite.waitUntilDrained();
    return liveSite.listVerdicts("live").getFirst().csn() - startCsn;
  }
}
