package io.oxbow.witness;

/**
 * A committed entry, as read from a witness.
 *
 * @param command empty for an entry of Raft's own
 */
public record WitnessEntry(long index, long term, byte[] command) {}
