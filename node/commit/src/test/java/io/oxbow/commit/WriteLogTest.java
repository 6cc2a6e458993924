package io.oxbow.commit;

import static io.oxbow.commit.CommitRulesTest.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.write.Write;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts that the store holds only as references to the write log. */
final class WriteLogTest {
  private static final int WRITES_PER_ENTRY = 20;

  private final TestSettings settings = new TestSettings();

  @Test
  void referencedRunsEqualThoseThatTheSiteGot() {
    TestGroup group = new TestGroup(1, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 100);
    restartMembers(group);

    assertHasVerdicts(group, "hq-3", site);
    assertThat(getCount(group, "hq-3", "commit_resolved_verdict_runs")).isPositive();
  }

  @Test
  void duplicateAtAnotherSiteGetsItsFirstVerdictFromTheLog() {
    TestGroup group = new TestGroup(2, settings);
    ScriptedSite first = group.addSite("site-1");
    ScriptedSite second = group.addSite("site-2");
    addReceipts(group, first, 1, 40);
    restartMembers(group);

    second.addEntry(createReceipt(second, 40, 1), createReceipt(second, 41, 1));
    second.waitUntilDrained();
    restartMembers(group);

    assertThat(second.listVerdicts("s").getFirst())
        .usingRecursiveComparison()
        .isEqualTo(first.listVerdicts("s").getLast());
    assertHasVerdicts(group, "hq-1", second);
  }

  @Test
  void duplicatesResolveNoRunOfLaterWrites() {
    TestGroup group = new TestGroup(2, settings);
    ScriptedSite first = group.addSite("site-1");
    ScriptedSite second = group.addSite("site-2");
    ScriptedSite third = group.addSite("site-3");
    addReceipts(group, first, 1, 100);
    addReceipts(group, second, 101, 100);
    restartMembers(group);

    addReceipts(group, third, 1, 100);

    // Each of the five entries needs one run of the first site, and none of the second's.
    assertThat(getCount(group, "hq-1", "commit_resolved_verdict_runs")).isBetween(1L, 20L);
    assertThat(third.listVerdicts("s")).hasSize(100);
  }

  @ParameterizedTest
  @CsvSource({"4096, 86400000", "65536, 1000"})
  void verdictsOutliveTheirPartOfTheLog(long retentionBytes, long retentionMillis) {
    settings.writeLog = new WriteLogSettings(retentionBytes, retentionMillis, 0);
    TestGroup group = new TestGroup(3, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 2_000);
    group.simulation.runFor(8_000);

    assertThat(getCount(group, "hq-2", "commit_inlined_verdict_runs")).isPositive();
    SimulatedDisk disk = group.simulation.getNode("hq-2").getDisk();
    assertThat(disk.listFiles("state/writes/chunks"))
        .hasSizeLessThan(4)
        .doesNotContain("0000000000000000.log");
    restartMembers(group);
    assertHasVerdicts(group, "hq-2", site);
  }

  @Test
  void checkpointCarriesTheLog() {
    TestGroup group = new TestGroup(4, settings.withShortRaftLog());
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 2_000);
    group.simulation.runFor(5_000);
    group.simulation.getNode("hq-5").crash();
    group.simulation.getNode("hq-5").getDisk().delete(CommitState.STORE_NAME);
    long runCount = getCount(group, "hq-5", "commit_referenced_verdict_runs");
    group.startMember("hq-5");
    group.waitUntilReady();
    group.simulation.runFor(5_000);
    assertThat(getCount(group, "hq-5", "commit_referenced_verdict_runs"))
        .as("runs that it executed itself")
        .isEqualTo(runCount);

    addReceipts(group, site, 2_001, 40);
    restartMembers(group);
    assertHasVerdicts(group, "hq-5", site);
  }

  @ParameterizedTest
  @ValueSource(strings = {"chunks", "index"})
  void lostSegmentIsDamageAtStart(String directory) {
    TestGroup group = new TestGroup(5, settings);
    addReceipts(group, group.addSite("site-1"), 1, 40);
    group.simulation.runFor(5_000);
    group.simulation.getNode("hq-4").crash();
    group
        .simulation
        .getNode("hq-4")
        .getDisk()
        .damageRandomFile("state/writes/" + directory, SimulatedDisk.Damage.DELETION);

    assertThatThrownBy(() -> group.startMember("hq-4"))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("the write log holds");
  }

  static void addReceipts(TestGroup group, ScriptedSite site, long firstSequence, int count) {
    for (long start = firstSequence; start < firstSequence + count; start += WRITES_PER_ENTRY) {
      site.addEntry(
          LongStream.range(start, start + WRITES_PER_ENTRY)
              // Every seventh write is rejected.
              .mapToObj(sequence -> createReceipt(site, sequence, sequence % 7 == 0 ? -1 : 1))
              .toArray(Write[]::new));
      group.simulation.runFor(50);
    }
    site.waitUntilDrained();
  }

  /** Waits until the stores are durable, so that no verdict is afterwards in a cache. */
  private static void restartMembers(TestGroup group) {
    group.simulation.runFor(5_000);
    TestGroup.MEMBERS.forEach(name -> group.simulation.getNode(name).crash());
    TestGroup.MEMBERS.forEach(group::startMember);
    group.waitUntilReady();
  }

  private static void assertHasVerdicts(TestGroup group, String member, ScriptedSite site) {
    assertThat(group.listRecords(member, site.setRecords.getPartition()))
        .containsAll(site.listRecords(site.setRecords.getVerdictPrefix()));
  }

  private static long getCount(TestGroup group, String member, String counter) {
    return group.simulation.getNode(member).getMetrics().getCount(counter);
  }
}
