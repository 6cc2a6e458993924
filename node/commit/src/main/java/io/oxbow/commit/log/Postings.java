package io.oxbow.commit.log;

import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;

/**
 * A list of pairs of a key's hash and the CSN of a write that changed the key. It only grows, so a
 * {@link #slice} may be read by any thread while one thread adds.
 */
final class Postings {
  /** Among a billion postings, one look-up in 70 million meets another key's hash. */
  static final int HASH_BITS = 56;

  private long[] pairs;
  private final int startIndex;
  private int endIndex;

  Postings() {
    this(new long[64], 0, 0);
  }

  private Postings(long[] pairs, int startIndex, int endIndex) {
    this.pairs = pairs;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
  }

  static long hashKey(RecordKey key) {
    return shortenHash(key.computeStableHash());
  }

  static long shortenHash(long stableHash) {
    return stableHash >>> (Long.SIZE - HASH_BITS);
  }

  int size() {
    return endIndex - startIndex;
  }

  long getHash(int index) {
    return pairs[2 * (startIndex + index)];
  }

  long getCsn(int index) {
    return pairs[2 * (startIndex + index) + 1];
  }

  void add(long hash, long csn) {
    if (2 * endIndex == pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * pairs.length);
    }
    pairs[2 * endIndex] = hash;
    pairs[2 * endIndex++ + 1] = csn;
  }

  void addAll(Postings source) {
    for (int index = 0; index < source.size(); index++) {
      add(source.getHash(index), source.getCsn(index));
    }
  }

  /** Returns a read-only view of the postings from {@code fromIndex} to the current end. */
  Postings slice(int fromIndex) {
    return new Postings(pairs, startIndex + fromIndex, endIndex);
  }

  /**
   * Encodes postings whose CSNs ascend from {@code fromCsn}. The low byte of each CSN's distance
   * shares a word with the hash.
   */
  byte[] encode(long fromCsn) {
    ByteWriter output = new ByteWriter(10 * size() + 8);
    long previousCsn = fromCsn;
    for (int index = 0; index < size(); index++) {
      long distance = getCsn(index) - previousCsn;
      output.writeLong(
          (getHash(index) << Byte.SIZE) | (distance & 0x7f) | (distance > 0x7f ? 0x80 : 0));
      if (distance > 0x7f) {
        output.writeVarint(distance >>> 7);
      }
      previousCsn = getCsn(index);
    }
    return output.toByteArray();
  }

  static Postings decode(byte[] encoded, long fromCsn) {
    Postings postings = new Postings();
    long csn = fromCsn;
    for (ByteReader input = new ByteReader(encoded); input.hasRemaining(); ) {
      long word = input.readLong();
      csn += (word & 0x7f) + ((word & 0x80) == 0 ? 0 : input.readVarint() << 7);
      postings.add(word >>> Byte.SIZE, csn);
    }
    return postings;
  }
}
