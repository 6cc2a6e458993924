package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/**
 * Asks for up to {@code limit} records whose keys start with {@code prefix} and follow {@code
 * after}.
 */
public record ScanRequest(
    String partition, String prefix, @Nullable String after, int limit, View view) {}
