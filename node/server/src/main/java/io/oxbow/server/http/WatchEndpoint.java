package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import java.io.IOException;

/** {@code GET /v1/watch}: an event stream, or with {@code wait_ms} one page of it. */
final class WatchEndpoint {
  private final ApiContext api;
  private final Authenticator authenticator;
  private final PageEncoder encoder;

  WatchEndpoint(ApiContext api, Authenticator authenticator, PageEncoder encoder) {
    this.encoder = encoder;
    this.api = api;
    this.authenticator = authenticator;
  }

  void watchRecords(Exchange exchange) {
    WatchRequest request = parseRequest(exchange);
    exchange.getForkGuard().requireReadGuarantees(ForkGuard.Requirement.BEFORE_AND_AFTER_SERVING);
    if (exchange.getQuery().getText("wait_ms") == null) {
      // The first page does not wait, so that a refusal is an ordinary HTTP error.
      streamPage(exchange, new EventStream(api, authenticator, exchange, () -> {}), request);
    } else {
      exchange.<WatchPage>callService(
          responder -> requestPage(exchange.getContext(), request, responder),
          page ->
              encoder.sendPage(
                  exchange, PageEncoder.countBytes(page.records()), json -> writePage(json, page)));
    }
  }

  private static WatchRequest parseRequest(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    String partition = RecordEndpoints.checkPartition(exchange, exchange.getPathParameter(0));
    if (query.getView() == ReadView.LATEST) {
      throw ProblemException.createInvalid("view", "view must be tentative or committed");
    }
    String cursor = EventStream.getResumeText(exchange);
    try {
      return new WatchRequest(
          RecordKey.of(partition, RecordEndpoints.parsePrefix(query)),
          query.getView(),
          cursor == null ? null : WatchCursor.decode(cursor),
          query.getWaitMillis());
    } catch (MalformedDataException e) {
      throw ProblemException.createInvalid(
          "after", "after is not the cursor of a watch: " + e.getMessage());
    }
  }

  private void streamPage(Exchange exchange, EventStream stream, WatchRequest request) {
    exchange.<WatchPage>callService(
        responder -> requestPage(exchange.getContext(), request, responder),
        page -> {
          WatchRequest next =
              new WatchRequest(
                  request.prefix(),
                  request.view(),
                  page.cursor(),
                  EventStream.HEARTBEAT_INTERVAL_MILLIS);
          String token = exchange.getToken().encodeToken();
          encoder.encodePage(
              exchange,
              PageEncoder.countBytes(page.records()),
              json -> writeEvents(json, page, token),
              events -> stream.sendPage(events, () -> streamPage(exchange, stream, next)));
        },
        stream::sendError);
  }

  /**
   * A committed watch does not wait for the token's tentative writes, which would stop it while its
   * site is cut off.
   */
  private void requestPage(
      RequestContext context, WatchRequest request, Responder<WatchPage> responder) {
    if (request.view() == ReadView.TENTATIVE) {
      api.service().watchRecords(context, request, responder);
      return;
    }
    api.service()
        .watchRecords(
            new RequestContext(context.caller(), SessionToken.fromCsn(context.token().csn())),
            request,
            Responders.create(
                (page, token) -> responder.respond(page, context.token().advanceCsn(token.csn())),
                responder::refuse));
  }

  /** One generator writes all events, because creating one costs more than a small record. */
  private static void writeEvents(JsonGenerator json, WatchPage page, String token)
      throws IOException {
    json.setRootValueSeparator(null);
    if (page.isReset()) {
      // The empty id keeps a client that has emptied its copy from resuming at the old cursor.
      json.writeRaw("id:\nevent: reset\ndata: {}\n\n");
    }
    for (RecordResult record : page.records()) {
      if (record.value() == null) {
        json.writeRaw("event: delete\ndata: ");
        writeDeletion(json, record);
      } else {
        json.writeRaw("event: record\ndata: ");
        ResponseJson.writeRecord(json, record);
      }
      json.writeRaw("\n\n");
    }
    json.writeRaw("id: " + page.cursor().encode() + "\nevent: token\ndata: " + token + "\n\n");
    if (page.cursor().isCurrent()) {
      json.writeRaw("event: current\ndata: {\"csn\":" + page.csn() + "}\n\n");
    }
  }

  private static void writeDeletion(JsonGenerator json, RecordResult record) throws IOException {
    json.writeStartObject();
    json.writeStringField("key", record.key().getKey());
    json.writeEndObject();
  }

  private static void writePage(JsonGenerator json, WatchPage page) throws IOException {
    json.writeStartObject();
    json.writeBooleanField("reset", page.isReset());
    json.writeArrayFieldStart("records");
    for (RecordResult record : page.records()) {
      if (record.value() != null) {
        ResponseJson.writeRecord(json, record);
      }
    }
    json.writeEndArray();
    json.writeArrayFieldStart("deleted");
    for (RecordResult record : page.records()) {
      if (record.value() == null) {
        json.writeString(record.key().getKey());
      }
    }
    json.writeEndArray();
    json.writeBooleanField("current", page.cursor().isCurrent());
    json.writeStringField("next", page.cursor().encode());
    json.writeNumberField("csn", page.csn());
    json.writeEndObject();
  }
}
