package io.oxbow.cluster.proxy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the link conditions of nodes or sites. A null component stays as it is.
 *
 * @param bitsPerSecond 0 for no limit
 */
public record ConditionChange(
    List<String> targets,
    @Nullable Boolean cut,
    @Nullable Long roundTripMicros,
    @Nullable Long bitsPerSecond) {}
