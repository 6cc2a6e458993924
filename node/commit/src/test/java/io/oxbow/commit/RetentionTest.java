package io.oxbow.commit;

import static io.oxbow.commit.CommitRulesTest.createReceipt;
import static io.oxbow.commit.CommitRulesTest.createReceiptRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commit group keeps for sites that are away, and for how long. */
final class RetentionTest {
  private final TestSettings settings = new TestSettings();

  @Test
  void siteCatchesUpFromTheLogAfterEveryMemberRestarted() {
    TestGroup group = new TestGroup(3, settings);
    ScriptedSite offline = group.addSite("site-1");
    ScriptedSite busy = group.addSite("site-2");
    group.simulation.getNetwork().isolate(List.of(offline.nodeName));
    addReceipts(group, busy, 200);
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).crash());
    TestGroup.MEMBERS.forEach(group::startMember);
    group.simulation.getNetwork().healAll();

    group.waitUntil(() -> offline.position.getCsn() == busy.position.getCsn());
    assertThat(offline.snapshotTarget).isNull();
    assertThat(offline.records.values()).containsAll(group.listRecords("hq-1", "global"));
  }

  @Test
  void logIsTruncatedWithoutWaitingForASite() {
    settings.log = new LogSettings(4 << 10, Long.MAX_VALUE, 1 << 30);
    TestGroup group = new TestGroup(4, settings);
    ScriptedSite offline = group.addSite("site-1");
    ScriptedSite busy = group.addSite("site-2");
    group.simulation.getNetwork().isolate(List.of(offline.nodeName));
    addReceipts(group, busy, 600);
    group.simulation.runFor(3_000);
    group.simulation.getNetwork().healAll();

    group.waitUntil(() -> offline.snapshotTarget != null);
    assertThat(offline.snapshotTarget.getCsn()).isEqualTo(busy.position.getCsn());
    assertThat(group.simulation.getNode("hq-1").getDisk().getUsedBytes("feed/chunks"))
        .isLessThan(16 << 10);
  }

  @Test
  void changedSubscriptionRequiresASnapshot() {
    TestGroup group = new TestGroup(5, settings);
    ScriptedSite site = group.addSite("site-1");
    group.putSite("site-1", List.of("site-1", "region-1"));

    group.waitUntil(() -> site.snapshotTarget != null);
    assertThat(site.snapshotTarget.getPartitionsList())
        .contains("region-1")
        .doesNotContain("global");
  }

  @Test
  void verdictsExpireOnlyAfterTheirSiteHasThemAndLeaveAStub() {
    settings.retention = new RetentionSettings(1_000, 30_000, 30_000, 1_000, 100, 3);
    TestGroup group = new TestGroup(6, settings);
    ScriptedSite site = group.addSite("site-1");
    site.reportsCsn = false;
    for (long sequence = 1; sequence <= 8; sequence++) {
      long acknowledged = Math.min(5, sequence - 1);
      site.addEntry(
          site.createWrite(
              createReceiptRequest(sequence, 1).withAcknowledgedSequence(acknowledged)));
      site.waitUntilDrained();
    }
    group.simulation.runFor(5_000);
    assertThat(site.listVerdicts("s")).hasSize(8);

    site.reportsCsn = true;
    group.simulation.runFor(5_000);
    assertThat(site.listVerdicts("s")).extracting(Verdict::sequence).containsExactly(6L, 7L, 8L);

    group.simulation.runFor(25_000);
    assertThat(site.listVerdicts("s")).isEmpty();
    assertThat(site.listRuns("s")).extracting(VerdictRun::lastSequence).containsExactly(8L);

    List<?> stock = group.listRecords("hq-1", "global");
    site.addEntry(createReceipt(site, 2, 1));
    site.waitUntilDrained();
    assertThat(site.listRuns("s")).extracting(VerdictRun::lastSequence).containsExactly(2L, 8L);
    assertThat(group.listRecords("hq-1", "global")).isEqualTo(stock);
  }

  @Test
  void expiryIsNotProposedAgainWhileItIsInFlight() {
    settings.retention = new RetentionSettings(5_000, 5_000, 30_000, 1_000, 10, 100);
    TestGroup group = new TestGroup(8, settings);
    ScriptedSite site = group.addSite("site-1");
    site.addEntry(createReceipt(site, 1, 1));
    site.waitUntilDrained();
    long startCsn = site.position.getCsn();
    for (String member : TestGroup.MEMBERS) {
      if (!member.equals(group.getLeader())) {
        group.simulation.getNetwork().setDelayMillis(group.getLeader(), member, 100);
      }
    }

    group.simulation.runFor(20_000);

    assertThat(site.listVerdicts("s")).isEmpty();
    // One command expires the site's verdict, and one those of headquarters.
    assertThat(site.position.getCsn() - startCsn).isLessThanOrEqualTo(3);
  }

  @Test
  void largeExceptionsExpireInSeveralCommands() {
    settings.retention = new RetentionSettings(1 << 30, 1 << 30, 20_000, 1 << 30, 100, 2_000);
    TestGroup group = new TestGroup(9, settings);
    ScriptedSite site = group.addSite("site-1");
    Map<String, ?> unknownArguments = Map.of("notes", "n".repeat(300_000));
    for (int sequence = 1; sequence <= 27; sequence++) {
      site.addEntry(
          site.createWrite("s", sequence, "noop", unknownArguments)
              .withPrediction(Execution.NO_CHANGE));
      site.waitUntilDrained();
    }
    RecordKey prefix = new SetRecords("site-1").getExceptionPrefix();
    List<Long> csns = site.listVerdicts("s").stream().map(Verdict::csn).toList();
    assertThat(site.listRecords(prefix)).hasSize(27);
    group.runAdminWrite("resolve_exceptions", Map.of("csns", csns, "replica_set", "site-1"));
    group.simulation.runFor(1_000);
    long startCsn = site.position.getCsn();

    group.simulation.runFor(60_000);

    assertThat(site.listRecords(prefix)).isEmpty();
    assertThat(site.position.getCsn() - startCsn).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot-1", "site-1", "site-3"})
  void verdictsOfARemovedReplicaSetExpire(String name) {
    settings.retention = new RetentionSettings(1_000, 5_000, 5_000, 1_000, 100, 3);
    TestGroup group = new TestGroup(7, settings);
    group.addSite("site-2");
    addReceipts(group, group.addSite(name), 3);
    group.runAdminWrite("remove_site", Map.of("site", name));
    assertThat(countVerdicts(group, name)).isEqualTo(3);

    group.simulation.runFor(10_000);
    assertThat(countVerdicts(group, name)).isZero();
  }

  private static long countVerdicts(TestGroup group, String replicaSet) {
    SetRecords set = new SetRecords(replicaSet);
    return group.listRecords("hq-2", set.getPartition()).stream()
        .filter(record -> record.key().startsWith(set.getVerdictPrefix()))
        .mapToLong(record -> StoredVerdicts.decodeRun(record).verdicts().size())
        .sum();
  }

  private static void addReceipts(TestGroup group, ScriptedSite site, int count) {
    for (int sequence = 1; sequence <= count; sequence++) {
      site.addEntry(createReceipt(site, sequence, 1));
      group.simulation.runFor(10);
    }
    site.waitUntilDrained();
  }
}
