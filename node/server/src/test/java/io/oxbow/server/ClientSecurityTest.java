package io.oxbow.server;

import static io.oxbow.api.Protocol.SESSION_TOKEN_HEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.SessionReply;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.TokenIssuer;
import io.oxbow.service.MarkStamp;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import io.oxbow.service.WriteStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;

/** No commit node runs in the site node's tests, so each refusal is a disconnected site's. */
final class ClientSecurityTest extends FleetTestBase {
  private static final Duration DAY = Duration.ofDays(1);

  @Test
  void refusesMissingMalformedAndForeignTokens() throws Exception {
    FakeService service = startSiteNode();
    JWTClaimsSet claims = SignedJWT.parse(scanner.bearerToken()).getJWTClaimsSet();
    SignedJWT keyedWithPublicKey = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    keyedWithPublicKey.sign(
        new MACSigner(Files.readAllBytes(fleet.directory.resolve("tokens.jwks"))));
    TokenIssuer otherFleet = TokenIssuer.generate();

    assertUnauthorized(null, "no 'Authorization");
    for (String token :
        List.of(
            "garbage",
            "a.b.c",
            "bnVsbA.bnVsbA.bnVsbA",
            "W10.W10.W10",
            "eyJhIjog" + "W1tb".repeat(4000) + ".W10.W10",
            new PlainJWT(claims).serialize(),
            keyedWithPublicKey.serialize(),
            otherFleet.issueToken("ana", Role.ADMIN, Credential.ALL_SITES, DAY).bearerToken())) {
      assertUnauthorized(token, "did not sign");
    }
    assertThat(service.submissions).isEmpty();
  }

  @Test
  void refusesExpiredAndWrongSiteTokens() throws Exception {
    startSiteNode();
    List<String> otherSites = List.of("site-002", "hq");

    for (int use = 0; use < 2; use++) {
      assertUnauthorized(issueToken(Credential.ALL_SITES, DAY.negated()), "expired");
      assertUnauthorized(issueToken(otherSites, DAY), "not valid at site site-001");
    }
    String twoSites = issueToken(List.of("site-002", TestFleet.SITE), DAY);
    assertThat(scanner.withToken(twoSites).post("/v1/writes", NOOP).getStatus()).isEqualTo(201);
  }

  @Test
  void refusesACachedTokenOnceItIsRevoked() throws Exception {
    FakeService service = startSiteNode();
    TokenIssuer.IssuedToken lost = fleet.issueToken("ana", Role.SCANNER);
    assertThat(scanner.withToken(lost.bearerToken()).get("/v1/status").getStatus()).isEqualTo(200);

    service.addRevocation("credential", lost.credential().id());
    assertUnauthorized(lost.bearerToken(), "revoked");
    assertThat(scanner.get("/v1/status").getStatus()).isEqualTo(200);

    service.addRevocation("principal", "ana");
    assertUnauthorized(scanner.bearerToken(), "revoked");
  }

  @Test
  void refusesALongPollWhoseTokenWasRevokedWhileItWaited() throws Exception {
    FakeService service = startSiteNode();
    FutureTask<TestClient.Reply> poll =
        new FutureTask<>(() -> scanner.get("/v1/sessions/s/verdicts?wait_ms=60000"));
    Thread.startVirtualThread(poll);
    TestFleet.waitUntil(() -> service.hasVerdictRequest);

    service.addRevocation("principal", "ana");
    service.addVerdict(new WriteStatus("s", 1, 9, Outcome.APPLIED, null, 0, false));

    assertThat(poll.get().getStatus()).isEqualTo(401);
  }

  @Test
  void refusesACachedTokenOnceItsKeyIsReplaced() throws Exception {
    startSiteNode();
    assertThat(scanner.get("/v1/status").getStatus()).isEqualTo(200);

    TokenIssuer.generate().writePublicKey(fleet.directory.resolve("tokens.jwks"));

    TestFleet.waitUntil(() -> scanner.get("/v1/status").getStatus() == 401);
  }

