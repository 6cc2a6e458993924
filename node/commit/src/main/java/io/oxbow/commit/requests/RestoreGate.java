package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps headquarters' writes from overtaking the older ones that a recovery runs, also those of
 * their own sessions. Its refusals are temporary, since a copy of the write may be among those.
 */
final class RestoreGate {
  private RestoreGate() {}

  /**
   * Returns null if {@code submissions} may commit now.
   *
   * @param hasAllReports whether the leader has said that no recovery awaits a report
   */
  static @Nullable Refusal findRefusal(
      CommitState state,
      RequestContext context,
      List<WriteSubmission> submissions,
      boolean hasAllReports) {
    Restores restores = state.getApplied().catalog().getRestores();
    RestoreRecord restore = restores.findLatest();
    if (restore == null) {
      return null;
    }
    if (restore.authorized()) {
      return !hasAllReports
              && restores.findLatestRecovered() != null
              && state.readView(
                  view ->
                      submissions.stream()
                          .anyMatch(
                              submission -> mayOvertakeReport(view, context, submission.request())))
          ? new Refusal(
              ErrorCode.NOT_READY,
              "the recovery waits for site nodes, and may yet run the write's predecessor; see `oxbow admin recovery-report`")
          : null;
    }
    List<String> procedures =
        submissions.stream()
            .map(submission -> Objects.requireNonNullElse(submission.request().procedure(), ""))
            .toList();
    if (procedures.stream().allMatch("recover_history"::equals)) {
      return null;
    }
    RecoveryRecords keys = new RecoveryRecords(restore.generation());
    if (state.readView(view -> view.get(keys.getUndoKey()) != null)) {
      return new Refusal(
          ErrorCode.NOT_READY,
          "an undo is pending, and repeats the archived catalog changes itself; run `oxbow admin recover` first");
    }
    return procedures.stream().allMatch(Restores::mayPrecedeRecovery)
        ? null
        : new Refusal(
            ErrorCode.NOT_READY,
            "until the restored history is authorized, only catalog changes other than drop_index may commit");
  }

  /**
   * A write may pass a lost predecessor only if its token shows that the client has written at
   * headquarters alone, since no report brings back those writes.
   */
  private static boolean mayOvertakeReport(
      StateView view, RequestContext context, WriteRequest request) {
    WriteId predecessor = request.getPredecessor();
    if (predecessor == null
        || !SessionKey.isValidSession(request.session())
        || !SessionKey.isValidSession(predecessor.session())
        || !context.showsPredecessorVerdict(request)) {
      return false;
    }
    String principal = context.caller().principal();
    SessionKey session = SessionKey.of(principal, predecessor.session());
    SessionRecord record = StoredVerdicts.readSession(view, session);
    SessionToken token = context.token();
    // A full token may have evicted the session's mark, but never loses hasSiteWrites.
    boolean coversPredecessor =
        token.getVerdictSequence(session) >= predecessor.sequence()
            || token.marks().size() >= SessionToken.MAX_MARKS;
    boolean mayHaveSiteWrites =
        token.hasSiteWrites() || !coversPredecessor || record.hasSiteVerdicts();
    return !record.isDecided(predecessor.sequence())
        && mayHaveSiteWrites
        && !StoredVerdicts.readSession(view, SessionKey.of(principal, request.session()))
            .isDecided(request.sequence());
  }
}
