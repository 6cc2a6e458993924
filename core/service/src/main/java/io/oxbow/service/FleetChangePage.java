package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/**
 * A page of the fleet's change feed.
 *
 * @param nextPart null if {@code page} ends at a commit boundary; otherwise its CSNs are equal, and
 *     its changes apply together with those of the following parts
 * @param nodeCsn the last CSN that the member has executed
 */
public record FleetChangePage(ChangePage page, @Nullable String nextPart, long nodeCsn) {}
