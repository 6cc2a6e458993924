package io.oxbow.replay.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lists objects in the order of their keys, for keys that mostly leave in the order in which they
 * came. Owned by one thread.
 *
 * <p>The index is partitioned by time into <em>subindexes</em>, each a {@link BPlusTree}. Only the
 * newest takes insertions, and it is small enough to stay cached. An entry's flags are in an array
 * under its <em>entry id</em>, so changing or removing an entry leaves the tree alone. A subindex
 * is freed with its last entry, and a sparse one is moved to the newest. A scan merges them all.
 */
public final class OrderedIndex {
  /** The longest key. */
  public static final int MAX_KEY_BYTES = BPlusTree.MAX_KEY_BYTES;

  /** The id of no entry. */
  public static final int NO_ENTRY = 0;

  private static final int FLAG_BITS = 2;
  private static final int SLOT_BITS = 17;
  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << SLOT_BITS;

  /** A subindex is sparse above this ratio, which bounds the removed entries that scans skip. */
  private static final int MAX_SLOTS_PER_ENTRY = 32;

  private static final int MAX_MOVES_PER_RECLAIM = 32;

  /** The objects of an index. */
  public interface Owner {
    byte[] loadKey(int address);

    /** Learns that the entry of the object at {@code address} has a new id. */
    void setEntryId(int address, int entryId);
  }

  private final PageCache pages;
  private final Owner owner;

  /** By subindex number, which is never 0. */
  private final List<@Nullable Subindex> subindexes = new ArrayList<>();

  private @Nullable Subindex newest;
  private int entryCount;

  /** A tree from keys to slots, and the address and flags of each slot. */
  private static final class Subindex {
    final int number;
    final BPlusTree tree;

    /** For each slot, its address above its flags, which are 0 once its entry is removed. */
    final PagedLongs slots;

    /** How many slots have each combination of flags. The count for 0 is not used. */
    final int[] countsByFlags = new int[1 << FLAG_BITS];

    int entryCount;

    /** All earlier slots are known to be removed. */
    int firstSlot;

    Subindex(int number, PageCache pages) {
      this.number = number;
      tree = new BPlusTree(pages);
      slots = new PagedLongs(pages);
    }

    void transferState(Archive archive) {
      tree.transferState(archive);
      slots.transferState(archive);
      Arrays.setAll(countsByFlags, flags -> archive.transferInt(countsByFlags[flags]));
      entryCount = archive.transferInt(entryCount);
      firstSlot = archive.transferInt(firstSlot);
    }

    int getAddress(int slot) {
      return (int) (slots.get(slot) >> Integer.SIZE);
    }

    int getFlags(int slot) {
      return (int) slots.get(slot);
    }

    void setFlags(int slot, int newFlags) {
      long old = slots.get(slot);
      countsByFlags[(int) old]--;
      countsByFlags[newFlags]++;
      slots.set(slot, old - (int) old + newFlags);
    }

    boolean hasAnyFlag(int flagMask) {
      for (int candidate = 1; candidate < countsByFlags.length; candidate++) {
        if ((candidate & flagMask) != 0 && countsByFlags[candidate] > 0) {
          return true;
        }
      }
      return false;
    }
  }

  /** The next object of one subindex in a scan. */
  private record Candidate(byte[] key, int address, Subindex subindex) {}

  public OrderedIndex(PageCache pages, Owner owner) {
    this.pages = pages;
    this.owner = owner;
    subindexes.add(null);
  }

  /** Adds the object of a key that has no entry, with flags from 1 to 3, and returns the id. */
  public int insert(byte[] key, int address, int flags) {
    // Subindexes grow with the index, so that there are few at any size.
    if (newest == null
        || newest.slots.size() >= Math.clamp(entryCount / 2, MIN_SLOT_COUNT, MAX_SLOT_COUNT)) {
      newest = addSubindex();
    }
    Subindex subindex = newest;
    int slot = subindex.slots.size();
    subindex.tree.put(IndexKey.of(key), slot);
    subindex.slots.addLast((long) address << Integer.SIZE);
    subindex.setFlags(slot, flags);

    subindex.entryCount++;
    entryCount++;
    return (subindex.number << SLOT_BITS) | slot;
  }

