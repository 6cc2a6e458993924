package io.oxbow.testkit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A simulated file: what reads see, what is durable, and the changes between the two. */
final class FileContent {
  private static final int SECTOR_BYTES = 512;

  /** Older changes are written back, which bounds the memory of a file that is never synced. */
  private static final int MAX_UNSYNCED_CHANGES = 1024;

  private static final byte[] EMPTY = new byte[0];

  private final Deque<Change> unsyncedChanges = new ArrayDeque<>();
  private FileImage cached = new FileImage();
  private FileImage durable = new FileImage();
  private boolean scratch;

  /** The array of the last change that was written back, which the next page write reuses. */
  private byte[] spareBytes = EMPTY;

  /** The index of the sector that cannot be read, or -1. */
  private int badSectorIndex = -1;

  /** Returns a file that no crash can reach, so that it need not record its changes. */
  static FileContent createScratch() {
    FileContent content = new FileContent();
    content.scratch = true;
    return content;
  }

  int getSize() {
    return cached.getSize();
  }

  void read(int position, byte[] target, int offset, int length) {
    cached.read(position, target, offset, length);
  }

  void write(int position, byte[] source, int offset, int length) {
    if (scratch) {
      cached.write(position, source, offset, length);
    } else {
      byte[] bytes = spareBytes.length == length ? spareBytes : new byte[length];
      spareBytes = EMPTY;
      System.arraycopy(source, offset, bytes, 0, length);
      addChange(new Write(position, bytes));
    }
  }

  void markSectorBad(int position) {
    badSectorIndex = position / SECTOR_BYTES;
  }

  boolean hasBadSector(int position, int length) {
    return length > 0
        && position / SECTOR_BYTES <= badSectorIndex
        && badSectorIndex <= (position + length - 1) / SECTOR_BYTES;
  }

  void zeroSector(int position) {
    int start = position - position % SECTOR_BYTES;
    cached.zeroRange(start, start + SECTOR_BYTES);
    durable.zeroRange(start, start + SECTOR_BYTES);
  }

  void truncate(int size) {
    addChange(new Truncation(size));
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.accept(durable));
    unsyncedChanges.clear();
  }

  /** Syncs the last change alone. Earlier unsynced changes must not overlap it. */
  void syncLastChange() {
    if (!scratch) {
      unsyncedChanges.removeLast().accept(durable);
    }
  }

  /** Linux marks pages clean after a failed sync: reads see them, but no later sync saves them. */
  void failSync() {
    unsyncedChanges.clear();
  }

  /** Keeps each unsynced change with {@code keepProbability}, and may tear the writes. */
  void crash(RandomGenerator random, double keepProbability) {
    for (Change change : unsyncedChanges) {
      if (random.nextDouble() < keepProbability) {
        (change instanceof Write write && random.nextInt(3) == 0 ? write.tear(random) : change)
            .accept(durable);
      }
    }
    unsyncedChanges.clear();
    cached = durable.copy();
  }

  void flipBit(long bitIndex) {
    cached.flipBit(bitIndex);
    durable.flipBit(bitIndex);
  }

  FileContent copy() {
    FileContent copy = new FileContent();
    copy.cached = cached.copy();
    copy.durable = cached.copy();
    return copy;
  }

  private void addChange(Change change) {
    change.accept(cached);
    if (!scratch) {
      unsyncedChanges.add(change);
    }
    if (unsyncedChanges.size() > MAX_UNSYNCED_CHANGES) {
      Change oldest = unsyncedChanges.removeFirst();
      oldest.accept(durable);
      spareBytes = oldest instanceof Write write ? write.bytes() : EMPTY;
    }
  }

  private sealed interface Change extends Consumer<FileImage> {}

  private record Write(int position, byte[] bytes) implements Change {
    @Override
    public void accept(FileImage image) {
      image.write(position, bytes, 0, bytes.length);
    }

    /** Keeps a prefix or a suffix, cut at any byte, which is harsher than a real sector. */
    Write tear(RandomGenerator random) {
      int index = random.nextInt(bytes.length + 1);
      return random.nextBoolean()
          ? new Write(position, Arrays.copyOf(bytes, index))
          : new Write(position + index, Arrays.copyOfRange(bytes, index, bytes.length));
    }
  }

  private record Truncation(int size) implements Change {
    @Override
    public void accept(FileImage image) {
      image.truncate(size);
    }
  }
}
