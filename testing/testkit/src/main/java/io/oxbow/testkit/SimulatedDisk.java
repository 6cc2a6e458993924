package io.oxbow.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.ExportedSegments;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreDirectories;
import io.oxbow.storage.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that keeps only what POSIX promises: after a crash, each unsynced write and each
 * unsynced directory change is kept, torn or dropped, independently. It works without a {@link
 * Simulation} too. One thread uses it.
 */
public final class SimulatedDisk implements Disk {
  private static final long UNLIMITED_BYTES = 1L << 50;
  private static final double[] KEEP_PROBABILITIES = {0, 0, 0.5, 0.9};

  /** What {@link #damageRandomFile} does to a file. */
  public enum Damage {
    BIT_FLIP,
    ZEROED_SECTOR,
    /** Reads of one sector fail with EIO. */
    BAD_SECTOR,
    /** The file loses its end. Stop the node first. */
    TRUNCATION,
    /** Stop the node first. */
    DELETION
  }

  private final SplittableRandom random;
  private final List<MemoryStore> stores = new ArrayList<>();
  private DirectoryContent root = new DirectoryContent();
  private boolean isCrashDeferred;
  private Runnable crashListener = () -> {};
  private Runnable syncListener = () -> {};

  private long capacityBytes = UNLIMITED_BYTES;
  private long operationsUntilCrash;
  private @Nullable String deletionSuffix;
  private long operationsAfterDeletion;
  private long syncCount;
  private boolean nextSyncFails;
  private boolean poweredOff;

  /** Files opened in an earlier incarnation belong to a process that has ended. */
  private int incarnation;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Loses power and starts again. Open files and stores become invalid. */
  public void crash() {
    close();
    poweredOff = false;
    root.crash(random, KEEP_PROBABILITIES[random.nextInt(KEEP_PROBABILITIES.length)]);
  }

  /**
   * Loses power in place of the {@code operationCount}th change or sync from now; 0 disarms. That
   * call and all later ones throw {@link SimulatedCrash}, until {@link #crash} or the node's next
   * start. A node's process ends at that point, without a failure.
   */
  public void crashAfterOperations(long operationCount) {
    operationsUntilCrash = operationCount;
  }

  /** Calls {@link #crashAfterOperations} once a file is deleted whose name has {@code suffix}. */
  public void crashAfterDeletion(String suffix, long operationCount) {
    deletionSuffix = suffix;
    operationsAfterDeletion = operationCount;
  }

  /** Makes the next sync of a file throw, and lose that file's unsynced writes. */
  public void failNextSync() {
    nextSyncFails = true;
  }

  /** Makes writes fail that would take the files beyond {@code capacityBytes}. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Cancels a pending crash, a pending sync failure and the capacity limit. */
  public void clearFaults() {
    operationsUntilCrash = 0;
    deletionSuffix = null;
    nextSyncFails = false;
    capacityBytes = UNLIMITED_BYTES;
  }

  public void flipBit(String path, long bitIndex) {
    if (!(findEntry(path) instanceof FileContent file)) {
      throw new IllegalArgumentException("there is no file " + path);
    }
    file.flipBit(bitIndex);
  }

  /** Flips a bit in a file under {@code pathPrefix}, and returns its path, or null without one. */
  @CanIgnoreReturnValue
  public @Nullable String flipRandomBit(String pathPrefix) {
    return damageRandomFile(pathPrefix, Damage.BIT_FLIP);
  }

  /** Damages a file under {@code pathPrefix}, and returns its path, or null without one. */
  @CanIgnoreReturnValue
  public @Nullable String damageRandomFile(String pathPrefix, Damage damage) {
    SortedMap<String, Long> sizes = getFileSizes(pathPrefix);
    sizes.values().removeIf(size -> size == 0);
    if (sizes.isEmpty()) {
      return null;
    }
    String path = List.copyOf(sizes.keySet()).get(random.nextInt(sizes.size()));
    FileContent file = (FileContent) Objects.requireNonNull(findEntry(path));
    long bitIndex = random.nextLong((long) file.getSize() * Byte.SIZE);
    int position = (int) (bitIndex / Byte.SIZE);
    switch (damage) {
      case BIT_FLIP -> file.flipBit(bitIndex);
      case ZEROED_SECTOR -> file.zeroSector(position);
      case BAD_SECTOR -> {
        file.markSectorBad(position);
        stores.stream()
            .filter(store -> path.startsWith(store.getName() + "/"))
            .forEach(MemoryStore::markSectorBad);
      }
      case TRUNCATION -> {
        file.truncate(position);
        file.sync();
      }
      case DELETION -> {
        DirectoryContent parent = getDirectory(Disk.getParent(path));
        parent.changeEntries(entries -> entries.remove(getName(path)));
        parent.sync();
      }
    }
    return path;
  }

