package io.oxbow.systemtests;

import static io.oxbow.api.WriteReply.Status.COMMITTED;
import static io.oxbow.api.WriteReply.Status.REJECTED;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.HistoryReply;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterOptions;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.server.config.Topology;
import io.oxbow.service.RecordHistory;
import io.oxbow.service.SessionStatus;
import io.oxbow.systemtests.SecureFleet.Token;
import io.oxbow.systemtests.conformance.DashboardChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Access control as its users meet it: by commands and clients, on a cluster with TLS. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccessControlTest extends SecureScenarios {
  /** Runs last, because its rotations replace the keys. */
  @Nested
  @TestMethodOrder(MethodOrderer.OrderAnnotation.class)
  class Credentials extends CredentialScenarios {}

  @BeforeAll
  static void startCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster = ClassArchive.startCluster(TestClusters.createOptions(directory, 2).setSecure(true));
    fleet = new SecureFleet(cluster);
  }

  @AfterEach
  void healSites() {
    cluster.heal(ClusterOptions.ALL_SITES);
  }

  @AfterAll
  static void stopCluster() {
    fleet.cluster().getHttpClient().shutdownNow();
    cluster.close();
  }

  @Test
  @Order(1)
  void dashboardWorksOverTls() throws Exception {
    DashboardChecks.runScript("check-fleet-tls.js", cluster);
  }

  @Test
  void onlyTheHoldingSiteOrHeadquartersReleasesAReservation() {
    OxbowClient first = fleet.createClient("holder-1", "scanner", FIRST_SITE);
    OxbowClient second = fleet.createClient("holder-2", "supervisor", SECOND_SITE);
    ProcedureCall reserve =
        createCall("reserve_stock", "global", "sku", "H", "reservation_id", "r1", "quantity", 1);
    ProcedureCall release = createCall("release_stock", "global", "reservation_id", "r1");
    commitWrite(first, createCall("receive_stock", "global", "sku", "H", "quantity", 5));
    cluster.cut(FIRST_SITE);
    WriteReply cutReservation = first.sendWrite(reserve, Duration.ZERO);
    WriteReply cutRelease = first.sendWrite(release, Duration.ZERO);
    commitWrite(second, reserve);
    cluster.heal(FIRST_SITE);

    assertThat(waitForVerdict(first, cutReservation).reason().details().path("site").asText())
        .isEqualTo(SECOND_SITE);
    assertThat(waitForVerdict(first, cutRelease).status()).isEqualTo(REJECTED);
    assertThat(first.sendWrite(release, TIMEOUT).reason().code()).isEqualTo("not_holder");
    assertThat(
            fleet
                .createClient("clerk", "scanner", "hq")
                .sendWrite(release, TIMEOUT)
                .reason()
                .code())
        .isEqualTo("not_holder");
    assertThat(second.getRecord("global", "reservation/r1", View.LATEST)).isPresent();

    WriteReply override = commitWrite(fleet.createClient("planner", "supervisor", "hq"), release);
    ExceptionsReply.Entry exception = waitForException(second, override);
    assertThat(exception.principal()).isEqualTo("planner");
    assertThat(exception.args().path("reservation_id").asText()).isEqualTo("r1");
  }

  @Test
  void supersededVersionRunsOnlyWritesThatWereAcceptedEarlier() throws IOException {
    OxbowClient first = fleet.createClient("pinning-1", "scanner", FIRST_SITE);
    ProcedureCall call = ProcedureCall.of("get_caller", Map.of());
    JsonNode pinned =
        ApiJson.MAPPER.valueToTree(
            Map.of("procedure", "get_caller", "version", 1, "args", Map.of()));
    registerCallerProcedure("scanner");
    fleet.waitUntilCurrent(FIRST_SITE);
    cluster.cut(FIRST_SITE);
    registerCallerProcedure("supervisor");
    WriteReply accepted = first.sendWrite(pinned, Duration.ZERO);
    cluster.heal(FIRST_SITE);

    assertThat(waitForVerdict(first, accepted).result().path("caller").asText())
        .isEqualTo("pinning-1 site-001 scanner");
    assertRefused(() -> first.sendWrite(pinned, TIMEOUT), "is closed");
    assertRefused(() -> first.sendWrite(call, TIMEOUT), "supervisor");
    fleet.runAdmin("procedure open get_caller 1");
    fleet.waitUntilCurrent(FIRST_SITE);
    assertThat(first.sendWrite(pinned, TIMEOUT).status()).isEqualTo(COMMITTED);
  }

  @Test
  void writeLogShowsWhatTheRoleMaySee() {
    OxbowClient scanner = fleet.createClient("logged", "scanner", FIRST_SITE);
    WriteReply verdict =
        commitWrite(scanner, createCall("receive_stock", "global", "sku", "L", "quantity", 3));
    Token token = fleet.issueToken("erp", "reader", "hq");
    OxbowClient reader = fleet.createClient(token, "hq");
    LogFilter ownWrites = new LogFilter("global", FIRST_SITE, "logged");

    LogReply.Entry entry =
        reader.getLog(0, ownWrites, 10, Duration.ofSeconds(20)).writes().getFirst();
    assertThat(entry.csn()).isEqualTo(verdict.csn());
    assertThat(entry.status()).isEqualTo(COMMITTED);
    assertThat(entry.result()).isEqualTo(verdict.result());
    assertThat(fleet.runAdmin("log --by logged --follow --limit 1").at("/args/quantity").asInt())
        .isEqualTo(3);
    try (Stream<String> lines =
        fleet.fetchLines(token, "hq", "/v1/log?principal=logged", "text/event-stream")) {
      assertThat(lines.limit(2)).containsExactly("id: " + verdict.csn(), "event: write");
    }
    LogReply.Entry catalogChange =
        reader.getLog(0, LogFilter.ALL, 1, Duration.ZERO).writes().getFirst();
    assertThat(catalogChange.args()).hasToString("{\"withheld\":true}");

    OxbowClient scannerAtHeadquarters = fleet.createClient("logged", "scanner", "hq");
    assertThat(scannerAtHeadquarters.getLog(0, ownWrites, 10, Duration.ofSeconds(20)).writes())
        .containsExactly(entry);
    assertRefused(
        () -> scannerAtHeadquarters.getLog(0, LogFilter.ALL, 1, Duration.ZERO), "its own writes");
    assertThat(reader.getHistory("global", "stock/L", null, 10).writes()).containsExactly(entry);
    assertThat(fleet.runAdmin("history global stock/L").path("principal").asText())
        .isEqualTo("logged");
    assertRefused(
        () -> scannerAtHeadquarters.getHistory("global", "stock/L", null, 1), "the scanner role");
    assertRefused(() -> reader.getHistory("globl", "stock/L", null, 1), "no partition globl");
    assertRefused(() -> scanner.getLog(0, ownWrites, 1, Duration.ZERO), "ask a commit node");
    OxbowClient siteReader =
        fleet.createClient(fleet.issueToken("site-erp", "reader", SECOND_SITE), "hq");
    assertRefused(
        () -> siteReader.getLog(0, LogFilter.ALL, 1, Duration.ZERO), "not valid at site hq");
  }

  @Test
  void siteForwardsAHistoryOnlyForTokensThatMayReadItAtHeadquarters() {
    fleet.runAdmin(
        "write put_records partition=global records={\"note/a\":{\"n\":1},\"note/b\":{\"n\":2}}");
    Token token = fleet.issueToken("auditor", "reader", "*");
    OxbowClient atHeadquarters = fleet.createClient(token, "hq");
    OxbowClient atSite = fleet.createClient(token, FIRST_SITE);
    fleet.waitUntilCurrent(FIRST_SITE);

    HistoryReply history = atSite.getRecordHistory("global", "note/a", null, 10);
    assertThat(history.writes().getFirst().args().path("records"))
        .hasToString("{\"note/a\":{\"n\":1}}");
    assertThat(atHeadquarters.getRecordHistory("global", "note/a", null, 10)).isEqualTo(history);
    assertThat(fleet.runAdmin("history global note/a --no-all-args").at("/args/records"))
        .hasSize(1);
    assertThat(fleet.runAdmin("history global note/a").at("/args/records")).hasSize(2);

    OxbowClient siteSupervisor = fleet.createClient("local", "supervisor", FIRST_SITE);
    assertRefused(
        () -> siteSupervisor.getRecordHistory("global", "note/a", null, 1), "valid at site hq");
    assertRefused(
        () -> siteSupervisor.getHistory("global", "note/a", null, 1), "ask a commit node");
    OxbowClient scanner =
        fleet.createClient(fleet.issueToken("roaming", "scanner", "*"), FIRST_SITE);
    assertRefused(() -> scanner.getRecordHistory("global", "note/a", null, 1), "the scanner role");
    assertRefused(() -> atSite.getRecordHistory(SECOND_SITE, "note/a", null, 1), "may not read");
  }

  @Test
  void readerReadsAndCannotWrite() {
    commitWrite(
        cluster.createAdminClient(),
        createCall("receive_stock", "global", "sku", "R", "quantity", 1));
    fleet.waitUntilCurrent(FIRST_SITE);
    cluster.cut(FIRST_SITE);
    Token token = fleet.issueToken("dashboard", "reader", "*");
    for (String site : List.of(FIRST_SITE, "hq")) {
      OxbowClient reader = fleet.createClient(token, site);
      waitUntil(
          "the reader sees the stock",
          () -> reader.getRecord("global", "stock/R", View.COMMITTED).isPresent());
      assertThat(reader.getStatus().site()).isEqualTo(site);
      assertRefused(() -> reader.sendWrite(NOOP, Duration.ZERO), "scanner role");
      assertRefused(
          () -> reader.sendBatch(List.of(NOOP.toBody("s", 1, 0)), Duration.ZERO), "scanner role");
      assertRefused(() -> reader.clearException(1, Duration.ZERO), "supervisor role");
    }
  }

  @Test
  void tokenForAnotherSiteLearnsAVerdictWithoutItsDetails() {
    OxbowClient atFirstSite = fleet.createClient("carried", "scanner", FIRST_SITE);
    commitWrite(
        atFirstSite, createCall("receive_stock", FIRST_SITE, "sku", "P", "quantity", 987654));
    WriteBody excessive =
        createCall(
                "reserve_stock", FIRST_SITE, "sku", "P", "reservation_id", "p", "quantity", 999999)
            .toBody("shift", 1, 0);
    WriteBody shared =
        createCall("receive_stock", "global", "sku", "S", "quantity", 3).toBody("shift", 2, 0);
    WriteReply rejection = atFirstSite.sendWrite(excessive, TIMEOUT);
    assertThat(rejection.toString()).contains("987654");
    fleet.waitUntilCurrent(SECOND_SITE);

    OxbowClient atSecondSite = fleet.createClient("carried", "scanner", SECOND_SITE);
    for (WriteReply reply :
        List.of(
            waitForVerdict(atSecondSite, rejection), atSecondSite.sendWrite(excessive, TIMEOUT))) {
      assertThat(reply.csn()).isEqualTo(rejection.csn());
      assertThat(reply.reason().code()).isEqualTo("insufficient_stock");
      assertThat(reply.toString()).doesNotContain("987654");
    }
    String page =
        fleet
            .fetchLines(
                fleet.issueToken("carried", "scanner", SECOND_SITE),
                SECOND_SITE,
                "/v1/sessions/shift/verdicts",
                "application/json")
            .collect(Collectors.joining());
    assertThat(page).contains("insufficient_stock").doesNotContain("987654");
    Token bothSites = fleet.issueToken("carried", "scanner", FIRST_SITE + "," + SECOND_SITE);
    assertThat(waitForVerdict(fleet.createClient(bothSites, SECOND_SITE), rejection).reason())
        .isEqualTo(rejection.reason());

    ProcedureCall sharedCall = createCall("receive_stock", "global", "sku", "G", "quantity", 2);
    WriteReply sharedVerdict = commitWrite(atFirstSite, sharedCall);
    WriteReply binding =
        atFirstSite.sendWrite(
            createCall(
                    "reserve_stock",
                    FIRST_SITE,
                    "sku",
                    "P",
                    "reservation_id",
                    "q",
                    "quantity",
                    999999)
                .withBindingConflict(),
            TIMEOUT);
    assertThat(waitForVerdict(atSecondSite, sharedVerdict).result())
        .isEqualTo(sharedVerdict.result());
    assertThat(waitForVerdict(atSecondSite, binding).toString())
        .contains("insufficient_stock")
        .doesNotContain("987654");

    cluster.cut(SECOND_SITE);
    WriteReply original = atFirstSite.sendWrite(shared, TIMEOUT);
    assertThat(atSecondSite.sendWrite(shared, Duration.ZERO).hasVerdict()).isFalse();
    cluster.heal(SECOND_SITE);
    waitUntil("the retry commits", () -> atSecondSite.getStatus().tentativeCount() == 0);
    WriteReply retry = waitForVerdict(atSecondSite, original);
    assertThat(retry.csn()).isEqualTo(original.csn());
    assertThat(retry.result()).isEqualTo(original.result());
    assertThat(
            atSecondSite
                .getRecord("global", "stock/S", View.COMMITTED)
                .orElseThrow()
                .value()
                .path("available")
                .asInt())
        .isEqualTo(3);
  }

  @Test
  void retryAtAnotherSiteDoesNotCopyAnUnreadableResult() throws IOException {
    String definition =
"""
{"name": "get_own_stock", "parameters": {},
 "update": [{"result": {"available": "read(site(), 'stock/O').available"}}]}
""";
    fleet.runAdmin(
        "procedure register "
            + Files.writeString(directory.resolve("get_own_stock.json"), definition));
    fleet.waitUntilCurrent(ClusterOptions.ALL_SITES);
    OxbowClient atFirstSite = fleet.createClient("retrying", "scanner", FIRST_SITE);
    commitWrite(atFirstSite, createCall("receive_stock", FIRST_SITE, "sku", "O", "quantity", 77));
    WriteBody write = ProcedureCall.of("get_own_stock", Map.of()).toBody("s", 1, 0);

    WriteReply original = atFirstSite.sendWrite(write, TIMEOUT);
    WriteReply retry =
        fleet.createClient("retrying", "scanner", SECOND_SITE).sendWrite(write, TIMEOUT);

    assertThat(original.result()).hasToString("{\"available\":77}");
    assertThat(retry.csn()).isEqualTo(original.csn());
    assertThat(retry.result()).hasToString("{\"withheld\":true}");
  }

  @Test
  void exceptionWithholdsAForeignWriteThatUsedAnUnreadablePartition() {
    OxbowClient first = fleet.createClient("counter", "supervisor", FIRST_SITE);
    OxbowClient second = fleet.createClient("picker", "supervisor", SECOND_SITE);
    commitWrite(second, createCall("create_pallet", "global", "pallet_id", "X", "location", "A"));
    commitWrite(second, createCall("claim_pallet", "global", "pallet_id", "X", "holder", "picker"));
    ProcedureCall move =
        createCall(
            "move_pallet",
            "global",
            "pallet_id",
            "X",
            "from",
            "A",
            "to",
            "vault-7",
            "holder",
            "picker",
            "to_partition",
            FIRST_SITE);

    WriteReply override = commitWrite(cluster.createAdminClient(), move);

    ExceptionsReply.Entry exception = waitForException(second, override);
    assertThat(exception.causes()).isNotEmpty();
    assertThat(exception.toString()).doesNotContain("vault-7");
    waitUntil(
        "the destination has the pallet",
        () ->
            first.getRecord(FIRST_SITE, "pallet/X", View.COMMITTED).toString().contains("vault-7"));
  }

  @Test
  void siteNodeQueriesASessionOnlyWithATokenForItsSite() throws Exception {
    Token firstSiteToken = fleet.issueToken("queried", "scanner", FIRST_SITE);
    fleet.createClient(firstSiteToken, FIRST_SITE).sendWrite(NOOP.toBody("s", 1, 0), TIMEOUT);
    fleet.waitUntilCurrent("hq");
    String otherPrincipalToken = fleet.issueToken("other", "scanner", SECOND_SITE).readText();
    String secondSiteToken = fleet.issueToken("queried", "scanner", SECOND_SITE).readText();

    try (SiteLink link =
        new SiteLink(cluster, fleet.copyKeyDirectory(), "site-002-c", Duration.ofDays(1))) {
      assertThat(link.querySession("queried", "", "s")).isEqualTo(ErrorCode.UNAUTHORIZED);
      assertThat(link.querySession("queried", firstSiteToken.readText(), "s"))
          .isEqualTo(ErrorCode.UNAUTHORIZED);
      assertThat(link.querySession("queried", otherPrincipalToken, "s"))
          .isEqualTo(new SessionStatus(1, 0, 0, List.of()));
      assertThat(link.querySession("queried", secondSiteToken, "s"))
          .isEqualTo(new SessionStatus(2, 1, 0, List.of()));
    }
  }

  @Test
  void commitNodeChecksTheTokenOfAForwardedHistory() throws Exception {
    String siteToken = fleet.issueToken("site-auditor", "supervisor", SECOND_SITE).readText();
    String scannerToken = fleet.issueToken("fleet-scanner", "scanner", "*").readText();
    String fleetToken = fleet.issueToken("fleet-auditor", "reader", "*").readText();
    RecordKey key = RecordKey.of("global", "note/c");

    try (SiteLink link =
        new SiteLink(cluster, fleet.copyKeyDirectory(), "site-002-c", Duration.ofDays(1))) {
      assertThat(link.queryHistory("", key)).isEqualTo(ErrorCode.UNAUTHORIZED);
      assertThat(link.queryHistory(siteToken, key)).isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(link.queryHistory(scannerToken, key)).isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(link.queryHistory(fleetToken, RecordKey.of("_system", "a")))
          .isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(link.queryHistory(fleetToken, key)).isInstanceOf(RecordHistory.class);
    }
  }

  @Test
  void dryRunListsEachRightAndChangesNone() throws IOException {
    Topology applied = Topology.read(cluster.getTopologyFile());
    Topology.Site second = applied.getSite(SECOND_SITE);
    Topology.Site changed =
        new Topology.Site(
            SECOND_SITE,
            SECOND_SITE,
            List.of(SECOND_SITE, "global"),
            List.of(SECOND_SITE, FIRST_SITE, "region-01"));
    Path file = directory.resolve("edited-topology.json");
    new Topology(
            applied.clusterId(),
            applied.backupDirectory(),
            applied.nodes(),
            List.of(applied.getSite(FIRST_SITE), changed))
        .withRevision(applied.revision())
        .write(file);

    JsonNode plan =
        runForJson(
            "admin apply-topology --dry-run --topology %s --ca-certificate %s --token-file %s",
            file,
            cluster.getKeys().getCaCertificateFile(),
            fleet.issueToken("operator", "admin", "hq").file());

    assertThat(plan.path("changes"))
        .map(
            change ->
                change.path("subject").asText()
                    + " "
                    + change.path("kind").asText()
                    + " "
                    + change.path("value").asText())
        .containsExactlyInAnyOrder(
            "site-002 remove_subscription region-01",
            "site-002 add_write_right site-001",
            "site-002 remove_write_right global");
    OxbowClient scanner = fleet.createClient("unchanged", "scanner", second.name());
    commitWrite(scanner, createCall("receive_stock", "global", "sku", "D", "quantity", 1));
    assertRefused(
        () ->
            scanner.sendWrite(
                createCall("receive_stock", FIRST_SITE, "sku", "D", "quantity", 1), TIMEOUT),
        "partition");
  }

  private static void registerCallerProcedure(String role) throws IOException {
    String definition =
        """
        {"name": "get_caller", "role": "%s", "parameters": {},
         "update": [{"result": {"caller": "principal() + ' ' + site() + ' ' + role()"}}]}
        """
            .formatted(role);
    fleet.runAdmin(
        "procedure register "
            + Files.writeString(directory.resolve("get_caller.json"), definition));
  }
}
