package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ApiJson;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.server.http.WriteParser.ParsedWrite;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.KeyCertificate;
import io.oxbow.server.security.KeyCertifier;
import io.oxbow.server.security.VerifiedToken;
import io.oxbow.service.ForkCheck;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Certifies a worker's signing key, and takes the writes that it signed from a later worker. The
 * reply to that worker has neither results nor the signer's session token. Owned by the main loop.
 */
final class SignedWriteEndpoints {
  /** A shift's token may expire while the device is offline. This covers a weekend. */
  private static final Duration EXPIRY_GRACE = Duration.ofDays(3);

  private static final int MAX_PUBLIC_KEY_LENGTH = 256;

  private final ApiContext api;

  /** Signs, verifies and parses. The limit on open requests bounds its queue. */
  private final Executor worker;

  /** A batch whose signature has been verified. {@code writes} ends before a malformed one. */
  private record SignedBatch(
      KeyCertificate certificate,
      SessionToken token,
      List<WriteSubmission> writes,
      boolean hasMalformedWrite) {}

  SignedWriteEndpoints(ApiContext api) {
    this.api = api;
    worker = api.threads().createWorkerPool("signatures", 1);
  }

  void certifyKey(Exchange exchange) {
    KeyCertifier certifier = createCertifier();
    if (exchange.getCaller().isAdmin()) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN, null, "an admin's writes are sent only with the admin's token");
    }
    VerifiedToken token = exchange.getIdentity().token();
    exchange.runOnWorker(
        worker,
        () -> {
          String publicKey = getText(readFields(exchange, "public_key"), "public_key");
          if (publicKey.length() > MAX_PUBLIC_KEY_LENGTH
              || KeyCertificate.parsePublicKey(publicKey) == null) {
            throw ProblemException.createInvalid(
                "public_key", "public_key must be a P-256 SubjectPublicKeyInfo in base64url");
          }
          return certifier.issueCertificate(
              new KeyCertificate(publicKey, token.credential(), token.keyId(), api.self().site()));
        },
        certificate ->
            exchange.sendJson(
                HttpResponseStatus.OK,
                json -> {
                  json.writeStartObject();
                  json.writeStringField("certificate", certificate);
                  json.writeStringField("site", api.self().site());
                  json.writeEndObject();
                }));
  }

  void deliverWrites(Exchange exchange) {
    KeyCertifier certifier = createCertifier();
    exchange.runOnWorker(
        worker, () -> verifyBatch(exchange, certifier), batch -> submitBatch(exchange, batch));
  }

  private KeyCertifier createCertifier() {
    Catalog catalog = api.service().getNewestCatalog();
    if (!api.self().isSiteNode() || !catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7)) {
      throw new ProblemException(
          ErrorCode.FAILED_PRECONDITION,
          null,
          "signed writes need a site node, in a fleet whose upgrade is finalized");
    }
    return new KeyCertifier(api.tls() == null ? null : api.tls().get(), catalog);
  }

  private static SignedBatch verifyBatch(Exchange exchange, KeyCertifier certifier) {
    Map<String, ?> fields = readFields(exchange, "certificate", "payload", "signature", "age_ms");
    KeyCertificate certificate = certifier.verifyCertificate(getText(fields, "certificate"));
    if (certificate == null) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN, "certificate", "no trusted node has issued the certificate");
    }
    byte[] payload = getText(fields, "payload").getBytes(UTF_8);
    if (!certificate.isSignature(payload, getText(fields, "signature"))) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN, "signature", "the certified key has not signed the payload");
    }
    Object age = fields.get("age_ms");
    if (!((age == null ? Long.valueOf(0) : age) instanceof Long ageMillis)
        || ageMillis < 0
        || ageMillis > SessionEndpoints.MAX_SEQUENCE) {
      throw QueryParameters.createRangeError("age_ms", 0, SessionEndpoints.MAX_SEQUENCE);
    }
    return RequestJson.readObject(
        payload, payload.length, json -> readPayload(json, exchange, certificate, ageMillis));
  }

  private static SignedBatch readPayload(
      JsonParser json, Exchange exchange, KeyCertificate certificate, long ageMillis)
      throws IOException {
    String tokens = "session_token".equals(json.nextFieldName()) ? json.nextTextValue() : null;
    if (tokens == null) {
      throw ProblemException.createInvalid("payload", "payload must start with session_token");
    }
    SessionToken token =
        WriteParser.decodeSessionTokens(tokens).stream()
            .reduce(SessionToken.EMPTY, SessionToken::merge);
    List<WriteSubmission> writes = new ArrayList<>();
    for (ParsedWrite parsed : WriteParser.readBatch(json, exchange)) {
      WriteSubmission write = parsed.submission();
      // A write without an id is a first attempt, and would run again at each delivery.
      if (write == null
          || write.request().procedure() == null
          || write.attempt() == WriteSubmission.Attempt.FIRST) {
        return new SignedBatch(certificate, token, writes, /* hasMalformedWrite= */ true);
      }
      writes.add(write.toSignedDelivery(ageMillis));
    }
    return new SignedBatch(certificate, token, writes, /* hasMalformedWrite= */ false);
  }

  private void submitBatch(Exchange exchange, SignedBatch batch) {
    Credential credential = batch.certificate().credential();
    Caller signer =
        new Caller(
            credential.principal(), credential.id(), credential.role(), credential.sites(), "");
    Catalog catalog = api.service().getNewestCatalog();
    SiteRecord origin = catalog.getSite(batch.certificate().site());
    if (origin == null
        || !origin.replicaSet().equals(api.service().getReplicaSet())
        || !signer.isValidAt(api.self().site())
        || signer.isAdmin()) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN,
          "certificate",
          "the certificate of site %s is not valid at site %s"
              .formatted(batch.certificate().site(), api.self().site()));
    }
    if (batch.writes().isEmpty()) {
      sendReply(exchange, batch, List.of());
      return;
    }
    SessionToken token =
        ForeignMarks.find(batch.token(), signer.principal()).removeFrom(batch.token());
    RequestContext context =
        new RequestContext(
                signer,
                ForkCheck.findFork(catalog.getRestores(), token) == null
                    ? token
                    : token.dropReadGuarantees())
            .withKnownNames(_ -> false)
            .withDenial(findDenial(catalog, batch.certificate(), signer));
    SessionToken ownToken = exchange.getContext().token();
    exchange.<List<WriteResult>>callService(
        responder ->
            api.service()
                .submitWrites(
                    context,
                    batch.writes(),
                    0,
                    Responders.create(
                        (results, _) -> responder.respond(results, ownToken), responder::refuse)),
        results -> sendReply(exchange, batch, results));
  }

  /** No node knows when a device signed a write, so these apply to all of them. */
  private @Nullable Refusal findDenial(Catalog catalog, KeyCertificate certificate, Caller signer) {
    Instant expiresAt = certificate.credential().expiresAt();
    String cause;
    if (catalog.isRevoked(signer)) {
      cause = "or its principal is revoked";
    } else if (api.service().getDeviceBlocks().isBlocked(signer)) {
      cause = "or its principal is blocked at site " + api.self().site();
    } else if (Instant.now().isAfter(expiresAt.plus(EXPIRY_GRACE))) {
      cause = "expired at " + expiresAt;
    } else if (!api.tokenVerifier().get().listKeyIds().contains(certificate.tokenKeyId())) {
      cause = "was signed by a key that has been removed";
    } else {
      return null;
    }
    return new Refusal(
        ErrorCode.UNAUTHORIZED,
        "a later worker delivered this write, and its token %s %s"
            .formatted(signer.credentialId(), cause));
  }

  private static void sendReply(Exchange exchange, SignedBatch batch, List<WriteResult> results) {
    List<WriteResult> all = new ArrayList<>(results);
    if (batch.hasMalformedWrite()) {
      all.add(new Refusal(ErrorCode.INVALID, "the write is not a call with an id"));
    }
    DeliveryReply reply = WriteResult.summarizeDelivery(all);
    exchange.sendJson(HttpResponseStatus.OK, json -> ApiJson.MAPPER.writeValue(json, reply));
  }

  private static Map<String, ?> readFields(Exchange exchange, String... names) {
    Map<String, ?> fields = Values.toJavaMap(RequestJson.readBody(exchange, Values::readJson));
    for (String name : fields.keySet()) {
      if (!List.of(names).contains(name)) {
        throw ProblemException.createInvalid(
            null, "unknown field " + ProblemException.quoteText(name));
      }
    }
    return fields;
  }

  private static String getText(Map<String, ?> fields, String name) {
    if (fields.get(name) instanceof String text) {
      return text;
    }
    throw ProblemException.createInvalid(name, name + " must be a string");
  }
}
