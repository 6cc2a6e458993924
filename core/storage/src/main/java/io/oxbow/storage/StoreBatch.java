package io.oxbow.storage;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Changes that a {@link KeyValueStore} applies atomically, in order. They are encoded as RocksDB's
 * WriteBatch, so a batch crosses JNI once instead of once a record. One thread at a time uses it.
 */
public final class StoreBatch {
  private static final int COUNT_OFFSET = Long.BYTES;
  private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
  private static final int DELETE = 0x0;
  private static final int PUT = 0x1;
  private static final int DELETE_RANGE = 0xf;

  private final ByteWriter output;
  private int operationCount;

  public StoreBatch() {
    this(256);
  }

  public StoreBatch(int initialCapacityBytes) {
    output = new ByteWriter(initialCapacityBytes);
    output.writeRaw(new byte[HEADER_BYTES]);
  }

  public void put(byte[] key, byte[] value) {
    startPut(key, 0, key.length, value.length).writeRaw(value);
  }

  /** Starts a put. The caller writes exactly {@code valueLength} bytes to the returned writer. */
  public ByteWriter startPut(byte[] keyBuffer, int keyOffset, int keyLength, int valueLength) {
    startOperation(PUT, keyBuffer, keyOffset, keyLength);
    output.writeVarint(valueLength);
    return output;
  }

  public void delete(byte[] key) {
    startOperation(DELETE, key, 0, key.length);
  }

  /** Deletes the keys in {@code [startKey, endKey)}, which must not be empty. */
  public void deleteRange(byte[] startKey, byte[] endKey) {
    startOperation(DELETE_RANGE, startKey, 0, startKey.length);
    output.writeBytes(endKey);
  }

  /** Appends the operations of {@code other}. */
  public void addAll(StoreBatch other) {
    output.writeRaw(other.output.getBuffer(), HEADER_BYTES, other.getSizeBytes() - HEADER_BYTES);
    operationCount += other.operationCount;
  }

  public boolean isEmpty() {
    return operationCount == 0;
  }

  public int getSizeBytes() {
    return output.getLength();
  }

  public void clear() {
    output.truncate(HEADER_BYTES);
    operationCount = 0;
  }

  public byte[] toByteArray() {
    byte[] bytes = output.toByteArray();
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(COUNT_OFFSET, operationCount);
    return bytes;
  }

  /** Passes the operations to {@code visitor}, in order. */
  public void visitOperations(Visitor visitor) {
    visitOperations(new ByteReader(output.getBuffer(), 0, output.getLength()), visitor);
  }

  /** Passes the operations of what {@link #toByteArray} returned to {@code visitor}, in order. */
  public static void visitOperations(ByteReader input, Visitor visitor) {
    input.skip(HEADER_BYTES);
    while (input.hasRemaining()) {
      int type = input.readByte();
      switch (type) {
        case PUT -> {
          int keyLength = input.readLength();
          int keyOffset = input.skip(keyLength);
          int valueLength = input.readLength();
          visitor.put(
              input.getBuffer(), keyOffset, keyLength, input.skip(valueLength), valueLength);
        }
        case DELETE -> visitor.delete(input.readBytes());
        case DELETE_RANGE -> visitor.deleteRange(input.readBytes(), input.readBytes());
        default -> throw new MalformedDataException("batch has unknown operation type " + type);
      }
    }
  }

  private void startOperation(int type, byte[] keyBuffer, int keyOffset, int keyLength) {
    output.writeByte(type);
    output.writeVarint(keyLength);
    output.writeRaw(keyBuffer, keyOffset, keyLength);
    operationCount++;
  }

  /** Receives the operations of a batch. */
  public interface Visitor {
    /** The key and the value are ranges of {@code buffer}, which holds the encoded batch. */
    void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength);

    void delete(byte[] key);

    void deleteRange(byte[] startKey, byte[] endKey);
  }
}
