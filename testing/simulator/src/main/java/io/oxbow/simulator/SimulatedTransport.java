package io.oxbow.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.CertificateReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteBody;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.BindingConflicts;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Response;
import io.oxbow.client.core.Scheduler;
import io.oxbow.client.core.Transport;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.CopyCursor;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The network and the timers of one client process at one site. It breaks connections before or
 * after a request has arrived, and delivers some writes again much later, as a proxy might.
 */
final class SimulatedTransport implements Transport, Scheduler {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 4000;
  private static final int SUBMISSIONS_PER_DUPLICATE = 25;

  /** A read that the application sends through the client's failover and session tokens. */
  @FunctionalInterface
  interface Read<T> extends Request<T> {
    void sendTo(NodeService service, RequestContext context, Responder<T> responder);
  }

  private final RunContext run;
  private final RandomGenerator random;
  private final List<String> nodeNames;
  private final int failurePercent;
  private BiConsumer<String, Answer<CopyPage>> pageListener = (_, _) -> {};
  private boolean closed;

  SimulatedTransport(RunContext run, List<String> nodeNames) {
    this.run = run;
    this.random = run.getRandom();
    this.nodeNames = nodeNames;
    failurePercent = random.nextBoolean() ? 2 : 30;
  }

  /** {@code listener} gets each node's name with every page of a local copy that it serves. */
  void setPageListener(BiConsumer<String, Answer<CopyPage>> listener) {
    pageListener = listener;
  }

  /** Ends the process: no timer or response reaches it any more. */
  void close() {
    closed = true;
  }

  @Override
  public long getWallClockMillis() {
    return run.getNowMillis();
  }

  @Override
  public long getNanos() {
    return run.cluster().getSimulation().getNowNanos();
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    Handle handle = new Handle();
    run.scheduleTask(
        Math.ceilDiv(delayNanos, TimeUnit.MILLISECONDS.toNanos(1)),
        () -> handle.runUnlessCancelled(task));
    return handle;
  }

  @Override
  @SuppressWarnings("unchecked") // sendToNode answers each type of request with its type of value.
  public <T> Attempt sendRequest(
      int nodeIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      Consumer<Response<T>> onResponse) {
    String node = nodeNames.get(nodeIndex);
    RequestContext context = createContext(credential, sessionTokens);
    Handle handle = new Handle();
    Consumer<Response<?>> deliver =
        response -> {
          Response<T> sent = addValidationScope(node, context, (Response<T>) response);
          run.scheduleTask(1, () -> handle.runUnlessCancelled(() -> onResponse.accept(sent)));
        };
    if (run.cluster().findService(node) == null) {
      deliver.accept(Response.ofFailure(Response.Kind.NOT_SENT, "connection refused"));
    } else if (random.nextInt(100) < failurePercent) {
      if (random.nextBoolean()) {
        sendToNode(node, context, request, _ -> {});
      }
      deliver.accept(Response.ofFailure(Response.Kind.UNANSWERED, "connection reset"));
    } else {
      sendToNode(node, context, request, deliver);
    }
    return handle;
  }

  @Override
  public Cancellable openStream(
      int nodeIndex,
      String session,
      long afterSequence,
      BearerCredential credential,
      List<String> sessionTokens,
      StreamHandler handler) {
    VerdictStream stream = new VerdictStream(nodeNames.get(nodeIndex), handler);
    RequestContext context = createContext(credential, sessionTokens);
    stream.watchPredictions(context, session);
    stream.requestPage(context, new WriteId(session, afterSequence), 0);
    return stream;
  }

  private <T> Response<T> addValidationScope(
      String node, RequestContext context, Response<T> response) {
    NodeService service = run.cluster().findService(node);
    if (service == null || response.kind() != Response.Kind.ANSWERED) {
      return response;
    }
    return response.withValidationScope(
        ValidationScope.format(service.getCatalog(), getSite(node), context.caller()));
  }

