package io.oxbow.replay.memory;

/**
 * Immutable byte strings of any length in a {@link PagedHeap}. Owned by one thread.
 *
 * <p>A blob is a chain of chunks. Each starts with the number of bytes in it and in all later
 * chunks. A chunk that cannot hold them all is full, and ends with the address of the next.
 */
public final class Blobs {
  private static final int REMAINING_BYTES = 0;
  private static final int CONTENT = 4;
  private static final int CHUNK_CAPACITY_BYTES = PagedHeap.MAX_OBJECT_BYTES - 2 * Integer.BYTES;
  private static final int NEXT_CHUNK = CONTENT + CHUNK_CAPACITY_BYTES;

  private final PagedHeap heap;

  public Blobs(PagedHeap heap) {
    this.heap = heap;
  }

  /** Copies {@code bytes} into a new blob and returns its address. */
  public int store(byte[] bytes) {
    return store(bytes, 0, bytes.length);
  }

  /** Copies a range of {@code bytes} into a new blob and returns its address. */
  public int store(byte[] bytes, int offset, int length) {
    int blob = allocateChunk(length);
    int chunk = blob;
    for (; length > CHUNK_CAPACITY_BYTES; offset += CHUNK_CAPACITY_BYTES) {
      heap.putBytes(chunk, CONTENT, bytes, offset, CHUNK_CAPACITY_BYTES);
      length -= CHUNK_CAPACITY_BYTES;
      int next = allocateChunk(length);
      heap.putInt(chunk, NEXT_CHUNK, next);
      chunk = next;
    }
    heap.putBytes(chunk, CONTENT, bytes, offset, length);
    return blob;
  }

  /** Frees {@code blob} and returns a blob of {@code bytes}, at the same address if possible. */
  public int replace(int blob, byte[] bytes) {
    if (bytes.length <= CHUNK_CAPACITY_BYTES
        && heap.getInt(blob, REMAINING_BYTES) == bytes.length) {
      heap.putBytes(blob, CONTENT, bytes, 0, bytes.length);
      return blob;
    }
    free(blob);
    return store(bytes);
  }

  private int allocateChunk(int remainingBytes) {
    int chunk = heap.allocate(Math.min(CONTENT + remainingBytes, PagedHeap.MAX_OBJECT_BYTES));
    heap.putInt(chunk, REMAINING_BYTES, remainingBytes);
    return chunk;
  }

  public byte[] load(int blob) {
    byte[] bytes = new byte[heap.getInt(blob, REMAINING_BYTES)];
    int chunk = blob;
    int offset = 0;
    for (; bytes.length - offset > CHUNK_CAPACITY_BYTES; offset += CHUNK_CAPACITY_BYTES) {
      heap.getBytes(chunk, CONTENT, bytes, offset, CHUNK_CAPACITY_BYTES);
      chunk = heap.getInt(chunk, NEXT_CHUNK);
    }
    heap.getBytes(chunk, CONTENT, bytes, offset, bytes.length - offset);
    return bytes;
  }

  public void free(int blob) {
    int chunk = blob;
    while (heap.getInt(chunk, REMAINING_BYTES) > CHUNK_CAPACITY_BYTES) {
      int next = heap.getInt(chunk, NEXT_CHUNK);
      heap.free(chunk);
      chunk = next;
    }
    heap.free(chunk);
  }
}
