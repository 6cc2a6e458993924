package io.oxbow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.BindingConflicts;
import io.oxbow.client.core.Json;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Result;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends writes without an outbox, and reports no more than all attempts of the call allow. */
final class DirectWrites {
  private final NodePool pool;
  private final CoreLock lock;

  /** A write whose first attempt says that it is the first. */
  private record BindingWrite(HttpCall<WriteReply> first, HttpCall<WriteReply> later)
      implements Request<WriteReply> {
    @Override
    public long getServiceNanos() {
      return first.getServiceNanos();
    }

    @Override
    public Effect getEffect() {
      return first.getEffect();
    }

    @Override
    public Request<WriteReply> prepareAttempt(@Nullable String validationScope, boolean isFirst) {
      return isFirst ? first : later;
    }
  }

  DirectWrites(NodePool pool, CoreLock lock) {
    this.pool = pool;
    this.lock = lock;
  }

  /** {@code isNewId} says that no earlier call has sent the write. */
  WriteReply sendWrite(JsonNode body, boolean isNewId, Duration verdictWait) {
    String attempt = body.path(BindingConflicts.ATTEMPT_FIELD).asText();
    String policy = body.path("on_predicted_conflict").textValue();
    boolean isRejecting = BindingConflicts.REJECT.equals(policy);
    if (attempt.equals(BindingConflicts.AFTER_CONFLICT)) {
      return fetchReply(body, verdictWait);
    }
    if (!isNewId && !attempt.equals(BindingConflicts.FIRST_ATTEMPT)) {
      WriteReply reply = fetchReply(body, verdictWait);
      return isRejecting ? BindingConflicts.deferConflict(reply) : reply;
    }
    ObjectNode first = body.deepCopy();
    first.put(BindingConflicts.ATTEMPT_FIELD, BindingConflicts.FIRST_ATTEMPT);
    ObjectNode later = first.deepCopy().without(BindingConflicts.ATTEMPT_FIELD);
    Result<WriteReply> result;
    try {
      result =
          fetchResult(
              new BindingWrite(createCall(first, verdictWait), createCall(later, verdictWait)),
              body);
    } catch (RefusedException e) {
      // Before release 0.8.0, a node takes the field only with "reject".
      if (isRejecting || !BindingConflicts.ATTEMPT_FIELD.equals(e.getProblem().field())) {
        throw e;
      }
      return fetchReply(later, verdictWait);
    }
    WriteReply reply = Objects.requireNonNull(result.value());
    if (result.isOnlyCopy() || !BindingConflicts.needsOnlyCopy(reply, policy)) {
      return reply;
    }
    try {
      // The node confirms or withholds the prediction, and lists the verdict accordingly.
      WriteReply confirmed = fetchReply(later, verdictWait);
      return isRejecting ? BindingConflicts.deferConflict(confirmed) : confirmed;
    } catch (RefusedException | UnavailableException e) {
      return BindingConflicts.deferPrediction(reply);
    }
  }

  private WriteReply fetchReply(JsonNode body, Duration verdictWait) {
    return Objects.requireNonNull(fetchResult(createCall(body, verdictWait), body).value());
  }

  BatchReply sendBatch(List<WriteBody> bodies, Duration verdictWait) {
    HttpCall<BatchReply> request =
        HttpCodec.createBatchCall()
            .withBody(Json.encodeValue(Map.of("writes", bodies)))
            .withServiceTime(
                Duration.ofNanos(bodies.size() * Request.SubmitWrites.SERVICE_NANOS_PER_WRITE))
            .withWait(verdictWait);
    boolean idempotent = bodies.stream().allMatch(body -> body.session() != null);
    Result<BatchReply> result =
        new PendingReply<>(pool, lock, idempotent ? request : request.withoutRetries())
            .awaitSuccess();
    BatchReply reply = Objects.requireNonNull(result.value());
    if (result.unanswered().isEmpty()) {
      return reply;
    }
    List<BatchReply.Result> results = new ArrayList<>(reply.results().size());
    reply.results().forEach(each -> results.add(markOutcomeUnknown(each)));
    return new BatchReply(results);
  }

  /** An attempt without an answer may have been accepted by a node without that problem. */
  private static BatchReply.Result markOutcomeUnknown(BatchReply.Result result) {
    Problem problem = result.error();
    ErrorCode code = ErrorCode.OUTCOME_UNKNOWN;
    if (problem == null || !problem.retrySafe() || problem.hasCode(code)) {
      return result;
    }
    String detail = "one attempt got no answer, and another got " + problem.code();
    return new BatchReply.Result(
        null, new Problem(code.getHttpStatus(), code.getCode(), detail, null, true, null));
  }

  private static HttpCall<WriteReply> createCall(JsonNode body, Duration verdictWait) {
    HttpCall<WriteReply> call =
        HttpCall.create(WriteReply.class, "POST", "/v1/writes")
            .withBody(Json.encodeValue(body))
            .withWait(verdictWait);
    return body.hasNonNull("session") ? call : call.withoutRetries();
  }

  private Result<WriteReply> fetchResult(Request<WriteReply> request, JsonNode body) {
    try {
      return new PendingReply<>(pool, lock, request).awaitSuccess();
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.EXPIRED)) {
        throw new OutcomeUnknownException(body.path("sequence").asLong(), e.getProblem());
      }
      throw e;
    }
  }
}
