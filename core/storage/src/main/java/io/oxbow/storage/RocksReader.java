package io.oxbow.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads a RocksDB database with fixed options, holding a reference during each native call. */
class RocksReader implements KeyValueReader {
  private final RocksDB database;
  private final ReadOptions readOptions;
  private final ReferenceCount references;

  RocksReader(RocksDB database, ReadOptions readOptions, ReferenceCount references) {
    this.database = database;
    this.readOptions = readOptions;
    this.references = references;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    references.retain();
    try {
      return database.get(readOptions, key);
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(e);
    } finally {
      references.release();
    }
  }

  @Override
  public final List<byte @Nullable []> multiGet(List<byte[]> keys) {
    // RocksDB.multiGetAsList returns null for a key in a damaged block, as for an absent one.
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    references.retain();
    try {
      for (byte[] key : keys) {
        values.add(database.get(readOptions, key));
      }
      return values;
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(e);
    } finally {
      references.release();
    }
  }

  @Override
  public final StoreIterator openIterator(byte[] startKey, byte[] endKey) {
    references.retain();
    return new RocksRangeIterator(database, readOptions, startKey, endKey, references);
  }
}
