package io.oxbow.replay.memory;

import java.util.Arrays;

/**
 * Byte strings of any length in a {@link PagedHeap}. Each instance has its own {@link
 * BumpAllocator}, and can read and free the blobs of any other on the same heap. Owned by one
 * thread.
 *
 * <p>A small blob is its 16-bit length and its content. A large one starts a page of its own, which
 * holds its length, the blob of its remainder, and {@link #MAX_SMALL_BYTES} of content. The address
 * tells them apart, so freeing a small blob does not read it.
 */
public final class Blobs {
  private static final int SMALL_CONTENT = Short.BYTES;
  private static final int MAX_SMALL_BYTES = BumpAllocator.MAX_OBJECT_BYTES - SMALL_CONTENT;

  // Offsets in a large blob.
  private static final int LENGTH = 0;
  private static final int REMAINDER = 4;
  private static final int LARGE_CONTENT = 8;

  private final PagedHeap heap;
  private final BumpAllocator allocator;

  public Blobs(PagedHeap heap) {
    this.heap = heap;
    allocator = new BumpAllocator(heap);
  }

  /** Copies {@code bytes} into a new blob and returns its address. */
  public int store(byte[] bytes) {
    return store(bytes, 0, bytes.length);
  }

  /** Copies a range of {@code bytes} into a new blob and returns its address. */
  public int store(byte[] bytes, int offset, int length) {
    if (length > MAX_SMALL_BYTES) {
      return storeLarge(bytes, offset, length);
    }
    int blob = allocator.allocate(SMALL_CONTENT + length);
    long pointer = heap.getPointerForWrite(blob);
    NativeMemory.putShort(pointer, (short) length);
    NativeMemory.putBytes(pointer + SMALL_CONTENT, bytes, offset, length);
    return blob;
  }

  private int storeLarge(byte[] bytes, int offset, int length) {
    int start = (length - 1) / MAX_SMALL_BYTES * MAX_SMALL_BYTES;
    int blob = store(bytes, offset + start, length - start);
    while (start > 0) {
      start -= MAX_SMALL_BYTES;
      int remainder = blob;
      blob = heap.allocatePage();
      heap.addObject(blob);
      heap.putInt(blob, LENGTH, length - start);
      heap.putInt(blob, REMAINDER, remainder);
      heap.putBytes(blob, LARGE_CONTENT, bytes, offset + start, MAX_SMALL_BYTES);
    }
    return blob;
  }

  /** Frees {@code blob} and returns a blob of {@code bytes}, at the same address if possible. */
  public int replace(int blob, byte[] bytes) {
    if (!isLarge(blob) && getLength(blob) == bytes.length) {
      heap.putBytes(blob, SMALL_CONTENT, bytes, 0, bytes.length);
      return blob;
    }
    free(blob);
    return store(bytes);
  }

  /** Frees {@code blob} and returns a blob of its content in the page that is being filled. */
  public int relocate(int blob) {
    byte[] bytes = load(blob);
    free(blob);
    return store(bytes);
  }

  public byte[] load(int blob) {
    byte[] bytes = new byte[getLength(blob)];
    int offset = 0;
    for (; isLarge(blob); blob = heap.getInt(blob, REMAINDER)) {
      heap.getBytes(blob, LARGE_CONTENT, bytes, offset, MAX_SMALL_BYTES);
      offset += MAX_SMALL_BYTES;
    }
    heap.getBytes(blob, SMALL_CONTENT, bytes, offset, bytes.length - offset);
    return bytes;
  }

  /** Returns whether the content of {@code blob} equals {@code bytes}. */
  public boolean matches(int blob, byte[] bytes) {
    return getLength(blob) == bytes.length
        && (isLarge(blob)
            ? Arrays.equals(load(blob), bytes)
            : heap.matchesBytes(blob, SMALL_CONTENT, bytes));
  }

  public void free(int blob) {
    while (isLarge(blob)) {
      int remainder = heap.getInt(blob, REMAINDER);
      heap.free(blob);
      blob = remainder;
    }
    heap.free(blob);
  }

  public void transferState(Archive archive) {
    allocator.transferState(archive);
  }

  private int getLength(int blob) {
    return isLarge(blob)
        ? heap.getInt(blob, LENGTH)
        : NativeMemory.getShort(heap.getPointerForRead(blob));
  }

  private static boolean isLarge(int blob) {
    return PagedHeap.getOffsetInPage(blob) == 0;
  }
}
