package io.oxbow.systemtests;

import static io.oxbow.api.WriteReply.Status.COMMITTED;
import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.service.SessionStatus;
import io.oxbow.systemtests.SecureFleet.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The validity, revocation and rotation of tokens and certificates. */
abstract class CredentialScenarios extends SecureScenarios {
  @Test
  void revocationRejectsThePendingWritesThatItsOptionsSelect() {
    List<OxbowClient> scanners =
        Stream.of("lost", "stolen", "forged")
            .map(name -> fleet.createClient(name, "scanner", FIRST_SITE))
            .toList();
    cluster.cut(FIRST_SITE);
    List<WriteReply> earlier =
        scanners.stream().map(scanner -> scanner.sendWrite(NOOP, Duration.ZERO)).toList();
    Instant since = Instant.now().plusMillis(1);
    for (String options : List.of("", " --keep-pending-writes --all-pending-writes")) {
      assertThat(fleet.runForError("admin revoke --principal lost" + options))
          .contains("nothing was revoked: choose");
    }
    fleet.runAdmin("admin revoke --principal lost --keep-pending-writes");
    fleet.runAdmin("admin revoke --principal stolen --since " + since);
    String repetition = "admin revoke --principal stolen --since %s --dir %s --timeout 60s";
    assertThat(
            Commands.runCommand(repetition, since.plusSeconds(3600), cluster.getDirectory())
                .output())
        .contains("The earlier revocation's options still apply");
    fleet.runAdmin("admin revoke --principal forged --all-pending-writes");
    WriteReply later = scanners.get(1).sendWrite(NOOP, Duration.ZERO);
    cluster.heal(FIRST_SITE);

    OxbowClient supervisor = fleet.createClient("auditor", "supervisor", FIRST_SITE);
    for (WriteReply kept : earlier.subList(0, 2)) {
      ExceptionsReply.Entry exception = waitForException(supervisor, kept);
      assertThat(exception.verdict().outcome()).isEqualTo(WriteReply.Outcome.APPLIED);
      assertThat(exception.causes()).extracting(Reason::code).containsExactly("credential_revoked");
    }
    for (WriteReply rejected : List.of(earlier.get(2), later)) {
      assertThat(waitForException(supervisor, rejected).verdict().reason().code())
          .isEqualTo("forbidden");
    }
    fleet.waitUntilCurrent(FIRST_SITE);
    scanners.forEach(scanner -> assertRefused(scanner::getStatus, "revoked"));
  }

  @Test
  void blockHoldsOnEveryNodeOfACutSiteAndAcrossRestarts() {
    Token device = fleet.issueToken("handheld", "scanner", FIRST_SITE + "," + SECOND_SITE);
    Token supervisor = fleet.issueToken("foreman", "supervisor", FIRST_SITE);
    String options = " --site site-001 --token-file " + supervisor.file();
    cluster.cut(FIRST_SITE);
    OxbowClient scanner = fleet.createClient(device, "site-001-c");
    WriteReply earlier = scanner.sendWrite(NOOP, Duration.ZERO);
    assertRefused(
        () ->
            scanner.sendWrite(
                ProcedureCall.of("block_device", Map.of("principal", "foreman")), Duration.ZERO),
        "supervisor");
    assertThat(fleet.runForError("devices block --principal handhled" + options))
        .contains("nothing was blocked");
    assertThat(fleet.runForError("devices block --principal foreman" + options))
        .contains("could not undo");
    assertThat(fleet.runForError("devices unblock --principal handheld" + options))
        .contains("no block names");

    fleet.runAdmin("devices block --principal handheld" + options);
    fleet.waitForRefusal(device, FIRST_SITE, "blocked");
    fleet.runAdmin("devices unblock --principal handheld" + options);
    fleet.waitForAcceptance(device, FIRST_SITE);
    fleet.runAdmin(
        "devices block --credential-id "
            + device.credentialId().toUpperCase(Locale.ROOT)
            + options);
    cluster.restart(FIRST_SITE);
    cluster.waitUntilReady(FIRST_SITE, TIMEOUT);
    fleet.waitForRefusal(device, FIRST_SITE, "blocked");

    cluster.heal(FIRST_SITE);
    waitUntil(
        "the block commits",
        () -> cluster.getStatus(FIRST_SITE).stream().allMatch(node -> node.tentativeCount() == 0));
    assertRefused(scanner::getStatus, "blocked");
    commitWrite(fleet.createClient(device, SECOND_SITE), NOOP);
    assertThat(fleet.runAdmin("devices list" + options).at("/blocked_credential_ids/0").asText())
        .isEqualTo(device.credentialId());
    commitWrite(
        fleet.createClient(supervisor, FIRST_SITE),
        ProcedureCall.of("unblock_device", Map.of("credential_id", device.credentialId())));
    fleet.waitForAcceptance(device, FIRST_SITE);
    assertThat(waitForVerdict(scanner, earlier).status()).isEqualTo(COMMITTED);
  }

