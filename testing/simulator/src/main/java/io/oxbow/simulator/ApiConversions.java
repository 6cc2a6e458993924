package io.oxbow.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.CopyReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Reason;
import io.oxbow.api.SessionReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ResultChange;
import io.oxbow.service.CopyPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between the API's types and the service's, as the HTTP server does through JSON. */
final class ApiConversions {
  private ApiConversions() {}

  static WriteRequest toRequest(WriteBody body) {
    String session = Objects.requireNonNull(body.session());
    List<WriteId> requiredIds = toIds(body.dependencies(), session);
    WriteReference previous = body.previous();
    boolean hasLink = previous != null || Boolean.TRUE.equals(body.first());
    return WriteRequest.createCall(
            session,
            Objects.requireNonNull(body.sequence()),
            body.procedure(),
            Values.fromJson(String.valueOf(body.args())))
        .withVersion(Objects.requireNonNullElse(body.version(), WriteRequest.LATEST_VERSION))
        .withRequires(
            requiredIds.stream()
                .filter(id -> id.session().equals(session))
                .map(WriteId::sequence)
                .toList())
        .withRequiredIds(requiredIds.stream().filter(id -> !id.session().equals(session)).toList())
        .withRejectOnPredictedConflict("reject".equals(body.onPredictedConflict()))
        .withAcknowledgedSequence(Objects.requireNonNullElse(body.acknowledgedSequence(), 0L))
        .withLink(
            hasLink
                ? new WriteLink(
                    previous == null ? null : toId(previous, session), toIds(body.skip(), session))
                : null);
  }

  static WriteReply toReply(WriteStatus status) {
    boolean isConflict = status.outcome() == Outcome.CONFLICT;
    JsonNode detail =
        status.detail() == null ? null : ApiJson.MAPPER.valueToTree(Recorder.getDetail(status));
    WriteReply.Status verdict =
        isConflict ? WriteReply.Status.REJECTED : WriteReply.Status.COMMITTED;
    WriteReply.Durability durability =
        status.singleDisk() ? WriteReply.Durability.SINGLE_DISK : WriteReply.Durability.REPLICATED;
    WriteReply.ConflictScope scope =
        status.hasSiteScope() ? WriteReply.ConflictScope.SITE : WriteReply.ConflictScope.FLEET;
    FirstAcceptance acceptance = status.firstAcceptance();
    return new WriteReply(
            status.session(),
            status.sequence(),
            status.isTentative() ? WriteReply.Status.TENTATIVE : verdict,
            status.isTentative() ? null : status.csn(),
            status.isTentative() ? durability : null,
            WriteReply.Outcome.valueOf(status.outcome().name()),
            isConflict ? null : detail,
            isConflict ? ApiJson.MAPPER.convertValue(detail, Reason.class) : null,
            status.isTentative() ? scope : null,
            acceptance == null ? null : acceptance.encode())
        .withPredicted(toPrediction(status.change()));
  }

  private static WriteReply.@Nullable Prediction toPrediction(@Nullable ResultChange change) {
    if (change == null || change.predictedOutcome() == null) {
      return null;
    }
    byte[] result = change.predictedResult();
    return new WriteReply.Prediction(
        WriteReply.Outcome.valueOf(change.predictedOutcome().name()),
        result == null ? null : ApiJson.MAPPER.valueToTree(Recorder.toJava(result)));
  }

  static BatchReply toBatchReply(List<WriteResult> results) {
    return new BatchReply(
        results.stream()
            .map(
                result ->
                    switch (result) {
                      case WriteStatus status -> new BatchReply.Result(toReply(status), null);
                      case Refusal refusal -> new BatchReply.Result(null, toProblem(refusal));
                    })
            .toList());
  }

  static CopyReply toCopyReply(CopyPage page) {
    List<CopyReply.Entry> entries = new ArrayList<>();
    for (CopyPage.Entry entry : page.entries()) {
      JsonNode committed = toJson(entry.committed());
      JsonNode tentative = toJson(entry.tentative());
      entries.add(
          new CopyReply.Entry(
              entry.committed().key().getKey(),
              committed == null
                  ? null
                  : new CopyReply.Committed(committed, entry.committed().version()),
              entry.tentative() == null
                  ? null
                  : new CopyReply.Tentative(tentative == null, tentative)));
    }
    return new CopyReply(
        CopyReply.Reset.valueOf(page.reset().name()),
        entries,
        page.cursor().watch().isCurrent(),
        page.cursor().encode(),
        page.csn());
  }

  static @Nullable JsonNode toJson(@Nullable RecordResult record) {
    byte[] value = record == null ? null : record.value();
    try {
      return value == null ? null : ApiJson.MAPPER.readTree(Values.toJson(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static SessionReply toSessionReply(String session, SessionStatus status) {
    return new SessionReply(
        session,
        status.nextSequence(),
        status.verdictSequence(),
        status.pendingCount(),
        status.pending().stream().map(ApiConversions::toReply).toList());
  }

  static Problem toProblem(Refusal refusal) {
    ErrorCode code = refusal.code();
    return new Problem(
        code.getHttpStatus(),
        code.getCode(),
        refusal.message(),
        refusal.field(),
        code.isRetrySafe(),
        refusal.expectedSequence() == 0 ? null : refusal.expectedSequence());
  }

  static SessionToken mergeTokens(List<String> texts) {
    return texts.stream()
        .map(SessionToken::decode)
        .reduce(SessionToken::merge)
        .orElse(SessionToken.EMPTY);
  }

  /** Returns the tokens in the field {@code read_token} of a write's JSON, or null without it. */
  static @Nullable List<SessionToken> parseReadTokens(String body) {
    return Values.toJavaMap(Values.fromJson(body)).get("read_token") instanceof String text
        ? Arrays.stream(text.split(",", -1))
            .filter(token -> !token.isEmpty())
            .map(SessionToken::decode)
            .toList()
        : null;
  }

  private static List<WriteId> toIds(@Nullable List<WriteReference> references, String ownSession) {
    return references == null
        ? List.of()
        : references.stream().map(reference -> toId(reference, ownSession)).toList();
  }

  private static WriteId toId(WriteReference reference, String ownSession) {
    return new WriteId(
        Objects.requireNonNullElse(reference.session(), ownSession), reference.sequence());
  }
}
