package io.oxbow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.engine.write.Role;
import io.oxbow.server.security.TokenIssuer;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the deliverer of signed writes can and cannot do, on a cluster with TLS. */
@Timeout(300)
class SignedWriteTest {
  private static final String SITE = "site-001";
  private static final String OTHER_SITE = "site-002";
  private static final String FIRST_NODE = SITE + "-a";
  private static final String SECOND_NODE = SITE + "-b";
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(60);

  private static LocalCluster cluster;

  private final String worker = "worker-" + UUID.randomUUID();
  private final KeyPair key = generateKey("secp256r1");

  private record Reply(int status, JsonNode body, String sessionToken) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = ClassArchive.startCluster(TestClusters.createOptions(directory, 2).setSecure(true));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void anotherNodeCommitsTheWriteOnceAndRevealsNothing() throws Exception {
    String token = cluster.issueToken(worker, SITE);
    Map<String, ?> batch = signBatch(certifyKey(FIRST_NODE, token), createPayload(5));
    String emptyToken = post(SECOND_NODE, "/v1/signing-keys", token, Map.of()).sessionToken();

    for (int attempt = 0; attempt < 2; attempt++) {
      Reply reply = deliver(SECOND_NODE, batch);
      assertThat(reply.body()).hasToString("{\"accepted_count\":1,\"durability\":\"replicated\"}");
      assertThat(reply.sessionToken()).isEqualTo(emptyToken);
    }

    assertThat(awaitVerdict(token).status()).isEqualTo(WriteReply.Status.COMMITTED);
    assertThat(readStock()).isEqualTo(5);
  }

  @Test
  void refusesWhatTheCertifiedKeyDidNotSign() throws Exception {
    String token = cluster.issueToken(worker, "*");
    String certificate = certifyKey(FIRST_NODE, token);
    Map<String, ?> batch = signBatch(certificate, createPayload(5));
    String[] parts = certificate.split("\\.", -1);
    String claims = new String(Base64.getUrlDecoder().decode(parts[1]), UTF_8);
    String renamed = encodeBytes(claims.replace(worker, "other").getBytes(UTF_8));
    KeyPair otherKey = generateKey("secp256r1");

    for (Map<String, ?> change :
        List.of(
            Map.of("payload", createPayload(50)),
            Map.of("payload", createPayload(5).replace("\"first\"", "\"skip\":[],\"first\"")),
            Map.of("signature", signPayload(otherKey, createPayload(5))),
            Map.of("signature", ""),
            Map.of("certificate", parts[0] + "." + renamed + "." + parts[2]),
            Map.of("certificate", token),
            Map.of("certificate", certifyKey(OTHER_SITE + "-a", token)))) {
      Map<String, Object> forged = new HashMap<>(batch);
      forged.putAll(change);
      assertThat(deliver(FIRST_NODE, forged).status()).as("%s", change).isEqualTo(403);
    }
    assertThat(post(FIRST_NODE, "/v1/writes/signed", certificate, batch).status()).isEqualTo(401);
    String reader = cluster.getKeys().issueToken("reader", Role.READER, List.of(SITE));
    assertThat(post(FIRST_NODE, "/v1/writes/signed", reader, batch).status()).isEqualTo(403);
    assertThat(deliver("hq-1", batch).body().path("code").asText())
        .isEqualTo("failed_precondition");
    // Each delivery of a write without an id would run it again.
    String anonymous =
        createPayload(5).replace("\"session\":\"s\",\"sequence\":1,\"first\":true,", "");
    assertThat(deliver(FIRST_NODE, signBatch(certificate, anonymous)).body().path("code").asText())
        .isEqualTo("invalid");

    assertThat(deliver(FIRST_NODE, batch).status()).isEqualTo(200);
    awaitVerdict(token);
    assertThat(readStock()).isEqualTo(5);
  }

  @Test
  void revocationOfTheSubmittingTokenRejectsAWriteThatTheNextTokenSigned() throws Exception {
    String token = cluster.issueToken(worker, SITE);
    String certificate = certifyKey(FIRST_NODE, token);
    assertThat(
            BearerCredential.readClaims(certificate).path(Protocol.FEATURE_VERSION_CLAIM).asInt())
        .isGreaterThanOrEqualTo(Protocol.SUBMITTER_FEATURE_VERSION);
    Map<String, ?> arguments =
        Map.of("credential_id", worker, "all_pending_writes", true, "force", true);
    cluster.createAdminClient().sendWrite(ProcedureCall.of("revoke", arguments), VERDICT_WAIT);
    String payload =
        createPayload(5).replace("\"first\"", "\"submitted_with\":\"" + worker + "\",\"first\"");

    assertThat(deliver(FIRST_NODE, signBatch(certificate, payload)).body().has("code")).isFalse();

    assertThat(awaitVerdict(token).reason().code()).isEqualTo("forbidden");
  }

