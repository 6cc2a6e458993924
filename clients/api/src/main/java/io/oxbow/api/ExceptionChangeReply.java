package io.oxbow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exceptions that one request resolved or reopened.
 *
 * @param tentative whether the change has yet to commit; the site shows it meanwhile
 * @param hasMore whether more matched than one request changes, so that it must be repeated
 * @param remainingDigest if the request had a digest, that for its repetition
 */
public record ExceptionChangeReply(
    long count,
    boolean tentative,
    boolean hasMore,
    @Nullable String remainingDigest,
    List<Batch> changed) {
  /** Some entries of one replica set's list, with their digest after the change. */
  public record Batch(String replicaSet, List<Long> csns, @Nullable String digest) {}
}
