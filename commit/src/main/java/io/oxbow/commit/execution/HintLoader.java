package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Metrics.Counter;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives an ordered command the hints of its blocks that have arrived and whose assumptions hold. It
 * never waits: a hint is sent before its block is proposed. Any worker may use it.
 */
final class HintLoader {
  private final CommitState state;
  private final HintStore store;
  private final int minBlockBytes;
  private final Counter usedHints;
  private final Counter missingHints;
  private final Counter invalidHints;
  private final Counter auditedHints;

  HintLoader(CommitState state, HintStore store, int minBlockBytes, Metrics metrics) {
    this.state = state;
    this.store = store;
    this.minBlockBytes = minBlockBytes;
    usedHints = metrics.getCounter("commit_used_hints", "Blocks whose executions came from a hint");
    missingHints =
        metrics.getCounter("commit_missing_hints", "Large blocks whose hint had not arrived");
    invalidHints =
        metrics.getCounter(
            "commit_invalid_hints", "Hints that were outdated, damaged or too large");
    auditedHints =
        metrics.getCounter("commit_audited_hints", "Hints that this member executed again");
  }

  /**
   * Loads hints into {@code job}, the log's entry {@code index}. Returns its large blocks' digests.
   */
  List<ByteString> loadHints(CommandJob job, Command command, long index) {
    List<ByteString> digests = new ArrayList<>(0);
    for (int sectionIndex = 0; sectionIndex < command.sections().size(); sectionIndex++) {
      Command.Section section = command.sections().get(sectionIndex);
      if (section.kind() != Command.Kind.UPLOAD || section.payload().length < minBlockBytes) {
        continue;
      }
      digests.add(HintFormat.computeDigest(section));
      HeldHint held = store.takeHint(digests.getLast());
      if (held == null) {
        missingHints.increment();
      } else if (loadHint(held, job, job.listWrites(sectionIndex), section.replicaSet(), index)) {
        usedHints.increment();
      } else {
        invalidHints.increment();
      }
    }
    return digests;
  }

  private boolean loadHint(
      HeldHint held, CommandJob job, List<PendingWrite> writes, String replicaSet, long index) {
    WorkingSet records = job.getRecords();
    byte[] body = HintFormat.decompressBody(held.hint(), records.getBudget().getRemainingBytes());
    if (body == null) {
      return false;
    }
    ByteReader input = new ByteReader(body);
    input.expectVersion(HintFormat.VERSION, "hint");
    HintAssumptions assumptions = HintAssumptions.readFrom(input);
    AppliedState applied = state.getApplied();
    if (!assumptions.precedesEntry(index)
        || !assumptions.hasCatalogOf(state.getFirstCatalogIndex(applied), applied.index())) {
      return false;
    }
    HintAudit audit = null;
    if (held.isAudited()) {
      audit = new HintAudit(held.preparerName(), replicaSet, assumptions.baseCsn());
      job.addAudit(audit);
      auditedHints.increment();
    }
    new HintDecoder(input, assumptions.baseCsn(), records, job.getRunner(), audit)
        .readExecutions(writes, applied.catalog());
    return true;
  }
}
