package io.oxbow.service;

import io.oxbow.api.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the changes of all partitions after {@code afterCsn}.
 *
 * @param part null if the page must end at a commit boundary; otherwise {@link Protocol#FIRST_PART}
 *     or the previous page's {@code nextPart}
 */
public record FleetChangeRequest(
    long afterCsn, @Nullable String part, int limit, long waitMillis) {}
