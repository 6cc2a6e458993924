package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ChangePage;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.FleetCursor;
import io.oxbow.service.FleetScanRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.ScanRequest;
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

  /** Returns whether the path of a read of records names all partitions. */
  static boolean isFleetRead(Exchange exchange) {
    return exchange.getPathParameter(0).equals(Protocol.ALL_PARTITIONS);
  }

  /** Returns whether the request reads a pinned view, which need not cover its session token. */
  static boolean continuesFleetRead(Exchange exchange, Route route) {
    return (route == Route.GET_RECORD
            || route == Route.SCAN_RECORDS
            || route == Route.LOOK_UP_RECORDS)
        && isFleetRead(exchange)
        && exchange.getQuery().getText("after") != null;
  }

  void listPartitions(Exchange exchange) {
    exchange.<List<String>>callService(
        responder -> service.getFleetReads().listPartitions(exchange.getContext(), responder),
        names ->
            exchange.sendJson(
                HttpResponseStatus.OK, json -> RecordJson.writePartitions(json, names)));
  }

  void getRecord(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    if (isFleetRead(exchange)) {
      ScanRequest scan =
          new ScanRequest(
              Protocol.ALL_PARTITIONS,
              checkKeyLength(exchange.getPathParameter(1), "key"),
              query.getText("after"),
              query.getLimit(),
              query.getView());
      serveFleetScan(exchange, new FleetScanRequest(scan, /* isExactKey= */ true));
      return;
    }
    requireAbsent(query, "after");
    requireAbsent(query, "limit");
    RecordKey key = parseRecordKey(exchange);
    ReadView view = query.getView();
    exchange.<RecordResult>callService(
        responder -> service.getRecord(exchange.getContext(), key, view, responder),
        record -> {
          if (record.value() == null) {
            exchange.sendProblem(
                new Refusal(ErrorCode.NOT_FOUND, "there is no record " + key),
                json -> json.writeNumberField("csn", record.csn()));
          } else {
            exchange.sendJson(
                HttpResponseStatus.OK,
                json ->
                    ResponseJson.writeRecord(json, record.withRestriction(service.getCatalog())));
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
            after == null || isFleetRead(exchange) ? after : checkKeyLength(after, "after"),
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
            checkKeyLength(exchange.getPathParameter(1), "name"),
            query.getText("from"),
            query.getText("to")));
  }

  private void serveFleetScan(Exchange exchange, FleetScanRequest request) {
    if ("tentative".equals(exchange.getQuery().getText("view"))) {
      throw ProblemException.createInvalid(
          "view", "the view of a read across partitions must be committed or latest");
    }
    String after = request.scan().after();
    if (after != null && FleetCursor.decode(after) == null) {
      exchange.sendProblem(FleetCursor.createInvalidRefusal());
      return;
    }
    exchange.<RecordPage>callService(
        responder -> service.getFleetReads().readRecords(exchange.getContext(), request, responder),
        page ->
            sendPage(
                exchange,
                page.records(),
                json ->
                    RecordJson.writeFleetPage(
                        json,
                        request.isExactKey()
                            ? page.withRestrictions(service.getCatalog())
                            : page)));
  }

  private void serveScan(Exchange exchange, ScanRequest request) {
    if (isFleetRead(exchange)) {
      serveFleetScan(exchange, new FleetScanRequest(request, /* isExactKey= */ false));
      return;
    }
    exchange.<RecordPage>callService(
        responder -> service.scanRecords(exchange.getContext(), request, responder),
        page -> sendPage(exchange, page.records(), json -> RecordJson.writeRecordPage(json, page)));
  }

  void listChanges(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    String partition = checkPartition(exchange, query.getText("partition"));
    long after = query.getAfter();
    int limit = query.getLimit();
    long waitMillis = query.getWaitMillis();
    if (partition.equals(Protocol.ALL_PARTITIONS)) {
      FleetChangeRequest request =
          new FleetChangeRequest(after, query.getText("part"), limit, waitMillis);
      exchange.<FleetChangePage>callService(
          responder ->
              service.getFleetReads().listChanges(exchange.getContext(), request, responder),
          changes ->
              sendPage(
                  exchange,
                  changes.page().changes(),
                  json -> RecordJson.writeFleetChanges(json, changes)));
      return;
    }
    requireAbsent(query, "part");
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
        page -> sendPage(exchange, page.changes(), json -> RecordJson.writeChangePage(json, page)));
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

  private static void requireAbsent(QueryParameters query, String name) {
    if (query.getText(name) != null) {
      throw ProblemException.createInvalid(
          name, "query parameter " + name + " needs the partition *");
    }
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
}
