package io.oxbow.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads many small ranges of files at once, through an {@link IoRing} where the system has one.
 * Each caller has a queue of its own, so a few reads never wait behind another thread's thousands,
 * only behind the {@link #TOTAL_DEPTH} that are at the disk. Any thread may use it.
 */
final class BlockReader {
  /** The longest range that {@link #readAll} accepts. */
  static final int MAX_RANGE_BYTES = 12 << 10;

  private static final int QUEUE_DEPTH = 64;
  private static final int MIN_DEPTH = 16;

  /** The callers share this depth. More would gain no throughput, and delay the logs' syncs. */
  private static final int TOTAL_DEPTH = 128;

  private static final AtomicInteger ACTIVE_RING_COUNT = new AtomicInteger();
  private static final int MAX_ALIGNMENT_BYTES = 4096;
  private static final int SLOT_BYTES = MAX_RANGE_BYTES + MAX_ALIGNMENT_BYTES;
  private static final Deque<BlockReader> IDLE_READERS = new ConcurrentLinkedDeque<>();

  /** An open file. Each read's position, length and memory are multiples of its alignment. */
  record Source(int descriptor, int alignmentBytes) {
    /** Returns null if the file cannot be opened, as after a compaction has deleted it. */
    static @Nullable Source tryOpen(Path path, boolean isDirect) {
      int descriptor = LinuxCalls.openForRandomReads(path, isDirect);
      if (descriptor < 0) {
        return null;
      }
      Source sectors = new Source(descriptor, isDirect ? 512 : 1);
      try (Arena arena = Arena.ofConfined()) {
        return !isDirect || readRange(sectors, 0, 1, arena) != null
            ? sectors
            : new Source(descriptor, MAX_ALIGNMENT_BYTES);
      }
    }

    int getSkippedBytes(long position) {
      return (int) (position & (alignmentBytes - 1));
    }

    int getAlignedLength(long position, int length) {
      return (getSkippedBytes(position) + length + alignmentBytes - 1) & -alignmentBytes;
    }
  }

  /** One range to read. */
  interface Request {
    Source source();

    long position();

    int length();

    /** {@code bytes} is null if the read failed, and is valid only during the call. */
    void complete(@Nullable MemorySegment bytes);
  }

  private final @Nullable IoRing ring = IoRing.tryCreate(QUEUE_DEPTH);
  private final MemorySegment slots =
      Arena.global()
          .allocate((long) (ring == null ? 1 : QUEUE_DEPTH) * SLOT_BYTES, MAX_ALIGNMENT_BYTES);
  private final int[] requestIndexesBySlot = new int[QUEUE_DEPTH];
  private final int[] freeSlots = IntStream.range(0, QUEUE_DEPTH).toArray();
  private int freeSlotCount = QUEUE_DEPTH;

  private BlockReader() {}

  /** Returns whether {@link #readAll} overlaps its reads. */
  static boolean hasRing() {
    BlockReader reader = takeReader();
    IDLE_READERS.push(reader);
    return reader.ring != null;
  }

  /** Completes each of {@code requests} on this thread, in any order. */
  static void readAll(List<? extends Request> requests) {
    if (!requests.isEmpty()) {
      // After an exception it may have reads in flight, so it is not used again.
      BlockReader reader = takeReader();
      if (reader.ring == null || requests.size() == 1) {
        requests.forEach(reader::readBlocking);
      } else {
        ACTIVE_RING_COUNT.incrementAndGet();
        try {
          reader.readConcurrently(reader.ring, requests);
        } finally {
          ACTIVE_RING_COUNT.decrementAndGet();
        }
      }
      IDLE_READERS.push(reader);
    }
  }

  /** Reads a range of any length into {@code arena}. Returns null if that fails. */
  static @Nullable MemorySegment readRange(Source source, long position, int length, Arena arena) {
    MemorySegment target =
        arena.allocate(source.getAlignedLength(position, length), MAX_ALIGNMENT_BYTES);
    return readInto(source, position, length, target);
  }

  private static BlockReader takeReader() {
    BlockReader idle = IDLE_READERS.poll();
    return idle == null ? new BlockReader() : idle;
  }

  private static @Nullable MemorySegment readInto(
      Source source, long position, int length, MemorySegment target) {
    int skippedBytes = source.getSkippedBytes(position);
    int result =
        LinuxCalls.readFile(
            source.descriptor(),
            target.address(),
            source.getAlignedLength(position, length),
            position - skippedBytes);
    return result < skippedBytes + length ? null : target.asSlice(skippedBytes, length);
  }

  private void readBlocking(Request request) {
    request.complete(readInto(request.source(), request.position(), request.length(), slots));
  }

  private void readConcurrently(IoRing queue, List<? extends Request> requests) {
    IoRing.CompletionHandler handler =
        (slot, result) -> {
          Request request = requests.get(requestIndexesBySlot[slot]);
          int skippedBytes = request.source().getSkippedBytes(request.position());
          request.complete(
              result < skippedBytes + request.length()
                  ? null
                  : slots.asSlice((long) slot * SLOT_BYTES + skippedBytes, request.length()));
          freeSlots[freeSlotCount++] = slot;
        };
    for (int nextIndex = 0; nextIndex < requests.size() || freeSlotCount < QUEUE_DEPTH; ) {
      int depth = Math.clamp(TOTAL_DEPTH / ACTIVE_RING_COUNT.get(), MIN_DEPTH, QUEUE_DEPTH);
      for (; nextIndex < requests.size() && QUEUE_DEPTH - freeSlotCount < depth; nextIndex++) {
        int slot = freeSlots[--freeSlotCount];
        requestIndexesBySlot[slot] = nextIndex;
        Request request = requests.get(nextIndex);
        Source source = request.source();
        queue.queueRead(
            source.descriptor(),
            slots.address() + (long) slot * SLOT_BYTES,
            source.getAlignedLength(request.position(), request.length()),
            request.position() - source.getSkippedBytes(request.position()),
            slot);
      }
      // A wake-up costs as much as several reads, so it waits for many.
      int pendingCount = QUEUE_DEPTH - freeSlotCount;
      queue.submitAndWait(nextIndex < requests.size() ? pendingCount / 2 : pendingCount, handler);
    }
  }
}
