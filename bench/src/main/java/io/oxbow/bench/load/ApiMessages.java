package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Converts between the HTTP API's JSON, the workload's writes and the history's events. */
final class ApiMessages {
  private ApiMessages() {}

  static String getWritePath(int writeCount) {
    return writeCount == 1 ? "/v1/writes" : "/v1/writes/batch";
  }

  static String getVerdictsPath(String session, long afterSequence) {
    return "/v1/sessions/" + session + "/verdicts?after=" + afterSequence;
  }

  /** Returns the body for {@link #getWritePath}. */
  static byte[] encodeWrites(
      List<WorkloadWrite> writes, ToLongFunction<WorkloadWrite> verdictSequences) {
    List<Map<String, Object>> bodies = new ArrayList<>(writes.size());
    for (WorkloadWrite write : writes) {
      Map<String, Object> body = new LinkedHashMap<>();
      body.put("session", write.session());
      body.put("sequence", write.sequence());
      body.put("procedure", write.operation().procedure());
      body.put("args", write.operation().arguments());
      if (write.requiredSequence() > 0) {
        body.put("requires", getRequires(write));
      }
      long verdictSequence = Math.min(verdictSequences.applyAsLong(write), write.sequence() - 1);
      if (verdictSequence > 0) {
        body.put("acknowledged_sequence", verdictSequence);
      }
      bodies.add(body);
    }
    return new JsonObject(bodies.size() == 1 ? bodies.getFirst() : Map.of("writes", bodies))
        .toBytes();
  }

  /**
   * Returns each write's status, or an object with an {@code error}, which is empty for silence.
   */
  static List<JsonObject> decodeResults(HttpReply reply, int writeCount) {
    JsonObject body = reply.parseBody();
    if (!reply.isSuccess()) {
      return Collections.nCopies(writeCount, new JsonObject(Map.of("error", body.fields())));
    }
    List<JsonObject> results = writeCount == 1 ? List.of(body) : body.getObjects("results");
    if (results.size() != writeCount) {
      throw new LoadException(writeCount + " writes got " + results.size() + " results");
    }
    return results;
  }

  static HistoryEvent.Write toEvent(WorkloadWrite write) {
    return new HistoryEvent.Write(
        write.session(),
        write.sequence(),
        write.operation(),
        getRequires(write),
        write.isExclusive());
  }

  static boolean isVerdict(JsonObject status) {
    return status.getText("status").equals("committed")
        || status.getText("status").equals("rejected");
  }

  static Verdict toVerdict(JsonObject status, boolean isRetryResponse) {
    boolean isCommitted = status.getText("status").equals("committed");
    Map<String, Object> detail = status.getObject(isCommitted ? "result" : "reason").fields();
    if (!isCommitted && !detail.isEmpty()) {
      detail.remove("message");
    }
    return new Verdict(
        status.getText("session"),
        status.getInteger("sequence"),
        status.getInteger("csn"),
        isCommitted,
        getOutcome(status),
        detail,
        isRetryResponse);
  }

  static Outcome getOutcome(JsonObject status) {
    return switch (status.getText("outcome")) {
      case "applied" -> Outcome.APPLIED;
      case "merged" -> Outcome.MERGED;
      case "conflict" -> Outcome.CONFLICT;
      case "deferred" -> Outcome.DEFERRED;
      default -> throw new LoadException("a write's status has no valid outcome: " + status);
    };
  }

  static ReadRecord toRecord(JsonObject record) {
    return new ReadRecord(
        record.getText("key"),
        record.getObject("value").fields(),
        record.getInteger("version"),
        record.isTrue("tentative"));
  }

  private static List<Long> getRequires(WorkloadWrite write) {
    return write.requiredSequence() > 0 ? List.of(write.requiredSequence()) : List.of();
  }
}
