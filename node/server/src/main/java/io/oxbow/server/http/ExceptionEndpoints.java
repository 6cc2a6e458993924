package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.server.exceptions.CompetitorFinder;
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
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists exceptions, and resolves, reopens and retries them by ordinary writes. */
final class ExceptionEndpoints {
  private interface ChangeBody {
    void writeTo(ExceptionJson json, boolean isTentative) throws IOException;
  }

  private final ApiContext api;
  private final PageEncoder encoder;
  private final ExceptionRequests requests;
  private final CompetitorFinder competitorFinder;
  private final RecentChanges recentChanges = new RecentChanges();

  ExceptionEndpoints(ApiContext api, PageEncoder encoder) {
    this.encoder = encoder;
    this.api = api;
    requests = new ExceptionRequests(api);
    competitorFinder =
        new CompetitorFinder(
            api.service(),
            api.threads().getMainLoop(),
            api.threads().createWorkerPool("competitor-finder", 1));
    OpenExceptionGauge.start(api, requests);
  }

  void listExceptions(Exchange exchange) {
    new ExceptionPageRead(api, encoder, competitorFinder, exchange, parseListQuery(exchange))
        .readPart(exchange.getQuery().getAfter());
  }

  void listGroups(Exchange exchange) {
    long after = exchange.getQuery().getAfter();
    ExceptionSummary summary =
        new ExceptionSummary(parseListQuery(exchange), after, exchange.getQuery().getLimit());
    runScan(exchange, summary.createScan(), () -> sendSummary(exchange, summary, after));
  }

  private void sendSummary(Exchange exchange, ExceptionSummary summary, long afterCsn) {
    List<ExceptionEntry> entries =
        summary.getPage().getItems().stream().map(ExceptionSummary.Group::getFirst).toList();
    competitorFinder.findCompetitors(
        exchange.getCaller(),
        entries,
        CompetitorFinder.TIMEOUT_MILLIS,
        competitors ->
            encoder.sendPage(
                exchange,
                ExceptionJson.estimateBytes(entries),
                json ->
                    new ExceptionJson(json, api.self().site(), competitors)
                        .writeSummary(summary, afterCsn)));
  }

  void resolveExceptions(Exchange exchange) {
    changeExceptions(
        exchange,
        ExceptionRequests.parseBody(exchange, "csns", "note", "restore", "request_id"),
        ExceptionCriteria.State.OPEN);
  }

  void reopenExceptions(Exchange exchange) {
    changeExceptions(
        exchange,
        ExceptionRequests.parseBody(exchange, "csns", "request_id"),
        ExceptionCriteria.State.RESOLVED);
  }

  /** Resolves one exception of the node's own list, and answers with the write's status. */
  void clearException(Exchange exchange) {
    long csn = ExceptionRequests.parseCsn(exchange);
    findEntry(
        exchange,
        csn,
        entry ->
            submitWrite(
                exchange,
                new WriteSubmission(
                    WriteRequest.createCall(
                        SessionAssigner.assignSession(exchange),
                        1,
                        ExceptionProcedures.RESOLVE,
                        entry == null
                            ? Map.of("csns", List.of(csn))
                            : Map.of("csns", List.of(csn), "ids", List.of(entry.computeId()))))));
  }

  void retryException(Exchange exchange) {
    long csn = ExceptionRequests.parseCsn(exchange);
    ExceptionRequests.Body body = ExceptionRequests.parseBody(exchange, "note", "retry_id");
    UUID retryId = Objects.requireNonNullElseGet(body.retryId(), UUID::randomUUID);
    findEntry(
        exchange,
        csn,
        entry -> {
          if (entry == null) {
            throw new ProblemException(
                ErrorCode.NOT_FOUND,
                "csn",
                "site " + api.self().site() + " has no exception with CSN " + csn);
          }
          String obstacle = entry.findRetryObstacle(api.self().site());
          // A repeated request has the id of its first write, and so gets that write's status.
          if (obstacle != null && !entry.isResolvedByRetry(retryId)) {
            throw new ProblemException(
                ErrorCode.FAILED_PRECONDITION,
                null,
                "exception " + csn + " cannot be retried: " + obstacle);
          }
          submitWrite(exchange, entry.createRetry(retryId, body.note()));
        });
  }

  private void findEntry(Exchange exchange, long csn, Consumer<@Nullable ExceptionEntry> onFound) {
    List<ExceptionEntry> found = new ArrayList<>();
    ExceptionQuery query = requests.createQuery(exchange, ExceptionCriteria.createThrough(csn));
    runScan(
        exchange,
        query.createScan(csn - 1, found::add),
        () -> onFound.accept(found.isEmpty() ? null : found.getFirst()));
  }

