package io.oxbow.replay;

import static io.oxbow.replay.ValueTable.NONE;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.RecordKey;
import io.oxbow.replay.memory.BPlusTree;
import io.oxbow.replay.memory.PagedHeap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The key index in paged memory: one node per key that the tail reads or writes. Owned by one
 * thread.
 *
 * <p>A pass modifies the access chains in place. Before it first modifies a key's chains, it
 * <em>freezes</em> the key: it saves the key's tentative value, which readers use while the pass
 * runs. Publication is then just the end of the pass, and cleanup discards the saved values.
 */
final class KeyTable {
  // Flags in a node. The index mirrors the first two, so that a scan skips keys without them.
  private static final int HAS_WRITER = 1;
  private static final int HAS_VALUE_DURING_PASS = 2;
  private static final int FROZEN = 4;

  // Offsets in a node, after the headers of its access chains.
  private static final int BASE_VALUE = AccessTable.CHAIN_HEADER_BYTES;
  private static final int BASE_EPOCH = BASE_VALUE + 4;
  private static final int FROZEN_VALUE = BASE_EPOCH + 4;
  private static final int NEXT_FROZEN = FROZEN_VALUE + 4;
  private static final int FLAGS = NEXT_FROZEN + 4;
  private static final int KEY_LENGTH = FLAGS + 4;
  private static final int KEY = KEY_LENGTH + 4;

  private static final int RECENT_KEY_COUNT = 1 << 12;

  private final PagedHeap heap;
  private final ValueTable values;
  private final AccessTable accesses;
  private final BPlusTree index;

  // A direct-mapped cache in front of the index, by the hash of the key.
  private final int[] recentNodes = new int[RECENT_KEY_COUNT];
  private final int[] recentHashes = new int[RECENT_KEY_COUNT];

  /** A node's base value is valid only if it was stored in this epoch. */
  private int baseEpoch = 1;

  private int firstFrozen;

  KeyTable(PagedHeap heap, BPlusTree index, ValueTable values, AccessTable accesses) {
    this.heap = heap;
    this.index = index;
    this.values = values;
    this.accesses = accesses;
  }

  /** Returns the node of {@code key}, or NULL. */
  int findNode(RecordKey key) {
    int slot = getRecentSlot(key);
    int node = recentNodes[slot];
    if (node != NULL
        && recentHashes[slot] == key.hashCode()
        && Arrays.equals(loadEncodedKey(node), key.getEncoded())) {
      return node;
    }
    node = index.find(key.getEncoded());
    if (node != NULL) {
      recentNodes[slot] = node;
      recentHashes[slot] = key.hashCode();
    }
    return node;
  }

  /** Returns the node of the least key from {@code encodedKey} on with a published value. */
  int findPublishedCeiling(byte[] encodedKey, boolean isPassRunning) {
    return index.findCeiling(encodedKey, isPassRunning ? HAS_VALUE_DURING_PASS : HAS_WRITER);
  }

  /**
   * Adds a node for a key that has none.
   *
   * @param isWritten whether its first access is a writer, to spare {@link #refreshFlags} a search
   * @param isPublished whether that access is visible at once
   */
  int addNode(RecordKey key, boolean isWritten, boolean isPublished) {
    byte[] encoded = key.getEncoded();
    int flags = !isWritten ? 0 : HAS_WRITER | (isPublished ? HAS_VALUE_DURING_PASS : 0);
    int node = heap.allocate(KEY + encoded.length);
    heap.clearBytes(node, KEY);
    heap.putInt(node, FLAGS, flags);
    heap.putInt(node, KEY_LENGTH, encoded.length);
    heap.putBytes(node, KEY, encoded, 0, encoded.length);
    index.insert(encoded, node, flags);
    return node;
  }

  RecordKey loadKey(int node) {
    return RecordKey.wrap(loadEncodedKey(node));
  }

  boolean hasBaseValue(int node) {
    return heap.getInt(node, BASE_EPOCH) == baseEpoch;
  }

  byte @Nullable [] loadBaseValue(int node) {
    return values.load(heap.getInt(node, BASE_VALUE));
  }

