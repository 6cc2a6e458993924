package io.oxbow.bench.workload;

import io.oxbow.checker.history.Operation;

/**
 * One generated write. The writes of a session must be submitted in sequence order; different
 * sessions may be interleaved in any way.
 *
 * @param sessionIndex the session's index within its site
 * @param requiredSequence the only element of {@code requires}, or 0 for none
 * @param isExclusive whether it touches only records that no other session ever writes
 */
public record WorkloadWrite(
    int sessionIndex,
    String session,
    long sequence,
    Operation operation,
    long requiredSequence,
    boolean isExclusive) {}
