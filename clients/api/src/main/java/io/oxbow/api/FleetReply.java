package io.oxbow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a read across partitions. All pages of one read have the same {@code csn}.
 *
 * @param next the following request's {@code after}, or null at the end
 */
public record FleetReply(List<FleetRecord> records, @Nullable String next, long csn) {}
