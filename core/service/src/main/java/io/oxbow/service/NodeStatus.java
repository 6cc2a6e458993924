package io.oxbow.service;

import java.util.Map;

/**
 * A node's state, for operators.
 *
 * @param details further fields of the role, by their JSON names: strings, numbers, booleans, lists
 *     and maps
 */
public record NodeStatus(
    boolean ready, boolean leader, long csn, long tentativeCount, Map<String, Object> details) {}
