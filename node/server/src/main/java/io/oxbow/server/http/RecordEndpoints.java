package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.service.ChangePage;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.ScanRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that read records. */
final class RecordEndpoints {
  private final HttpContext server;
  private final NodeService service;
  private final PageScheduler pages;
  private final PageEncoder encoder;

  RecordEndpoints(HttpContext server, PageScheduler pages, PageEncoder encoder) {
    this.encoder = encoder;
    this.server = server;
    this.pages = pages;
    this.service = server.api().service();
  }

  void getRecord(Exchange exchange) {
    RecordKey key = parseRecordKey(exchange);
    ReadView view = exchange.getQuery().getView();
    exchange.<RecordResult>callService(
        responder -> service.getRecord(exchange.getContext(), key, view, responder),
        record -> {
          if (record.value() == null) {
            exchange.sendProblem(
                new Refusal(ErrorCode.NOT_FOUND, "there is no record " + key),
                json -> json.writeNumberField("csn", record.csn()));
          } else {
            exchange.sendJson(
                HttpResponseStatus.OK, json -> ResponseJson.writeRecord(json, record));
          }
        });
  }

  void scanRecords(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    String after = query.getText("after");
    ScanRequest request =
        new ScanRequest(
            checkPartition(exchange, exchange.getPathParameter(0)),
            parsePrefix(query),
            after == null ? null : checkKeyLength(after, "after"),
            query.getLimit(),
            query.getView());
    serveScan(exchange, request);
  }

  void lookUpRecords(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    serveScan(
        exchange,
        new ScanRequest(
            checkPartition(exchange, exchange.getPathParameter(0)),
            Objects.requireNonNullElse(query.getText("equals"), "[]"),
            query.getText("after"),
            query.getLimit(),
            query.getView(),
            checkKeyLength(exchange.getPathParameter(1), "name")));
  }

  private void serveScan(Exchange exchange, ScanRequest request) {
    exchange.<RecordPage>callService(
        responder -> service.scanRecords(exchange.getContext(), request, responder),
        page -> sendPage(exchange, page.records(), json -> writeRecordPage(json, page)));
  }

  void listChanges(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    String partition = checkPartition(exchange, query.getText("partition"));
    long after = query.getAfter();
    int limit = query.getLimit();
    long waitMillis = query.getWaitMillis();
    exchange.<ChangePage>callService(
        responder ->
            service.listChanges(
                exchange.getContext(),
                partition,
                after,
                limit,
                waitMillis,
                waitMillis == 0
                    ? responder
                    : new PollResponder<>(
                        responder, exchange.getCaller().principal(), server, pages)),
        page -> sendPage(exchange, page.changes(), json -> writeChangePage(json, page)));
  }

  private void sendPage(Exchange exchange, List<RecordResult> records, JsonBody body) {
    encoder.sendPage(exchange, PageEncoder.countBytes(records), body);
  }

  /** Returns the record that the path's parameters name. */
  static RecordKey parseRecordKey(Exchange exchange) {
    String partition = checkPartition(exchange, exchange.getPathParameter(0));
    return RecordKey.of(partition, checkKeyLength(exchange.getPathParameter(1), "key"));
  }

  static String parsePrefix(QueryParameters query) {
    return checkKeyLength(Objects.requireNonNullElse(query.getText("prefix"), ""), "prefix");
  }

  static String checkPartition(Exchange exchange, @Nullable String partition) {
    if (partition == null
        || partition.isEmpty()
        || partition.indexOf(0) >= 0
        || countBytes(partition) > RecordKey.MAX_PARTITION_BYTES) {
      throw ProblemException.createInvalid(
          "partition", "partition must be 1 to " + RecordKey.MAX_PARTITION_BYTES + " bytes");
    }
    boolean isAdminCatalogRead =
        partition.equals(Catalog.SYSTEM_PARTITION) && exchange.getCaller().isAdmin();
    if (partition.startsWith("_") && !isAdminCatalogRead) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN, "partition", "partition " + partition + " is internal");
    }
    return partition;
  }

  private static String checkKeyLength(String key, String field) {
    if (countBytes(key) > RecordKey.MAX_KEY_BYTES) {
      throw ProblemException.createInvalid(
          field, field + " exceeds " + RecordKey.MAX_KEY_BYTES + " bytes");
    }
    return key;
  }

  private static int countBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static void writeRecordPage(JsonGenerator json, RecordPage page) throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("records");
    for (RecordResult record : page.records()) {
      ResponseJson.writeRecord(json, record);
    }
    json.writeEndArray();
    json.writeStringField("next", page.next());
    json.writeNumberField("csn", page.csn());
    json.writeEndObject();
  }

  private static void writeChangePage(JsonGenerator json, ChangePage page) throws IOException {
    json.writeStartObject();
    json.writeNumberField("from_csn", page.fromCsn());
    json.writeNumberField("to_csn", page.toCsn());
    json.writeArrayFieldStart("changes");
    for (RecordResult change : page.changes()) {
      json.writeStartObject();
      json.writeStringField("partition", change.key().getPartition());
      json.writeStringField("key", change.key().getKey());
      json.writeNumberField("version", change.version());
      json.writeBooleanField("deleted", change.value() == null);
      ResponseJson.writeValueField(json, "value", change.value());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }
}
