package io.oxbow.bench.load;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.POJONode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.Reason;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.client.core.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between the HTTP API's messages, the workload's writes and the history's events. */
final class ApiMessages {
  private static final ObjectReader MAP_READER =
      ApiJson.MAPPER.readerFor(Map.class).with(DeserializationFeature.USE_LONG_FOR_INTS);

  private ApiMessages() {}

  static WriteBody toBody(WorkloadWrite write, String session, long acknowledgedSequence) {
    return new WriteBody(
        session,
        write.sequence(),
        write.operation().procedure(),
        new POJONode(PalletDetails.expandArguments(write.operation())),
        write.requiredSequence() > 0 ? getRequires(write) : null,
        // The workloads and the history checker expect that a predicted conflict can still commit.
        "submit",
        null,
        acknowledgedSequence > 0 ? acknowledgedSequence : null,
        null);
  }

  /** Returns each write's result, or only the first one's if the whole request was refused. */
  static List<BatchReply.Result> decodeResults(HttpReply reply, int writeCount) {
    if (writeCount == 1 || !reply.isSuccess()) {
      Response<WriteReply> response = reply.toResponse(WriteReply.class);
      return List.of(new BatchReply.Result(response.value(), response.problem()));
    }
    return Objects.requireNonNull(reply.toResponse(BatchReply.class).value()).results();
  }

  static HistoryEvent.Write toEvent(WorkloadWrite write, String session) {
    return new HistoryEvent.Write(
        session, write.sequence(), write.operation(), getRequires(write), write.isExclusive());
  }

  static Verdict toVerdict(WriteReply reply, boolean isRetryResponse) {
    boolean isCommitted = reply.status() == WriteReply.Status.COMMITTED;
    Reason reason = reply.reason();
    Map<String, Object> detail;
    if (isCommitted || reason == null) {
      detail = toMap(reply.result());
    } else if (reason.details() == null) {
      detail = Map.of("code", reason.code());
    } else {
      detail = Map.of("code", reason.code(), "details", toMap(reason.details()));
    }
    WriteReply.Prediction predicted = reply.predicted();
    return new Verdict(
        reply.session(),
        reply.sequence(),
        Objects.requireNonNull(reply.csn()),
        isCommitted,
        RecordedOutcome.valueOf(reply.outcome().name()),
        detail,
        isRetryResponse,
        predicted == null
            ? HistoryEvent.Change.NONE
            : new HistoryEvent.Change(
                RecordedOutcome.valueOf(predicted.outcome().name()), toMap(predicted.result())));
  }

  static HistoryEvent.Prediction toPrediction(WriteReply reply) {
    return new HistoryEvent.Prediction(
        reply.session(),
        reply.sequence(),
        RecordedOutcome.valueOf(reply.outcome().name()),
        toMap(reply.result()));
  }

  static ReadRecord toRecord(JsonObject record) {
    return new ReadRecord(
        record.getText("key"),
        PalletDetails.summarizeRecord(record.getText("key"), record.getObject("value").fields()),
        record.getInteger("version"),
        record.isTrue("tentative"));
  }

  /** For a record without a body. */
  static ReadRecord toRecord(RecordReply record) {
    return new ReadRecord(
        record.key(), toMap(record.value()), record.version(), record.tentative());
  }

  private static List<Long> getRequires(WorkloadWrite write) {
    return write.requiredSequence() > 0 ? List.of(write.requiredSequence()) : List.of();
  }

  private static Map<String, Object> toMap(@Nullable JsonNode object) {
    try {
      return object == null || object.isNull() ? Map.of() : MAP_READER.readValue(object);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
