package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Invariants;
import io.oxbow.server.http.WriteParser.ParsedWrite;
import io.oxbow.service.DryRun;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** The requests that submit writes. */
final class WriteEndpoints {
  /** From this size, about 100 writes, parsing a batch costs more than two thread switches. */
  private static final int MIN_WORKER_BODY_BYTES = 16 << 10;

  /** One batch is parsed while the next is executed and the third is synced. */
  private static final int MAX_OPEN_SITE_BATCHES = 3;

  private final ApiContext api;
  private final KnownCredentials credentials;
  private final BatchGate batchGate;
  private final PageEncoder encoder;

  /** Parses large batches. The budget for request bodies bounds its queue. */
  private final Executor parser;

  /** Compiles expressions. The first compilation loads cel-java, which takes about a second. */
  private final Executor compiler;

  WriteEndpoints(ApiContext api, KnownCredentials credentials, PageEncoder encoder) {
    this.encoder = encoder;
    this.api = api;
    this.credentials = credentials;
    // A commit node answers only after a Raft round, and has a large heap.
    batchGate =
        new BatchGate(
            api.threads().getMainLoop(),
            api.self().isCommitNode() ? Integer.MAX_VALUE : MAX_OPEN_SITE_BATCHES);
    parser = api.threads().createWorkerPool("parser", 1);
    compiler = api.threads().createWorkerPool("compiler", 1);
  }

  void submitWrite(Exchange exchange) {
    submitSingleWrite(
        exchange, RequestJson.readBody(exchange, json -> WriteParser.readWrite(json, exchange)));
  }

  void dryRunWrite(Exchange exchange) {
    exchange.getForkGuard().requireReadGuarantees(ForkGuard.Requirement.BEFORE_AND_AFTER_SERVING);
    ParsedWrite write =
        RequestJson.readBody(exchange, json -> WriteParser.readWrite(json, exchange));
    if (needsCompilation(write)) {
      boolean isAdmin = exchange.getCaller().isAdmin();
      exchange.runOnWorker(
          compiler, () -> compileWrite(write, isAdmin), compiled -> callDryRun(exchange, compiled));
    } else {
      callDryRun(exchange, write);
    }
  }

  void submitBatch(Exchange exchange) {
    if (exchange.getRequest().bodyLength() < MIN_WORKER_BODY_BYTES) {
      submitParsedBatch(
          exchange,
          RequestJson.readBody(exchange, json -> WriteParser.readBatch(json, exchange)),
          () -> {});
    } else {
      batchGate.addBatch(
          exchange.getCaller().principal(),
          permit ->
              exchange.runOnWorker(
                  parser,
                  () ->
                      RequestJson.readBody(exchange, json -> WriteParser.readBatch(json, exchange)),
                  writes -> submitParsedBatch(exchange, writes, permit::release)));
    }
  }

  private void callDryRun(Exchange exchange, ParsedWrite write) {
    WriteSubmission submission = write.submission();
    if (submission == null) {
      exchange.sendProblem(Objects.requireNonNull(write.refusal()));
      return;
    }
    exchange.<DryRun>callService(
        responder ->
            api.service().dryRunWrite(exchange.getContext(), submission.request(), responder),
        run -> encoder.sendPage(exchange, estimateBytes(run), json -> writeDryRun(json, run)));
  }

  private void submitParsedBatch(Exchange exchange, List<ParsedWrite> writes, Runnable onResults) {
    submitWrites(
        exchange,
        writes,
        results -> {
          onResults.run();
          LongPredicate isUnprotected = ResponseJson.readUnprotectedCsns(api.service(), results);
          encoder.sendWriteReply(
              exchange,
              PageEncoder.estimateBytes(results),
              json -> writeBatchResults(isUnprotected, json, writes, results));
        });
  }

  private void submitSingleWrite(Exchange exchange, ParsedWrite write) {
    submitWrites(
        exchange,
        List.of(write),
        results -> {
          switch (results.getFirst()) {
            // A client that named no session needs the assigned one to retry safely.
            case Refusal refusal when refusal.code() == ErrorCode.OUTCOME_UNKNOWN ->
                exchange.sendProblem(refusal, json -> writeId(json, write));
            case Refusal refusal -> exchange.sendProblem(refusal);
            case WriteStatus status -> sendStatus(exchange, status);
          }
        });
  }

  static void sendStatus(Exchange exchange, WriteStatus status) {
    exchange.sendJson(
        ResponseJson.isSingleDisk(status)
            ? HttpResponseStatus.ACCEPTED
            : HttpResponseStatus.CREATED,
        json ->
            ResponseJson.writeWriteStatus(
                json, exchange.getService()::isUnprotected, status, true));
  }

  private void submitWrites(
      Exchange exchange, List<ParsedWrite> writes, Consumer<List<WriteResult>> onResults) {
    long waitMillis = exchange.getQuery().getWaitMillis();
    boolean needsCompilation = false;
    for (ParsedWrite write : writes) {
      needsCompilation |= needsCompilation(write);
    }
    if (!needsCompilation) {
      callService(exchange, writes, waitMillis, onResults);
      return;
    }
    boolean isAdmin = exchange.getCaller().isAdmin();
    exchange.runOnWorker(
        compiler,
        () -> writes.stream().map(write -> compileWrite(write, isAdmin)).toList(),
        compiled -> callService(exchange, compiled, waitMillis, onResults));
  }

