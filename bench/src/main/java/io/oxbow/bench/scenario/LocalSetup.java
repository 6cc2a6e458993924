package io.oxbow.bench.scenario;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a run on this machine creates its cluster, and where its files go.
 *
 * @param outputDirectory null for a new temporary one
 * @param isEverythingKept whether to keep the history and the nodes' data of a run that passed
 * @param settings node settings by dotted key
 * @param cpuLists taskset lists by node, site or {@code sites}
 */
public record LocalSetup(
    @Nullable Path outputDirectory,
    boolean isEverythingKept,
    int basePort,
    boolean isSecure,
    Map<String, String> settings,
    Map<String, String> cpuLists) {}
