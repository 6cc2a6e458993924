package io.oxbow.storage;

/** An immutable state of a {@link KeyValueStore}. Its open iterators outlive {@link #close}. */
public interface StoreSnapshot extends KeyValueReader, AutoCloseable {
  @Override
  void close();
}
