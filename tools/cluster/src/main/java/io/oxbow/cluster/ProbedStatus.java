package io.oxbow.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What a node reported. One that does not answer is not ready, and has a CSN and count of 0.
 *
 * @param pid null while no process runs
 */
public record ProbedStatus(
    ClusterNode node,
    @Nullable Long pid,
    boolean ready,
    boolean leader,
    long csn,
    long tentativeCount) {}
