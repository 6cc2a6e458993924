package io.oxbow.simulator;

import java.util.List;
import java.util.Map;

/**
 * What one seed showed.
 *
 * @param counts how often each fault and each rare path occurred
 * @param traceHash equal for equal runs, in any process
 */
public record RunResult(
    long seed, List<String> violations, Map<String, Long> counts, long traceHash) {}
