package io.oxbow.replay;

import static io.oxbow.replay.ValueTable.NONE;
import static io.oxbow.replay.memory.OrderedIndex.NO_ENTRY;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.HashIndex;
import io.oxbow.replay.memory.OrderedIndex;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedHeap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node in paged memory per key that the tail reads or writes. A hash index finds them, and an
 * ordered index lists those with a tentative value. Owned by one thread.
 *
 * <p>A pass modifies the access chains in place. Before it first changes a key's last writer, it
 * <em>freezes</em> the key: it saves the key's tentative value, which readers use while the pass
 * runs. Publication is then just the end of the pass, and cleanup discards the saved values.
 */
final class KeyTable implements OrderedIndex.Owner {
  // Flags in a node. The ordered index mirrors the first two, and holds the keys that have either.
  private static final int HAS_WRITER = 1;
  private static final int HAS_VALUE_DURING_PASS = 2;
  private static final int FROZEN = 4;
  private static final int INDEX_FLAGS = HAS_WRITER | HAS_VALUE_DURING_PASS;
  private static final int FLAG_BITS = 8;

  // Offsets in a node, after the headers of its access chains.
  static final int BASE_VALUE = AccessTable.CHAIN_HEADER_BYTES;
  private static final int BASE_EPOCH = BASE_VALUE + 4;
  private static final int OBSERVED_BASE = BASE_EPOCH + 4;
  private static final int FROZEN_VALUE = OBSERVED_BASE + 4;
  private static final int NEXT_FROZEN = FROZEN_VALUE + 4;
  private static final int ENTRY_ID = NEXT_FROZEN + 4;
  private static final int HASH = ENTRY_ID + 4;
  private static final int KEY_LENGTH_AND_FLAGS = HASH + 4;
  private static final int KEY = KEY_LENGTH_AND_FLAGS + 4;

  private final PagedHeap heap;
  private final BumpAllocator allocator;
  private final ValueTable values;
  private final AccessTable accesses;
  private final HashIndex hashIndex;
  private final OrderedIndex orderedIndex;

  /** A node's base value is valid only if it was stored in this epoch, which is never 0. */
  private int baseEpoch = 1;

  private int firstFrozen;
  private @Nullable RebaseKeyListener keyListener;

  KeyTable(PageCache pages, PagedHeap heap, VersionTable versions, AccessTable accesses) {
    this.heap = heap;
    this.accesses = accesses;
    allocator = new BumpAllocator(heap);
    values = new ValueTable(heap, versions);
    hashIndex = new HashIndex(pages);
    orderedIndex = new OrderedIndex(pages, this);
  }

  void setKeyListener(RebaseKeyListener listener) {
    keyListener = listener;
  }

  /** Returns the node of {@code key}, or NULL. */
  int findNode(RecordKey key) {
    return hashIndex.find(key.hashCode(), node -> hasKey(node, key));
  }

  /** Tells which keys may have a node. See {@link HashIndex#findCandidates}. */
  long findCandidates(int[] keyHashes, int count) {
    return hashIndex.findCandidates(keyHashes, count);
  }

  /** Returns the nodes with a published value from {@code from} on, in key order. */
  Iterator<Integer> scanPublished(RecordKey from, boolean isPassRunning) {
    return orderedIndex.scan(from.getEncoded(), getPublishedFlag(isPassRunning));
  }

  /** Returns the first {@code limit} keys of {@link #scanPublished} that precede {@code end}. */
  List<RecordKey> listPublishedKeys(
      RecordKey start, RecordKey end, int limit, boolean isPassRunning) {
    List<RecordKey> found = new ArrayList<>();
    for (Iterator<Integer> nodes = scanPublished(start, isPassRunning);
        found.size() < limit && nodes.hasNext(); ) {
      RecordKey key = RecordKey.wrap(loadKey(nodes.next()));
      if (key.compareTo(end) >= 0) {
        break;
      }
      found.add(key);
    }
    return found;
  }

  /** Adds a node, with no accesses, for a key that has none. */
  int addNode(RecordKey key) {
    byte[] encoded = key.getEncoded();
    int node = allocator.allocate(KEY + encoded.length);
    heap.clearBytes(node, KEY);
    heap.putInt(node, HASH, key.hashCode());
    heap.putInt(node, KEY_LENGTH_AND_FLAGS, encoded.length << FLAG_BITS);
    heap.putBytes(node, KEY, encoded, 0, encoded.length);
    hashIndex.insert(key.hashCode(), node);
    return node;
  }

  int getHash(int node) {
    return heap.getInt(node, HASH);
  }

  boolean hasKey(int node, RecordKey key) {
    byte[] encoded = key.getEncoded();
    return getKeyLength(node) == encoded.length && heap.matchesBytes(node, KEY, encoded);
  }

  @Override
  public byte[] loadKey(int node) {
    byte[] encoded = new byte[getKeyLength(node)];
    heap.getBytes(node, KEY, encoded, 0, encoded.length);
    return encoded;
  }

  @Override
  public void setEntryId(int node, int entryId) {
    heap.putInt(node, ENTRY_ID, entryId);
  }

  boolean hasBaseValue(int node) {
    return heap.getInt(node, BASE_EPOCH) == baseEpoch;
  }

  byte @Nullable [] loadBaseValue(int node) {
    return values.load(heap.getInt(node, BASE_VALUE));
  }

  /** Returns whether the base value is cached and equals {@code value}. */
  boolean matchesBaseValue(int node, byte @Nullable [] value) {
    return hasBaseValue(node) && values.matches(heap.getInt(node, BASE_VALUE), value);
  }

