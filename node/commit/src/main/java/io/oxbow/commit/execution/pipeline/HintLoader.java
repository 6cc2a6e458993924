package io.oxbow.commit.execution.pipeline;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.LoadedHint;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.hints.HintAssumptions;
import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Metrics.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives an ordered command the hints of its blocks that a second member has confirmed, and whose
 * assumptions hold. It never waits: a block is proposed after its hint's confirmation. Any worker
 * may use it.
 */
public final class HintLoader {
  /** {@code blockDigests} are those of all large blocks, with a hint or without. */
  record CommandHints(List<ByteString> blockDigests, Map<Integer, LoadedHint> hintsBySection) {}

  private final CommitState state;
  private final HintStore store;
  private final int minBlockBytes;
  private final Counter usedHints;
  private final Counter missingHints;
  private final Counter invalidHints;
  private final Counter auditedHints;
  private final Counter unconfirmedHints;

  public HintLoader(CommitState state, HintStore store, int minBlockBytes, Metrics metrics) {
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
    unconfirmedHints =
        metrics.getCounter(
            "commit_unconfirmed_hints", "Hints that no second member had confirmed in time");
  }

  /** Returns whether the hints of all large blocks in {@code command} are confirmed. */
  boolean hasHints(Command command) {
    return command.sections().stream()
        .filter(section -> section.isLargeBlock(minBlockBytes))
        .map(HintFormat::computeDigest)
        .allMatch(
            digest -> store.hasHint(digest) && store.getConfirmations().hasConfirmation(digest));
  }

  /** Returns the hints of the log's entry {@code index}, and charges {@code budget} for them. */
  CommandHints loadHints(Command command, long index, MemoryBudget budget) {
    CommandHints hints = new CommandHints(new ArrayList<>(0), new HashMap<>());
    for (int sectionIndex = 0; sectionIndex < command.sections().size(); sectionIndex++) {
      Command.Section section = command.sections().get(sectionIndex);
      if (!section.isLargeBlock(minBlockBytes)
          // A hint is prepared in the command version of its catalog.
          || command.formatVersion() != Command.selectFormatVersion(state.getApplied().catalog())) {
        continue;
      }
      hints.blockDigests().add(HintFormat.computeDigest(section));
      HeldHint held = store.takeHint(hints.blockDigests().getLast(), index);
      if (held == null) {
        missingHints.increment();
        continue;
      }
      LoadedHint hint = loadHint(held, index, budget);
      if (hint != null) {
        usedHints.increment();
        hints.hintsBySection().put(sectionIndex, hint);
      }
    }
    return hints;
  }

  private @Nullable LoadedHint loadHint(HeldHint held, long index, MemoryBudget budget) {
    HintConfirmation confirmation = store.getConfirmations().takeConfirmation(held.hint());
    ByteReader input = HintFormat.openBody(held.hint(), budget.getRemainingBytes());
    if (input == null) {
      invalidHints.increment();
      return null;
    }
    HintAssumptions assumptions = HintAssumptions.readFrom(input);
    AppliedState applied = state.getApplied();
    if (assumptions.branchId() != applied.getBranchId()
        || !assumptions.precedesEntry(index)
        || !assumptions.hasCatalogOf(state.getFirstCatalogIndex(applied), applied.index())) {
      invalidHints.increment();
      return null;
    }
    if (confirmation == null) {
      unconfirmedHints.increment();
      return null;
    }
    auditedHints.add(held.isAudited() ? 1 : 0);
    budget.chargeAccess(input.getBuffer());
    return new LoadedHint(
        input,
        assumptions.baseCsn(),
        applied.catalog(),
        held.preparerName(),
        held.isAudited() ? null : confirmation,
        held.isAudited());
  }
}
