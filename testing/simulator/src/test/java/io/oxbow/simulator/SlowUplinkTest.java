package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow uplink is told from a dead one by its progress, not by how long a transfer takes. */
final class SlowUplinkTest {
  private static final String SITE = "site-001";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final long TIMEOUT_MILLIS = 600_000;
  private static final int RECORD_COUNT = 1000;
  private static final int RECORDS_PER_WRITE = 50;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
  private final List<Answer<RecordPage>> pages = new ArrayList<>();
  private String writerName = NODES.getFirst();

  @BeforeEach
  void startCluster() {
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    NODES.forEach(cluster::startNode);
    simulation.runUntil(
        () -> NODES.stream().allMatch(cluster::isReady) && isReportedConnected(), TIMEOUT_MILLIS);
    simulation.runFor(1_000);
  }

  @Test
  void latestScanLastsAsLongAsItsPageArrives() {
    commitRecordsAndThrottle();
    startScans(1);
    simulation.runUntil(() -> pages.size() == 1, TIMEOUT_MILLIS);
    assertThat(pages.getFirst().refusal()).isNull();
    assertThat(pages.getFirst().value().records()).hasSize(RECORD_COUNT);

    startScans(1);
    simulation.runFor(4_000);
    simulation.getNetwork().isolate(NODES);
    simulation.runUntil(() -> pages.size() == 2, 4_000);
    assertThat(pages.getLast().refusal().code()).isEqualTo(ErrorCode.COMMIT_UNREACHABLE);
  }

  @Test
  void memberBoundsThePagesThatAwaitOneLink() {
    commitRecordsAndThrottle();
    startScans(20);
    simulation.runUntil(() -> pages.size() == 20, TIMEOUT_MILLIS);

    assertThat(pages).filteredOn(page -> page.value() != null).hasSize(5);
    assertThat(pages)
        .allMatch(page -> page.value() != null || page.refusal().code() == ErrorCode.OVERLOADED);
  }

  @Test
  void drainingSiteIsConnectedUntilItsUploadStops() {
    throttleUplink(200_000);
    submitRecords();

    for (int second = 0; second < 60; second++) {
      simulation.runFor(1_000);
      assertThat(isReportedConnected()).as("connected after %d s", second).isTrue();
    }

    assertThat(getTentativeCount()).isBetween(1L, RECORD_COUNT / RECORDS_PER_WRITE - 1L);
    simulation.getNetwork().isolate(NODES);
    simulation.runUntil(() -> !isReportedConnected(), 4_000);
  }

  @Test
  void headquartersAndTheHistogramsShowAnUploadThatFallsBehind() {
    for (String node : NODES) {
      SimulatedCluster.COMMIT_NODES.forEach(
          member -> simulation.getNetwork().setBandwidthOneWay(node, member, 8_000));
    }
    int writeCount = 1_200;
    long startCsn = cluster.findService("hq-1").getStatus().csn();
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      submitRecords(sequence, 1, 600);
      simulation.runFor(30);
    }