  /** Returns an independent disk with the present content of the files. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random.nextLong());
    copy.root = root.copy();
    return copy;
  }

  /** Replaces the content by that of an earlier {@link #copy}. Stop the node first. */
  public void restoreFrom(SimulatedDisk copy) {
    close();
    root = copy.root.copy();
  }

  /** Deletes everything. Stop the node first. */
  public void wipe() {
    close();
    root = new DirectoryContent();
  }

  /** Returns the size of each file whose path starts with {@code pathPrefix}. */
  public SortedMap<String, Long> getFileSizes(String pathPrefix) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    root.visitFiles("", (path, file) -> sizes.put(path, (long) file.getSize()));
    sizes.keySet().removeIf(path -> !path.startsWith(pathPrefix));
    return sizes;
  }

  public long getUsedBytes(String pathPrefix) {
    return getFileSizes(pathPrefix).values().stream().mapToLong(Long::longValue).sum();
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Returns how many store snapshots and iterators are open, so that a test can find leaks. */
  public int getOpenSnapshotCount() {
    return stores.stream().mapToInt(MemoryStore::getOpenSnapshotCount).sum();
  }

  @Override
  public DiskFile openFile(String path) {
    checkPowered();
    Object entry = findEntry(path);
    if (entry instanceof DirectoryContent) {
      throw createError(path + " is a directory");
    }
    if (entry != null) {
      return new OpenFile(path, (FileContent) entry);
    }
    countOperation();
    FileContent file = new FileContent();
    createDirectories(Disk.getParent(path))
        .changeEntries(entries -> entries.put(getName(path), file));
    return new OpenFile(path, file);
  }

  @Override
  public DiskFile createScratchFile() {
    checkPowered();
    return new OpenFile("a scratch file", FileContent.createScratch());
  }

  @Override
  public boolean exists(String path) {
    checkPowered();
    return findEntry(path) != null;
  }

  @Override
  public List<String> listFiles(String directory) {
    return exists(directory)
        ? List.copyOf(getDirectory(directory).getEntries().keySet())
        : List.of();
  }

  @Override
  public void delete(String path) {
    if (findEntry(path) instanceof DirectoryContent) {
      listFiles(path).forEach(name -> delete(path + "/" + name));
    }
    if (exists(path)) {
      countOperation();
      getDirectory(Disk.getParent(path)).changeEntries(entries -> entries.remove(getName(path)));
      if (deletionSuffix != null && path.endsWith(deletionSuffix)) {
        deletionSuffix = null;
        crashAfterOperations(operationsAfterDeletion);
      }
    }
  }

  @Override
  public void rename(String source, String target) {
    countOperation();
    Object entry = findEntry(source);
    if (entry == null || findEntry(target) instanceof DirectoryContent) {
      throw createError("cannot rename " + source + " to " + target);
    }
    DirectoryContent sourceDirectory = getDirectory(Disk.getParent(source));
    DirectoryContent targetDirectory = getDirectory(Disk.getParent(target));
    if (Disk.getParent(source).equals(Disk.getParent(target))) {
      sourceDirectory.changeEntries(
          entries -> {
            entries.remove(getName(source));
            entries.put(getName(target), entry);
          });
    } else {
      // A rename between directories is atomic too, which the model gets by making it durable.
      sourceDirectory.changeEntries(entries -> entries.remove(getName(source)));
      targetDirectory.changeEntries(entries -> entries.put(getName(target), entry));
      sourceDirectory.sync();
      targetDirectory.sync();
    }
  }

  @Override
  public void linkFile(String source, String target) {
    countOperation();
    if (!(findEntry(source) instanceof FileContent file) || exists(target)) {
      throw createError("cannot link " + source + " to " + target);
    }
    createDirectories(Disk.getParent(target))
        .changeEntries(entries -> entries.put(getName(target), file));
  }

  @Override
  public void syncDirectory(String directory) {
    countOperation();
    getDirectory(directory).sync();
    syncListener.run();
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getFreeBytes() {
    return capacityBytes == UNLIMITED_BYTES
        ? UNLIMITED_BYTES
        : Math.max(0, capacityBytes - getUsedBytes(""));
  }

  @Override
  public KeyValueStore openStore(String name, StoreOptions options) {
    stores.removeIf(MemoryStore::isClosed);
    if (stores.stream().anyMatch(store -> store.getName().equals(name))) {
      throw createError("store " + name + " is open already");
    }
    StoreDirectories.completeInstallation(this, name);
    MemoryStore store = new MemoryStore(this, name, random.split());
    stores.add(store);
    return store;
  }

  /** Skips the store's own files, because opening a simulated store verifies all its records. */
  @Override
  public void verifyCheckpointFile(String path) {
    checkPowered();
    ExportedSegments.verifyFile(this, path);
  }

  /** Opens a copy, because opening a simulated store writes to its log. */
  @Override
  public KeyValueStore openCheckpoint(String directory) {
    checkPowered();
    return new MemoryStore(copy(), directory, random.split());
  }

  /** Invalidates open files and stores, as the end of a process does. The disk stays usable. */
  @Override
  public void close() {
    incarnation++;
    stores.forEach(MemoryStore::close);
    stores.clear();
  }

  void setCrashListener(Runnable listener) {
    crashListener = listener;
  }

  void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /** Completes a crash that {@link #crashAfterOperations} started. */
  void powerOn() {
    if (poweredOff) {
      crash();
    }
  }

  /** Runs {@code query} outside the node's tasks, where nothing would catch a crash. */
  public boolean testWithoutCrash(BooleanSupplier query) {
    isCrashDeferred = true;
    try {
      return query.getAsBoolean();
    } finally {
      isCrashDeferred = false;
    }
  }

  void countOperation() {
    checkPowered();
    if (isCrashDeferred && operationsUntilCrash == 1) {
      return;
    }
    if (operationsUntilCrash > 0 && --operationsUntilCrash == 0) {
      poweredOff = true;
      crashListener.run();
      throw new SimulatedCrash();
    }
  }

  private void checkPowered() {
    if (poweredOff) {
      throw new SimulatedCrash();
    }
  }

  private @Nullable Object findEntry(String path) {
    if (path.isEmpty()) {
      return root;
    }
    if (List.of("", ".", "..").contains(getName(path)) || path.startsWith("/")) {
      throw new IllegalArgumentException("path '" + path + "' is not inside the data directory");
    }
    return findEntry(Disk.getParent(path)) instanceof DirectoryContent parent
        ? parent.getEntries().get(getName(path))
        : null;
  }

  private DirectoryContent getDirectory(String path) {
    if (findEntry(path) instanceof DirectoryContent directory) {
      return directory;
    }
    throw createError(path + " is not a directory");
  }

  private DirectoryContent createDirectories(String path) {
    if (findEntry(path) == null) {
      DirectoryContent parent = createDirectories(Disk.getParent(path));
      DirectoryContent created = new DirectoryContent();
      parent.changeEntries(entries -> entries.put(getName(path), created));
      parent.sync();
    }
    return getDirectory(path);
  }

  private static String getName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static UncheckedIOException createError(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final FileContent content;
    private final int openIncarnation = incarnation;
    private boolean closed;

    OpenFile(String path, FileContent content) {
      this.path = path;
      this.content = content;
    }

    @Override
    public long getSizeBytes() {
      checkOpen();
      return content.getSize();
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
      if (length > 0) {
        if (position + length > getSizeBytes()) {
          throw createError(length + " bytes at offset " + position + " exceed " + path);
        }
        if (content.hasBadSector((int) position, length)) {
          throw new DamagedDataException("cannot read " + path + ": Input/output error");
        }
        content.read((int) position, target, offset, length);
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      long addedBytes = position + length - getSizeBytes();
      countOperation();
      if (addedBytes > 0 && addedBytes > getFreeBytes()) {
        throw createError("cannot write " + path + ": No space left on device");
      }
      if (length > 0) {
        content.write(Math.toIntExact(position), source, offset, length);
      }
    }

    @Override
    public void writeDurably(long position, byte[] source, int offset, int length) {
      write(position, source, offset, length);
      beginSync();
      if (length > 0) {
        content.syncLastChange();
      }
    }

    @Override
    public void truncate(long sizeBytes) {
      if (sizeBytes < getSizeBytes()) {
        countOperation();
        content.truncate((int) sizeBytes);
      }
    }

    @Override
    public void sync() {
      beginSync();
      content.sync();
    }

    private void beginSync() {
      checkOpen();
      countOperation();
      syncCount++;
      syncListener.run();
      if (nextSyncFails) {
        nextSyncFails = false;
        content.failSync();
        throw createError("cannot sync " + path + ": Input/output error");
      }
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() {
      checkPowered();
      if (closed || openIncarnation != incarnation) {
        throw createError(path + " is closed");
      }
    }
  }
}
