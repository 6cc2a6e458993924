package io.oxbow.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects the writes of the log that match every field which is not null.
 *
 * @param partition one that the write read or changed
 * @param site the one that accepted the write
 */
public record LogFilter(
    @Nullable String partition, @Nullable String site, @Nullable String principal) {
  public static final LogFilter ALL = new LogFilter(null, null, null);
}