  void setBaseValue(int node, byte @Nullable [] value) {
    heap.putInt(node, BASE_VALUE, values.replace(heap.getInt(node, BASE_VALUE), value));
    heap.putInt(node, BASE_EPOCH, baseEpoch);
  }

  void invalidateBaseValues() {
    baseEpoch++;
  }

  boolean hasPublishedValue(int node, boolean isPassRunning) {
    return (heap.getInt(node, FLAGS) & (isPassRunning ? HAS_VALUE_DURING_PASS : HAS_WRITER)) != 0;
  }

  /** Returns the tentative value of a node that {@link #hasPublishedValue}. */
  byte @Nullable [] loadPublishedValue(int node, boolean isPassRunning) {
    return isPassRunning && isFrozen(node)
        ? values.load(heap.getInt(node, FROZEN_VALUE))
        : accesses.loadOutput(accesses.getLastWriter(node));
  }

  /** Publishes the output of a writer that was just appended to the key's chain. */
  void publishAppendedValue(int node, byte @Nullable [] value) {
    if (isFrozen(node)) {
      setFrozenValue(node, value);
    }
    refreshFlags(node);
  }

  /** Saves the published value, unless the running pass already has. */
  void freezeNode(int node) {
    if (!isFrozen(node)) {
      int lastWriter = accesses.getLastWriter(node);
      if (lastWriter != NULL) {
        setFrozenValue(node, accesses.loadOutput(lastWriter));
      }
      heap.putInt(node, FLAGS, heap.getInt(node, FLAGS) | FROZEN);
      heap.putInt(node, NEXT_FROZEN, firstFrozen);
      firstFrozen = node;
    }
  }

  /** Unfreezes one node, and frees it if nothing accesses it. Returns false if none is frozen. */
  boolean unfreezeNextNode() {
    int node = firstFrozen;
    if (node == NULL) {
      return false;
    }
    firstFrozen = heap.getInt(node, NEXT_FROZEN);
    values.free(heap.getInt(node, FROZEN_VALUE));
    if (accesses.hasAccesses(node)) {
      heap.putInt(node, FROZEN_VALUE, NONE);
      heap.putInt(node, FLAGS, heap.getInt(node, FLAGS) & ~FROZEN);
      refreshFlags(node);
    } else {
      RecordKey key = loadKey(node);
      recentNodes[getRecentSlot(key)] = NULL;
      index.remove(key.getEncoded());
      values.free(heap.getInt(node, BASE_VALUE));
      heap.free(node);
    }
    return true;
  }

  /** Brings the flags in line with the key's writers and frozen value. */
  void refreshFlags(int node) {
    int oldFlags = heap.getInt(node, FLAGS);
    boolean hasWriter = accesses.getLastWriter(node) != NULL;
    boolean hasValueDuringPass =
        (oldFlags & FROZEN) != 0 ? heap.getInt(node, FROZEN_VALUE) != NONE : hasWriter;
    int flags = (hasWriter ? HAS_WRITER : 0) | (hasValueDuringPass ? HAS_VALUE_DURING_PASS : 0);
    if (flags != (oldFlags & ~FROZEN)) {
      heap.putInt(node, FLAGS, flags | (oldFlags & FROZEN));
      index.setFlags(loadEncodedKey(node), flags);
    }
  }

  private boolean isFrozen(int node) {
    return (heap.getInt(node, FLAGS) & FROZEN) != 0;
  }

  private void setFrozenValue(int node, byte @Nullable [] value) {
    heap.putInt(node, FROZEN_VALUE, values.replace(heap.getInt(node, FROZEN_VALUE), value));
  }

  private byte[] loadEncodedKey(int node) {
    byte[] encoded = new byte[heap.getInt(node, KEY_LENGTH)];
    heap.getBytes(node, KEY, encoded, 0, encoded.length);
    return encoded;
  }

  private static int getRecentSlot(RecordKey key) {
    return key.hashCode() & (RECENT_KEY_COUNT - 1);
  }
}
