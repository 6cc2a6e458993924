package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites that have gathered at three members spread over all five again, while they write. */
final class SiteBalanceTest {
  private static final int SITE_COUNT = 24;
  private static final int ONE_WAY_MILLIS = 25;
  private static final List<String> SITES =
      IntStream.rangeClosed(1, SITE_COUNT)
          .mapToObj(number -> String.format(Locale.ROOT, "site-%03d", number))
          .toList();
  private static final List<String> RESTARTED_MEMBERS = List.of("hq-4", "hq-5");

  private RecoveryCluster fleet;
  private int writeCount;
  private int verdictCount;
  private long longestWaitMillis;

  @Test
  void sitesReturnToRestartedMembersWithoutLosingTheirLinks() {
    gatherSites(1);
    fleet.startNodes(RESTARTED_MEMBERS);
    fleet.simulation.runFor(15_000);
    assertThat(measureSpread(this::countUploads)).isGreaterThan(4);
    assertThat(measureSpread(this::countFeeds)).isGreaterThan(4);

    long longestMillis = writeFor(25_000);

    assertThat(measureSpread(this::countUploads)).isLessThanOrEqualTo(4);
    assertThat(measureSpread(this::countFeeds)).isLessThanOrEqualTo(4);
    // A verdict takes a round trip, and a move one more. A link's set-up would add three.
    assertThat(longestMillis).isLessThan(8 * ONE_WAY_MILLIS);
    assertThat(fleet.readStock("hq-4", ReadView.LATEST)).isEqualTo(writeCount);
  }

  @Test
  void sitesStayIfTheyCannotReachTheOfferedMember() {
    gatherSites(3);
    for (String site : SITES) {
      for (String node : SimulatedCluster.getNodeNames(site)) {
        RESTARTED_MEMBERS.forEach(member -> fleet.simulation.getNetwork().cut(node, member));
      }
    }
    fleet.startNodes(RESTARTED_MEMBERS);
    fleet.simulation.runFor(15_000);
    assertThat(countOffers()).isZero();

    long longestMillis = writeFor(15_000);

    assertThat(countOffers()).isGreaterThan(5);
    assertThat(RESTARTED_MEMBERS)
        .allMatch(member -> countUploads(member) + countFeeds(member) == 0);
    assertThat(longestMillis).isLessThan(8 * ONE_WAY_MILLIS);
  }

  /** The delays fall into the new link's set-up, its first round trip, and its first blocks. */
  @ParameterizedTest
  @ValueSource(longs = {80, 200, 280})
  void everyWriteCommitsOnceIfTwoMembersDieDuringAMove(long delayMillis) {
    gatherSites(delayMillis);
    fleet.startNodes(RESTARTED_MEMBERS);
    fleet.simulation.runFor(18_000);
    long endMillis = fleet.simulation.getNowMillis() + 8_000;
    SITES.forEach(site -> writeUntil(site, 1, endMillis));
    // The other members have been ready for longer, and get their offers earlier.
    fleet.waitUntil(() -> RESTARTED_MEMBERS.stream().anyMatch(member -> countUploads(member) > 0));
    long offerCount = countOffers();
    fleet.simulation.runUntil(() -> countOffers() > offerCount, 5_000);
    fleet.simulation.runFor(delayMillis);
    assertThat(fleet.simulation.getNowMillis()).isLessThan(endMillis);

    fleet.killNodes(RESTARTED_MEMBERS);
    fleet.simulation.runFor(12_000);

    assertThat(verdictCount).isEqualTo(writeCount);
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(writeCount);
  }

  private long countOffers() {
    return fleet.simulation.getCounterTotal("commit_offered_moves");
  }

  private void gatherSites(long seed) {
    fleet = new RecoveryCluster(seed);
    for (String site : SITES) {
      if (!SimulatedCluster.SITES.contains(site)) {
        SimulatedCluster.getNodeNames(site).forEach(name -> fleet.simulation.addNode(name, site));
      }
      fleet.administrator.putSite(site, false);
    }
    fleet.waitUntil(fleet.administrator::isIdle);
    fleet.killNodes(RESTARTED_MEMBERS);
    List<String> nodes =
        SITES.stream().flatMap(site -> SimulatedCluster.getNodeNames(site).stream()).toList();
    for (String node : nodes) {
      for (String member : SimulatedCluster.COMMIT_NODES) {
        fleet.simulation.getNetwork().setDelayMillis(node, member, ONE_WAY_MILLIS);
      }
    }
    fleet.startNodes(nodes);
    fleet.simulation.runFor(5_000);
  }

  /** Commits one write after another at every site, and returns the longest wait for a verdict. */
  private long writeFor(long durationMillis) {
    long endMillis = fleet.simulation.getNowMillis() + durationMillis;
    SITES.forEach(site -> writeUntil(site, 1, endMillis));
    fleet.simulation.runFor(durationMillis + 2_000);
    assertThat(verdictCount).isEqualTo(writeCount);
    return longestWaitMillis;
  }

  private void writeUntil(String site, long sequence, long endMillis) {
    long startMillis = fleet.simulation.getNowMillis();
    if (startMillis >= endMillis) {
      return;
    }
    writeCount++;
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(RecoveryCluster.createReceipt(site, sequence, 1)));
    fleet.cluster.<List<WriteResult>>sendRequest(
        site + "-a",
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(NodePair.CONTEXT, submissions, 10_000, responder),
        answer -> {
          assertThat(((WriteStatus) answer.value().getFirst()).isTentative()).isFalse();
          verdictCount++;
          longestWaitMillis =
              Math.max(longestWaitMillis, fleet.simulation.getNowMillis() - startMillis);
          fleet.simulation.schedule(
              ONE_WAY_MILLIS, () -> writeUntil(site, sequence + 1, endMillis));
        });
  }

  private static int measureSpread(ToIntFunction<String> countLinks) {
    var counts = SimulatedCluster.COMMIT_NODES.stream().mapToInt(countLinks).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  private int countUploads(String member) {
    return (int) fleet.simulation.getNode(member).getMetrics().readGauge("commit_upload_links");
  }

  private int countFeeds(String member) {
    List<?> sites = (List<?>) fleet.getStatus(member).details().get("sites");
    return (int) sites.stream().filter(site -> ((Map<?, ?>) site).containsKey("feed_csn")).count();
  }
}
