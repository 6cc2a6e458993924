package io.oxbow.replay.memory;

import static io.oxbow.replay.memory.PageCache.PAGE_BYTES;

import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored pages of a {@link PageCache}, in the slots of numbered files, with shadow paging: a
 * slot that a checkpoint refers to is never overwritten. It creates a file only when all others are
 * full, including those that await deletion. Owned by one thread.
 */
final class PageFiles implements AutoCloseable {
  static final String DAMAGE_MESSAGE_PREFIX = "page file ";

  private static final int SLOTS_PER_FILE = 512;

  /** No two files have one {@code id}, since the releaser may not have deleted the first yet. */
  record PageFile(int index, long id, DiskFile content) {}

  private final Disk disk;

  /** Null if the files are unnamed, which rules out checkpoints. */
  private final @Nullable String directory;

  private final Executor releaser;
  private final NavigableMap<Integer, PageFile> filesByIndex = new TreeMap<>();

  /** Empty files. The releaser deletes one in each task, unless they have been reused by then. */
  private final Queue<PageFile> releasedFiles = new ConcurrentLinkedQueue<>();

  private final List<SlotTable> pinnedTables = new ArrayList<>();
  private final BitSet pinnedSlots = new BitSet();

  /** The slots of {@link #current} and {@link #pinnedSlots}. */
  private final BitSet occupiedSlots = new BitSet();

  private final BitSet unsyncedFileIndexes = new BitSet();
  private final byte[] pageBytes = new byte[PAGE_BYTES];
  private final CRC32C checksum = new CRC32C();
  private SlotTable current = new SlotTable();

  /** Valid for the slots of {@link #current}. */
  private int[] pageBySlot = new int[0];

  /** The file whose pages {@link #compactFiles} is moving, which gets no others. */
  private @Nullable PageFile evacuatedFile;

  private long nextFileId;

  PageFiles(Disk disk, @Nullable String directory, Executor releaser) {
    this.disk = disk;
    this.directory = directory;
    this.releaser = releaser;
  }

  long getSizeBytes() {
    return (long) (filesByIndex.size() + releasedFiles.size()) * SLOTS_PER_FILE * PAGE_BYTES;
  }

  /** Returns the pages that have a slot. The caller must not modify the set. */
  BitSet getStoredPages() {
    return current.getPages();
  }

  boolean hasPinnedTable() {
    return !pinnedTables.isEmpty();
  }

  void readPage(int page, long framePointer) {
    readPageBytes(page);
    NativeMemory.putBytes(framePointer, pageBytes, 0, PAGE_BYTES);
  }

  private void readPageBytes(int page) {
    int slot = current.getSlot(page);
    PageFile file = Objects.requireNonNull(filesByIndex.get(slot / SLOTS_PER_FILE));
    try {
      file.content().read(getOffset(slot), pageBytes, 0, PAGE_BYTES);
      if (computeChecksum() != current.getChecksum(page)) {
        throw new DamagedDataException("checksum mismatch at offset " + getOffset(slot));
      }
    } catch (DamagedDataException e) {
      if (directory == null) {
        // A restart needs no repair to lose an unnamed file.
        throw new IllegalStateException("scratch file: " + e.getMessage());
      }
      throw new DamagedDataException(
          DAMAGE_MESSAGE_PREFIX + getPath(file.id()) + ": " + e.getMessage(), e);
    }
  }

  void writePage(int page, long framePointer) {
    boolean isInPlace = current.getPages().get(page) && !pinnedSlots.get(current.getSlot(page));
    NativeMemory.getBytes(framePointer, pageBytes, 0, PAGE_BYTES);
    writePageBytes(page, isInPlace ? current.getSlot(page) : findFreeSlot());
  }

  private void writePageBytes(int page, int slot) {
    releasePage(page);
    PageFile file = filesByIndex.computeIfAbsent(slot / SLOTS_PER_FILE, this::createFile);
    file.content().write(getOffset(slot), pageBytes);
    unsyncedFileIndexes.set(file.index());
    current.putPage(page, slot, computeChecksum());
    occupiedSlots.set(slot);
    setPageOfSlot(slot, page);
  }

  private void setPageOfSlot(int slot, int page) {
    if (slot >= pageBySlot.length) {
      pageBySlot = Arrays.copyOf(pageBySlot, 2 * slot + 1);
    }
    pageBySlot[slot] = page;
  }

  /** Returns the lowest free slot of an existing file, or else the first of a new one. */
  private int findFreeSlot() {
    for (int slot = occupiedSlots.nextClearBit(0); ; ) {
      Map.Entry<Integer, PageFile> next = filesByIndex.ceilingEntry(slot / SLOTS_PER_FILE);
      if (next == null) {
        evacuatedFile = null;
        return occupiedSlots.nextClearBit(0);
      }
      boolean isEvacuated = next.getValue().equals(evacuatedFile);
      if (next.getKey() == slot / SLOTS_PER_FILE && !isEvacuated) {
        return slot;
      }
      slot = occupiedSlots.nextClearBit((next.getKey() + (isEvacuated ? 1 : 0)) * SLOTS_PER_FILE);
    }
  }

  /**
   * Moves up to {@code pageBudget} pages out of the sparsest file. A draining tail leaves a few
   * long-lived pages in every file, which would otherwise keep all of them until its end.
   *
   * @return false if more than half of the slots are occupied, or at most {@code maxFreeSlotCount}
   *     are free
   */
  boolean compactFiles(int pageBudget, long maxFreeSlotCount) {
    if (hasPinnedTable()) {
      return false;
    }
    PageFile file = evacuatedFile != null ? evacuatedFile : findSparseFile(maxFreeSlotCount);
    evacuatedFile = file;
    for (int count = 0; count < pageBudget && evacuatedFile != null; count++) {
      if (hasSlot(occupiedSlots, evacuatedFile)) {
        int page = pageBySlot[occupiedSlots.nextSetBit(evacuatedFile.index() * SLOTS_PER_FILE)];
        readPageBytes(page);
        writePageBytes(page, findFreeSlot());
      } else {
        releaseFile(evacuatedFile);
      }
    }
    return file != null;
  }

