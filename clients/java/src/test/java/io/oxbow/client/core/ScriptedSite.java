package io.oxbow.client.core;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.BatchReply;
import io.oxbow.api.CertificateReply;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.SessionReply;
import io.oxbow.api.SignedWrites;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.client.http.HttpCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Three nodes that share one log, behind one link, in virtual time. Tests script their answers. */
final class ScriptedSite implements Transport, Scheduler {
  private static final long LATENCY_NANOS = 1_000_000;
  private static final long SCAN_NANOS = 20_000_000_000L;

  private record Task(long nanos, long order, Runnable action) {}

  private record Subscription(String session, StreamHandler handler) {}

  /** Accepted writes by principal, session and sequence. */
  final Map<List<Object>, WriteBody> log = new LinkedHashMap<>();

  final Set<Integer> pausedNodes = new HashSet<>();
  BiFunction<Integer, Request<?>, Problem> requestRefusals = (node, request) -> null;
  Function<WriteBody, Problem> writeRefusals = write -> null;

  /** The parser's refusals, which also apply to a write that the log holds. */
  Function<OutgoingWrite, Problem> fieldRefusals = write -> null;

  /** Gives the answer to a refused write that is sent with {@code on_refusal}; null accepts it. */
  UnaryOperator<Problem> submissionRefusals = UnaryOperator.identity();

  String validationScope = "site-001:1";

  /** If not null, the certificate that it issues and accepts instead of its scope. */
  String certificate;

  /** The writes of every attempt that has reached a node. */
  final List<OutgoingWrite> receivedWrites = new ArrayList<>();

  /** These nodes serve a batch, and then break its connection. */
  final Set<Integer> replyDroppingNodes = new HashSet<>();

  /** The session tokens of every attempt that has reached a node. */
  final List<List<String>> receivedTokens = new ArrayList<>();

  /**
   * The signed batches that it has accepted. A certificate is the scope of the site that issued it.
   */
  final List<SignedWrites> deliveries = new ArrayList<>();

  WriteReply.Outcome predictedOutcome = WriteReply.Outcome.APPLIED;
  JsonNode result;
  String observations;
  boolean isReachable = true;
  boolean hasExpiredVerdicts;
  boolean isTokenForked;

  /** The verdicts through this sequence are beyond a cut uplink, although the token shows them. */
  long unreachableSequence;

