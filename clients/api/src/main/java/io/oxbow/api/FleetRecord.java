package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A committed record in a read across partitions. {@code version} is the CSN that last wrote it.
 */
public record FleetRecord(String partition, String key, JsonNode value, long version) {}
