package io.oxbow.service;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.transaction.RestrictionMatcher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of a view.
 *
 * @param value the encoded value, or null if the record is absent
 * @param version the CSN that last wrote the committed record, or 0 if there is none
 * @param tentative whether a tentative write produced the value
 * @param csn the view's committed prefix
 * @param restriction describes the restrictions that select it at {@code csn}; empty if none does,
 *     and null until {@link #withRestriction}
 */
public record RecordResult(
    RecordKey key,
    byte @Nullable [] value,
    long version,
    boolean tentative,
    long csn,
    byte @Nullable [] restriction) {

  public RecordResult(
      RecordKey key, byte @Nullable [] value, long version, boolean tentative, long csn) {
    this(key, value, version, tentative, csn, null);
  }

  /**
   * Adds the restriction, unless the node that read the record has. Only that node's {@code
   * catalog} is certain to include {@link #csn}.
   */
  public RecordResult withRestriction(Catalog catalog) {
    if (restriction != null) {
      return this;
    }
    List<Restriction> selecting =
        value == null
            ? List.of()
            : RestrictionMatcher.listActive(catalog.getRestrictions(), key, value, csn);
    return withDescription(
        selecting.isEmpty() ? new byte[0] : Restriction.encodeDescription(selecting));
  }

  RecordResult withDescription(byte[] description) {
    return new RecordResult(key, value, version, tentative, csn, description);
  }
}
