package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hints whose blocks this member has yet to execute. A member that lags needs its oldest hints
 * next, and without them would fall further behind. So hints that do not fit in memory go to a
 * scratch file, and only those that execution has long passed are evicted. Thread-safe.
 */
public final class HintStore {
  private static final Logger LOG = LoggerFactory.getLogger(HintStore.class);

  /** An estimate of the heap that an entry takes besides its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** With the default cache, the file then holds the hints of about 35,000,000 writes. */
  private static final int FILE_BYTES_PER_MEMORY_BYTE = 32;

  private static final int HINT_BYTES_PER_CONFIRMATION_BYTE = 4;

  /** A block is nearly always ordered within this many log entries of its hint's arrival. */
  static final int MAX_ORDERING_ENTRY_COUNT = 2048;

  /** A hint, the member that made it, and whether this member verifies it. */
  public record HeldHint(Hint hint, String preparerName, boolean isAudited) {
    private long getSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + (long) hint.getPayload().size();
    }

    private HeldHint withPayload(ByteString payload) {
      return new HeldHint(hint.toBuilder().setPayload(payload).build(), preparerName, isAudited);
    }
  }

  private record FileRange(DiskFile file, long position, int length) {}

  /** {@code held} has no payload if that is in {@code spilled}. */
  private record StoredHint(HeldHint held, long arrivalIndex, @Nullable FileRange spilled) {}

  private final long maxBytes;
  private final LongSupplier lastLogIndex;
  private final Disk disk;
  private final Executor writer;
  private final Metrics.Counter spilledHints;
  private final SequencedMap<ByteString, StoredHint> hintsByDigest = new LinkedHashMap<>();
  private final HintConfirmations confirmations;
  private long sizeBytes;

  /** The log entry whose hint was requested last. */
  private long requestedIndex;

  /** The ranges of the file that are stored or being read. */
  private int spilledCount;

  /** Owned by {@link #writer}. The file is appended to, and deleted once it has no hint. */
  private @Nullable DiskFile file;

  private long fileBytes;

  /** {@code writer} must have one thread, which may block on {@code disk}. */
  public HintStore(
      long maxBytes, LongSupplier lastLogIndex, Disk disk, Executor writer, Metrics metrics) {
    this.maxBytes = maxBytes;
    this.lastLogIndex = lastLogIndex;
    this.disk = disk;
    this.writer = writer;
    confirmations = new HintConfirmations(maxBytes / HINT_BYTES_PER_CONFIRMATION_BYTE);
    spilledHints =
        metrics.getCounter("commit_spilled_hints", "Hints that awaited their blocks in a file");
  }

  public HintConfirmations getConfirmations() {
    return confirmations;
  }

  /** Adds a hint, which replaces an earlier one of the same block, unless the memory is full. */
  public synchronized void addHint(HeldHint held) {
    ByteString digest = held.hint().getBlockDigest();
    dropHint(digest);
    evictPassedHints();
    if (sizeBytes + held.getSizeBytes() > maxBytes) {
      return;
    }
    // The log of a member that has just returned ends long before the hint's block.
    long arrivalIndex = Math.max(lastLogIndex.getAsLong(), held.hint().getLogIndex());
    hintsByDigest.put(digest, new StoredHint(held, arrivalIndex, null));
    sizeBytes += held.getSizeBytes();
    if (isNearlyFull()) {
      writer.execute(() -> spillHint(digest));
    }
  }

  /**
   * Removes and returns the hint of a block in the log's entry {@code index}, if there is one. It
   * may block on the disk. The caller's check of the hint's checksum covers the file too.
   */
  public @Nullable HeldHint takeHint(ByteString blockDigest, long index) {
    StoredHint stored;
    synchronized (this) {
      requestedIndex = index;
      stored = removeHint(blockDigest);
      evictPassedHints();
    }
    if (stored == null || stored.spilled() == null) {
      return stored == null ? null : stored.held();
    }
    FileRange range = stored.spilled();
    try {
      byte[] payload = range.file().read(range.position(), range.length());
      return stored.held().withPayload(UnsafeByteOperations.unsafeWrap(payload));
    } catch (UncheckedIOException | DamagedDataException e) {
      LOG.warn("cannot read a hint from its scratch file: {}", e.getMessage());
      return null;
    } finally {
      releaseRange();
    }
  }

  public synchronized boolean hasHint(ByteString blockDigest) {
    return hintsByDigest.containsKey(blockDigest);
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * The remaining quarter is for hints that await {@link #writer}, and for spilled ones' entries.
   */
  private boolean isNearlyFull() {
    return sizeBytes > maxBytes / 4 * 3;
  }

  private void evictPassedHints() {
    while ((isNearlyFull() || spilledCount > 0)
        && !hintsByDigest.isEmpty()
        && hintsByDigest.firstEntry().getValue().arrivalIndex() + MAX_ORDERING_ENTRY_COUNT
            < requestedIndex) {
      dropHint(hintsByDigest.firstEntry().getKey());
    }
  }

  private void dropHint(ByteString digest) {
    StoredHint stored = removeHint(digest);
    if (stored != null && stored.spilled() != null) {
      releaseRange();
    }
  }

  private @Nullable StoredHint removeHint(ByteString digest) {
    StoredHint stored = hintsByDigest.remove(digest);
    sizeBytes -= stored == null ? 0 : stored.held().getSizeBytes();
    return stored;
  }

  private synchronized void releaseRange() {
    if (--spilledCount == 0) {
      writer.execute(this::deleteUnusedFile);
    }
  }

  private void spillHint(ByteString digest) {
    StoredHint stored;
    synchronized (this) {
      stored = hintsByDigest.get(digest);
    }
    if (stored == null || stored.spilled() != null) {
      return;
    }
    FileRange range = tryAppend(stored.held().hint().getPayload());
    synchronized (this) {
      if (range != null && stored.equals(hintsByDigest.get(digest))) {
        HeldHint header = stored.held().withPayload(ByteString.EMPTY);
        hintsByDigest.put(digest, new StoredHint(header, stored.arrivalIndex(), range));
        sizeBytes -= range.length();
        spilledCount++;
        spilledHints.increment();
      }
    }
    deleteUnusedFile();
  }

  /** Returns null if the file is at its limit, or the disk has less free space than that limit. */
  private @Nullable FileRange tryAppend(ByteString payload) {
    long maxFileBytes = FILE_BYTES_PER_MEMORY_BYTE * maxBytes;
    try {
      if (fileBytes + payload.size() > maxFileBytes || disk.getFreeBytes() < maxFileBytes) {
        return null;
      }
      file = file == null ? disk.createScratchFile() : file;
      FileRange range = new FileRange(file, fileBytes, payload.size());
      file.write(fileBytes, payload.toByteArray());
      fileBytes += payload.size();
      return range;
    } catch (UncheckedIOException e) {
      LOG.warn("cannot write a hint to its scratch file: {}", e.getMessage());
      return null;
    }
  }

  private void deleteUnusedFile() {
    synchronized (this) {
      if (spilledCount > 0) {
        return;
      }
    }
    if (file != null) {
      file.close();
      file = null;
      fileBytes = 0;
    }
  }
}
