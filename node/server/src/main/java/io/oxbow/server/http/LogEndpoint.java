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
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Role;
import io.oxbow.engine.Write;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/log} and {@code GET /v1/history}. The node encodes its pages on the thread that
 * reads them, off the main loop.
 */
final class LogEndpoint {
  private static final int EXPECTED_BYTES_PER_WRITE = 448;

  private static final int DEFAULT_HISTORY_PAGE_SIZE = 100;

  private final ApiContext api;
  private final Authenticator authenticator;

  LogEndpoint(ApiContext api, Authenticator authenticator) {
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
    Role role = exchange.getCaller().role();
    if (role == Role.SCANNER) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN,
          null,
          "a history shows other principals' writes, which the scanner role may not read");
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
    return encodeWrites(
        page.writes(),
        role,
        json -> {
          json.writeNumberField("from_csn", page.fromCsn());
          json.writeNumberField("next", page.toCsn());
          json.writeNumberField("csn", page.nodeCsn());
        });
  }

  private static ByteBuf encodeHistory(HistoryPage page, Role role) {
    return encodeWrites(
        page.writes(),
        role,
        json -> {
          if (page.hasMore()) {
            json.writeNumberField("next", page.writes().getLast().verdict().csn());
          }
          json.writeNumberField("log_start_csn", page.logStartCsn());
        });
  }

  private static ByteBuf encodeWrites(List<LoggedWrite> writes, Role role, JsonBody otherFields) {
    ByteBuf body = createBuffer(writes);
    Exchange.appendJson(
        body,
        json -> {
          json.writeStartObject();
          json.writeArrayFieldStart("writes");
          for (LoggedWrite logged : writes) {
            writeLoggedWrite(json, logged, role);
          }
          json.writeEndArray();
          otherFields.writeTo(json);
          json.writeEndObject();
        });
    return body;
  }

  /**
   * The last id, which has no event, moves a client's cursor past the writes that did not match.
   */
  private static ByteBuf encodeEvents(LogPage page, Role role) {
    ByteBuf events = createBuffer(page.writes());
    for (LoggedWrite logged : page.writes()) {
      events.writeCharSequence("id: " + logged.verdict().csn() + "\n", US_ASCII);
      EventStream.appendEvent(events, "write", json -> writeLoggedWrite(json, logged, role));
    }
    events.writeCharSequence("id: " + page.toCsn() + "\n\n", US_ASCII);
    return events;
  }

  /** Unpooled, because a page is dropped without a release if its request is refused. */
  private static ByteBuf createBuffer(List<LoggedWrite> writes) {
    return Unpooled.buffer((writes.size() + 1) * EXPECTED_BYTES_PER_WRITE);
  }

  private static void writeLoggedWrite(JsonGenerator json, LoggedWrite logged, Role role)
      throws IOException {
    Write write = logged.write();
    boolean isReadable = isReadable(logged, role);
    Verdict verdict = isReadable ? logged.verdict() : logged.verdict().withholdDetail();
    json.writeStartObject();
    ResponseJson.writeOriginFields(json, verdict.csn(), write);
    if (!write.isInline()) {
      json.writeStringField("procedure", write.getProcedure());
    }
    json.writeNumberField("version", write.getProcedureVersion());
    ResponseJson.writeValueField(
        json, "args", isReadable ? getValidArgs(write) : Verdict.encodeWithheld());
    ResponseJson.writeVerdictFields(json, verdict.outcome(), verdict.detail());
    json.writeEndObject();
  }

  /**
   * A token for headquarters may read every partition. A write that used none concerns the catalog,
   * devices or exceptions, which need its author's role.
   */
  private static boolean isReadable(LoggedWrite logged, Role role) {
    List<String> partitions = logged.verdict().partitions();
    Role authorRole = logged.write().getRole();
    return authorRole == Role.SCANNER
        || role.includes(authorRole)
        || (partitions != null && !partitions.isEmpty());
  }

  /** Returns null for malformed arguments, which must not make the rest of the log unreadable. */
  private static byte @Nullable [] getValidArgs(Write write) {
    byte[] args = write.getArgs();
    try {
      ValueValidator.validate(args, 0, args.length, Values.MAX_DEPTH);
      return args;
    } catch (MalformedDataException _) {
      return null;
    }
  }
}
