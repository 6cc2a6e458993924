package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.service.NodeService;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.WriteStatus;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The requests that look up a session's writes and verdicts. */
final class SessionEndpoints {
  /** The largest integer that a JavaScript client represents exactly. */
  static final long MAX_SEQUENCE = (1L << 53) - 1;

  private static final Pattern CONTENT_HASH = Pattern.compile("[0-9a-f]{16}");

  private final ApiContext api;
  private final NodeService service;
  private final Authenticator authenticator;
  private final PageEncoder encoder;

  SessionEndpoints(ApiContext api, Authenticator authenticator, PageEncoder encoder) {
    this.encoder = encoder;
    this.api = api;
    this.service = api.service();
    this.authenticator = authenticator;
  }

  static String checkSessionName(String session) {
    if (!SessionKey.isValidSession(session)) {
      throw ProblemException.createInvalid(
          "session", "session must be " + SessionKey.SESSION_DESCRIPTION);
    }
    return session;
  }

  void getWrite(Exchange exchange) {
    String session = checkSessionName(exchange.getPathParameter(0));
    long sequence =
        QueryParameters.parseLong(exchange.getPathParameter(1), "sequence", 1, MAX_SEQUENCE);
    long waitMillis = exchange.getQuery().getWaitMillis();
    Long contentHash = parseContentHash(exchange.getQuery().getText("content_hash"));
    exchange.<WriteStatus>callService(
        responder ->
            service.getWrite(
                exchange.getContext().withContentHash(contentHash),
                session,
                sequence,
                waitMillis,
                responder),
        status ->
            exchange.sendJson(
                HttpResponseStatus.OK,
                json ->
                    ResponseJson.writeWriteStatus(json, service::isUnprotected, status, false)));
  }

  private static @Nullable Long parseContentHash(@Nullable String text) {
    if (text != null && !CONTENT_HASH.matcher(text).matches()) {
      throw ProblemException.createInvalid(
          "content_hash", "content_hash must be the 16 hexadecimal digits of an acknowledgement");
    }
    return text == null ? null : HexFormat.fromHexDigitsToLong(text);
  }

  void getSession(Exchange exchange) {
    String session = checkSessionName(exchange.getPathParameter(0));
    exchange.<SessionStatus>callService(
        responder -> service.getSession(exchange.getContext(), session, responder),
        status ->
            encoder.sendPage(
                exchange,
                PageEncoder.estimateBytes(status.pending()),
                json -> {
                  json.writeStartObject();
                  json.writeStringField("session", session);
                  json.writeNumberField("next_sequence", status.nextSequence());
                  json.writeNumberField("verdict_sequence", status.verdictSequence());
                  json.writeNumberField("pending_count", status.pendingCount());
                  ResponseJson.writeWriteStatuses(json, _ -> false, "pending", status.pending());
                  json.writeEndObject();
                }));
  }

  void listVerdicts(Exchange exchange) {
    String session = checkSessionName(exchange.getPathParameter(0));
    long after = exchange.getQuery().getAfter();
    if (EventStream.isRequested(exchange)) {
      long resumeAfter = EventStream.getResumeId(exchange, MAX_SEQUENCE);
      new VerdictStream(api, authenticator, encoder, exchange, session, resumeAfter).start();
      return;
    }
    int limit = exchange.getQuery().getLimit();
    long waitMillis = exchange.getQuery().getWaitMillis();
    exchange.<List<WriteStatus>>callService(
        responder ->
            service.listVerdicts(
                exchange.getContext(), session, after, limit, waitMillis, responder),
        verdicts -> {
          LongPredicate isUnprotected = ResponseJson.readUnprotectedCsns(service, verdicts);
          encoder.sendPage(
              exchange,
              PageEncoder.estimateBytes(verdicts),
              json -> {
                json.writeStartObject();
                ResponseJson.writeWriteStatuses(json, isUnprotected, "verdicts", verdicts);
                json.writeNumberField(
                    "next", verdicts.isEmpty() ? after : verdicts.getLast().sequence());
                json.writeEndObject();
              });
        });
  }
}
