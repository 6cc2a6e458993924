package io.oxbow.storage;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ByteBufferGetStatus;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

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
  public final byte @Nullable [] get(byte[] key) {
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
  public final List<byte @Nullable []> getLeadingValues(List<byte[]> keys) {
    references.retain();
    try (Arena arena = Arena.ofConfined()) {
      int keyBytes = keys.stream().mapToInt(key -> key.length).sum();
      ByteBuffer memory =
          arena.allocate(keyBytes + (long) keys.size() * MAX_BATCHED_VALUE_BYTES).asByteBuffer();
      List<ByteBuffer> keyBuffers = new ArrayList<>(keys.size());
      List<ByteBuffer> valueBuffers = new ArrayList<>(keys.size());
      int offset = 0;
      for (byte[] key : keys) {
        keyBuffers.add(memory.slice(offset, key.length).put(0, key));
        valueBuffers.add(memory.slice(offset + key.length, MAX_BATCHED_VALUE_BYTES));
        offset += key.length + MAX_BATCHED_VALUE_BYTES;
      }
      return copyLeadingValues(database.multiGetByteBuffers(readOptions, keyBuffers, valueBuffers));
    } catch (RocksDBException e) {
      throw RocksErrors.translateError(e);
    } finally {
      references.release();
    }
  }

  private static List<byte @Nullable []> copyLeadingValues(List<ByteBufferGetStatus> results) {
    List<byte @Nullable []> values = new ArrayList<>(results.size());
    for (ByteBufferGetStatus result : results) {
      Status.Code code = result.status.getCode();
      if (code == Status.Code.NotFound) {
        values.add(null);
      } else if (code == Status.Code.Ok && result.requiredSize <= MAX_BATCHED_VALUE_BYTES) {
        byte[] value = new byte[result.requiredSize];
        result.value.get(0, value);
        values.add(value);
      } else {
        break;
      }
    }
    return values;
  }

  @Override
  public final StoreIterator openIterator(byte[] startKey, byte[] endKey) {
    references.retain();
    return new RocksRangeIterator(database, readOptions, startKey, endKey, references);
  }
}
