package io.oxbow.replay.memory;

import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The native memory of 64 cache frames, with one bit per frame in each mask. Native memory keeps
 * the tail out of garbage collections and can be returned without one. Owned by one thread.
 */
final class Slab {
  static final int FRAME_BITS = 6;
  static final int FRAME_COUNT = 1 << FRAME_BITS;
  static final int SIZE_BYTES = FRAME_COUNT * PageCache.PAGE_BYTES;

  /** Frees the memory of a cache that was dropped without being closed. */
  private static final Cleaner CLEANER = Cleaner.create();

  final ByteBuffer buffer;
  final int[] pageByFrame = new int[FRAME_COUNT];
  long usedMask;
  long referencedMask;
  long dirtyMask;

  private final Cleaner.Cleanable cleanable;

  @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
  Slab() {
    Arena arena = Arena.ofShared();
    buffer = arena.allocate(SIZE_BYTES, 64).asByteBuffer().order(ByteOrder.nativeOrder());
    cleanable = CLEANER.register(this, arena::close);
  }

  void free() {
    cleanable.clean();
  }
}
