package io.oxbow.commit.revert;

import io.oxbow.engine.analysis.RevertPlanner;
import io.oxbow.engine.builtin.RevertProcedures;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a plan: a chosen write, and how far its revert has got. One thread at a time. */
final class PlannedRevert {
  /** Covers the object, its texts and its line in the reply. */
  private static final int OVERHEAD_BYTES = 1024;

  enum Status {
    READY,
    /** For a seal, or for a newer write of the same record that does. */
    WAITING,
    REVERTED,
    ALREADY_REVERTED,
    CONFLICT,
    REFUSED
  }

  final long csn;

  /** Null for a write that the planner has refused. */
  final @Nullable RevertStep step;

  Status status = Status.READY;

  /** Whether an announcement, of this run or of an earlier one, has not ended yet. */
  boolean isAnnounced;

  /** The replica sets whose seals it waits for. */
  List<String> awaitedSets;

  /** The CSN of the last change of the record that {@link #reason} names, or 0. */
  long changedAtCsn;

  long revertCsn;
  @Nullable Map<String, @Nullable Object> reason;
  private final String procedure;
  private final String site;
  private final String principal;

  PlannedRevert(long csn, Write write, @Nullable RevertStep step) {
    this.csn = csn;
    this.step = step;
    procedure = RevertPlanner.getProcedureName(write);
    site = write.getSite();
    principal = write.getSessionKey().getPrincipal();
    awaitedSets = step == null ? List.of() : step.replicaSets();
  }

  boolean isPending() {
    return status == Status.READY || status == Status.WAITING;
  }

  /** Records the rejection, real or predicted, of the compensating write. */
  void recordRejection(byte[] encodedReason) {
    Map<String, @Nullable Object> fields = Values.toJavaMap(encodedReason);
    status =
        switch (String.valueOf(fields.get("code"))) {
          case RevertProcedures.ALREADY_REVERTED -> Status.ALREADY_REVERTED;
          case RevertProcedures.NOT_REVERTIBLE -> Status.REFUSED;
          case RevertProcedures.SEAL_PENDING -> Status.WAITING;
          default -> Status.CONFLICT;
        };
    reason = status == Status.CONFLICT || status == Status.REFUSED ? fields : null;
  }

  long estimateBytes() {
    if (step == null) {
      return OVERHEAD_BYTES;
    }
    long keyBytes = step.keys().stream().mapToLong(key -> 256L + key.getEncoded().length).sum();
    return keyBytes + OVERHEAD_BYTES + step.operations().length + step.marks().length;
  }

  Map<String, Object> describeFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("csn", csn);
    fields.put("procedure", procedure);
    fields.put("site", site);
    fields.put("principal", principal);
    fields.put("status", status.name().toLowerCase(Locale.ROOT));
    fields.put(
        "records",
        step == null ? List.of() : step.keys().stream().map(RevertStep::describeKey).toList());
    if (isPending()) {
      fields.put("awaited_seals", awaitedSets);
    }
    fields.compute("reason", (_, _) -> reason);
    fields.compute("changed_at_csn", (_, _) -> changedAtCsn == 0 ? null : changedAtCsn);
    fields.compute("revert_csn", (_, _) -> revertCsn == 0 ? null : revertCsn);
    return fields;
  }
}
