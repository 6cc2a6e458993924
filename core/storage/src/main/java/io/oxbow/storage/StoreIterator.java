package io.oxbow.storage;

/** A position among the keys of a range. One thread at a time uses it. */
public interface StoreIterator extends AutoCloseable {
  /** Moves to the first key at or after {@code key}, and returns whether there is one. */
  boolean seek(byte[] key);

  /** Moves to the last key at or before {@code key}, and returns whether there is one. */
  boolean seekForPrev(byte[] key);

  /** Moves from a key to the next one, and returns whether there is one. */
  boolean moveNext();

  /** Moves from a key to the previous one, and returns whether there is one. */
  boolean movePrevious();

  byte[] getKey();

  byte[] getValue();

  @Override
  void close();
}