  private @Nullable PageFile findSparseFile(long maxFreeSlotCount) {
    int occupiedCount = occupiedSlots.cardinality();
    long freeCount = (long) filesByIndex.size() * SLOTS_PER_FILE - occupiedCount;
    return freeCount > Math.max(maxFreeSlotCount, occupiedCount + SLOTS_PER_FILE)
        ? Collections.min(filesByIndex.values(), Comparator.comparingInt(this::countOccupiedSlots))
        : null;
  }

  private int countOccupiedSlots(PageFile file) {
    int firstSlot = file.index() * SLOTS_PER_FILE;
    return occupiedSlots.get(firstSlot, firstSlot + SLOTS_PER_FILE).cardinality();
  }

  /** Forgets the stored version of {@code page}, if it has one. */
  void releasePage(int page) {
    if (current.getPages().get(page)) {
      occupiedSlots.set(current.getSlot(page), pinnedSlots.get(current.getSlot(page)));
      current.removePage(page);
    }
  }

  /** Returns a copy of the current table, whose slots stay intact until it is unpinned. */
  SlotTable pinTable() {
    pinnedTables.add(current.copyTable());
    pinnedSlots.or(current.getSlots());
    return pinnedTables.getLast();
  }

  /** Adds the stored version of {@code page} to the pinned {@code table}. */
  void pinPage(SlotTable table, int page) {
    table.putPage(page, current.getSlot(page), current.getChecksum(page));
    pinnedSlots.set(current.getSlot(page));
  }

  void unpinTable(SlotTable table) {
    pinnedTables.remove(table);
    pinnedSlots.clear();
    pinnedTables.forEach(other -> pinnedSlots.or(other.getSlots()));
    occupiedSlots.clear();
    occupiedSlots.or(pinnedSlots);
    occupiedSlots.or(current.getSlots());
  }

  /** Returns the files that hold a slot of {@code table}. */
  List<PageFile> listFiles(SlotTable table) {
    return filesByIndex.values().stream().filter(file -> hasSlot(table.getSlots(), file)).toList();
  }

  /** Returns those of {@code files} that were written since this last returned them. */
  List<PageFile> takeUnsyncedFiles(List<PageFile> files) {
    List<PageFile> unsynced =
        files.stream().filter(file -> unsyncedFileIndexes.get(file.index())).toList();
    unsynced.forEach(file -> unsyncedFileIndexes.clear(file.index()));
    return unsynced;
  }

  /** Returns whether the file {@code id} is long enough for its slots in {@code table}. */
  boolean isFileComplete(SlotTable table, int index, long id) {
    if (!disk.exists(getPath(id))) {
      return false;
    }
    int lastSlot = table.getSlots().previousSetBit((index + 1) * SLOTS_PER_FILE - 1);
    try (DiskFile file = disk.openFile(getPath(id))) {
      return file.getSizeBytes() >= getOffset(lastSlot) + PAGE_BYTES;
    }
  }

  /** Makes {@code table} the current one, with the files whose ids it gives by index. */
  void restoreTable(SlotTable table, NavigableMap<Integer, Long> fileIds) {
    current = table;
    occupiedSlots.or(table.getSlots());
    table.getPages().stream().forEach(page -> setPageOfSlot(table.getSlot(page), page));
    fileIds.forEach(
        (index, id) -> {
          filesByIndex.put(index, new PageFile(index, id, disk.openFile(getPath(id))));
          nextFileId = Math.max(nextFileId, id + 1);
        });
  }

  /** Deletes one file without an occupied slot, or returns false if there is none. */
  boolean deleteEmptyFile() {
    for (PageFile file : filesByIndex.descendingMap().values()) {
      if (!hasSlot(occupiedSlots, file)) {
        releaseFile(file);
        return true;
      }
    }
    return false;
  }

  private void releaseFile(PageFile file) {
    filesByIndex.remove(file.index());
    evacuatedFile = file.equals(evacuatedFile) ? null : evacuatedFile;
    releasedFiles.add(file);
    releaser.execute(this::deleteReleasedFile);
  }

  /** Runs on the releaser's thread. */
  private void deleteReleasedFile() {
    PageFile file = releasedFiles.poll();
    if (file != null) {
      file.content().close();
      if (directory != null) {
        disk.delete(getPath(file.id()));
      }
    }
  }

  static String getFileName(long id) {
    return id + ".pages";
  }

  @Override
  public void close() {
    filesByIndex.values().forEach(file -> file.content().close());
    filesByIndex.clear();
  }

  private PageFile createFile(int index) {
    PageFile released = releasedFiles.poll();
    if (released != null) {
      return new PageFile(index, released.id(), released.content());
    }
    long id = nextFileId++;
    return new PageFile(
        index, id, directory == null ? disk.createScratchFile() : disk.openFile(getPath(id)));
  }

  private String getPath(long id) {
    return directory + "/" + getFileName(id);
  }

  private int computeChecksum() {
    checksum.reset();
    checksum.update(pageBytes);
    return (int) checksum.getValue();
  }

  private static boolean hasSlot(BitSet slots, PageFile file) {
    int slot = slots.nextSetBit(file.index() * SLOTS_PER_FILE);
    return slot >= 0 && slot / SLOTS_PER_FILE == file.index();
  }

  private static long getOffset(int slot) {
    return (long) (slot % SLOTS_PER_FILE) * PAGE_BYTES;
  }
}
