package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each member holds the link of one site with a backlog. */
final class HintTest {
  private static final int WRITE_COUNT = 400;
  private static final int ENTRY_WRITE_COUNT = 20;

  private TestGroup group;
  private final List<ScriptedSite> sites = new ArrayList<>();

  private void startGroup(int auditInterval) {
    TestSettings settings = new TestSettings();
    settings.hintAuditInterval = auditInterval;
    settings.maxPreparedBlockBytes = 1;
    group = new TestGroup(11, settings);
    for (String member : TestGroup.MEMBERS) {
      sites.add(group.addSite("site-" + member));
      sites.getLast().moveUpload(member);
    }
    group.simulation.runFor(1_000);
  }

  @Test
  void eachMemberExecutesOnlyTheBacklogOfItsOwnLinks() {
    // An audit executes its block.
    startGroup(Integer.MAX_VALUE);
    // A block's ordering then takes longer than the random delays of the loops that carry its hint.
    for (String first : TestGroup.MEMBERS) {
      for (String second : TestGroup.MEMBERS) {
        group.simulation.getNetwork().setDelayMillis(first, second, 50);
      }
    }
    List<Long> startCounts = listCounts("commit_executions");
    addBacklogs();
    assertBacklogsRanOnce();

    List<Long> counts = listCounts("commit_executions");
    for (int index = 0; index < counts.size(); index++) {
      assertThat(counts.get(index) - startCounts.get(index)).isEqualTo(WRITE_COUNT);
    }
  }

  @Test
  void allMembersAuditTheSameHintsAndGetTheOthersConfirmed() {
    startGroup(4);
    for (String first : TestGroup.MEMBERS) {
      for (String second : TestGroup.MEMBERS) {
        group.simulation.getNetwork().setDelayMillis(first, second, 50);
      }
    }
    addBacklogs();
    assertBacklogsRanOnce();

    assertThat(listCounts("commit_audited_hints").stream().distinct())
        .singleElement()
        .matches(count -> count > 0);
    assertThat(listCounts("commit_unconfirmed_hints")).containsOnly(0L);
  }

  @Test
  void backlogsDrainWhenEveryHintIsLost() {
    startGroup(4);
    group.simulation.getNetwork().interceptMessages(Channel.HINTS, (_, _) -> {});
    addBacklogs();
    assertBacklogsRanOnce();

    assertThat(listCounts("commit_missing_hints")).allMatch(count -> count > 0);
  }

  @Test
  void theSiteOfAKilledPreparerDrainsThroughAnotherMember() {
    startGroup(4);
    String preparer = group.getLeader().equals("hq-2") ? "hq-3" : "hq-2";
    addBacklogs();
    group.simulation.runUntil(
        () -> getCount(preparer, "commit_prepared_blocks") > 3, TestGroup.TIMEOUT_MILLIS);
    group.simulation.getNode(preparer).crash();
    sites.forEach(ScriptedSite::waitUntilDrained);
    group.startMember(preparer);

    assertBacklogsRanOnce();
  }

  @Test
  void aRestartedMemberGetsTheHintsThatItMissed() {
    startGroup(Integer.MAX_VALUE);
    String restarted = group.getLeader().equals("hq-2") ? "hq-3" : "hq-2";
    group.simulation.getNode(restarted).crash();
    group.simulation.runFor(4_000);
    addBacklogs();
    sites.forEach(ScriptedSite::waitUntilDrained);
    group.startMember(restarted);
    assertBacklogsRanOnce();

    assertThat(getCount(restarted, "commit_used_hints"))
        .isGreaterThan(4 * getCount(restarted, "commit_missing_hints"));
  }

  @Test
  void lateHintsChangeNoRecord() {
    startGroup(Integer.MAX_VALUE);
    AtomicInteger hintCount = new AtomicInteger();
    group
        .simulation
        .getNetwork()
        .interceptMessages(
            Channel.HINTS,
            (message, send) ->
                group.simulation.schedule(
                    hintCount.incrementAndGet() % 8 == 0 ? 500 : 0, () -> send.accept(message)));
    addBacklogs();
    assertBacklogsRanOnce();

    assertThat(listCounts("commit_missing_hints")).anyMatch(count -> count > 0);
    // Each member still installs more writes than those of its own hints.
    assertThat(listCounts("commit_installed_writes")).allMatch(count -> count > WRITE_COUNT);
  }

  private void addBacklogs() {
    for (ScriptedSite site : sites) {
      Map<String, ?> args = Map.of("partition", site.name, "sku", "bolt", "quantity", 1L);
      for (int first = 1; first <= WRITE_COUNT; first += ENTRY_WRITE_COUNT) {
        site.addEntry(
            IntStream.range(first, first + ENTRY_WRITE_COUNT)
                .mapToObj(sequence -> site.createWrite(site.name, sequence, "receive_stock", args))
                .toArray(Write[]::new));
      }
    }
  }

  private void assertBacklogsRanOnce() {
    sites.forEach(ScriptedSite::waitUntilDrained);
    group.waitUntilReady();
    for (ScriptedSite site : sites) {
      assertThat(site.listVerdicts(site.name)).hasSize(WRITE_COUNT);
      byte[] stock = site.records.get(RecordKey.of(site.name, "stock/bolt")).getLiveValue();
      assertThat(Values.toJavaMap(stock)).containsEntry("available", (long) WRITE_COUNT);
      for (String partition :
          List.of(site.name, site.setRecords.getPartition(), SessionRecord.PARTITION)) {
        for (String member : TestGroup.MEMBERS) {
          assertThat(group.listRecords(member, partition))
              .isEqualTo(group.listRecords("hq-1", partition));
        }
      }
    }
  }

  private List<Long> listCounts(String name) {
    return TestGroup.MEMBERS.stream().map(member -> getCount(member, name)).toList();
  }

  private long getCount(String member, String name) {
    return group.simulation.getNode(member).getMetrics().getCount(name);
  }
}
