package io.oxbow.engine.catalog;

import io.oxbow.engine.record.NameTrie;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The revocations of a {@link Catalog}'s credentials, or those of its principals. Immutable.
 *
 * @param maxCutoffCsn the highest cutoff of {@code byName}, or 0
 */
record Revocations(NameTrie<Revocation> byName, long maxCutoffCsn) {
  static final Revocations NONE = new Revocations(NameTrie.createEmpty(), 0);

  /** Returns these with {@code revocation} for {@code name}, or without that name for null. */
  Revocations withRevocation(String name, @Nullable Revocation revocation) {
    Revocation previous = byName.get(name);
    NameTrie<Revocation> changed = byName.withValue(name, revocation);
    LongSummaryStatistics cutoffs = new LongSummaryStatistics();
    cutoffs.accept(revocation == null ? 0 : revocation.cutoffCsn());
    if (previous != null
        && previous.cutoffCsn() == maxCutoffCsn
        && maxCutoffCsn > cutoffs.getMax()) {
      changed.forEachValue(each -> cutoffs.accept(each.cutoffCsn()));
    } else {
      cutoffs.accept(maxCutoffCsn);
    }
    return new Revocations(changed, cutoffs.getMax());
  }
}
