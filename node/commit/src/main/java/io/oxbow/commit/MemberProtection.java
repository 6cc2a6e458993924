package io.oxbow.commit;

import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.Protection;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.consensus.WitnessContext;
import io.oxbow.consensus.WitnessTopology;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.runtime.Metrics;
import io.oxbow.witness.WitnessProgress;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Connects the log's gate to the member's state, status and metrics. */
final class MemberProtection implements WitnessContext {
  private final Supplier<WitnessTopology> topology;
  private final CommitState state;

  MemberProtection(Supplier<WitnessTopology> topology, CommitState state) {
    this.topology = topology;
    this.state = state;
  }

  @Override
  public WitnessTopology getTopology() {
    return topology.get();
  }

  @Override
  public boolean permitsPolicyEntries() {
    return state.getApplied().catalog().hasFeatureVersion(FeatureVersion.RELEASE_0_8);
  }

  @Override
  public int getGeneration() {
    RestoreRecord restore = state.getApplied().catalog().getRestores().findLatestFounding();
    return restore == null ? 0 : restore.generation();
  }

  @Override
  public long getExecutedCsn() {
    return state.getApplied().csn();
  }

  @Override
  public void onUnprotected(long witnessedIndex) {
    state.getUnprotectedCsns().startPeriod(witnessedIndex, state.getApplied());
  }

  @Override
  public void onProtected() {
    state.getUnprotectedCsns().endPeriod();
  }

  /**
   * Full witnesses free space only behind a backup, and a leader that they keep waiting does not
   * become ready. It may take that backup once it has executed all that they have.
   */
  static boolean needsBackupToResume(Protection protection, CommitState state) {
    return protection.isWaitingLeader()
        && protection.needsBackup()
        && protection.witnessedIndex() > 0
        && state.getApplied().index() >= protection.witnessedIndex();
  }

  /** Returns {@code details.protection} of the status. */
  static Map<String, Object> describeProtection(Protection protection, CommitState state) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("state", formatName(protection.state()));
    fields.put("witnessed_index", protection.witnessedIndex());
    state
        .getUnprotectedCsns()
        .findAfterCsn()
        .ifPresent(csn -> fields.put("unprotected_after_csn", csn));
    if (protection.fenceReason() != null) {
      fields.put("fence_reason", protection.fenceReason());
    }
    if (!protection.witnesses().isEmpty()) {
      fields.put("needs_backup", protection.needsBackup());
      fields.put(
          "witnesses",
          protection.witnesses().stream().map(MemberProtection::describeWitness).toList());
    }
    return fields;
  }

  static void registerGauges(Metrics metrics, ReplicatedLog log) {
    registerFlag(
        metrics,
        log,
        "commit_unprotected",
        "1 while verdicts do not wait for the group's witnesses",
        protection -> protection.state() == Protection.State.UNPROTECTED);
    registerFlag(
        metrics,
        log,
        "commit_waiting_for_witnesses",
        "1 while verdicts and latest reads wait, because two witnesses do not answer or sync",
        protection -> protection.state() == Protection.State.WAITING);
    registerFlag(
        metrics,
        log,
        "commit_fenced",
        "1 if the group has been replaced, or has lost entries",
        protection -> protection.state() == Protection.State.FENCED);
    registerFlag(
        metrics,
        log,
        "commit_witness_needs_backup",
        "1 at the leader if a witness lacks entries after the newest backup, or is nearly full",
        Protection::needsBackup);
    metrics.registerGauge(
        "commit_unavailable_witnesses",
        "At the leader, the witnesses whose acknowledgements do not count",
        () ->
            log.getProtection().witnesses().stream()
                .filter(witness -> witness.state() != WitnessProgress.State.ACTIVE)
                .count());
  }

  private static void registerFlag(
      Metrics metrics,
      ReplicatedLog log,
      String name,
      String description,
      Predicate<Protection> condition) {
    metrics.registerGauge(name, description, () -> condition.test(log.getProtection()) ? 1 : 0);
  }

  private static Map<String, Object> describeWitness(WitnessProgress witness) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", witness.name());
    fields.put("state", formatName(witness.state()));
    fields.put("first_index", witness.firstIndex());
    fields.put("last_index", witness.lastIndex());
    return fields;
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
