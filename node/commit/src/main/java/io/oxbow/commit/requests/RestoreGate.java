package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.service.Refusal;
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

  /** Returns null if {@code submissions} may commit now. */
  static @Nullable Refusal findRefusal(CommitState state, List<WriteSubmission> submissions) {
    RestoreRecord restore = state.getApplied().catalog().getRestores().findLatest();
    if (restore == null || restore.authorized()) {
      return null;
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
}