  /** Replaces the flags of an entry by others that are not 0. */
  public void setFlags(int entryId, int flags) {
    getSubindex(entryId).setFlags(entryId & (MAX_SLOT_COUNT - 1), flags);
  }

  public void remove(int entryId) {
    removeSlot(getSubindex(entryId), entryId & (MAX_SLOT_COUNT - 1));
  }

  /**
   * Returns the addresses of the entries from {@code key} on that have any of {@code flagMask}. The
   * iterator is valid until the index is modified.
   */
  public Iterator<Integer> scan(byte[] key, int flagMask) {
    Queue<Candidate> candidates =
        new PriorityQueue<>((first, second) -> Arrays.compareUnsigned(first.key, second.key));
    IndexKey start = IndexKey.of(key);
    for (Subindex subindex : subindexes) {
      if (subindex != null && subindex.hasAnyFlag(flagMask)) {
        addCandidate(candidates, subindex, start, flagMask);
      }
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !candidates.isEmpty();
      }

      @Override
      public Integer next() {
        Candidate first = candidates.poll();
        if (first == null) {
          throw new NoSuchElementException();
        }
        IndexKey successor = IndexKey.of(Arrays.copyOf(first.key, first.key.length + 1));
        addCandidate(candidates, first.subindex, successor, flagMask);
        return first.address;
      }
    };
  }

  /**
   * Moves a bounded number of entries out of a sparse subindex.
   *
   * @return false if there is none
   */
  public boolean reclaimSpace() {
    for (Subindex subindex : subindexes) {
      if (subindex != null && subindex.slots.size() > MAX_SLOTS_PER_ENTRY * subindex.entryCount) {
        moveEntries(subindex);
        return true;
      }
    }
    return false;
  }

  public void transferState(Archive archive) {
    List<Integer> numbers =
        subindexes.stream().filter(Objects::nonNull).map(each -> each.number).toList();
    for (long number : archive.transferNumbers(numbers)) {
      while (subindexes.size() <= number) {
        boolean isUsed = subindexes.size() == number;
        subindexes.add(isUsed ? new Subindex(subindexes.size(), pages) : null);
      }
      Objects.requireNonNull(subindexes.get((int) number)).transferState(archive);
    }
    newest = subindexes.get(archive.transferInt(newest == null ? 0 : newest.number));
    entryCount = archive.transferInt(entryCount);
  }

  private void moveEntries(Subindex source) {
    if (source.equals(newest)) {
      newest = null;
    }
    for (int count = 0; count < MAX_MOVES_PER_RECLAIM && source.entryCount > 0; count++) {
      while (source.getFlags(source.firstSlot) == 0) {
        source.firstSlot++;
      }
      int address = source.getAddress(source.firstSlot);
      int flags = source.getFlags(source.firstSlot);
      removeSlot(source, source.firstSlot);
      owner.setEntryId(address, insert(owner.loadKey(address), address, flags));
    }
  }

  private void addCandidate(
      Queue<Candidate> candidates, Subindex subindex, IndexKey start, int flagMask) {
    int slot = subindex.tree.findCeiling(start, next -> (subindex.getFlags(next) & flagMask) != 0);
    if (slot != BPlusTree.NOT_FOUND) {
      int address = subindex.getAddress(slot);
      candidates.add(new Candidate(owner.loadKey(address), address, subindex));
    }
  }

  private void removeSlot(Subindex subindex, int slot) {
    subindex.setFlags(slot, 0);
    entryCount--;
    if (--subindex.entryCount == 0) {
      subindex.tree.freePages();
      subindex.slots.clear();
      subindexes.set(subindex.number, null);
      if (subindex.equals(newest)) {
        newest = null;
      }
    }
  }

  private Subindex addSubindex() {
    int number = 1;
    while (number < subindexes.size() && subindexes.get(number) != null) {
      number++;
    }
    if (number == subindexes.size()) {
      subindexes.add(null);
    }
    Subindex subindex = new Subindex(number, pages);
    subindex.tree.createRoot();
    subindexes.set(number, subindex);
    return subindex;
  }

  private Subindex getSubindex(int entryId) {
    Subindex subindex = subindexes.get(entryId >>> SLOT_BITS);
    if (subindex == null) {
      throw new IllegalArgumentException("entryId " + entryId + " has been removed");
    }
    return subindex;
  }
}