  private void sendToNode(
      String node, RequestContext context, Request<?> request, Consumer<Response<?>> deliver) {
    switch (request) {
      case Request.SubmitWrites submission -> {
        List<WriteSubmission> writes =
            submission.writes().stream().map(SimulatedTransport::toSubmission).toList();
        RequestContext scoped =
            new RequestContext(context.caller(), context.token(), submission.validationScope());
        run.api()
            .sendSubmissions(
                node, scoped, writes, 0, convertAnswer(ApiConversions::toBatchReply, deliver));
        if (random.nextInt(SUBMISSIONS_PER_DUPLICATE) == 0) {
          scheduleTask(
              random.nextLong(TimeUnit.SECONDS.toNanos(6)),
              () -> run.api().sendSubmissions(node, scoped, writes, 0, _ -> {}));
        }
      }
      case Request.GetWrite(String session, long sequence) ->
          run.api()
              .getWrite(
                  node,
                  context,
                  new WriteId(session, sequence),
                  0,
                  convertAnswer(ApiConversions::toReply, deliver));
      case Request.GetSession(String session) ->
          this.<SessionStatus>sendRead(
              node,
              context,
              (service, _, responder) -> service.getSession(context, session, responder),
              convertAnswer(status -> ApiConversions.toSessionReply(session, status), deliver));
      case Request.CertifyKey _ ->
          deliver.accept(
              Response.ofValue(
                  new CertificateReply(
                      context.caller().principal() + " " + getReplicaSet(node), getSite(node)),
                  null));
      case Request.DeliverWrites delivery -> deliverWrites(node, delivery.writes(), deliver);
      case Request.GetCopyPage page -> {
        CopyRequest copy =
            new CopyRequest(
                RecordKey.of(page.partition(), page.prefix()),
                page.cursor() == null ? null : CopyCursor.decode(page.cursor()),
                // A longer wait would exceed the timeout of sendRead.
                Math.min(page.waitMillis(), WriteApi.TIMEOUT_MILLIS / 2));
        this.<CopyPage>sendRead(
            node,
            context,
            (service, _, responder) -> service.copyRecords(context, copy, responder),
            answer -> {
              if (answer.value() != null) {
                pageListener.accept(node, answer);
              }
              convertAnswer(ApiConversions::toCopyReply, deliver).accept(answer);
            });
      }
      case Request.GetStatus(boolean dropsReadGuarantees) ->
          requestToken(node, context, dropsReadGuarantees, deliver);
      case Request.DropReadGuarantees _ -> requestToken(node, context, true, deliver);
      case Request.CheckReady _ ->
          deliver.accept(
              run.cluster().isReady(node)
                  ? Response.ofValue(true, null)
                  : Response.ofFailure(Response.Kind.NOT_SENT, "not ready"));
      case Read<?> read -> sendRead(node, context, read, convertAnswer(value -> value, deliver));
      default -> throw new IllegalArgumentException("the simulation has no request " + request);
    }
  }

  private void requestToken(
      String node,
      RequestContext context,
      boolean dropsReadGuarantees,
      Consumer<Response<?>> deliver) {
    SessionToken token =
        dropsReadGuarantees ? context.token().dropReadGuarantees() : context.token();
    this.<Boolean>sendRead(
        node,
        context,
        (service, _, responder) -> responder.respond(true, service.compactToken(token)),
        convertAnswer(value -> value, deliver));
  }

  /**
   * Does what the HTTP server does after it has verified the signature. A certificate is the
   * principal and the replica set.
   */
  private void deliverWrites(String node, SignedWrites signed, Consumer<Response<?>> deliver) {
    List<String> certificate = List.of(signed.certificate().split(" "));
    if (!certificate.getLast().equals(getReplicaSet(node))) {
      Refusal refusal = new Refusal(ErrorCode.FORBIDDEN, "the certificate is of another site");
      deliver.accept(Response.ofProblem(ApiConversions.toProblem(refusal), null));
      return;
    }
    JsonNode payload = parseJson(signed.payload());
    RequestContext signer =
        new RequestContext(
            RunContext.createCaller(certificate.getFirst()),
            ApiConversions.mergeTokens(
                Stream.of(payload.path("session_token").asText().split(","))
                    .filter(token -> !token.isEmpty())
                    .toList()));
    List<WriteSubmission> writes =
        payload
            .path("writes")
            .valueStream()
            .map(json -> toSubmission(json).toSignedDelivery(signed.ageMs()))
            .toList();
    run.api()
        .sendSubmissions(
            node,
            signer,
            writes,
            0,
            answer -> {
              if (answer.value() != null) {
                deliver.accept(
                    Response.ofValue(WriteResult.summarizeDelivery(answer.value()), null));
              } else if (answer.refusal() != null) {
                deliver.accept(
                    Response.ofProblem(ApiConversions.toProblem(answer.refusal()), null));
              }
            });
  }

  private String getSite(String node) {
    return run.cluster().getSimulation().getNode(node).getSite();
  }

  private String getReplicaSet(String node) {
    return run.cluster().getReplicaSet(getSite(node));
  }