  boolean reportsProgress;
  long wallClockOffsetMillis;
  long nanosPerByte;
  long sentWriteCount;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::order));
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Set<List<Object>> committedIds = new HashSet<>();
  private long nowNanos;
  private long taskCount;
  private long linkFreeNanos;

  static Problem createProblem(ErrorCode code, String field) {
    return new Problem(code.getHttpStatus(), code.getCode(), "", field, code.isRetrySafe(), null);
  }

  void runMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().nanos() <= endNanos) {
      nowNanos = tasks.peek().nanos();
      tasks.remove().action().run();
    }
    nowNanos = endNanos;
  }

  void commitLog() {
    commitWrites(log);
  }

  void commitWrites(Map<List<Object>, WriteBody> writes) {
    writes.forEach(
        (id, write) -> {
          committedIds.add(id);
          for (Subscription subscription : List.copyOf(subscriptions)) {
            if (subscription.session().equals(write.session()) && !hasExpiredVerdicts) {
              subscription.handler().onVerdicts(List.of(lookUpWrite(id).write()), "token");
            }
          }
        });
  }

  void changePrediction(WriteReply prediction) {
    subscriptions.forEach(subscription -> subscription.handler().onPrediction(prediction));
  }

  @Override
  public long getWallClockMillis() {
    return 1 + wallClockOffsetMillis + nowNanos / 1_000_000;
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> Attempt sendRequest(
      int nodeIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      Consumer<Response<T>> onResponse) {
    if (request instanceof Request.SubmitWrites submit) {
      sentWriteCount += submit.writes().size();
    }
    linkFreeNanos =
        Math.max(nowNanos, linkFreeNanos)
            + nanosPerByte * HttpCodec.encodeRequest(request).body().length;
    if (pausedNodes.contains(nodeIndex)) {
      return () -> {};
    }
    Cancellable delivery =
        scheduleTask(
            linkFreeNanos - nowNanos + (request.mayAwaitUplink() ? SCAN_NANOS : LATENCY_NANOS),
            () -> {
              receivedTokens.add(sessionTokens);
              Response<?> response = answerRequest(nodeIndex, request, credential.principal());
              if (request instanceof Request.SubmitWrites
                  && replyDroppingNodes.contains(nodeIndex)) {
                response = Response.ofFailure(Response.Kind.UNANSWERED, "connection reset");
              } else if (isReachable
                  && (response.problem() == null || response.problem().status() != 413)) {
                // A request's size is refused before its caller is known, and so without a scope.
                response = response.withValidationScope(validationScope);
              }
              onResponse.accept((Response<T>) response);
            });
    return new Attempt() {
      @Override
      public void cancel() {
        delivery.cancel();
      }

      @Override
      public long getIdleNanos() {
        return reportsProgress ? Math.max(0, nowNanos - linkFreeNanos) : Long.MAX_VALUE;
      }
    };
  }

  @Override
  public Cancellable openStream(
      int nodeIndex,
      String session,
      long afterSequence,
      BearerCredential credential,
      List<String> sessionTokens,
      StreamHandler handler) {
    Subscription subscription = new Subscription(session, handler);
    subscriptions.add(subscription);
    return () -> subscriptions.remove(subscription);
  }

  private String getCertificate() {
    return certificate == null ? validationScope : certificate;
  }

  private Response<?> answerRequest(int nodeIndex, Request<?> request, String principal) {
    if (!isReachable) {
      return Response.ofFailure(Response.Kind.NOT_SENT, "cannot connect");
    }
    Problem problem = requestRefusals.apply(nodeIndex, request);
    if (problem != null) {
      return Response.ofProblem(problem, null);
    }
    if (request instanceof Request.SubmitWrites submit) {
      List<BatchReply.Result> results = new ArrayList<>();
      receivedWrites.addAll(submit.writes());
      for (OutgoingWrite write : submit.writes()) {
        results.add(
            results.isEmpty()
                    || results.get(results.size() - 1).error() == null
                    || results.get(results.size() - 1).error().expectedSequence() != null
                ? acceptWrite(principal, write, submit.validationScope())
                : refuseWrite(ErrorCode.PREDECESSOR_REFUSED));
      }
      return Response.ofValue(new BatchReply(results), "token");
    }
    if (request instanceof Request.CertifyKey) {
      return Response.ofValue(new CertificateReply(getCertificate(), "site"), null);
    }
    if (request instanceof Request.DeliverWrites delivery) {
      if (!delivery.writes().certificate().equals(getCertificate())) {
        return Response.ofProblem(createProblem(ErrorCode.FORBIDDEN, "certificate"), null);
      }
      deliveries.add(delivery.writes());
      return Response.ofValue(new DeliveryReply(1, WriteReply.Durability.REPLICATED, null), null);
    }
    if (request instanceof Request.GetWrite lookup) {
      BatchReply.Result result =
          lookUpWrite(List.of(principal, lookup.session(), lookup.sequence()));
      return result.error() == null
          ? Response.ofValue(result.write(), "token")
          : Response.ofProblem(result.error(), null);
    }
    if (request instanceof Request.GetSession lookup) {
      List<WriteReply> pending =
          log.keySet().stream()
              .filter(id -> id.get(1).equals(lookup.session()) && !committedIds.contains(id))
              .map(id -> lookUpWrite(id).write())
              .toList();
      return Response.ofValue(
          new SessionReply(lookup.session(), 0, 0, pending.size(), pending), "token");
    }
    if (request instanceof Request.DropReadGuarantees) {
      isTokenForked = false;
    }
    return isTokenForked
        ? Response.ofProblem(
            createProblem(ErrorCode.HISTORY_FORKED, Protocol.SESSION_TOKEN_HEADER), null)
        : Response.ofValue("ready", "token");
  }

  private BatchReply.Result acceptWrite(String principal, OutgoingWrite sent, String scope) {
    Problem fieldRefusal = fieldRefusals.apply(sent);
    if (fieldRefusal != null) {
      return new BatchReply.Result(null, fieldRefusal);
    }
    WriteBody write = sent.toBody();
    if (write.sequence() <= unreachableSequence) {
      String code = ErrorCode.OUTCOME_UNKNOWN.getCode();
      return new BatchReply.Result(
          null, new Problem(504, code, "", null, true, unreachableSequence + 1));
    }
    List<Object> id = List.of(principal, write.session(), write.sequence());
    if (!log.containsKey(id)) {
      if (scope != null && !scope.equals(validationScope)) {
        return refuseWrite(ErrorCode.SCOPE_CHANGED);
      }
      if (!hasPredecessor(principal, write)) {
        return refuseWrite(ErrorCode.SEQUENCE_GAP);
      }
      Problem problem = writeRefusals.apply(write);
      if (problem != null && sent.submitsOnRefusal()) {
        problem = submissionRefusals.apply(problem);
      }
      if (problem != null) {
        return new BatchReply.Result(null, problem);
      }
      log.put(id, write);
    } else if (!log.get(id).procedure().equals(write.procedure())) {
      return refuseWrite(ErrorCode.SEQUENCE_REUSED);
    }
    return lookUpWrite(id);
  }

  private boolean hasPredecessor(String principal, WriteBody write) {
    WriteReference previous = write.previous();
    if (previous == null) {
      return write.first() != null
          || log.containsKey(List.of(principal, write.session(), write.sequence() - 1));
    }
    return Objects.requireNonNullElse(write.acknowledgedSequence(), 0L) >= previous.sequence()
        || log.containsKey(
            List.of(
                principal,
                Objects.requireNonNullElse(previous.session(), write.session()),
                previous.sequence()));
  }

  private BatchReply.Result lookUpWrite(List<Object> id) {
    boolean isCommitted = committedIds.contains(id);
    if (isCommitted ? hasExpiredVerdicts : !log.containsKey(id)) {
      return refuseWrite(isCommitted ? ErrorCode.EXPIRED : ErrorCode.NOT_FOUND);
    }
    WriteReply.Status status =
        isCommitted ? WriteReply.Status.COMMITTED : WriteReply.Status.TENTATIVE;
    return new BatchReply.Result(
        new WriteReply(
            (String) id.get(1),
            (Long) id.get(2),
            status,
            null,
            null,
            predictedOutcome,
            result,
            null,
            null,
            observations),
        null);
  }

  private static BatchReply.Result refuseWrite(ErrorCode code) {
    return new BatchReply.Result(null, createProblem(code, null));
  }
}
