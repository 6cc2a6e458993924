package io.oxbow.api;

import java.util.List;

/**
 * The restrictions, such as recalls, that select a record.
 *
 * @param name one of {@code names}, to which {@code reason} belongs
 */
public record RecordRestriction(String name, String reason, List<String> names) {}
