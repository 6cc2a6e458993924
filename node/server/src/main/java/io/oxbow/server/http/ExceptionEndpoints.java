package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.ExceptionProcedures;
import io.oxbow.engine.ExceptionResolution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.server.exceptions.CompetitorFinder;
import io.oxbow.server.exceptions.CsnPage;
import io.oxbow.server.exceptions.ExceptionCriteria;
import io.oxbow.server.exceptions.ExceptionEntry;
import io.oxbow.server.exceptions.ExceptionQuery;
import io.oxbow.server.exceptions.ExceptionSelection;
import io.oxbow.server.exceptions.ExceptionSummary;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Consumer;

/** Lists exceptions, and resolves, reopens and retries them by ordinary writes. */
final class ExceptionEndpoints {
  private interface ResponseBody {
    void writeTo(ExceptionJson json) throws IOException;
  }

  private final ApiContext api;
  private final ExceptionRequests requests;
  private final CompetitorFinder competitorFinder;

  ExceptionEndpoints(ApiContext api) {
    this.api = api;
    requests = new ExceptionRequests(api);
    competitorFinder = new CompetitorFinder(api.service(), api.threads().getMainLoop());
    OpenExceptionGauge.start(api, requests);
  }

  void listExceptions(Exchange exchange) {
    long after = exchange.getQuery().getAfter();
    CsnPage<ExceptionEntry> page = new CsnPage<>(exchange.getQuery().getLimit());
    runScan(
        exchange,
        parseListQuery(exchange).createScan(after, entry -> page.addItem(entry.listed(), entry)),
        () -> sendEntries(exchange, page.getItems(), json -> json.writePage(page, after)));
  }

  void listGroups(Exchange exchange) {
    long after = exchange.getQuery().getAfter();
    ExceptionSummary summary =
        new ExceptionSummary(parseListQuery(exchange), after, exchange.getQuery().getLimit());
    runScan(
        exchange,
        summary.createScan(),
        () ->
            sendEntries(
                exchange,
                summary.getPage().getItems().stream()
                    .map(ExceptionSummary.Group::getFirst)
                    .toList(),
                json -> json.writeSummary(summary, after)));
  }

  /** Sends {@code body}, which shows {@code entries}, once their competitors are known. */
  private void sendEntries(Exchange exchange, List<ExceptionEntry> entries, ResponseBody body) {
    competitorFinder.findCompetitors(
        exchange.getCaller(),
        entries,
        competitors ->
            exchange.runStep(
                () ->
                    exchange.sendJson(
                        HttpResponseStatus.OK,
                        json ->
                            body.writeTo(
                                new ExceptionJson(json, api.self().site(), competitors)))));
  }

  void resolveExceptions(Exchange exchange) {
    ExceptionRequests.Body body = ExceptionRequests.parseBody(exchange, "csns", "note");
    changeExceptions(
        exchange,
        body,
        ExceptionCriteria.State.OPEN,
        ExceptionProcedures.RESOLVE,
        Map.of("note", body.note()));
  }

  void reopenExceptions(Exchange exchange) {
    changeExceptions(
        exchange,
        ExceptionRequests.parseBody(exchange, "csns"),
        ExceptionCriteria.State.RESOLVED,
        ExceptionProcedures.REOPEN,
        Map.of());
  }

  /** Resolves one exception of the node's own list, and answers with the write's status. */
  void clearException(Exchange exchange) {
    WriteRequest request =
        WriteRequest.createCall(
            WriteParser.createOneWriteSession(),
            1,
            ExceptionProcedures.RESOLVE,
            Map.of("csns", List.of(ExceptionRequests.parseCsn(exchange))));
    submitWrites(
        exchange,
        List.of(request),
        statuses -> WriteEndpoints.sendStatus(exchange, statuses.getFirst()));
  }

  void retryException(Exchange exchange) {
    long csn = ExceptionRequests.parseCsn(exchange);
    String note = ExceptionRequests.parseBody(exchange, "note").note();
    List<ExceptionEntry> found = new ArrayList<>();
    ExceptionQuery query = requests.createQuery(exchange, ExceptionCriteria.createThrough(csn));
    runScan(
        exchange,
        query.createScan(csn - 1, found::add),
        () -> {
          if (found.isEmpty()) {
            throw new ProblemException(
                ErrorCode.NOT_FOUND,
                "csn",
                "site " + api.self().site() + " has no exception with CSN " + csn);
          }
          String obstacle = found.getFirst().findRetryObstacle(api.self().site());
          if (obstacle != null) {
            throw new ProblemException(
                ErrorCode.FAILED_PRECONDITION,
                null,
                "exception " + csn + " cannot be retried: " + obstacle);
          }
          submitWrites(
              exchange,
              createRetryWrites(found.getFirst(), note),
              statuses -> WriteEndpoints.sendStatus(exchange, statuses.get(1)));
        });
  }

