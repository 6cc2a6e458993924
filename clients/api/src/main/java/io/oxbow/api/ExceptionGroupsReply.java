package io.oxbow.api;

import java.util.List;
import java.util.Map;

/**
 * The counts of the exceptions that match a filter, and a page of their groups by root cause.
 *
 * @param openCount like {@code resolvedCount}, it ignores the filter's state
 * @param lastCsn the highest CSN that matches
 * @param digest of the matches, with which a change can require that they are unchanged
 * @param next the following request's {@code after}
 */
public record ExceptionGroupsReply(
    long openCount,
    long resolvedCount,
    long groupCount,
    long lastCsn,
    String digest,
    Map<String, Long> countsByReplicaSet,
    List<Group> groups,
    long next,
    boolean hasMore) {
  /** Exceptions with one root cause, of which {@code first} is the earliest that matches. */
  public record Group(
      String id, long count, long lastCsn, String digest, ExceptionsReply.Entry first) {}
}