  @Test
  void scopesSessionsToTheirPrincipal() throws Exception {
    startSiteNode();
    scanner.post("/v1/writes", "{\"session\": \"s\", \"sequence\": 1, \"procedure\": \"noop\"}");

    TestClient.Reply own = scanner.get("/v1/sessions/s");
    TestClient.Reply other = createClient("bo", Role.SCANNER).get("/v1/sessions/s");

    assertThat(own.parseBody(SessionReply.class).nextSequence()).isEqualTo(2);
    assertThat(other.parseBody(SessionReply.class).nextSequence()).isEqualTo(1);
  }

  @Test
  void dropsTheReadGuaranteesOfATokenThatManyPrincipalsHaveMadeTooLong() throws Exception {
    startSiteNode();
    SessionToken token = SessionToken.EMPTY;
    for (int index = 0; token.encode().length() <= SessionToken.MAX_REQUEST_TEXT_LENGTH; index++) {
      token = token.withMark(new Mark(SessionKey.of("worker-" + index, "scanner-17"), 1, 0));
    }
    scanner
        .get("/v1/status", SESSION_TOKEN_HEADER, token.encode())
        .assertProblem(ErrorCode.INVALID);

    TestClient.Reply reply =
        scanner.get("/v1/status?drop_read_guarantees=true", SESSION_TOKEN_HEADER, token.encode());

    assertThat(reply.getStatus()).isEqualTo(200);
    assertThat(reply.getToken().marks()).hasSize(SessionToken.MAX_MARKS);
  }

  @Test
  void mergesTheTokensOfAThousandPendingSessionsIntoOneThatCoversThem() throws Exception {
    FakeService service = startSiteNode();
    String merged = SessionToken.EMPTY.encode();
    for (int partIndex = 0; partIndex < 25; partIndex++) {
      StringJoiner header = new StringJoiner(",").add(merged);
      for (int index = 40 * partIndex + 1; index <= 40 * (partIndex + 1); index++) {
        Mark pending =
            new Mark(SessionKey.of("ana", "scanner-" + index + ".q3ZkXw8aq3ZkXw8a"), 1, 0)
                .withStamp(new MarkStamp(index == 1 ? 9 : 5, index, /* isDeferred= */ index == 2));
        header.add(SessionToken.EMPTY.withMark(pending).encode());
      }
      TestClient.Reply reply = scanner.get("/v1/status", SESSION_TOKEN_HEADER, header.toString());
      assertThat(reply.getStatus()).isEqualTo(200);
      merged = reply.getToken().encode();
      assertThat(merged.length()).isLessThan(8 << 10);
    }

    scanner.get("/v1/records/p/k", SESSION_TOKEN_HEADER, merged);

    SessionToken served = service.lastContext.token();
    for (int index = 3; index <= 1000; index++) {
      SessionKey key = SessionKey.of("ana", "scanner-" + index + ".q3ZkXw8aq3ZkXw8a");
      VersionVector stamp = VersionVector.EMPTY.advance(5, index);
      assertThat(served.findMark(key) != null || served.readVector().dominates(stamp))
          .as("the token covers %s", key)
          .isTrue();
    }
    assertThat(served.readVector().dominates(VersionVector.EMPTY.advance(9, 1))).isTrue();
    assertThat(served.commitVector()).isEqualTo(VersionVector.EMPTY.advance(5, 2));
  }

  @Test
  void neverEvaluatesAMarkOfAnotherPrincipal() throws Exception {
    FakeService service = startSiteNode();
    Mark own = new Mark(SessionKey.of("ana", "s"), 2, 1);
    Mark forged = new Mark(SessionKey.of("bo", "s"), 1000, 0);
    String token = SessionToken.EMPTY.withMark(forged).withMark(own).encode();

    TestClient.Reply write = scanner.post("/v1/writes", NOOP, SESSION_TOKEN_HEADER, token);

    assertThat(write.getStatus()).isEqualTo(201);
    assertThat(service.lastContext.token().marks()).containsExactly(own);
    assertThat(write.getToken().marks()).containsExactly(forged, own);

    String following =
        "{\"procedure\": \"noop\", \"writes_follow_reads\": true, \"read_token\": \"%s\"}"
            .formatted(token);
    assertThat(scanner.post("/v1/writes", following).getStatus()).isEqualTo(201);
    assertThat(service.submissions.getLast().readTokens()).isNull();

    TestClient.Reply read = scanner.get("/v1/records/p/k", SESSION_TOKEN_HEADER, token);
    assertThat(read.getStatus()).isEqualTo(200);
    assertThat(service.lastContext.token().marks()).containsExactly(own);
  }

