package io.oxbow.commit.execution;

import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * A hint whose {@code HintAssumptions} hold.
 *
 * @param input its body, after the assumptions
 * @param catalog the one that its writes were executed with
 * @param confirmation null in an audit, which compares every base with this member's record
 */
public record LoadedHint(
    ByteReader input,
    long baseCsn,
    Catalog catalog,
    String preparerName,
    @Nullable HintConfirmation confirmation,
    boolean isAudited) {

  /** Returns whether two members have read the base of the key at {@code keyIndex}. */
  boolean isConfirmed(int keyIndex) {
    return confirmation != null && !confirmation.unconfirmedKeys().get(keyIndex);
  }

  /** Returns a CSN at which, or after which, both members read each confirmed base. */
  long getConfirmedCsn() {
    return confirmation == null ? baseCsn : Math.min(baseCsn, confirmation.csn());
  }
}
