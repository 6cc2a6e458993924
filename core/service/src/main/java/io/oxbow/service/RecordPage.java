package io.oxbow.service;

import io.oxbow.engine.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records in key order, from one view.
 *
 * @param next the {@code after} of the following page, or null at the end; a page that is not the
 *     last may hold fewer records than its limit
 */
public record RecordPage(List<RecordResult> records, @Nullable String next, long csn) {
  /** See {@link RecordResult#withRestriction}. */
  public RecordPage withRestrictions(Catalog catalog) {
    return new RecordPage(
        records.stream().map(record -> record.withRestriction(catalog)).toList(), next, csn);
  }
}
