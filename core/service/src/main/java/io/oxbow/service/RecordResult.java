package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import org.jspecify.annotations.Nullable;

/**
 * One record of a view.
 *
 * @param value the encoded value, or null if the record is absent
 * @param version the CSN that last wrote the committed record, or 0 if there is none
 * @param tentative whether a tentative write produced the value
 * @param csn the view's committed prefix
 */
public record RecordResult(
    RecordKey key, byte @Nullable [] value, long version, boolean tentative, long csn) {}
