package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.FleetScanRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads across partitions, and the change feed that continues them. */
final class FleetReadTest extends SessionTestBase {
  private static final List<String> PARTITIONS =
      List.of("global", "region-01", "site-001", "site-002");

  private long sequence;

  @Test
  void laterPagesKeepTheViewOfTheFirstAndTheFeedContinuesIt() {
    startWithRecords(Map.of());
    RecordPage first = readPage(COMMIT_NODE, null, 3).value();
    putRecords("site-002", Map.of("item/0", Map.of("n", 7), "item/9", Map.of("n", 9)));
    putRecords("global", Collections.singletonMap("item/1", null));

    RecordPage second = readPage(COMMIT_NODE, first.next(), 100).value();

    assertThat(second.csn()).isEqualTo(first.csn());
    assertThat(second.next()).isNull();
    assertThat(formatRecords(first.records()))
        .containsExactly("global/item/0=0", "global/item/1=1", "region-01/item/0=0");
    assertThat(formatRecords(second.records()))
        .containsExactly(
            "region-01/item/1=1",
            "site-001/item/0=0",
            "site-001/item/1=1",
            "site-002/item/0=0",
            "site-002/item/1=1");
    // The first call reads the cache, and the second the feed log.
    for (int delayMillis : List.of(0, 6000)) {
      cluster.getSimulation().runFor(delayMillis);
      assertThat(
              formatRecords(
                  listChanges(COMMIT_NODE, first.csn(), null, 100).value().page().changes()))
          .containsExactly("site-002/item/0=7", "site-002/item/9=9", "global/item/1=null");
    }
  }