  /**
   * The repeated write runs only while the exception is open, and resolves it only if it succeeds.
   * A predicted conflict is binding, so that the supervisor's answer is final. The last write has a
   * session of its own, so that it also runs after a refusal of the repeated write.
   */
  private static List<WriteRequest> createRetryWrites(ExceptionEntry entry, String note) {
    long csn = entry.listed().getCsn();
    Write write = entry.write();
    String session = entry.createRetrySession();
    Map<String, ?> lock = Map.of("csn", csn, "retry_session", session);
    return List.of(
        WriteRequest.createCall(session, 1, ExceptionProcedures.CHECK_OPEN, lock),
        WriteRequest.createCall(session, 2, write.getProcedure(), write.getArgs())
            .withRequires(List.of(1L))
            .withRejectOnPredictedConflict(true),
        WriteRequest.createCall(
                session,
                3,
                ExceptionProcedures.RESOLVE,
                Map.of("csns", List.of(csn), "note", note, "retry_session", session))
            .withRequires(List.of(2L)),
        WriteRequest.createCall(session + ".end", 1, ExceptionProcedures.END_RETRY, lock));
  }

  private void changeExceptions(
      Exchange exchange,
      ExceptionRequests.Body body,
      ExceptionCriteria.State state,
      String procedure,
      Map<String, Object> commonArguments) {
    NavigableSet<Long> csns = body.csns();
    ExceptionCriteria filter = ExceptionRequests.parseFilter(exchange.getQuery(), state);
    if (csns == null && exchange.getQuery().getText("through") == null) {
      throw ProblemException.createInvalid(
          "through", "pass csns or through, so that no exception changes that you have not seen");
    }
    ExceptionSelection selection = new ExceptionSelection();
    ExceptionScan scan =
        requests
            .createQuery(exchange, filter)
            .createScan(
                csns == null ? 0 : csns.first() - 1,
                entry -> {
                  long csn = entry.listed().getCsn();
                  if (csns != null && !csns.contains(csn)) {
                    return csn < csns.last();
                  }
                  ExceptionResolution resolution = entry.listed().resolution();
                  boolean isRetried = resolution != null && resolution.retrySession() != null;
                  return isRetried || selection.addException(entry.listed());
                });
    runScan(
        exchange,
        scan,
        () ->
            submitWrites(
                exchange,
                createBatchWrites(selection, procedure, commonArguments),
                statuses -> sendChange(exchange, selection, statuses)));
  }

  private static List<WriteRequest> createBatchWrites(
      ExceptionSelection selection, String procedure, Map<String, Object> commonArguments) {
    String session = WriteParser.createOneWriteSession();
    List<WriteRequest> writes = new ArrayList<>();
    for (ExceptionSelection.Batch batch : selection.getBatches()) {
      Map<String, Object> arguments = new HashMap<>(commonArguments);
      arguments.put("replica_set", batch.replicaSet());
      arguments.put("csns", batch.csns());
      writes.add(WriteRequest.createCall(session, writes.size() + 1L, procedure, arguments));
    }
    return writes;
  }

  private void sendChange(
      Exchange exchange, ExceptionSelection selection, List<WriteStatus> statuses) {
    for (WriteStatus status : statuses) {
      if (status.outcome() == Outcome.CONFLICT) {
        throw new ProblemException(
            ErrorCode.FAILED_PRECONDITION,
            null,
            "the write was rejected: "
                + Values.toJavaMap(Objects.requireNonNull(status.detail())).get("message"));
      }
    }
    boolean isTentative = statuses.stream().anyMatch(WriteStatus::isTentative);
    exchange.sendJson(
        HttpResponseStatus.OK,
        json ->
            new ExceptionJson(json, api.self().site(), Map.of())
                .writeChange(selection, isTentative));
  }

  /** Answers with the first refusal, if there is one. */
  private void submitWrites(
      Exchange exchange, List<WriteRequest> writes, Consumer<List<WriteStatus>> onAccepted) {
    if (writes.isEmpty()) {
      onAccepted.accept(List.of());
      return;
    }
    List<WriteSubmission> submissions = writes.stream().map(WriteSubmission::new).toList();
    long waitMillis = exchange.getQuery().getWaitMillis();
    exchange.<List<WriteResult>>callService(
        responder ->
            api.service().submitWrites(exchange.getContext(), submissions, waitMillis, responder),
        results -> exchange.runStep(() -> onAccepted.accept(requireAccepted(results))));
  }

  private static List<WriteStatus> requireAccepted(List<WriteResult> results) {
    return results.stream()
        .map(
            result ->
                switch (result) {
                  case WriteStatus status -> status;
                  case Refusal refusal -> throw new ProblemException(refusal);
                })
        .toList();
  }

  private ExceptionQuery parseListQuery(Exchange exchange) {
    QueryParameters query = exchange.getQuery();
    return requests.createQuery(
        exchange, ExceptionRequests.parseFilter(query, ExceptionRequests.parseState(query)));
  }

  private void runScan(Exchange exchange, ExceptionScan scan, Runnable onComplete) {
    exchange.<ExceptionScan>callService(
        responder -> api.service().scanExceptions(exchange.getContext().token(), scan, responder),
        _ -> exchange.runStep(onComplete));
  }
}
