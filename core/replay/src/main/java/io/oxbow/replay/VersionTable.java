package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.Blobs;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.PagedHeap;

/**
 * Large record values in paged memory. Each <em>version</em> is immutable, and is stored whole or
 * as a delta from a parent, which it keeps alive. So a small write to a large record takes little
 * space. Owned by one thread.
 */
final class VersionTable {
  /** The most deltas that loading a version applies. */
  private static final int MAX_DEPTH = 64;

  /** Bounds the bytes that loading a version copies. */
  private static final int MAX_COPIED_BYTES = 4 << 20;

  private static final int CACHE_SLOT_COUNT = 16;

  // Offsets in a node.
  private static final int REFERENCE_COUNT = 0;
  private static final int PARENT = 4;
  private static final int DEPTH = 8;
  private static final int CONTENT = 12;
  private static final int NODE_BYTES = 16;

  private final PagedHeap heap;
  private final BumpAllocator allocator;
  private final Blobs contents;

  // Recent values, so that a replay along one key's writers applies one delta for each.
  private final int[] cachedVersions = new int[CACHE_SLOT_COUNT];
  private final byte[][] cachedValues = new byte[CACHE_SLOT_COUNT][];

  VersionTable(PagedHeap heap) {
    this.heap = heap;
    allocator = new BumpAllocator(heap, /* isTagging= */ true);
    contents = new Blobs(heap);
  }

  void transferState(Archive archive) {
    allocator.transferState(archive);
    contents.transferState(archive);
  }

  boolean isVersion(int address) {
    return heap.isTagged(address);
  }

  /** Stores {@code value}, which may resemble the version {@code similar}, if that is not NULL. */
  int store(byte[] value, int similar) {
    int depth = similar == NULL ? 0 : heap.getInt(similar, DEPTH) + 1;
    byte[] delta =
        depth == 0 || depth > Math.min(MAX_DEPTH, MAX_COPIED_BYTES / value.length)
            ? null
            : Deltas.computeDelta(load(similar), value, value.length / 2);
    int version = allocator.allocateZeroed(NODE_BYTES);
    heap.putInt(version, REFERENCE_COUNT, 1);
    heap.putInt(version, CONTENT, contents.store(delta == null ? value : delta));
    if (delta != null) {
      heap.putInt(version, PARENT, similar);
      heap.putInt(version, DEPTH, depth);
      addReferences(similar, 1);
    }
    cacheValue(version, value);
    return version;
  }

  /** Returns the value, which nobody may modify. */
  byte[] load(int version) {
    byte[] value = reconstructValue(version);
    cacheValue(version, value);
    return value;
  }

  void free(int version) {
    for (int node = version; node != NULL && addReferences(node, -1) == 0; ) {
      int parent = heap.getInt(node, PARENT);
      contents.free(heap.getInt(node, CONTENT));
      heap.free(node);
      node = parent;
    }
  }

  private byte[] reconstructValue(int version) {
    // A slot is never stale, since storing a version at a reused address replaces it.
    if (cachedVersions[getCacheSlot(version)] == version) {
      return cachedValues[getCacheSlot(version)];
    }
    byte[] content = contents.load(heap.getInt(version, CONTENT));
    int parent = heap.getInt(version, PARENT);
    return parent == NULL ? content : Deltas.applyDelta(reconstructValue(parent), content);
  }

  private int addReferences(int version, int change) {
    int count = heap.getInt(version, REFERENCE_COUNT) + change;
    heap.putInt(version, REFERENCE_COUNT, count);
    return count;
  }

  private void cacheValue(int version, byte[] value) {
    cachedVersions[getCacheSlot(version)] = version;
    cachedValues[getCacheSlot(version)] = value;
  }

  private static int getCacheSlot(int version) {
    return version & (CACHE_SLOT_COUNT - 1);
  }
}