  @Test
  void revokeTakesEffectOrFails() {
    JsonNode issued =
        runForJson(
                "admin issue-token gun-1 gun-2 --site site-002 --keys %s --output-directory %s",
                fleet.getKeyDirectory(), directory.resolve("tokens"))
            .path("tokens");
    Token first =
        new Token(Path.of(issued.at("/0/file").asText()), issued.at("/0/credential_id").asText());
    fleet.waitForAcceptance(first, SECOND_SITE);
    assertThat(
            runForError(
                "admin issue-token gun-3 --site site-02 --keys %s", fleet.getKeyDirectory()))
        .contains("site-02");
    assertThat(fleet.runForError("admin revoke --principal gun1")).contains("nothing was revoked");
    assertThat(fleet.runForError("admin revoke --principal site-002-c --force"))
        .contains("node:site-002-c");
    assertThat(fleet.runForError("admin revoke --principal hq-1")).contains("node:hq-1");
    assertThat(fleet.runForError("admin reinstate --principal gun-2")).contains("no revocation");

    fleet.runAdmin(
        "admin revoke --keep-pending-writes --credential-id "
            + first.credentialId().toUpperCase(Locale.ROOT));
    fleet.waitForRefusal(first, SECOND_SITE, "revoked");
    assertThat(listStates("gun-1")).containsExactly("revoked");
    assertThat(listStates("gun-2")).containsExactly("valid");

    String replacedId =
        fleet.renewCertificates("site-002-c").at("/credential_ids/site-002-c").asText();
    fleet.renewCertificates("site-002-c");
    fleet.runAdmin(
        "admin revoke --credential-id "
            + HexFormat.ofDelimiter(":")
                .withUpperCase()
                .formatHex(HexFormat.of().parseHex(replacedId)));
    assertThat(listStates("node:site-002-c")).containsOnlyOnce("revoked");
    String repetition = "admin revoke --credential-id %s --all-pending-writes --dir %s";
    assertThat(Commands.runCommand(repetition, replacedId, cluster.getDirectory()).output())
        .contains("rejects no write of its clients")
        .doesNotContain("All pending writes");
  }

  @Test
  void directCallRefusesAMistypedName() {
    Token unused = fleet.issueToken("spare", "scanner", SECOND_SITE);
    commitWrite(
        fleet.createClient(fleet.issueToken("forklift", "scanner", SECOND_SITE), "site-002-a"),
        NOOP);
    fleet.waitUntilCurrent(SECOND_SITE);
    Token admin = fleet.issueToken("direct-admin", "admin", "hq," + SECOND_SITE);
    String id = unused.credentialId();
    String mistypedId = id.substring(0, 15) + (id.endsWith("0") ? "1" : "0");

    for (String procedure : List.of("block_device", "revoke", "reinstate")) {
      OxbowClient client =
          fleet.createClient(admin, procedure.equals("block_device") ? "site-002-b" : "hq");
      for (Map<String, String> mistyped :
          List.of(
              Map.of("principal", "forklif"),
              Map.of("principal", "site-002-c"),
              Map.of("credential_id", "forklift"),
              Map.of("credential_id", mistypedId))) {
        assertRefused(
            () -> client.sendWrite(ProcedureCall.of(procedure, mistyped), TIMEOUT), "spelling");
      }
      for (Map<String, ?> arguments :
          List.<Map<String, ?>>of(
              Map.of("principal", "forklift"),
              Map.of("credential_id", id),
              Map.of("principal", "spare", "force", true))) {
        ProcedureCall call = ProcedureCall.of(procedure, arguments);
        if (procedure.equals("revoke")) {
          assertRefused(() -> client.sendWrite(call, TIMEOUT), "all_pending_writes");
          commitWrite(client, call.withArgument("all_pending_writes", false));
        } else {
          commitWrite(client, call);
        }
      }
    }
  }

  @Test
  void unrecordedTokenIsRevokedByForce() throws Exception {
    Token token = fleet.signUnrecordedToken("00ab00cd00ef0012", Instant.EPOCH);
    fleet.waitForAcceptance(token, SECOND_SITE);

    assertThat(fleet.runForError("admin revoke --credential-id 00AB00CD00EF0012"))
        .contains("--force");
    fleet.runAdmin("admin revoke --credential-id 00AB00CD00EF0012 --force --keep-pending-writes");
    fleet.waitForRefusal(token, SECOND_SITE, "revoked");
    fleet.runAdmin("admin reinstate --credential-id 00AB00CD00EF0012");
    fleet.waitForAcceptance(token, SECOND_SITE);
  }

  @Test
  void tokenIsValidOnlyFromItsNotBeforeTime() throws Exception {
    cluster.cut(FIRST_SITE);
    Token future = fleet.signUnrecordedToken("future", Instant.now().plusSeconds(3600));

    assertRefused(fleet.createClient(future, FIRST_SITE)::getStatus, "not valid before");
    fleet.waitForAcceptance(
        fleet.signUnrecordedToken("imminent", Instant.now().plusSeconds(1)), FIRST_SITE);
  }

