package io.oxbow.client.core;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Classifies a refusal by what it is about, which decides how the client goes on. */
final class Refusals {
  /** Every write needs these fields, so a node that refuses one is treated as failed. */
  private static final List<String> ORDERING_FIELDS =
      Arrays.asList("session", "first", "previous", "skip");

  /** The fields of a call that all supported releases read alike. A new field is never added. */
  private static final Pattern STABLE_CALL_FIELD =
      Pattern.compile(
          "(sequence|procedure|version|args|requires|on_predicted_conflict|min_copies"
              + "|writes_follow_reads|writes)\\b");

  private Refusals() {}

  /** Returns whether another node may serve the request. A 401 depends on the node's clock. */
  static boolean isAboutNode(Problem problem) {
    return problem.status() >= 500 || problem.status() == 429 || problem.status() == 401;
  }

  /** Returns whether the node does not have what a read continues, or has stopped and lost it. */
  static boolean lacksNodeState(Response<?> response) {
    Problem problem = response.problem();
    return problem == null
        ? response.kind() == Response.Kind.NOT_SENT
        : problem.hasCode(ErrorCode.EXPIRED);
  }

  /** Returns whether a quick retry at the same node would meet the same problem. */
  static boolean isPersistent(Problem problem) {
    return problem.hasCode(ErrorCode.COMMIT_UNREACHABLE)
        || problem.hasCode(ErrorCode.DISK_FULL)
        || problem.hasCode(ErrorCode.INTERNAL)
        || problem.hasCode(ErrorCode.UNAUTHORIZED);
  }

  /** Returns whether a write's own result says that this node does not take its content. */
  static boolean isAboutWrite(Problem problem) {
    return (problem.status() == 400 && !ORDERING_FIELDS.contains(problem.field()))
        || problem.status() == 403
        || problem.status() == 413;
  }

  /** Returns whether a write's refusal names a field that the node's release may not support. */
  static boolean isUnsupportedField(Problem problem) {
    return problem.hasCode(ErrorCode.INVALID)
        && problem.field() != null
        && !STABLE_CALL_FIELD.matcher(problem.field()).lookingAt();
  }

  /** Returns whether a whole request was refused for its body, not for its headers or caller. */
  static boolean isAboutBody(Problem problem) {
    return (problem.status() == 400 || problem.status() == 413)
        && !Protocol.SESSION_TOKEN_HEADER.equals(problem.field())
        && !Protocol.VALIDATION_SCOPE_PARAMETER.equals(problem.field())
        && !Protocol.HEADERS_FIELD.equals(problem.field());
  }

  /**
   * Returns whether every node refuses the write at any time. The validity of a procedure and its
   * arguments depends on the catalog, and a request as a whole on the node or proxy.
   */
  static boolean followsFromBytes(Problem problem) {
    String field = problem.field();
    return field != null
        && !field.equals("procedure")
        && problem.hasCode(field.startsWith("args") ? ErrorCode.TOO_LARGE : ErrorCode.INVALID);
  }

  /** Returns whether a response denies that a request, or one of its writes, has had an effect. */
  static boolean deniesEffect(Response<?> response) {
    Problem problem = response.problem();
    if (problem != null) {
      return !followsFromBytes(problem);
    }
    return response.value() instanceof BatchReply batch
        && batch.results() != null
        && batch.results().stream()
            .map(BatchReply.Result::error)
            .anyMatch(error -> error != null && !error.retrySafe() && !followsFromBytes(error));
  }

  static boolean isTokenForked(Problem problem) {
    return problem.hasCode(ErrorCode.HISTORY_FORKED)
        && Protocol.SESSION_TOKEN_HEADER.equals(problem.field());
  }
}