  @Test
  void certifiesOnlyAP256KeyAndNoAdmin() throws Exception {
    String token = cluster.issueToken(worker, SITE);
    String otherCurve = encodeBytes(generateKey("secp384r1").getPublic().getEncoded());
    for (Object publicKey : List.of(otherCurve, "", "!", 7)) {
      assertThat(
              post(FIRST_NODE, "/v1/signing-keys", token, Map.of("public_key", publicKey)).status())
          .isEqualTo(400);
    }
    Map<String, ?> body = Map.of("public_key", encodeBytes(key.getPublic().getEncoded()));
    assertThat(post(FIRST_NODE, "/v1/signing-keys", cluster.getAdminToken(), body).status())
        .isEqualTo(403);
  }

  @Test
  void deliversAfterTheTokenHasExpired() throws Exception {
    TokenIssuer.IssuedToken issued =
        cluster
            .getKeys()
            .issueTokens(List.of(worker), Role.SCANNER, List.of(SITE), Duration.ofSeconds(10))
            .getFirst();
    Map<String, ?> batch =
        signBatch(certifyKey(FIRST_NODE, issued.bearerToken()), createPayload(5));
    Commands.waitUntil("the expiry", () -> Instant.now().isAfter(issued.credential().expiresAt()));

    deliver(FIRST_NODE, batch);

    assertThat(awaitVerdict(cluster.issueToken(worker, SITE)).status())
        .isEqualTo(WriteReply.Status.COMMITTED);
  }

  @Test
  void listsTheWriteOfABlockedWorker() throws Exception {
    Map<String, ?> batch =
        signBatch(certifyKey(FIRST_NODE, cluster.issueToken(worker, SITE)), createPayload(5));
    OxbowClient admin =
        new OxbowClient(cluster.createClientOptions(FIRST_NODE, cluster.getAdminToken()));
    admin.sendWrite(ProcedureCall.of("block_device", Map.of("principal", worker)), VERDICT_WAIT);

    assertThat(deliver(FIRST_NODE, batch).body().path("accepted_count").asInt()).isEqualTo(1);

    Commands.waitUntil(
        "the exception",
        () ->
            admin.getExceptions(0).exceptions().stream()
                .anyMatch(
                    entry ->
                        worker.equals(entry.principal()) && "unauthorized".equals(entry.code())));
    assertThat(readStock()).isZero();
  }

  private WriteReply awaitVerdict(String token) {
    return new OxbowClient(cluster.createClientOptions(SITE, token))
        .getWrite("s", 1, VERDICT_WAIT)
        .orElseThrow();
  }

  private long readStock() {
    return cluster
        .createAdminClient()
        .getRecord(SITE, "stock/" + worker, View.LATEST)
        .map(record -> record.value().path("available").asLong())
        .orElse(0L);
  }

  private String createPayload(int quantity) {
    return """
    {"session_token":"","writes":[{"session":"s","sequence":1,"first":true,\
    "procedure":"receive_stock","args":{"partition":"%s","sku":"%s","quantity":%d}}]}\
    """
        .formatted(SITE, worker, quantity);
  }

  private String certifyKey(String node, String token) throws Exception {
    Map<String, ?> body = Map.of("public_key", encodeBytes(key.getPublic().getEncoded()));
    Reply reply = post(node, "/v1/signing-keys", token, body);
    assertThat(reply.status()).as("%s", reply).isEqualTo(200);
    return reply.body().path("certificate").asText();
  }

  private Map<String, ?> signBatch(String certificate, String payload) throws Exception {
    return Map.of(
        "certificate", certificate, "payload", payload, "signature", signPayload(key, payload));
  }

  private static Reply deliver(String node, Map<String, ?> batch) throws Exception {
    return post(node, "/v1/writes/signed", cluster.issueToken("next-worker", "*"), batch);
  }

  private static Reply post(String node, String path, String token, Map<String, ?> body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getNodes(node).getFirst().url().resolve(path))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body)))
            .build();
    HttpResponse<String> response =
        cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    return new Reply(
        response.statusCode(),
        ApiJson.MAPPER.readTree(response.body()),
        response.headers().firstValue(Protocol.SESSION_TOKEN_HEADER).orElseThrow());
  }

  private static String signPayload(KeyPair pair, String payload) throws Exception {
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(pair.getPrivate());
    signer.update(payload.getBytes(UTF_8));
    return encodeBytes(signer.sign());
  }

  private static KeyPair generateKey(String curve) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec(curve));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
