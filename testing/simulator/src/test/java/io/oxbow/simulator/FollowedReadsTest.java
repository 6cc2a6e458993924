package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.ReplaySettings;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ReadView;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNetwork;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer site gets a write with {@code writes_follow_reads} before the commit that it follows. */
final class FollowedReadsTest {
  private static final String FIRST_SITE = "site-002";
  private static final String SECOND_SITE = "site-003";
  private static final String FIRST_NODE = FIRST_SITE + "-a";
  private static final String SECOND_NODE = SECOND_SITE + "-a";
  private static final List<String> SECOND_NODES = SimulatedCluster.getNodeNames(SECOND_SITE);
  private static final int RESENT_WRITE_COUNT = 500;
  private static final WriteRequest PREDECESSOR =
      WriteRequest.createCall(
          "effect", 1, "receive_stock", Map.of("partition", "global", "sku", "nut", "quantity", 1));

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          LongTailTest.createSettings(
              1L << 30, new ReplaySettings(1 << 20, 1 << 20, RESENT_WRITE_COUNT)),
          RecoveryCluster.COMMIT_SETTINGS,
          /* hasPeerSites= */ true,
          FIRST_SITE,
          SECOND_SITE);
  private final ScriptedScanner scanner = new ScriptedScanner(fleet.cluster);

  @BeforeEach
  void startSites() {
    for (String node : SECOND_NODES) {
      COMMIT_NODES.forEach(
          member -> fleet.simulation.getNetwork().setDelayMillis(node, member, 300));
    }
    fleet.startSite(FIRST_SITE);
    fleet.startSite(SECOND_SITE);
    fleet.simulation.runFor(5000);
  }

  @Test
  void laggingNodeShowsNeitherTheWriteNorItsSuccessorWithoutTheCommit() {
    fleet.commitWrite("hq-1", createReceipt("cause", 1, 100));
    while (scanner.readRecord(FIRST_NODE, "global", "stock/bolt") == null) {
      fleet.simulation.runFor(1);
    }

    assertThat(submitFollowingReads(FIRST_NODE, createReceipt("effect", 1, 10)).outcome())
        .isEqualTo(Outcome.APPLIED);
    scanner.logWrite(FIRST_NODE, createReceipt("effect", 2, 1));

    for (int round = 0; round < 50; round++) {
      for (String node : SECOND_NODES) {
        assertThat(fleet.readStock(node, ReadView.TENTATIVE)).isIn(0L, 100L, 110L, 111L);
      }
      fleet.simulation.runFor(20);
    }
    assertThat(fleet.readStock(SECOND_NODES.getLast(), ReadView.TENTATIVE)).isEqualTo(111);
  }

  @Test
  void earlierCopyThatWaitsHidesNoWriteThatAReaderHasSeen() {
    resendAfterTentativePredecessor();
    submitFollowingReads(SECOND_NODE, createReceipt("effect", 3, 1));
    ScriptedScanner reader = new ScriptedScanner(fleet.cluster);
    assertThat(reader.readRecord(SECOND_NODE, "global", "stock/bolt"))
        .containsEntry("available", 11L);

    exchangeEntriesWithoutFrames();

    for (String node : SECOND_NODES) {
      assertThat(reader.readRecord(node, "global", "stock/bolt")).containsEntry("available", 11L);
    }
  }

  @Test
  void earlierCopyRunsWithItsSuccessorAtTheCsnOfTheLaterCopy() {
    resendAtLaggingSite(1);
    submitFollowingReads(SECOND_NODE, createReceipt("effect", 2, 1));
    ScriptedScanner reader = new ScriptedScanner(fleet.cluster);
    assertThat(reader.readRecord(SECOND_NODE, "global", "stock/bolt"))
        .containsEntry("available", 11L);

    exchangeEntriesWithoutFrames();

    assertThat(reader.readRecord(SECOND_NODE, "global", "stock/bolt"))
        .containsEntry("available", 11L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOfAnotherSessionIsNotShownWithoutTheCopyThatItFollowed(boolean hasRoamed) {
    if (hasRoamed) {
      scanner.decideWrite("hq-1", PREDECESSOR);
      fleet.simulation.runFor(2000);
    }
    resendAtLaggingSite(hasRoamed ? 2 : 1);
    submitFollower();

    exchangeEntriesWithoutFrames();

    for (String node : SECOND_NODES) {
      assertThat(fleet.readStock(node, ReadView.TENTATIVE)).isEqualTo(11);
    }
    assertStockAfterHealing(111);
  }

  /**
   * A restart reads the tail in tentative order, so the earlier copy waits before the later one.
   */
  @Test
  void laterCopyRunsTheEarlierOneThatAlreadyWaits() {
    resendAtLaggingSite(1);
    submitFollower();
    exchangeEntriesWithoutFrames();

    fleet.killNodes(List.of(SECOND_NODE));
    fleet.startNodes(List.of(SECOND_NODE));

    assertThat(fleet.readStock(SECOND_NODE, ReadView.TENTATIVE)).isEqualTo(11);
  }

  @Test
  void writeIsNotShownWithoutAFollowedCopyThatAwaitsItsPredecessor() {
    resendAfterTentativePredecessor();
    submitFollower();

    exchangeEntriesWithoutFrames();

    for (String node : SECOND_NODES) {
      assertThat(fleet.readStock(node, ReadView.TENTATIVE)).isEqualTo(11);
    }
    assertStockAfterHealing(111);
  }

  @Test
  void writerOfTheLaterCopyKeepsItsPredictions() {
    resendAfterTentativePredecessor();
    exchangeEntriesWithoutFrames();

    WriteStatus status =
        (WriteStatus) scanner.lookUpWrite(SECOND_NODE, createReceipt("effect", 2, 10), 0);
    assertThat(status.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(scanner.logWrite(SECOND_NODE, createReceipt("effect", 3, 1)).outcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(scanner.readRecord(SECOND_NODE, "global", "stock/bolt"))
        .containsEntry("available", 11L);
    assertStockAfterHealing(111);
  }

  /** The first site's copies run once its frames arrive, while all copies are still tentative. */
  @Test
  void onlyOneCopyRunsOnceTheFirstHasItsCommits() {
    resendAfterTentativePredecessor();
    submitFollower();
    exchangeEntriesWithoutFrames();

    deliverFrames();
    fleet.waitUntil(() -> fleet.readStock(SECOND_NODE, ReadView.COMMITTED) == 100);

    assertThat(fleet.readStock(SECOND_NODE, ReadView.TENTATIVE)).isEqualTo(111);
  }

  /** In this JVM, the objects of other tests would count too. */
  @Test
  void heapDoesNotGrowWithTheResentWrites(@TempDir Path directory) throws Exception {
    try (OtherJvm jvm = new OtherJvm(FollowedReadsTest.class, directory)) {
      assertThat(Long.parseLong(jvm.awaitResult())).isLessThan(RESENT_WRITE_COUNT / 10);
    }
  }

  /** Writes the growth of {@link #countReplicaObjects} to the file that {@code arguments} names. */
  public static void main(String[] arguments) throws IOException, JMException {
    long addedCount = new FollowedReadsTest().measureAddedObjects();
    Files.writeString(Path.of(arguments[0]), Long.toString(addedCount));
  }

  private long measureAddedObjects() throws JMException {
    startSites();
    resendSessionAtLaggingSite(RESENT_WRITE_COUNT);
    long initialCount = countReplicaObjects();

    exchangeEntriesWithoutFrames();

    assertThat(fleet.getStatus(SECOND_NODE).tentativeCount()).isGreaterThan(2 * RESENT_WRITE_COUNT);
    assertThat(fleet.readStock(SECOND_NODE, ReadView.TENTATIVE)).isEqualTo(RESENT_WRITE_COUNT);
    assertThat(initialCount).isPositive();
    return countReplicaObjects() - initialCount;
  }

  @Test
  void checkpointKeepsTheLaterCopies() {
    resendSessionAtLaggingSite(RESENT_WRITE_COUNT);
    exchangeEntriesWithoutFrames();
    fleet.simulation.runFor(5000);

    fleet.killNodes(List.of(SECOND_NODE));
    fleet.startNodes(List.of(SECOND_NODE));

    assertThat(fleet.simulation.getNode(SECOND_NODE).getMetrics().getCount("site_restored_writes"))
        .isGreaterThan(2 * RESENT_WRITE_COUNT);
    assertThat(fleet.readStock(SECOND_NODE, ReadView.TENTATIVE)).isEqualTo(RESENT_WRITE_COUNT);
    assertStockAfterHealing(100 + RESENT_WRITE_COUNT);
  }

  /** Returns the number of this JVM's live instances of the classes in {@code site.replica}. */
  private static long countReplicaObjects() throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    return Pattern.compile("(\\d+) +\\d+ +io\\.oxbow\\.site\\.replica\\.")
        .matcher(histogram)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private void deliverFrames() {
    SimulatedNetwork network = fleet.simulation.getNetwork();
    network.interceptMessages(Channel.PEER, (message, send) -> send.accept(message));
    // A link does not repeat the frames that were dropped.
    fleet.killNodes(SimulatedCluster.getNodeNames(FIRST_SITE));
    fleet.startNodes(SimulatedCluster.getNodeNames(FIRST_SITE));
  }

  private void assertStockAfterHealing(long expected) {
    fleet
        .simulation
        .getNetwork()
        .interceptMessages(Channel.PEER, (message, send) -> send.accept(message));
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.readStock(SECOND_NODE, ReadView.COMMITTED) == expected);
    assertThat(fleet.readStock(SECOND_NODE, ReadView.TENTATIVE)).isEqualTo(expected);
  }

  /** Another session reads the resent receipt at the second site, and follows it with 1. */
  private void submitFollower() {
    scanner.token = SessionToken.EMPTY;
    assertThat(scanner.readRecord(SECOND_NODE, "global", "stock/bolt"))
        .containsEntry("available", 10L);
    submitFollowingReads(SECOND_NODE, createReceipt("follower", 1, 1));
  }

  /** The resent write's predecessor is committed at the first site, and tentative at the second. */
  private void resendAfterTentativePredecessor() {
    fleet.cutSite(SECOND_SITE);
    scanner.logWrite(SECOND_NODE, PREDECESSOR);
    scanner.token = SessionToken.EMPTY;
    scanner.decideWrite("hq-1", PREDECESSOR);
    resendAtLaggingSite(2);
  }

  /** Both cut sites accept a receipt of 10. Only the first has the commit of another 100. */
  private void resendAtLaggingSite(long sequence) {
    resendAtLaggingSite(List.of(createReceipt("effect", sequence, 10)));
  }

  private void resendAtLaggingSite(List<WriteRequest> requests) {
    fleet.cutSite(SECOND_SITE);
    fleet.commitWrite("hq-1", createReceipt("cause", 1, 100));
    fleet.simulation.runFor(1000);
    fleet.cutSite(FIRST_SITE);
    fleet.simulation.runFor(5000);
    requests.forEach(request -> submitFollowingReads(FIRST_NODE, request));
    // The second site's copy must sort later.
    for (int otherSequence = 1; otherSequence <= 5; otherSequence++) {
      fleet.submitWrite(
          SECOND_NODE, WriteRequest.createCall("other", otherSequence, "noop", Map.of()), 0);
    }
    scanner.token = SessionToken.EMPTY;
    requests.forEach(request -> submitFollowingReads(SECOND_NODE, request));
  }

  private void resendSessionAtLaggingSite(int writeCount) {
    resendAtLaggingSite(
        IntStream.rangeClosed(1, writeCount)
            .mapToObj(sequence -> createReceipt("effect", sequence, 1))
            .toList());
  }

  private void exchangeEntriesWithoutFrames() {
    SimulatedNetwork network = fleet.simulation.getNetwork();
    network.interceptMessages(
        Channel.PEER,
        (message, send) -> {
          if (!ResentWriteTest.isFrame(message)) {
            send.accept(message);
          }
        });
    for (String node : SimulatedCluster.getNodeNames(FIRST_SITE)) {
      SECOND_NODES.forEach(other -> network.heal(node, other));
    }
    fleet.simulation.runFor(5000);
  }

  private WriteStatus submitFollowingReads(String node, WriteRequest request) {
    List<WriteSubmission> submissions = List.of(new WriteSubmission(request, 1, true));
    List<WriteResult> results =
        scanner.requestValue(
            node,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), submissions, 0, responder));
    return (WriteStatus) results.getFirst();
  }
}