  @Test
  void readsAtTheStampOfAnotherPrincipalsTentativeWrite() throws Exception {
    FakeService service = startSiteNode();
    Mark executed = new Mark(SessionKey.of("bo", "s"), 3, 0);
    Mark deferred = new Mark(SessionKey.of("bo", "t"), 1, 0);
    String token =
        SessionToken.EMPTY
            .withMark(executed.withStamp(new MarkStamp(-5, 40, /* isDeferred= */ false)))
            .withMark(deferred.withStamp(new MarkStamp(6, 41, /* isDeferred= */ true)))
            .encode();

    TestClient.Reply read = scanner.get("/v1/records/p/k", SESSION_TOKEN_HEADER, token);

    SessionToken served = service.lastContext.token();
    assertThat(served.marks()).isEmpty();
    assertThat(served.readVector()).isEqualTo(VersionVector.EMPTY.advance(-5, 40));
    assertThat(served.commitVector()).isEqualTo(VersionVector.EMPTY.advance(6, 41));
    assertThat(read.getToken().marks())
        .containsExactly(
            executed.withStamp(MarkStamp.COVERED), deferred.withStamp(MarkStamp.COVERED));
    assertThat(read.getToken().readVector()).isEqualTo(served.readVector());
  }

  /** The owner's verdict ends a stamp, but not a vector. */
  @Test
  void keepsAnotherPrincipalsStampsOutOfTheVectorsUnlessItServesARead() throws Exception {
    startSiteNode();
    SessionToken token =
        SessionToken.EMPTY
            .withMark(
                new Mark(SessionKey.of("bo", "s"), 3, 0).withStamp(new MarkStamp(5, 40, false)))
            .withMark(
                new Mark(SessionKey.of("bo", "t"), 1, 0).withStamp(new MarkStamp(6, 41, true)))
            .addReadVector(VersionVector.EMPTY.advance(5, 30), 7);

    for (String path : List.of("/v1/status", "/v1/sessions/own", "/v1/records/p/k?view=unknown")) {
      assertThat(scanner.get(path, SESSION_TOKEN_HEADER, token.encode()).getToken())
          .as(path)
          .isEqualTo(token);
    }
  }

  /**
   * The owner's verdict would end the stamp, and with it the guarantee for what the list showed.
   */
  @Test
  void keepsAnotherPrincipalsStampInTheVectorOfAListOfExceptions() throws Exception {
    startSiteNode();
    Mark mark = new Mark(SessionKey.of("bo", "s"), 3, 0).withStamp(new MarkStamp(5, 40, false));
    String token = SessionToken.EMPTY.withMark(mark).encode();
    TestClient supervisor = createClient("sam", Role.SUPERVISOR);

    for (String path : List.of("/v1/exceptions", "/v1/exceptions/groups")) {
      assertThat(supervisor.get(path, SESSION_TOKEN_HEADER, token).getToken().readVector())
          .as(path)
          .isEqualTo(VersionVector.EMPTY.advance(5, 40));
    }
  }

  @Test
  void readsAtTheCsnOfAnotherPrincipalsCommittedWrite() throws Exception {
    FakeService service = startSiteNode();
    Mark committed = new Mark(SessionKey.of("bo", "s"), 3, 3);
    String token = SessionToken.fromCsn(7).withMark(committed).encode();

    TestClient.Reply read = scanner.get("/v1/records/p/k", SESSION_TOKEN_HEADER, token);

    assertThat(read.getStatus()).isEqualTo(200);
    assertThat(service.lastContext.token()).isEqualTo(SessionToken.fromCsn(7));
    assertThat(read.getToken().marks()).containsExactly(committed);
  }

