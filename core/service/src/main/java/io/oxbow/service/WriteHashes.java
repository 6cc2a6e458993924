package io.oxbow.service;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The content hashes of the first and the last writes that sites have acknowledged to one client in
 * one session. They tell its writes from others that have the same ids. Immutable.
 */
public record WriteHashes(NavigableMap<Long, Integer> hashesBySequence) {
  /** The window of sequences that is kept, which ends at the highest. The lowest is kept too. */
  public static final int MAX_COUNT = 20;

  public static final WriteHashes EMPTY = new WriteHashes(Collections.emptyNavigableMap());

  public static WriteHashes of(long sequence, long contentHash) {
    NavigableMap<Long, Integer> hashes = new TreeMap<>();
    hashes.put(sequence, shortenHash(contentHash));
    return new WriteHashes(hashes);
  }

  /** Returns whether the client's write with {@code sequence} is known to have another hash. */
  public boolean isOtherContent(long sequence, long contentHash) {
    Integer hash = hashesBySequence.get(sequence);
    return hash != null && hash != shortenHash(contentHash);
  }

  /** Returns whether {@code sequence} lies between two that have a hash, and has none. */
  boolean omitsHash(long sequence) {
    return hashesBySequence.lowerKey(sequence) != null
        && hashesBySequence.higherKey(sequence) != null
        && !hashesBySequence.containsKey(sequence);
  }

  /** Returns the union, in which {@code newer} wins. */
  public WriteHashes merge(WriteHashes newer) {
    if (getCount() == 0 || newer.getCount() == 0) {
      return getCount() == 0 ? newer : this;
    }
    NavigableMap<Long, Integer> merged = new TreeMap<>(hashesBySequence);
    merged.putAll(newer.hashesBySequence);
    return createBounded(merged);
  }

  /** Keeps the lowest hash while it stands for omitted ones after {@code sequence}. */
  public WriteHashes dropThrough(long sequence) {
    return getCount() == 0 || hashesBySequence.firstKey() > sequence || omitsHash(sequence + 1)
        ? this
        : new WriteHashes(new TreeMap<>(hashesBySequence.tailMap(sequence, false)));
  }

  /** Keeps the 28 bits that a varint of four bytes holds. */
  private static int shortenHash(long contentHash) {
    return (int) contentHash & ((1 << 28) - 1);
  }

  int getCount() {
    return hashesBySequence.size();
  }

  List<WriteHashes> splitHashes(int maxCount) {
    List<WriteHashes> parts = new ArrayList<>(2);
    for (var entry : hashesBySequence.entrySet()) {
      if (parts.isEmpty() || parts.getLast().getCount() == maxCount) {
        parts.add(new WriteHashes(new TreeMap<>()));
      }
      parts.getLast().hashesBySequence.put(entry.getKey(), entry.getValue());
    }
    return parts;
  }

  /** Writes at most {@code 18 + 5 * getCount()} bytes. */
  void writeTo(ByteWriter output) {
    long previous = 0;
    for (var entry : hashesBySequence.entrySet()) {
      output.writeVarint(entry.getKey() - previous);
      output.writeVarint(entry.getValue());
      previous = entry.getKey();
    }
  }

  /** Reads the rest of {@code input}. */
  static WriteHashes readFrom(ByteReader input) {
    NavigableMap<Long, Integer> hashes = new TreeMap<>();
    for (long sequence = 0; input.hasRemaining(); ) {
      sequence = Math.max(sequence, sequence + SessionToken.readCounter(input));
      hashes.put(sequence, shortenHash(input.readVarint()));
    }
    return hashes.isEmpty() ? EMPTY : createBounded(hashes);
  }

  private static WriteHashes createBounded(NavigableMap<Long, Integer> hashes) {
    long firstSequence = hashes.firstKey();
    long lastOmittedSequence = Math.max(firstSequence, hashes.lastKey() - MAX_COUNT);
    hashes.subMap(firstSequence, false, lastOmittedSequence, true).clear();
    return new WriteHashes(hashes);
  }
}
