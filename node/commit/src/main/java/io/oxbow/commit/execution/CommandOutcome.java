package io.oxbow.commit.execution;

import io.oxbow.commit.execution.CommandResult.DirectResult;
import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.engine.catalog.Catalog;
import java.util.Collection;
import java.util.List;

/**
 * The state after a command's final pass, and what happened in it. Its effects are in the cache.
 */
public record CommandOutcome(
    long csn,
    Catalog catalog,
    int verdictCount,
    int duplicateCount,
    int storeReadCount,
    List<SectionResult> sections,
    List<DirectResult> directResults,
    List<DecodedSection> decodedSections,
    List<PendingWrite> writes,
    Collection<VerdictWriter.DerivableRun> derivableRuns) {}
