package io.oxbow.storage;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A bounded RocksDB iterator that checks what the native one leaves undefined. */
final class RocksRangeIterator implements StoreIterator {
  private final Slice lowerBound;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final ReferenceCount sourceReferences;
  private boolean positioned;
  private boolean closed;

  /** Takes over one of {@code sourceReferences}. */
  RocksRangeIterator(
      RocksDB database,
      ReadOptions sourceOptions,
      byte[] startKey,
      byte[] endKey,
      ReferenceCount sourceReferences) {
    this.sourceReferences = sourceReferences;
    lowerBound = new Slice(startKey);
    upperBound = new Slice(endKey);
    options =
        new ReadOptions(sourceOptions)
            .setIterateLowerBound(lowerBound)
            .setIterateUpperBound(upperBound);
    iterator = database.newIterator(options);
  }

  @Override
  public boolean seek(byte[] key) {
    getOpenIterator().seek(key);
    return updatePositioned();
  }

  @Override
  public boolean seekForPrev(byte[] key) {
    getOpenIterator().seekForPrev(key);
    return updatePositioned();
  }

  @Override
  public boolean moveNext() {
    getPositionedIterator().next();
    return updatePositioned();
  }

  @Override
  public boolean movePrevious() {
    getPositionedIterator().prev();
    return updatePositioned();
  }

  @Override
  public byte[] getKey() {
    return getPositionedIterator().key();
  }

  @Override
  public byte[] getValue() {
    return getPositionedIterator().value();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      iterator.close();
      options.close();
      lowerBound.close();
      upperBound.close();
      sourceReferences.release();
    }
  }

  /** A damaged block also ends the iteration; only the status tells it from the range's end. */
  private boolean updatePositioned() {
    positioned = iterator.isValid();
    if (!positioned) {
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw RocksErrors.translateError(e);
      }
    }
    return positioned;
  }

  private RocksIterator getOpenIterator() {
    if (closed) {
      throw new IllegalStateException("iterator is closed");
    }
    return iterator;
  }

  private RocksIterator getPositionedIterator() {
    if (!positioned) {
      throw new IllegalStateException("iterator is not at a key");
    }
    return getOpenIterator();
  }
}