  @Test
  void siteSeesOnlyWhatItMayReadAtEachPageAndNothingWhileCut() {
    startWithRecords(Map.of());
    assertThat(listPartitions(NODE_A).value()).containsExactly("global", "region-01", "site-001");
    assertThat(listChanges(NODE_A, 0, null, 100).value().page().changes())
        .isNotEmpty()
        .noneMatch(
            change -> change.key().isInternal() || change.key().getPartition().equals("site-002"));
    RecordPage first = readPage(NODE_A, null, 3).value();
    Map<String, Object> site = new HashMap<>(cluster.describeSite("site-001", false, List.of()));
    site.put("writable_partitions", List.of("global", "site-001"));
    commitAtHeadquarters("put_site", site);

    assertThat(formatRecords(readPage(NODE_A, first.next(), 100).value().records()))
        .containsExactly("site-001/item/0=0", "site-001/item/1=1");

    isolateNodes(SITE_NODES);
    assertRefused(readPage(NODE_A, null, 100).refusal(), ErrorCode.COMMIT_UNREACHABLE);
    assertRefused(listPartitions(NODE_A).refusal(), ErrorCode.COMMIT_UNREACHABLE);
    assertRefused(
        listChanges(NODE_A, first.csn(), null, 100).refusal(), ErrorCode.COMMIT_UNREACHABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void siteCursorExpiresWhenTheSiteGainsOrLosesAPartition(boolean isGained) {
    startWithRecords(Map.of());
    long csn = readPage(NODE_A, null, 100).value().csn();
    Map<String, Object> site = new HashMap<>(cluster.describeSite("site-001", false, List.of()));
    site.put("writable_partitions", isGained ? PARTITIONS : List.of("global", "site-001"));
    commitAtHeadquarters("put_site", site);
    putRecords("global", Map.of("item/2", Map.of("n", 2)));

    assertRefused(listChanges(NODE_A, csn, null, 100).refusal(), ErrorCode.EXPIRED);

    assertThat(listChanges(COMMIT_NODE, csn, null, 100).refusal()).isNull();
    assertThat(listChanges(OTHER_SITE_NODE, csn, null, 100).refusal()).isNull();
    long laterCsn = readPage(NODE_A, null, 100).value().csn();
    putRecords("global", Map.of("item/3", Map.of("n", 3)));
    assertThat(formatRecords(listChanges(NODE_A, laterCsn, null, 100).value().page().changes()))
        .containsExactly("global/item/3=3");
  }

  @Test
  void memberWithoutAQuorumDoesNotReportTheEndOfTheChanges() {
    startWithRecords(Map.of());
    isolateNodes(List.of(COMMIT_NODE));
    long csn = cluster.findService(COMMIT_NODE).getStatus().csn();
    scanner.token = SessionToken.EMPTY;

    assertRefused(listChanges(COMMIT_NODE, csn, null, 100).refusal(), ErrorCode.COMMIT_UNREACHABLE);
    assertThat(listChanges("hq-2", csn, null, 100).refusal()).isNull();
  }

  @Test
  void partitionOfNoSiteIsReadBeforeAndAfterARestart() {
    startWithRecords(Map.of());
    assertThat(listPartitions(COMMIT_NODE).value()).isEqualTo(PARTITIONS);
    commitAtHeadquarters(
        "put_records",
        Map.of(
            "partition",
            "archive",
            "records",
            Map.of("item/0", Map.of("n", 5)),
            "allow_unknown_partition",
            true));
    ScanRequest key = new ScanRequest("*", "item/0", null, 100, ReadView.LATEST);

    for (int round = 0; round < 3; round++) {
      assertThat(
              formatRecords(
                  readRecords(COMMIT_NODE, new FleetScanRequest(key, true)).value().records()))
          .hasSize(5)
          .startsWith("archive/item/0=5");
      cluster.getSimulation().runFor(round == 0 ? 6000 : 61_000);
      if (round == 1) {
        cluster.getSimulation().getNode(COMMIT_NODE).kill();
        cluster.startNode(COMMIT_NODE);
        cluster.getSimulation().runUntil(() -> cluster.isReady(COMMIT_NODE), 30_000);
      }
    }
  }

  @Test
  void viewEndsWhenIdleOrOldAndIsOnlyAtItsMember() {
    startWithRecords(Map.of("pinnedViewIdleMillis", 6000, "pinnedViewMaxAgeMillis", 10_000));
    String abandoned = readPage(COMMIT_NODE, null, 1).value().next();
    String used = readPage(COMMIT_NODE, null, 1).value().next();
    assertRefused(readPage("hq-2", used, 1).refusal(), ErrorCode.EXPIRED);

    cluster.getSimulation().runFor(4000);
    assertThat(readPage(COMMIT_NODE, used, 1).refusal()).isNull();
    cluster.getSimulation().runFor(4000);
    assertThat(readPage(COMMIT_NODE, used, 1).refusal()).isNull();
    assertRefused(readPage(COMMIT_NODE, abandoned, 1).refusal(), ErrorCode.EXPIRED);
    cluster.getSimulation().runFor(3000);
    assertRefused(readPage(COMMIT_NODE, used, 1).refusal(), ErrorCode.EXPIRED);
    assertRefused(readPage(COMMIT_NODE, "item/0", 1).refusal(), ErrorCode.INVALID);
  }

  @Test
  void viewsAreBoundedAndOnePrincipalCannotKeepAll() {
    startWithRecords(Map.of("maxPinnedViews", 2));
    String oldest = readPage(COMMIT_NODE, null, 1).value().next();
    String newest = readPage(COMMIT_NODE, null, 1).value().next();

    assertRefused(readPage(COMMIT_NODE, null, 1).refusal(), ErrorCode.OVERLOADED);
    assertThat(readPage(COMMIT_NODE, null, 100).value().records()).hasSize(8);

    scanner.caller = RunContext.createCaller("analyst");
    assertThat(readPage(COMMIT_NODE, null, 1).refusal()).isNull();
    assertRefused(readPage(COMMIT_NODE, oldest, 1).refusal(), ErrorCode.EXPIRED);
    assertThat(readPage(COMMIT_NODE, newest, 100).value().next()).isNull();
    // The finished read makes room.
    assertThat(readPage(COMMIT_NODE, null, 1).refusal()).isNull();
  }

  @Test
  void flushUnitAboveTheLimitOfAPageIsSentOnlyInParts() {
    startWithRecords(Map.of("maxFleetChangeBytes", 3000));
    long csn = readPage(COMMIT_NODE, null, 100).value().csn();
    // A flush unit without a change precedes the large one.
    commitAtHeadquarters("noop", Map.of());
    cluster.getSimulation().runFor(6000);
    Map<String, Object> records = new HashMap<>();
    IntStream.range(0, 20)
        .forEach(
            index ->
                records.put(
                    "item/" + index, Map.of("n", 100, "text", "x".repeat(index % 2 * 600))));
    putRecords("global", records);

    assertRefused(listChanges(COMMIT_NODE, csn, null, 100).refusal(), ErrorCode.TOO_LARGE);

    List<RecordResult> changes = new ArrayList<>();
    FleetChangePage part = listChanges(COMMIT_NODE, csn, "first", 3).value();
    assertRefused(listChanges("hq-2", csn, part.nextPart(), 3).refusal(), ErrorCode.EXPIRED);
    while (part.nextPart() != null) {
      assertThat(part.page().toCsn()).isEqualTo(csn);
      changes.addAll(part.page().changes());
      part = listChanges(COMMIT_NODE, csn, part.nextPart(), 3).value();
    }
    changes.addAll(part.page().changes());
    assertThat(part.page().toCsn()).isGreaterThan(csn);
    assertThat(changes)
        .hasSize(20)
        .allSatisfy(
            change ->
                assertThat(change.value())
                    .isEqualTo(Values.fromJava(records.get(change.key().getKey()))));
  }

  @Test
  void lookUpTakesARangeInOnePartitionAndInAll() {
    startWithRecords(Map.of());
    commitAtHeadquarters(
        "register_index", Map.of("name", "by_n", "prefix", "item/", "fields", List.of("value.n")));
    ScanRequest range =
        new ScanRequest("region-01", "[]", null, 100, ReadView.COMMITTED, "by_n", "1", "2");

    assertThat(
            formatRecords(
                readRecords(NODE_A, new FleetScanRequest(range, false)).value().records()))
        .containsExactly("global/item/1=1", "region-01/item/1=1", "site-001/item/1=1");
    // The site holds the first partition, and forwards a look-up in the second.
    for (String partition : List.of("global", "region-01")) {
      RecordPage page =
          scanner.requestValue(
              NODE_A,
              (service, responder) ->
                  service.scanRecords(
                      scanner.getContext(), range.forPage(partition, null, 100), responder));
      assertThat(formatRecords(page.records())).containsExactly(partition + "/item/1=1");
    }
    ScanRequest unbounded =
        new ScanRequest("*", "[1]", null, 100, ReadView.COMMITTED, "by_n", "1", null);
    assertThat(readRecords(COMMIT_NODE, new FleetScanRequest(unbounded, false)).refusal().field())
        .isEqualTo("from");
  }

  private void startWithRecords(Map<String, ?> requestSettings) {
    startCluster(
        SettingsRecords.replaceComponents(
            SettingsRecords.SMALL_CACHE,
            Map.of(
                "requests",
                SettingsRecords.replaceComponents(RequestSettings.DEFAULTS, requestSettings))));
    PARTITIONS.forEach(
        partition ->
            putRecords(partition, Map.of("item/0", Map.of("n", 0), "item/1", Map.of("n", 1))));
  }

  private void putRecords(String partition, Map<String, ?> records) {
    WriteRequest call =
        WriteRequest.createCall(
            "s", ++sequence, "put_records", Map.of("partition", partition, "records", records));
    assertThat(scanner.logWrite(findLeader(), call).isRejected()).isFalse();
  }

  private Answer<RecordPage> readPage(String node, String after, int limit) {
    return readRecords(
        node,
        new FleetScanRequest(
            new ScanRequest("*", "item/", after, limit, ReadView.COMMITTED), false));
  }

  private Answer<RecordPage> readRecords(String node, FleetScanRequest request) {
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getFleetReads().readRecords(scanner.getContext(), request, responder));
  }

  private Answer<List<String>> listPartitions(String node) {
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getFleetReads().listPartitions(scanner.getContext(), responder));
  }

  private Answer<FleetChangePage> listChanges(String node, long afterCsn, String part, int limit) {
    FleetChangeRequest request = new FleetChangeRequest(afterCsn, part, limit, 0);
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.getFleetReads().listChanges(scanner.getContext(), request, responder));
  }

  private static List<String> formatRecords(List<RecordResult> records) {
    return records.stream()
        .map(
            record ->
                record.key()
                    + "="
                    + (record.value() == null ? null : Values.toJavaMap(record.value()).get("n")))
        .toList();
  }
}
