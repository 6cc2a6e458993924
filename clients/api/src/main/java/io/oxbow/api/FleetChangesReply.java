package io.oxbow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the change feed of all partitions.
 *
 * @param toCsn the following request's {@code after}
 * @param nextPart null if the page ends at the commit boundary {@code toCsn}; otherwise its changes
 *     apply together with those of the following pages
 * @param csn the last CSN that the member has executed
 */
public record FleetChangesReply(
    long fromCsn,
    long toCsn,
    List<ChangesReply.Change> changes,
    @Nullable String nextPart,
    long csn) {}
