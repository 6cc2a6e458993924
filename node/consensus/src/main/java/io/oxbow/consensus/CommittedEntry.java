package io.oxbow.consensus;

/**
 * An entry whose position is final. Indexes are contiguous from 1.
 *
 * @param command the proposed bytes, not to be modified; empty for an entry of Raft's own, which
 *     the state machine counts as applied without any effect
 */
public record CommittedEntry(long index, long term, byte[] command) {}