  private static WriteSubmission toSubmission(OutgoingWrite write) {
    StringBuilder json = new StringBuilder();
    write.appendJson(json);
    return toSubmission(parseJson(json.toString()));
  }

  private static WriteSubmission toSubmission(JsonNode json) {
    String observations = json.path("observations").textValue();
    WriteBody body = ApiJson.MAPPER.convertValue(json, WriteBody.class);
    boolean followsReads = Boolean.TRUE.equals(body.writesFollowReads());
    return new WriteSubmission(
        ApiConversions.toRequest(body),
        1,
        followsReads,
        switch (json.path(BindingConflicts.ATTEMPT_FIELD).asText()) {
          case BindingConflicts.FIRST_ATTEMPT -> WriteSubmission.Attempt.FIRST;
          case BindingConflicts.AFTER_CONFLICT -> WriteSubmission.Attempt.AFTER_CONFLICT;
          default -> WriteSubmission.Attempt.UNKNOWN;
        },
        followsReads ? ApiConversions.parseReadTokens(json.toString()) : null,
        observations == null ? null : FirstAcceptance.decode(observations),
        json.has(Protocol.ON_REFUSAL_FIELD),
        json.path("resend_age_ms").asLong(),
        Objects.requireNonNull(
            ConflictPolicy.parse(json.path("on_predicted_conflict").textValue())),
        json.path(Protocol.SUBMITTER_FIELD).textValue());
  }

  private static JsonNode parseJson(String text) {
    try {
      return ApiJson.MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> void sendRead(
      String node, RequestContext context, Read<T> read, Consumer<Answer<T>> onAnswer) {
    run.cluster()
        .sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> read.sendTo(service, context, responder),
            onAnswer);
  }

  private static <T> Consumer<Answer<T>> convertAnswer(
      Function<T, Object> convert, Consumer<Response<?>> deliver) {
    return answer -> {
      if (answer.value() != null) {
        deliver.accept(Response.ofValue(convert.apply(answer.value()), answer.token().encode()));
      } else if (answer.refusal() != null) {
        deliver.accept(Response.ofProblem(ApiConversions.toProblem(answer.refusal()), null));
      }
    };
  }

  private static RequestContext createContext(
      BearerCredential credential, List<String> sessionTokens) {
    return new RequestContext(
        RunContext.createCaller(credential.bearerToken()),
        ApiConversions.mergeTokens(sessionTokens));
  }

  private class Handle implements Attempt {
    private boolean cancelled;

    @Override
    public void cancel() {
      cancelled = true;
    }

    void runUnlessCancelled(Runnable task) {
      if (!cancelled && !closed) {
        task.run();
      }
    }
  }

  /** The server's side of an event stream: a loop over pages of verdicts. */
  private final class VerdictStream extends Handle {
    private final String node;
    private final StreamHandler handler;
    private NodeService.Registration registration = () -> {};

    VerdictStream(String node, StreamHandler handler) {
      this.node = node;
      this.handler = handler;
    }

    @Override
    public void cancel() {
      super.cancel();
      registration.cancel();
    }

    void watchPredictions(RequestContext context, String session) {
      NodeService service = run.cluster().findService(node);
      if (service != null && run.cluster().isReady(node)) {
        registration =
            service.watchPredictions(
                context,
                session,
                status -> {
                  run.ledger().recordStatus(status);
                  run.scheduleTask(
                      1,
                      () ->
                          runUnlessCancelled(
                              () -> handler.onPrediction(ApiConversions.toReply(status))));
                });
      }
    }

    void requestPage(RequestContext context, WriteId after, long waitMillis) {
      run.api()
          .listVerdicts(
              node,
              context,
              after,
              waitMillis,
              answer -> runUnlessCancelled(() -> handlePage(context, after, answer)));
    }

    private void handlePage(
        RequestContext context, WriteId after, Answer<List<WriteStatus>> answer) {
      List<WriteStatus> verdicts = answer.value();
      if (verdicts == null) {
        cancel();
        handler.onEnd(answer.refusal() == null ? null : ApiConversions.toProblem(answer.refusal()));
        return;
      }
      if (verdicts.isEmpty()) {
        handler.onHeartbeat();
      } else {
        handler.onVerdicts(
            verdicts.stream().map(ApiConversions::toReply).toList(), answer.token().encode());
      }
      runUnlessCancelled(
          () ->
              requestPage(
                  new RequestContext(context.caller(), answer.token()),
                  verdicts.isEmpty() ? after : WriteLedger.getId(verdicts.getLast()),
                  HEARTBEAT_INTERVAL_MILLIS));
    }
  }
}
