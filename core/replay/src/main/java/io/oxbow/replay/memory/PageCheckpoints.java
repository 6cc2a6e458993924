package io.oxbow.replay.memory;

import io.oxbow.replay.memory.PageFiles.PageFile;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PageCache} whose content can outlast the process. A checkpoint is a manifest with the
 * slot of every page and the caller's heap state. It writes only the pages that have changed since
 * the previous one, in bounded steps, while the cache stays in use. Owned by the cache's thread.
 *
 * <p>The pages are synced before the manifest names them, and the previous manifest's slots are
 * reused only once its replacement or deletion is durable.
 */
public final class PageCheckpoints {
  /** Covers the layout of every page, and every {@code transferState} method. */
  private static final int FORMAT_VERSION = 6;

  private static final String MANIFEST_NAME = "manifest";

  /** IDLE, WRITING_PAGES, CHANGING_MANIFEST, IDLE; a deletion skips the second. */
  private enum State {
    IDLE,
    WRITING_PAGES,
    CHANGING_MANIFEST
  }

  private final Disk disk;
  private final String directory;
  private final String manifestPath;
  private final Executor worker;
  private final Executor owner;
  private final PageFiles files;
  private final PageCache pages;
  private State state = State.IDLE;
  private @Nullable SlotTable durableTable;
  private @Nullable SlotTable pendingTable;
  private byte[] pendingHeapState = {};

  /**
   * Call {@link #restoreCheckpoint} before the cache's first allocation.
   *
   * @param worker syncs files and changes the manifest, in order
   * @param deleter deletes the files that nothing refers to, at any later time
   * @param owner runs tasks on the cache's thread
   */
  public PageCheckpoints(
      Disk disk,
      String directory,
      PageCacheLimits limits,
      Executor worker,
      Executor deleter,
      Executor owner) {
    this.disk = disk;
    this.directory = directory;
    this.manifestPath = directory + "/" + MANIFEST_NAME;
    this.worker = worker;
    this.owner = owner;
    files = new PageFiles(disk, directory, deleter);
    pages = new PageCache(files, limits, worker);
  }

  /** Returns whether {@code reason} describes damage to a page file in {@code directory}. */
  public static boolean isPageDamage(String reason, String directory) {
    return reason.startsWith(PageFiles.DAMAGE_MESSAGE_PREFIX + directory + "/");
  }

  public PageCache getPages() {
    return pages;
  }

  public boolean isIdle() {
    return state == State.IDLE;
  }

  public boolean isWritingPages() {
    return state == State.WRITING_PAGES;
  }

  /**
   * Restores the pages if there is an intact checkpoint, and deletes all other files. It blocks.
   *
   * @param heapLoader loads the heap state without accessing a page, or returns false and changes
   *     nothing if that is obsolete
   */
  public boolean restoreCheckpoint(Predicate<ByteReader> heapLoader) {
    if (!disk.exists(directory)) {
      return false;
    }
    Set<String> keptNames = new HashSet<>();
    byte[] manifest = readManifest();
    if (manifest != null && loadManifest(new ByteReader(manifest), heapLoader, keptNames)) {
      keptNames.add(MANIFEST_NAME);
    } else {
      disk.delete(manifestPath);
    }
    // The previous process may have ended before its last change of the manifest was durable.
    disk.syncDirectory(directory);
    disk.listFiles(directory).stream()
        .filter(name -> !keptNames.contains(name))
        .forEach(name -> disk.delete(directory + "/" + name));
    return durableTable != null;
  }

  /** Starts a checkpoint of the pages as they are now, with the state that describes them. */
  public void beginCheckpoint(byte[] heapState) {
    enterState(State.IDLE, State.WRITING_PAGES);
    pendingHeapState = heapState;
    pendingTable = pages.beginImage();
  }

  /** Writes at most {@code pageBudget} pages, and returns whether all are written. */
  public boolean writePages(int pageBudget) {
    return pages.writeImagePages(pageBudget);
  }

  /** Makes the checkpoint durable in the background, once {@link #writePages} returns true. */
  public void commitCheckpoint() {
    enterState(State.WRITING_PAGES, State.CHANGING_MANIFEST);
    SlotTable table = Objects.requireNonNull(pendingTable);
    byte[] heapState = pendingHeapState;
    List<PageFile> tableFiles = files.listFiles(table);
    List<PageFile> unsyncedFiles = files.takeUnsyncedFiles(tableFiles);
    changeManifest(
        () -> {
          unsyncedFiles.forEach(file -> file.content().sync());
          if (!unsyncedFiles.isEmpty()) {
            disk.syncDirectory(directory);
          }
          disk.replaceSmallFile(
              manifestPath, FORMAT_VERSION, encodeManifest(table, tableFiles, heapState));
        });
  }

  /**
   * Abandons the checkpoint that is being written, and deletes the durable one in the background.
   * Returns false, and does nothing, while an earlier change of the manifest is running.
   */
  public boolean tryDeleteCheckpoints() {
    if (state == State.CHANGING_MANIFEST) {
      return false;
    }
    if (pendingTable != null) {
      pages.abandonImage();
      files.unpinTable(pendingTable);
      pendingTable = null;
    }
    state = State.CHANGING_MANIFEST;
    changeManifest(
        () -> {
          if (disk.exists(manifestPath)) {
            disk.delete(manifestPath);
            disk.syncDirectory(directory);
          }
        });
    return true;
  }

  private void changeManifest(Runnable change) {
    pendingHeapState = new byte[0];
    worker.execute(
        () -> {
          change.run();
          owner.execute(this::handleManifestChanged);
        });
  }

  private void handleManifestChanged() {
    enterState(State.CHANGING_MANIFEST, State.IDLE);
    if (durableTable != null) {
      files.unpinTable(durableTable);
    }
    durableTable = pendingTable;
    pendingTable = null;
  }

  private void enterState(State expected, State next) {
    Invariants.check(state == expected, "state is %s, expected %s", state, expected);
    state = next;
  }

  /** The caller can recompute the pages, so damage or another release's format is no error. */
  private byte @Nullable [] readManifest() {
    try {
      return disk.readSmallFile(manifestPath, FORMAT_VERSION);
    } catch (DamagedDataException | UnusableDirectoryException e) {
      return null;
    }
  }

  private static byte[] encodeManifest(SlotTable table, List<PageFile> files, byte[] heapState) {
    ByteWriter output = new ByteWriter(heapState.length);
    table.transferState(Archive.createForSaving(output));
    output.writeVarint(files.size());
    for (PageFile file : files) {
      output.writeVarint(file.index());
      output.writeVarint(file.id());
    }
    output.writeRaw(heapState);
    return output.toByteArray();
  }

  private boolean loadManifest(
      ByteReader input, Predicate<ByteReader> heapLoader, Set<String> keptNames) {
    SlotTable table = new SlotTable();
    table.transferState(Archive.createForLoading(input));
    NavigableMap<Integer, Long> fileIds = new TreeMap<>();
    for (long count = input.readVarint(); count > 0; count--) {
      int index = (int) input.readVarint();
      long id = input.readVarint();
      if (!files.isFileComplete(table, index, id)) {
        return false;
      }
      fileIds.put(index, id);
    }
    if (!heapLoader.test(input)) {
      return false;
    }
    files.restoreTable(table, fileIds);
    pages.allocateStoredPages();
    durableTable = files.pinTable();
    fileIds.values().forEach(id -> keptNames.add(PageFiles.getFileName(id)));
    return true;
  }
}