  void setBaseValue(int node, byte @Nullable [] value) {
    heap.putInt(node, BASE_VALUE, values.replace(heap.getInt(node, BASE_VALUE), value));
    heap.putInt(node, BASE_EPOCH, baseEpoch);
  }

  void invalidateBaseValue(int node) {
    heap.putInt(node, BASE_EPOCH, 0);
  }

  void invalidateBaseValues() {
    baseEpoch++;
  }

  /** Returns whether a {@link CommitRemoval} has yet to compare the key's base value. */
  boolean hasObservedBase(int node) {
    return heap.getInt(node, OBSERVED_BASE) != NONE;
  }

  /** Stores the value handle {@code handle}, and returns the previous one. */
  int swapObservedBase(int node, int handle) {
    int previous = heap.getInt(node, OBSERVED_BASE);
    heap.putInt(node, OBSERVED_BASE, handle);
    return previous;
  }

  boolean hasPublishedValue(int node, boolean isPassRunning) {
    return hasFlag(node, getPublishedFlag(isPassRunning));
  }

  /** Returns the tentative value of a node that {@link #hasPublishedValue}. */
  byte @Nullable [] loadPublishedValue(int node, boolean isPassRunning) {
    return isPassRunning && hasFlag(node, FROZEN)
        ? values.load(heap.getInt(node, FROZEN_VALUE))
        : accesses.loadOutput(accesses.getLastWriter(node));
  }

  /** Publishes the output of a writer that was just appended to the key's chain. */
  void publishAppendedValue(int node, byte @Nullable [] value) {
    if (hasFlag(node, FROZEN)) {
      heap.putInt(node, FROZEN_VALUE, values.replace(heap.getInt(node, FROZEN_VALUE), value));
    }
    refreshFlags(node);
  }

  /** Saves the published value, unless the running pass already has. */
  void freezeNode(int node) {
    if (!hasFlag(node, FROZEN)) {
      int writer = accesses.getLastWriter(node);
      freezeNode(node, writer == NULL ? NONE : values.store(accesses.loadOutput(writer)));
    }
  }

  /** Does the same, and takes ownership of {@code output}, the handle of the last writer. */
  void freezeNode(int node, int output) {
    int lengthAndFlags = heap.getInt(node, KEY_LENGTH_AND_FLAGS);
    if ((lengthAndFlags & FROZEN) != 0) {
      values.free(output);
    } else {
      heap.putInt(node, KEY_LENGTH_AND_FLAGS, lengthAndFlags | FROZEN);
      heap.putInt(node, FROZEN_VALUE, output);
      heap.putInt(node, NEXT_FROZEN, firstFrozen);
      firstFrozen = node;
      if (keyListener != null && keyListener.isListening()) {
        keyListener.onKeyStaged(RecordKey.wrap(loadKey(node)));
      }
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
      heap.putInt(node, KEY_LENGTH_AND_FLAGS, heap.getInt(node, KEY_LENGTH_AND_FLAGS) & ~FROZEN);
      refreshFlags(node);
    } else {
      freeNode(node);
    }
    return true;
  }

  /** Brings the flags and the ordered index in line with the key's writers and frozen value. */
  void refreshFlags(int node) {
    int old = heap.getInt(node, KEY_LENGTH_AND_FLAGS);
    boolean hasWriter = accesses.getLastWriter(node) != NULL;
    boolean hasValueDuringPass =
        (old & FROZEN) != 0 ? heap.getInt(node, FROZEN_VALUE) != NONE : hasWriter;
    int flags = (hasWriter ? HAS_WRITER : 0) | (hasValueDuringPass ? HAS_VALUE_DURING_PASS : 0);
    if (flags == (old & INDEX_FLAGS)) {
      return;
    }
    heap.putInt(node, KEY_LENGTH_AND_FLAGS, (old & ~INDEX_FLAGS) | flags);
    int entryId = heap.getInt(node, ENTRY_ID);
    if (entryId == NO_ENTRY) {
      setEntryId(node, orderedIndex.insert(loadKey(node), node, flags));
    } else if (flags != 0) {
      orderedIndex.setFlags(entryId, flags);
    } else {
      orderedIndex.remove(entryId);
      setEntryId(node, NO_ENTRY);
    }
  }

  /** Does one bounded piece of work on the ordered index, or returns false if there is none. */
  boolean reclaimSpace() {
    return orderedIndex.reclaimSpace();
  }

  void transferState(Archive archive) {
    allocator.transferState(archive);
    values.transferState(archive);
    hashIndex.transferState(archive);
    orderedIndex.transferState(archive);
    baseEpoch = archive.transferInt(baseEpoch);
    firstFrozen = archive.transferInt(firstFrozen);
  }

  private void freeNode(int node) {
    int entryId = heap.getInt(node, ENTRY_ID);
    if (entryId != NO_ENTRY) {
      orderedIndex.remove(entryId);
    }
    hashIndex.remove(getHash(node), node);
    values.free(heap.getInt(node, BASE_VALUE));
    heap.free(node);
  }

  private int getKeyLength(int node) {
    return heap.getInt(node, KEY_LENGTH_AND_FLAGS) >>> FLAG_BITS;
  }

  private boolean hasFlag(int node, int flag) {
    return (heap.getInt(node, KEY_LENGTH_AND_FLAGS) & flag) != 0;
  }

  private static int getPublishedFlag(boolean isPassRunning) {
    return isPassRunning ? HAS_VALUE_DURING_PASS : HAS_WRITER;
  }
}