  @Test
  void restrictsInternalPartitionsAndAdminCommands() throws Exception {
    startSiteNode();
    fleet.startNode(TestFleet.COMMIT_NODE, null);
    TestClient admin =
        scanner.withToken(
            fleet.issuer.issueToken("root", Role.ADMIN, Credential.ALL_SITES, DAY).bearerToken());

    scanner.get("/v1/records/_system/site/x").assertProblem(ErrorCode.FORBIDDEN);
    scanner.get("/v1/records/%5Fsystem").assertProblem(ErrorCode.FORBIDDEN);
    admin.get("/v1/changes?partition=_set.site-001").assertProblem(ErrorCode.FORBIDDEN);
    assertThat(admin.get("/v1/records/_system/site/x").getStatus()).isEqualTo(200);
    scanner.post("/v1/admin/backup", "{}").assertProblem(ErrorCode.FORBIDDEN);
    admin.post("/v1/admin/backup", "{}").assertProblem(ErrorCode.FAILED_PRECONDITION);
    new TestClient(fleet.topology.getNode(TestFleet.COMMIT_NODE), admin.bearerToken())
        .post("/v1/admin/backup", "{\"directory\": \"d\"}")
        .assertJson(200, "{\"backup\": {\"directory\": \"d\"}}");
  }

  @Test
  void servesTlsOnlyAndPicksUpARenewedCertificate() throws Exception {
    FleetAuthority.IssuedCertificate first = fleet.issueCertificate(TestFleet.SITE_NODE);
    fleet.startNode(TestFleet.SITE_NODE, first.files());
    Path authority = first.files().caCertificate();
    Path foreignAuthority = fleet.openAuthority("foreign").getCertificateFile();

    assertThat(readServerCredentialId(authority)).isEqualTo(first.credentialId());
    assertThatThrownBy(() -> scanner.get("/v1/status")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> readServerCredentialId(foreignAuthority))
        .isInstanceOf(SSLHandshakeException.class);

    String renewedId = fleet.issueCertificate(TestFleet.SITE_NODE).credentialId();
    TestFleet.waitUntil(() -> readServerCredentialId(authority).equals(renewedId));
  }

  @Test
  void keepsSecretsPrivate() throws Exception {
    Path signingKey = fleet.directory.resolve("tokens.key");
    fleet.issuer.writePrivateKey(signingKey);
    Path identity = fleet.issueCertificate(TestFleet.SITE_NODE).files().identity();
    TokenIssuer.IssuedToken token =
        TokenIssuer.read(signingKey).issueToken("ana", Role.SCANNER, Credential.ALL_SITES, DAY);

    for (Path secret : List.of(signingKey, identity, fleet.directory.resolve("ca/ca.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    assertThat(token.toString()).doesNotContain(token.bearerToken());
    assertThat(Files.readString(fleet.directory.resolve("tokens.jwks"))).doesNotContain("\"d\"");
  }

  private String issueToken(List<String> sites, Duration lifetime) {
    return fleet.issuer.issueToken("ana", Role.SCANNER, sites, lifetime).bearerToken();
  }

  private void assertUnauthorized(String token, String expectedDetail) throws Exception {
    TestClient.Reply reply = scanner.withToken(token).post("/v1/writes", NOOP);
    assertThat(reply.assertProblem(ErrorCode.UNAUTHORIZED).detail()).contains(expectedDetail);
    assertThat(reply.getHeader("WWW-Authenticate")).isEqualTo("Bearer");
  }

  private String readServerCredentialId(Path trustedCertificate) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream input = Files.newInputStream(trustedCertificate)) {
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    try (HttpClient http = HttpClient.newBuilder().sslContext(context).build()) {
      TestClient.Reply reply =
          new TestClient(http, scanner.node(), true, scanner.bearerToken()).get("/v1/status");
      assertThat(reply.getStatus()).isEqualTo(200);
      assertThat(new TestClient(http, scanner.node(), true, null).get("/metrics").getStatus())
          .as("metrics from loopback without a token")
          .isEqualTo(401);
      X509Certificate certificate =
          (X509Certificate) reply.response().sslSession().orElseThrow().getPeerCertificates()[0];
      return certificate.getSerialNumber().toString(16);
    }
  }
}
