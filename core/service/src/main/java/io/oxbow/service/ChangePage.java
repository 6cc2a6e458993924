package io.oxbow.service;

import java.util.List;

/**
 * The changes of CSNs ({@code fromCsn}, {@code toCsn}], to be applied together and in order. A
 * change without a value is a deletion.
 */
public record ChangePage(long fromCsn, long toCsn, List<RecordResult> changes) {}
