package io.oxbow.api;

import java.util.List;

/**
 * The exceptions that one request resolved or reopened.
 *
 * @param tentative whether the change has yet to commit; the site shows it meanwhile
 * @param hasMore whether more matched than one request changes, so that it must be repeated
 */
public record ExceptionChangeReply(
    long count, boolean tentative, boolean hasMore, List<Batch> changed) {
  /** Some entries of one replica set's list. */
  public record Batch(String replicaSet, List<Long> csns) {}
}
