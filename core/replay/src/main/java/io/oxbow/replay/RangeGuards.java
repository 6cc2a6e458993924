package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.OrderedIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Records range reads as accesses to <em>guards</em>: keys of the empty partition, which no record
 * has. A guard is a zero byte and the prefix that was read. The write's output there is the end of
 * the interval that it covered, so a guard's writers are the prefix's readers in tentative order.
 *
 * <p>The rows that a range read returned are ordinary reads. Guards serve only to find
 * <em>phantoms</em>: rows that appear in a covered interval. Owned by the view's thread.
 */
final class RangeGuards {
  static final RecordKey FIRST_GUARD = RecordKey.of("", "");

  /** Follows every guard, and precedes every other key. */
  static final RecordKey GUARDS_END = RecordKey.of("\1", "");

  private final KeyTable keys;

  /** The lengths of the prefixes that have had a guard since the tail was last empty. */
  private final BitSet prefixLengths = new BitSet();

  RangeGuards(KeyTable keys) {
    this.keys = keys;
  }

  static boolean isGuard(RecordKey key) {
    return key.getPartitionLength() == 0;
  }

  static RecordKey getPrefix(RecordKey guard) {
    return RecordKey.wrap(guard.getKeyBytes());
  }

  boolean isEmpty() {
    return prefixLengths.isEmpty();
  }

  /** Call it only while the tail is empty. */
  void clear() {
    prefixLengths.clear();
  }

  /**
   * Returns the guard of the longest prefix of all keys in {@code [start, end)} that the index can
   * hold. The bounds may be longer than any key, and a shorter prefix only finds more phantoms.
   */
  RecordKey addGuard(RecordKey start, RecordKey end) {
    int length =
        Math.min(
            Arrays.mismatch(start.getEncoded(), end.getEncoded()), OrderedIndex.MAX_KEY_BYTES - 1);
    prefixLengths.set(length);
    return createGuard(start, length);
  }

  /** Returns the key nodes of the guards whose prefixes start {@code key}. */
  List<Integer> findGuardNodes(RecordKey key) {
    List<Integer> nodes = new ArrayList<>(0);
    for (int length = prefixLengths.nextSetBit(key.getPartitionLength() + 1);
        length >= 0 && length <= key.getEncoded().length;
        length = prefixLengths.nextSetBit(length + 1)) {
      int node = keys.findNode(createGuard(key, length));
      if (node != NULL) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  List<Integer> listGuardNodes() {
    return keys.listPublishedKeys(FIRST_GUARD, GUARDS_END, Integer.MAX_VALUE, false).stream()
        .map(keys::findNode)
        .toList();
  }

  void transferState(Archive archive) {
    archive.transferBits(prefixLengths);
  }

  private static RecordKey createGuard(RecordKey key, int prefixLength) {
    byte[] guard = new byte[1 + prefixLength];
    System.arraycopy(key.getEncoded(), 0, guard, 1, prefixLength);
    return RecordKey.wrap(guard);
  }
}