  /** Submits the writes that neither were refused nor follow a refused one of their session. */
  private void callService(
      Exchange exchange,
      List<ParsedWrite> writes,
      long waitMillis,
      Consumer<List<WriteResult>> onResults) {
    List<WriteSubmission> submissions = new ArrayList<>(writes.size());
    Refusal[] refusals = new Refusal[writes.size()];
    Set<String> refusedSessions = new HashSet<>();
    for (int index = 0; index < refusals.length; index++) {
      ParsedWrite write = writes.get(index);
      if (write.submission() == null) {
        refusals[index] = write.refusal();
        refusedSessions.add(write.session());
      } else if (!refusedSessions.isEmpty() && refusedSessions.contains(write.session())) {
        refusals[index] = Refusal.createPredecessorRefused();
      } else {
        submissions.add(removeForeignReadTokens(exchange, write.submission()));
        if (write.submission().writesFollowReads()) {
          exchange.getForkGuard().requireReadGuarantees(ForkGuard.Requirement.BEFORE_SERVING);
        }
      }
    }
    if (submissions.isEmpty()) {
      onResults.accept(List.of(refusals));
      return;
    }
    exchange.<List<WriteResult>>callService(
        responder ->
            api.service()
                .submitWrites(
                    exchange.getContext().withKnownNames(credentials::isKnown),
                    submissions,
                    waitMillis,
                    responder),
        results -> {
          if (results.size() != submissions.size()) {
            Invariants.check(false, "%s results for %s writes", results.size(), submissions.size());
          }
          onResults.accept(refusedSessions.isEmpty() ? results : mergeResults(refusals, results));
        });
  }

  /** Without its {@code read_token}, a write follows the reads of the request's token. */
  private static WriteSubmission removeForeignReadTokens(
      Exchange exchange, WriteSubmission submission) {
    List<SessionToken> tokens = submission.readTokens();
    String principal = exchange.getCaller().principal();
    return tokens == null
            || tokens.stream()
                .allMatch(token -> ForeignMarks.find(token, principal).marks().isEmpty())
        ? submission
        : submission.withoutReadTokens();
  }

  private static List<WriteResult> mergeResults(Refusal[] refusals, List<WriteResult> submitted) {
    List<WriteResult> merged = new ArrayList<>(refusals.length);
    Iterator<WriteResult> remaining = submitted.iterator();
    for (Refusal refusal : refusals) {
      merged.add(refusal == null ? remaining.next() : refusal);
    }
    return merged;
  }

  private static boolean needsCompilation(ParsedWrite write) {
    return write.submission() != null
        && WriteValidator.needsCompilation(write.submission().request());
  }

  private static ParsedWrite compileWrite(ParsedWrite write, boolean isAdmin) {
    WriteSubmission submission = write.submission();
    if (submission == null || !needsCompilation(write)) {
      return write;
    }
    if (!isAdmin) {
      return write.withRefusal(
          new Refusal(ErrorCode.FORBIDDEN, "a write with expressions needs the admin role"));
    }
    try {
      return ParsedWrite.fromSubmission(
          submission.withRequest(WriteValidator.compile(submission.request())));
    } catch (WriteRefusedException e) {
      return write.withRefusal(Refusal.fromException(e));
    }
  }

  private static void writeBatchResults(
      LongPredicate isUnprotected,
      JsonGenerator json,
      List<ParsedWrite> writes,
      List<WriteResult> results)
      throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("results");
    for (int index = 0; index < results.size(); index++) {
      switch (results.get(index)) {
        case WriteStatus status -> ResponseJson.writeWriteStatus(json, isUnprotected, status, true);
        case Refusal refusal -> {
          json.writeStartObject();
          writeId(json, writes.get(index));
          json.writeFieldName("error");
          ResponseJson.writeProblem(json, refusal, _ -> {});
          json.writeEndObject();
        }
      }
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static long estimateBytes(DryRun run) {
    long byteCount = Verdict.estimateBytes(run.detail());
    for (Effect change : run.changes()) {
      byte[] value = change.value();
      byteCount += change.key().getEncoded().length + (value == null ? 0 : value.length);
    }
    return byteCount;
  }

  private static void writeDryRun(JsonGenerator json, DryRun run) throws IOException {
    json.writeStartObject();
    ResponseJson.writeOutcomeFields(json, run.outcome(), run.detail());
    json.writeArrayFieldStart("changes");
    for (Effect change : run.changes()) {
      json.writeStartObject();
      json.writeStringField("partition", change.key().getPartition());
      json.writeStringField("key", change.key().getKey());
      json.writeBooleanField("deleted", change.isDeletion());
      ResponseJson.writeValueField(json, "value", change.value());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeNumberField("csn", run.csn());
    json.writeEndObject();
  }

  private static void writeId(JsonGenerator json, ParsedWrite write) throws IOException {
    if (write.session() != null) {
      json.writeStringField("session", write.session());
    }
    if (write.sequence() != 0) {
      json.writeNumberField("sequence", write.sequence());
    }
  }
}
