package io.oxbow.replay.memory;

import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;

/**
 * The native memory of 64 cache frames. Native memory keeps the tail out of garbage collections and
 * can be returned without one. Owned by one thread.
 */
final class Slab {
  static final int FRAME_BITS = 6;
  static final int FRAME_COUNT = 1 << FRAME_BITS;
  static final int SIZE_BYTES = FRAME_COUNT * PageCache.PAGE_BYTES;

  /** Frees the memory of a cache that was dropped without being closed. */
  private static final Cleaner CLEANER = Cleaner.create();

  final long pointer;
  final int[] pageByFrame = new int[FRAME_COUNT];

  /** One bit per frame. */
  long usedMask;

  private final Cleaner.Cleanable cleanable;

  @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
  Slab() {
    Arena arena = Arena.ofShared();
    pointer = arena.allocate(SIZE_BYTES, PageCache.PAGE_BYTES).address();
    cleanable = CLEANER.register(this, arena::close);
  }

  void free() {
    cleanable.clean();
  }
}
