package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.api.Protocol;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogEntry;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.RecordHistory;
import io.oxbow.service.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * {@code GET /v1/log} and {@code GET /v1/history}. The node encodes its pages on the thread that
 * reads them, off the main loop.
 */
final class LogEndpoint {
  private static final int EXPECTED_BYTES_PER_WRITE = 448;

  private static final int DEFAULT_HISTORY_PAGE_SIZE = 100;

  private final ApiContext api;
  private final Authenticator authenticator;
  private final PageEncoder encoder;

  LogEndpoint(ApiContext api, Authenticator authenticator, PageEncoder encoder) {
    this.encoder = encoder;
    this.api = api;
    this.authenticator = authenticator;
  }

  void readLog(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    Role role = exchange.getCaller().role();
    LogFilter filter = parseFilter(exchange);
    if (EventStream.isRequested(exchange)) {
      if (query.getText("through") != null) {
        throw ProblemException.createInvalid("through", "an event stream has no last CSN");
      }
      // The first page does not wait, so that a refusal is an ordinary HTTP error.
      streamPage(
          exchange,
          new EventStream(api, authenticator, exchange, () -> {}),
          new LogRequest(
              EventStream.getResumeId(exchange, Long.MAX_VALUE - 1), query.getLimit(), 0, filter));
      return;
    }
    long throughCsn = query.getLong("through", Long.MAX_VALUE, query.getAfter(), Long.MAX_VALUE);
    LogRequest request =
        new LogRequest(
            query.getAfter(), throughCsn, query.getLimit(), query.getWaitMillis(), filter);
    exchange.getForkGuard().requireCursor(request.afterCsn());
    exchange.<ByteBuf>callService(
        responder ->
            api.service()
                .readLog(exchange.getContext(), request, page -> encodePage(page, role), responder),
        body ->
            exchange.sendResponse(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, body));
  }

  void readHistory(Exchange exchange) {
    // Without args=record, a site node answers failed_precondition to any reader, as in 0.6.0.
    Refusal refusal = RecordHistory.checkCaller(exchange.getCaller());
    if (refusal != null
        && (exchange.getCaller().role() == Role.SCANNER
            || "record".equals(exchange.getQuery().getText("args")))) {
      exchange.sendProblem(refusal);
      return;
    }
    RecordKey key = RecordEndpoints.parseRecordKey(exchange);
    if (key.isInternal()) {
      throw ProblemException.createInvalid(
          "partition", "the records of an internal partition have no history");
    }
    QueryParameters query = exchange.getQuery();
    HistoryRequest request =
        new HistoryRequest(
            key,
            query.getLong("before", Long.MAX_VALUE, 1, Long.MAX_VALUE),
            (int) query.getLong("limit", DEFAULT_HISTORY_PAGE_SIZE, 1, Protocol.MAX_PAGE_SIZE));
    switch (Objects.requireNonNullElse(query.getText("args"), "all")) {
      case "all" -> sendHistory(exchange, request);
      case "record" -> sendRecordHistory(exchange, request);
      default -> throw ProblemException.createInvalid("args", "args must be all or record");
    }
  }

  private void sendRecordHistory(Exchange exchange, HistoryRequest request) {
    exchange.<RecordHistory>callService(
        responder -> api.service().readRecordHistory(exchange.getContext(), request, responder),
        history ->
            encoder.sendPage(
                exchange,
                history.writes().stream()
                    .mapToLong(entry -> EXPECTED_BYTES_PER_WRITE + entry.estimateBytes())
                    .sum(),
                json ->
                    writeHistory(
                        json, history.writes(), history.hasMore(), history.logStartCsn())));
  }

  private void sendHistory(Exchange exchange, HistoryRequest request) {
    Role role = exchange.getCaller().role();
    exchange.<ByteBuf>callService(
        responder ->
            api.service()
                .readHistory(
                    exchange.getContext(), request, page -> encodeHistory(page, role), responder),
        body ->
            exchange.sendResponse(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, body));
  }

