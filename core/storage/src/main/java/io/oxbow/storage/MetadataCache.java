package io.oxbow.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the indexes and filters of table files that are on the heap. Each has a fixed slot at its
 * file, so a hit takes neither a hash nor a lock. Eviction gives a second chance to what was used.
 * Any thread may use it.
 */
final class MetadataCache {
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final long capacityBytes;
  private final Queue<Entry<?>> entries = new ArrayDeque<>();
  private long sizeBytes;

  MetadataCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Frees the entries of the files that have been closed. */
  synchronized void removeClosedFiles() {
    entries.removeIf(entry -> entry.slots.file.isClosed);
    sizeBytes = entries.stream().mapToLong(entry -> entry.sizeBytes).sum();
  }

  private synchronized void addEntry(Entry<?> added) {
    entries.add(added);
    sizeBytes += added.sizeBytes;
    for (int chanceCount = entries.size(); sizeBytes > capacityBytes; chanceCount--) {
      Entry<?> oldest = entries.remove();
      if (oldest.isUsed && chanceCount > 0) {
        oldest.isUsed = false;
        entries.add(oldest);
      } else {
        oldest.slots.values.set(oldest.index, null);
        sizeBytes -= oldest.sizeBytes;
      }
    }
  }

  /** The share of one table file. */
  final class FileScope {
    private volatile boolean isClosed;

    <T> Slots<T> createSlots(int count) {
      return new Slots<>(this, count);
    }

    void close() {
      isClosed = true;
    }
  }

  /** A fixed number of values, each of which the cache may drop at any time. */
  final class Slots<T> {
    private final FileScope file;
    private final AtomicReferenceArray<@Nullable Entry<T>> values;

    private Slots(FileScope file, int count) {
      this.file = file;
      values = new AtomicReferenceArray<>(count);
    }

    @Nullable T findValue(int index) {
      Entry<T> entry = values.get(index);
      if (entry == null) {
        return null;
      }
      if (!entry.isUsed) {
        entry.isUsed = true;
      }
      return entry.value;
    }

    void putValue(int index, T value, long valueBytes) {
      Entry<T> entry = new Entry<>(this, index, value, valueBytes + ENTRY_OVERHEAD_BYTES);
      if (values.compareAndSet(index, null, entry)) {
        addEntry(entry);
      }
    }
  }

  private static final class Entry<T> {
    final Slots<T> slots;
    final int index;
    final T value;
    final long sizeBytes;

    /** Written without a lock, since a lost update only changes the order of eviction. */
    boolean isUsed;

    Entry(Slots<T> slots, int index, T value, long sizeBytes) {
      this.slots = slots;
      this.index = index;
      this.value = value;
      this.sizeBytes = sizeBytes;
    }
  }
}