  /** Resolves the matches if {@code state} is that of open entries, and otherwise reopens them. */
  private void changeExceptions(
      Exchange exchange, ExceptionRequests.Body body, ExceptionCriteria.State state) {
    NavigableSet<Long> csns = body.csns();
    ExceptionCriteria filter = ExceptionRequests.parseFilter(exchange.getQuery(), state);
    if (csns == null && exchange.getQuery().getText("through") == null) {
      throw ProblemException.createInvalid(
          "through", "pass csns or through, so that no exception changes that you have not seen");
    }
    Long expectedDigest = ExceptionRequests.parseHash(exchange.getQuery(), "digest");
    if (csns == null && expectedDigest == null) {
      throw ProblemException.createInvalid(
          "digest",
          "pass csns, or the digest of the group or summary that you saw, since a filter may select other exceptions by now");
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
                  selection.addException(entry);
                  return expectedDigest != null || !selection.hasMore();
                });
    boolean isResolving = state == ExceptionCriteria.State.OPEN;
    // A digest covers neither the site nor the time of a resolution.
    ExceptionResolution resolution =
        isResolving
            ? new ExceptionResolution(exchange.getCaller().principal(), "", 0, body.note(), null)
            : null;
    Supplier<RecentChanges.Change> changeFactory =
        () -> {
          checkDigest(selection, expectedDigest);
          return new RecentChanges.Change(
              selection, createBatchWrites(exchange, selection, isResolving, body), resolution);
        };
    runScan(
        exchange,
        scan,
        () -> {
          UUID requestId = body.requestId();
          RecentChanges.Change change =
              requestId == null
                  ? changeFactory.get()
                  : recentChanges.computeIfAbsent(
                      new RecentChanges.Key(exchange.getCaller().principal(), state, requestId),
                      changeFactory);
          submitWrites(
              exchange,
              change.writes(),
              statuses ->
                  sendChange(
                      exchange,
                      statuses,
                      (json, isTentative) ->
                          json.writeChange(
                              change.selection(),
                              isTentative,
                              expectedDigest != null,
                              batch ->
                                  body.restore()
                                      ? null
                                      : batch.computeDigest(change.resolution()))));
        });
  }

  private static void checkDigest(ExceptionSelection selection, @Nullable Long expectedDigest) {
    if (expectedDigest != null
        && selection.getSelectedCount() > 0
        && selection.getMatchDigest() != expectedDigest) {
      throw new ProblemException(
          ErrorCode.FAILED_PRECONDITION,
          "digest",
          "the matching exceptions have changed since they were listed, so none was changed");
    }
  }

  private static List<WriteSubmission> createBatchWrites(
      Exchange exchange,
      ExceptionSelection selection,
      boolean isResolving,
      ExceptionRequests.Body body) {
    String procedure = isResolving ? ExceptionProcedures.RESOLVE : ExceptionProcedures.REOPEN;
    // Nodes that select the same entries give their writes the same ids, so those run once.
    String session =
        body.requestId() == null
            ? SessionAssigner.assignSession(exchange)
            : "%s-%s-%x"
                .formatted(
                    isResolving ? "resolve" : "reopen",
                    body.requestId(),
                    selection.getSelectedDigest());
    List<WriteSubmission> writes = new ArrayList<>();
    for (ExceptionSelection.Batch batch : selection.getBatches()) {
      Map<String, Object> arguments = batch.createArguments();
      if (isResolving) {
        arguments.put("note", body.note());
      }
      if (body.restore()) {
        arguments.put("restore", true);
      }
      writes.add(
          new WriteSubmission(
              WriteRequest.createCall(session, writes.size() + 1L, procedure, arguments)));
    }
    return writes;
  }

  private void sendChange(Exchange exchange, List<WriteStatus> statuses, ChangeBody body) {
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
        json -> body.writeTo(new ExceptionJson(json, api.self().site(), Map.of()), isTentative));
  }

  private void submitWrite(Exchange exchange, WriteSubmission write) {
    submitWrites(
        exchange,
        List.of(write),
        statuses -> WriteEndpoints.sendStatus(exchange, statuses.getFirst()));
  }

  /** Answers with the first refusal, if there is one. */
  private void submitWrites(
      Exchange exchange, List<WriteSubmission> writes, Consumer<List<WriteStatus>> onAccepted) {
    if (writes.isEmpty()) {
      onAccepted.accept(List.of());
      return;
    }
    List<WriteSubmission> submissions =
        writes.stream().map(write -> write.withAttempt(WriteSubmission.Attempt.FIRST)).toList();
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
