package io.oxbow.storage;

import io.oxbow.runtime.Progress;
import io.oxbow.runtime.TransferControl;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;

/**
 * One paced pass over many large files, which copies, compares or only reads each, and returns its
 * CRC32C. Every call blocks on the disk.
 */
public final class BulkCopy {
  /** One file is read while others are written, synced or verified. */
  private static final int THREAD_COUNT = 4;

  private static final int BUFFER_BYTES = 1 << 20;

  /** Bounds the dirty pages behind which a log's sync on the same disk can wait. */
  private static final int SYNC_BYTES = 16 << 20;

  private final Disk source;
  private final Disk target;
  private final List<String> paths;
  private final TransferControl control;
  private final AtomicLong doneBytes = new AtomicLong();
  private final Progress progress;

  private interface BufferConsumer {
    /** Returns false to end the read. */
    boolean accept(long position, byte[] buffer, int length);
  }

  /** {@code paths} are those of existing files of {@code source}. */
  public BulkCopy(
      String operation, Disk source, List<String> paths, Disk target, TransferControl control) {
    this.source = source;
    this.target = target;
    this.paths = paths;
    this.control = control;
    long totalBytes = paths.stream().mapToLong(path -> readSizeBytes(source, path)).sum();
    progress = new Progress(operation, "bytes", totalBytes, doneBytes::get, System::nanoTime);
  }

  /** Returns the result of {@code task} for each path. A simulated disk gets no other thread. */
  public List<Long> processFiles(ToLongFunction<String> task) {
    control.addProgress(progress);
    try {
      return source instanceof LocalDisk && target instanceof LocalDisk
          ? processInParallel(task)
          : paths.stream().map(task::applyAsLong).toList();
    } finally {
      control.removeProgress(progress);
    }
  }

  /** Copies and syncs a file. */
  public long copyFile(String sourcePath, String targetPath) {
    try (DiskFile copy = target.openFile(targetPath)) {
      OptionalLong checksum =
          readFile(
              sourcePath,
              (position, buffer, length) -> {
                copy.write(position, buffer, 0, length);
                if ((position + length) % SYNC_BYTES == 0) {
                  copy.sync();
                }
                return true;
              });
      copy.sync();
      return checksum.orElseThrow();
    }
  }

  public long computeChecksum(String sourcePath) {
    return readFile(sourcePath, (_, _, _) -> true).orElseThrow();
  }

  /** Returns the checksum if {@code other} has an equal file at {@code otherPath}. */
  public OptionalLong compareFile(String sourcePath, Disk other, String otherPath) {
    if (!other.exists(otherPath)
        || readSizeBytes(other, otherPath) != readSizeBytes(source, sourcePath)) {
      return OptionalLong.empty();
    }
    try (DiskFile file = other.openFile(otherPath)) {
      return readFile(
          sourcePath, (position, buffer, length) -> hasBytes(file, position, buffer, length));
    }
  }

  /** An unreadable file of an earlier backup is no damage of the source. */
  private static boolean hasBytes(DiskFile file, long position, byte[] buffer, int length) {
    try {
      return Arrays.equals(buffer, 0, length, file.read(position, length), 0, length);
    } catch (DamagedDataException _) {
      return false;
    }
  }

  public static long readSizeBytes(Disk disk, String path) {
    try (DiskFile file = disk.openFile(path)) {
      return file.getSizeBytes();
    }
  }

  /** After a failure no further task starts, and the call ends once the running ones have. */
  private List<Long> processInParallel(ToLongFunction<String> task) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    List<CompletableFuture<Long>> results = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("bulk-copy-", 1).factory())) {
      for (String path : paths) {
        results.add(
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return hasFailed.get() ? 0 : task.applyAsLong(path);
                  } catch (RuntimeException e) {
                    hasFailed.set(true);
                    throw e;
                  }
                },
                threads));
      }
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private OptionalLong readFile(String path, BufferConsumer consumer) {
    CRC32C checksum = new CRC32C();
    try (DiskFile file = source.openFile(path)) {
      long sizeBytes = file.getSizeBytes();
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, sizeBytes)];
      for (long position = 0; position < sizeBytes; position += buffer.length) {
        int length = (int) Math.min(buffer.length, sizeBytes - position);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(control.reserveDelayMillis(length)));
        file.read(position, buffer, 0, length);
        if (!consumer.accept(position, buffer, length)) {
          doneBytes.addAndGet(-position);
          return OptionalLong.empty();
        }
        checksum.update(buffer, 0, length);
        doneBytes.addAndGet(length);
        progress.logIfDue();
      }
    }
    return OptionalLong.of(checksum.getValue());
  }
}
