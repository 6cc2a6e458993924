package io.oxbow.checker.sort;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of byte records by a non-negative 64-bit key. Full buffers are sorted and spilled
 * in the background. Without a directory it keeps everything in memory and starts no thread. Not
 * thread-safe.
 */
public final class ExternalSorter implements AutoCloseable {
  private static final int MAX_CONCURRENT_SPILLS = 3;

  private record Source(SortedRun run, int index) {}

  private final @Nullable Path spillDirectory;
  private final long bufferBytes;
  private final List<CompletableFuture<FileRun>> spills = new ArrayList<>();
  private SortBuffer buffer = new SortBuffer();

  public ExternalSorter(@Nullable Path spillDirectory, long bufferBytes) {
    this.spillDirectory = spillDirectory;
    this.bufferBytes = bufferBytes;
  }

  public void addRecord(long key, byte[] source, int offset, int length) {
    buffer.addRecord(key, source, offset, length);
    if (spillDirectory != null && buffer.getSizeBytes() >= bufferBytes) {
      if (spills.size() >= MAX_CONCURRENT_SPILLS) {
        awaitSpill(spills.get(spills.size() - MAX_CONCURRENT_SPILLS));
      }
      SortBuffer full = buffer;
      Path directory = spillDirectory;
      spills.add(CompletableFuture.supplyAsync(() -> spillBuffer(full, directory)));
      buffer = new SortBuffer();
    }
  }

  /** Passes every record and its key to {@code consumer} in order, and empties the sorter. */
  public void drainRecords(ObjLongConsumer<byte[]> consumer) {
    buffer.sortRecords();
    PriorityQueue<Source> sources =
        new PriorityQueue<>(
            Comparator.<Source>comparingLong(source -> source.run().getKey())
                .thenComparingInt(Source::index));
    for (int index = 0; index <= spills.size(); index++) {
      SortedRun run = index < spills.size() ? awaitSpill(spills.get(index)) : buffer;
      if (run.advanceCursor()) {
        sources.add(new Source(run, index));
      }
    }
    for (Source source = sources.poll(); source != null; source = sources.poll()) {
      consumer.accept(source.run().getPayload(), source.run().getKey());
      if (source.run().advanceCursor()) {
        sources.add(source);
      }
    }
    close();
  }

  /** Discards all records. */
  @Override
  public void close() {
    try {
      for (CompletableFuture<FileRun> spill : spills) {
        awaitSpill(spill).close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      spills.clear();
      buffer = new SortBuffer();
    }
  }

  private static FileRun spillBuffer(SortBuffer full, Path directory) {
    full.sortRecords();
    try {
      return new FileRun(full, directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static FileRun awaitSpill(CompletableFuture<FileRun> spill) {
    try {
      return spill.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof UncheckedIOException cause ? cause : failure;
    }
  }
}