    long backlogCount = writeCount - (cluster.findService("hq-1").getStatus().csn() - startCsn);
    assertThat(backlogCount).isGreaterThan(writeCount / 2);
    for (String member : SimulatedCluster.COMMIT_NODES) {
      List<?> sites = (List<?>) cluster.findService(member).getStatus().details().get("sites");
      Map<?, ?> site = (Map<?, ?>) sites.getFirst();
      assertThat((Long) site.get("tentative_count")).isCloseTo(backlogCount, within(80L));
      assertThat((Long) site.get("upload_bytes_per_second")).isBetween(6_000L, 9_000L);
      assertThat((Long) site.get("upload_delay_ms")).isGreaterThan(2_000);
    }
    for (String node : NODES) {
      assertThat((Long) cluster.findService(node).getStatus().details().get("upload_delay_ms"))
          .isGreaterThan(2_000);
    }
    assertThat(simulation.getCounterTotal("site_verdict_upload_nanos"))
        .isGreaterThan(simulation.getCounterTotal("site_verdict_commit_nanos"));
  }

  /** A member of release 0.6.0 would close the feed link on a report. */
  @ParameterizedTest
  @ValueSource(ints = {LinkProtocol.PREVIOUS, LinkProtocol.CURRENT})
  void reportUsesTheFeedLinkOnlyWithTheCurrentProtocol(int protocolVersion) {
    for (String member : SimulatedCluster.COMMIT_NODES) {
      simulation.getNode(member).setProtocolVersion(protocolVersion);
      NODES.forEach(node -> simulation.getNetwork().resetLinks(node, member));
    }
    simulation.runFor(2_000);
    List<Envelope> messages = new ArrayList<>();
    simulation
        .getNetwork()
        .interceptMessages(
            Channel.FEED,
            (message, send) -> {
              messages.add(TailMergeTest.parseEnvelope(message));
              send.accept(message);
            });
    throttleUplink(64_000);

    submitRecords(1, RECORDS_PER_WRITE, 3000);
    simulation.runFor(4_500);

    assertThat(messages.stream().anyMatch(Envelope::hasSiteReport))
        .isEqualTo(protocolVersion == LinkProtocol.CURRENT);
  }

  @Test
  void statusNamesAFirstFrameThatIsStillArriving() {
    simulation.getNetwork().isolate(NODES);
    writerName = "hq-1";
    submitRecords();
    simulation.runFor(10_000);
    throttleUplink(200_000);
    simulation.getNetwork().healAll();
    simulation.runFor(4_500);

    for (String node : NODES) {
      assertThat(cluster.findService(node).getStatus().details().get("uplink_error"))
          .asString()
          .contains("first frame")
          .doesNotContain("topology");
    }
  }

  private void commitRecordsAndThrottle() {
    submitRecords();
    simulation.runUntil(() -> getTentativeCount() == 0, TIMEOUT_MILLIS);
    throttleUplink(5_000_000);
  }

  /** Submits 4 MB that hardly compress. */
  private void submitRecords() {
    for (int sequence = 1; sequence <= RECORD_COUNT / RECORDS_PER_WRITE; sequence++) {
      submitRecords(sequence, RECORDS_PER_WRITE, 3000);
    }
  }

  private void submitRecords(int sequence, int recordCount, int recordBytes) {
    Map<String, Object> records = new HashMap<>();
    while (records.size() < recordCount) {
      byte[] bytes = new byte[recordBytes];
      simulation.getRandom().nextBytes(bytes);
      records.put(
          "item/" + sequence + "/" + records.size(),
          Map.of("text", Base64.getEncoder().encodeToString(bytes)));
    }
    Map<String, Object> arguments = Map.of("partition", SITE, "records", records);
    List<WriteSubmission> batch =
        List.of(
            new WriteSubmission(
                WriteRequest.createCall("items", sequence, "put_records", arguments)));
    List<WriteResult> results = new ArrayList<>();
    cluster.<List<WriteResult>>sendRequest(
        writerName,
        TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
        answer -> results.addAll(answer.value()));
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_MILLIS);
    assertThat(results).hasOnlyElementsOfType(WriteStatus.class);
  }

  private void startScans(int count) {
    ScanRequest request = new ScanRequest(SITE, "item/", null, RECORD_COUNT, ReadView.LATEST);
    for (int index = 0; index < count; index++) {
      cluster.<RecordPage>sendRequest(
          NODES.getFirst(),
          TIMEOUT_MILLIS,
          (service, responder) -> service.scanRecords(NodePair.CONTEXT, request, responder),
          pages::add);
    }
  }

  private void throttleUplink(long bitsPerSecond) {
    for (String node : NODES) {
      SimulatedCluster.COMMIT_NODES.forEach(
          member -> simulation.getNetwork().setBandwidth(node, member, bitsPerSecond / 8));
    }
  }

  private long getTentativeCount() {
    return cluster.findService(NODES.getFirst()).getStatus().tentativeCount();
  }

  private boolean isReportedConnected() {
    return SimulatedCluster.COMMIT_NODES.stream()
        .flatMap(
            member ->
                ((List<?>) cluster.findService(member).getStatus().details().get("sites")).stream())
        .anyMatch(site -> ((Map<?, ?>) site).get("connected").equals(true));
  }
}