  private static LogFilter parseFilter(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    Caller caller = exchange.getCaller();
    String principal = query.getText("principal");
    if (caller.role() == Role.SCANNER && !caller.principal().equals(principal)) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN,
          "principal",
          "the scanner role may read only its own writes, with principal=" + caller.principal());
    }
    String partition = query.getText("partition");
    if (Catalog.SYSTEM_PARTITION.equals(partition)) {
      throw ProblemException.createInvalid(
          "partition", "the log cannot be filtered by an internal partition");
    }
    return new LogFilter(
        partition == null ? null : RecordEndpoints.checkPartition(exchange, partition),
        query.getText("site"),
        principal);
  }

  private void streamPage(Exchange exchange, EventStream stream, LogRequest request) {
    record Events(ByteBuf bytes, long toCsn) {}
    Role role = exchange.getCaller().role();
    exchange.getForkGuard().requireCursor(request.afterCsn());
    exchange.<Events>callService(
        responder ->
            api.service()
                .readLog(
                    exchange.getContext(),
                    request,
                    page -> new Events(encodeEvents(page, role), page.toCsn()),
                    responder),
        events -> {
          LogRequest next =
              new LogRequest(
                  events.toCsn(),
                  request.limit(),
                  EventStream.HEARTBEAT_INTERVAL_MILLIS,
                  request.filter());
          stream.sendPage(events.bytes(), () -> streamPage(exchange, stream, next));
        },
        stream::sendError);
  }

  private static ByteBuf encodePage(LogPage page, Role role) {
    ByteBuf body = createBuffer(page.writes());
    Exchange.appendJson(
        body,
        json -> {
          json.writeStartObject();
          writeEntries(json, createEntries(page.writes(), role));
          json.writeNumberField("from_csn", page.fromCsn());
          json.writeNumberField("next", page.toCsn());
          json.writeNumberField("csn", page.nodeCsn());
          json.writeEndObject();
        });
    return body;
  }

  private static ByteBuf encodeHistory(HistoryPage page, Role role) {
    ByteBuf body = createBuffer(page.writes());
    Exchange.appendJson(
        body,
        json ->
            writeHistory(
                json, createEntries(page.writes(), role), page.hasMore(), page.logStartCsn()));
    return body;
  }

  private static List<LogEntry> createEntries(List<LoggedWrite> writes, Role role) {
    return writes.stream().map(logged -> LogEntry.create(logged, role)).toList();
  }

  private static void writeHistory(
      JsonGenerator json, List<LogEntry> entries, boolean hasMore, long logStartCsn)
      throws IOException {
    json.writeStartObject();
    writeEntries(json, entries);
    if (hasMore) {
      json.writeNumberField("next", entries.getLast().csn());
    }
    json.writeNumberField("log_start_csn", logStartCsn);
    json.writeEndObject();
  }

  private static void writeEntries(JsonGenerator json, List<LogEntry> entries) throws IOException {
    json.writeArrayFieldStart("writes");
    for (LogEntry entry : entries) {
      writeEntry(json, entry);
    }
    json.writeEndArray();
  }

  /**
   * The last id, which has no event, moves a client's cursor past the writes that did not match.
   */
  private static ByteBuf encodeEvents(LogPage page, Role role) {
    ByteBuf events = createBuffer(page.writes());
    for (LoggedWrite logged : page.writes()) {
      events.writeCharSequence("id: " + logged.verdict().csn() + "\n", US_ASCII);
      EventStream.appendEvent(
          events, "write", json -> writeEntry(json, LogEntry.create(logged, role)));
    }
    events.writeCharSequence("id: " + page.toCsn() + "\n\n", US_ASCII);
    return events;
  }

  /** Unpooled, because a page is dropped without a release if its request is refused. */
  private static ByteBuf createBuffer(List<LoggedWrite> writes) {
    return Unpooled.buffer((writes.size() + 1) * EXPECTED_BYTES_PER_WRITE);
  }

  private static void writeEntry(JsonGenerator json, LogEntry entry) throws IOException {
    json.writeStartObject();
    ResponseJson.writeOriginFields(
        json,
        entry.csn(),
        entry.session(),
        entry.sequence(),
        entry.site(),
        entry.acceptTimeMillis());
    if (!entry.procedure().isEmpty()) {
      json.writeStringField("procedure", entry.procedure());
    }
    json.writeNumberField("version", entry.procedureVersion());
    ResponseJson.writeValueField(json, "args", entry.args());
    ResponseJson.writeVerdictFields(json, entry.outcome(), entry.detail());
    json.writeEndObject();
  }
}