  @Test
  void expiredCertificateLosesItsOpenLinks() throws Exception {
    String token = fleet.issueToken("expiring-link", "scanner", SECOND_SITE).readText();
    try (SiteLink link = openExpiringLink(token, Duration.ofSeconds(5))) {
      waitUntil("the link closes", () -> link.querySession("expiring-link", token, "s") == null);
      assertThat(Instant.now()).isAfter(link.getCertificateExpiry());
    }
  }

  /** Returns a link that has answered a query. It fails if one does not although it is valid. */
  private SiteLink openExpiringLink(String token, Duration lifetime) throws Exception {
    Path keyDirectory = fleet.copyKeyDirectory();
    // A certificate's times are whole seconds.
    Instant earliestExpiry = Instant.now().plus(lifetime).minusSeconds(1);
    try {
      SiteLink link = new SiteLink(cluster, keyDirectory, "site-002-c", lifetime);
      Object answer = link.querySession("expiring-link", token, "s");
      if (answer != null || Instant.now().isBefore(earliestExpiry)) {
        assertThat(answer).isInstanceOf(SessionStatus.class);
        return link;
      }
      link.close();
    } catch (IOException e) {
      if (Instant.now().isBefore(earliestExpiry)) {
        throw e;
      }
    }
    // The machine was too slow to use the certificate before it expired.
    return openExpiringLink(token, lifetime.multipliedBy(2));
  }

  /** Runs after the other tests, because the end of the old CA closes every link. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void authorityRotationWaitsForEveryNodeAndKeepsACutSiteWorking() throws IOException {
    Token token = fleet.issueToken("during-ca-rotation", "scanner", FIRST_SITE);
    String oldAuthority = Files.readString(cluster.getKeys().getCaCertificateFile());
    Path operatorKeys = fleet.copyKeyDirectory();
    String options = " --keys " + operatorKeys;
    cluster.cut(FIRST_SITE);

    assertThat(fleet.runForError("admin rotate-ca finish" + options))
        .contains("next step is start");
    fleet.runAdmin("admin rotate-ca start" + options);
    assertThat(fleet.runForError("admin rotate-ca switch" + options))
        .contains("site-001-a has not loaded");
    fleet.distributeKeys(operatorKeys);
    fleet.repeatUntilSuccess("admin rotate-ca switch");
    assertThat(fleet.runForError("admin rotate-ca finish"))
        .contains("site-001-a has no certificate");
    OxbowClient scanner = fleet.createClient(token, FIRST_SITE);
    WriteReply pending = scanner.sendWrite(NOOP, Duration.ZERO);
    fleet.renewCertificates("--lifetime 30d");
    fleet.repeatUntilSuccess("admin rotate-ca finish");
    waitUntil(
        "every node has dropped the old CA",
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node -> fleet.fetchKeys(node.name()).path("trusted_authorities").size() == 1));
    cluster.heal(FIRST_SITE);

    assertThat(waitForVerdict(scanner, pending).status()).isEqualTo(COMMITTED);
    assertThat(Files.readString(cluster.getKeys().getCaCertificateFile()))
        .doesNotContain(oldAuthority);
    // The first HTTP client trusts only the old CA.
    fleet = new SecureFleet(LocalCluster.attach(directory));
  }

  /** Runs last, because it ends the cluster's own admin token. */
  @Test
  @Order(Integer.MAX_VALUE)
  void tokenKeyRotationKeepsOldTokensValidUntilItFinishes() throws IOException {
    Token oldToken = fleet.issueToken("during-key-rotation", "scanner", FIRST_SITE);
    Path operatorKeys = fleet.copyKeyDirectory();
    cluster.cut(FIRST_SITE);

    fleet.runAdmin("admin rotate-token-key start --keys " + operatorKeys);
    assertThat(fleet.runForError("admin rotate-token-key switch --keys " + operatorKeys))
        .contains("site-001-a has not loaded");
    fleet.distributeKeys(operatorKeys);
    fleet.repeatUntilSuccess("admin rotate-token-key switch");
    Token newToken = fleet.issueToken("during-key-rotation", "scanner", FIRST_SITE);
    WriteReply pending = fleet.createClient(oldToken, FIRST_SITE).sendWrite(NOOP, Duration.ZERO);
    fleet.waitForAcceptance(newToken, FIRST_SITE);
    assertThat(fleet.runForError("admin rotate-token-key finish")).contains("needs the old key");
    Stream<String> events =
        fleet.fetchLines(
            oldToken,
            FIRST_SITE,
            "/v1/sessions/" + pending.session() + "/verdicts",
            "text/event-stream");
    fleet.runAdmin("admin rotate-token-key finish --force");
    fleet.waitForRefusal(oldToken, FIRST_SITE, "did not sign");
    cluster.heal(FIRST_SITE);

    assertThat(events.limit(30)).anyMatch(line -> line.contains("has been removed"));
    assertThat(waitForVerdict(fleet.createClient(newToken, FIRST_SITE), pending).status())
        .isEqualTo(COMMITTED);
  }

  private static List<String> listStates(String principal) {
    return fleet
        .runAdmin("admin list-credentials --principal " + principal)
        .findValuesAsText("state");
  }
}
