package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The response of {@code GET /v1/status}.
 *
 * @param role {@code "site"} or {@code "commit"}
 * @param details the role's further state, for operators
 */
public record StatusReply(
    String name,
    String site,
    String role,
    String clusterId,
    boolean ready,
    boolean leader,
    long csn,
    long tentativeCount,
    JsonNode details) {}
