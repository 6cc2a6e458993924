package io.oxbow.client.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change of one principal's queue. Immutable.
 *
 * @param name the session name that the application gave
 * @param nextLink the link that the write {@code nextSequence} will get
 * @param attemptedSequence no later write has reached a node from this outbox
 * @param writes added or replaced
 * @param finishedSequences removed
 * @param history present if the record restates the whole queue
 * @param tokenState present if it has changed
 */
public record OutboxRecord(
    String name,
    String principal,
    long nextSequence,
    ChainPosition nextLink,
    long attemptedSequence,
    List<String> sessionTokens,
    List<StoredWrite> writes,
    List<Long> finishedSequences,
    @Nullable History history,
    @Nullable TokenState tokenState) {
  /**
   * What dependencies and look-ups need to know of finished writes.
   *
   * @param sessions the server-side sessions by their first sequence
   */
  public record History(Map<Long, String> sessions, List<Long> refusedSequences) {}
}
