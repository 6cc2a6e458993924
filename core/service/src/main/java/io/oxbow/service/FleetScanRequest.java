package io.oxbow.service;

/**
 * Asks for the records that {@code scan} selects in each partition.
 *
 * @param scan its partition is ignored, and its {@code after} is a {@link FleetCursor}
 * @param isExactKey whether the prefix of {@code scan} is a whole key
 */
public record FleetScanRequest(ScanRequest scan, boolean isExactKey) {}
