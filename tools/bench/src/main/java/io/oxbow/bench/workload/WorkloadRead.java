package io.oxbow.bench.workload;

/**
 * One generated read.
 *
 * @param key a record's key, or a key prefix if {@code isScan}
 * @param isExclusive whether only the reading session ever writes these records
 */
public record WorkloadRead(
    int sessionIndex, String partition, String key, boolean isScan, boolean isExclusive) {}
