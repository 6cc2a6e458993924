package io.oxbow.commit.log;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * Pairs of a key's hash and the CSN of a write that changed the key, whose CSNs ascend from {@code
 * fromCsn}. The low bits of each CSN's distance from the previous one share a word with the hash.
 */
record Postings(long fromCsn, byte[] encoded) {
  /** Among a billion postings, one look-up in 70 million meets another key's hash. */
  static final int HASH_BITS = 56;

  private static final int INLINE_DISTANCE_BITS = 7;
  private static final int INLINE_DISTANCE_MASK = (1 << INLINE_DISTANCE_BITS) - 1;
  private static final int HAS_HIGH_DISTANCE = 1 << INLINE_DISTANCE_BITS;

  interface Visitor {
    void visitPosting(long hash, long csn);
  }

  static long hashKey(RecordKey key) {
    return shortenHash(key.computeStableHash());
  }

  static long shortenHash(long stableHash) {
    return stableHash >>> (Long.SIZE - HASH_BITS);
  }

  /** Returns an upper bound of the number of postings, which exceeds it by about an eighth. */
  int getMaxCount() {
    return encoded.length / Long.BYTES;
  }

  void forEach(Visitor visitor) {
    long csn = fromCsn;
    for (ByteReader input = new ByteReader(encoded); input.hasRemaining(); ) {
      long word = input.readLong();
      csn += word & INLINE_DISTANCE_MASK;
      if ((word & HAS_HIGH_DISTANCE) != 0) {
        csn += input.readVarint() << INLINE_DISTANCE_BITS;
      }
      visitor.visitPosting(word >>> Byte.SIZE, csn);
    }
  }

  /** One thread at a time uses an instance. */
  static final class Builder {
    private final ByteWriter output;
    private final long fromCsn;
    private long lastCsn;

    Builder(long fromCsn, int expectedBytes) {
      output = new ByteWriter(expectedBytes);
      this.fromCsn = fromCsn;
      lastCsn = fromCsn;
    }

    void addPosting(long hash, long csn) {
      long distance = csn - lastCsn;
      long word = (hash << Byte.SIZE) | (distance & INLINE_DISTANCE_MASK);
      if (distance > INLINE_DISTANCE_MASK) {
        output.writeLong(word | HAS_HIGH_DISTANCE);
        output.writeVarint(distance >>> INLINE_DISTANCE_BITS);
      } else {
        output.writeLong(word);
      }
      lastCsn = csn;
    }

    /** Returns the postings added since the last call, and keeps the buffer for the next ones. */
    Postings takePostings() {
      Postings postings = new Postings(fromCsn, output.toByteArray());
      output.truncate(0);
      lastCsn = fromCsn;
      return postings;
    }
  }
}
