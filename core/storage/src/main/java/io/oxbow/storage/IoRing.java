package io.oxbow.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * An io_uring instance for reads. The offsets are those of linux/io_uring.h. One thread at a time
 * uses it, and it lasts as long as the process.
 */
@SuppressWarnings("restricted")
final class IoRing {
  private static final int PARAMETERS_BYTES = 120;
  private static final int FEATURES_OFFSET = 20;
  private static final int SUBMISSION_OFFSETS = 40;
  private static final int COMPLETION_OFFSETS = 80;
  private static final int SUBMISSION_BYTES = 64;
  private static final int COMPLETION_BYTES = 16;
  private static final long SUBMISSIONS_MAPPING = 0x10000000L;
  private static final byte READ_OPERATION = 22;

  /** IORING_FEAT_SINGLE_MMAP and IORING_FEAT_RW_CUR_POS, which came with the read operation. */
  private static final int REQUIRED_FEATURES = 1 | 1 << 3;

  private static final VarHandle COUNTER = JAVA_INT.varHandle();

  /** Gets the end of each read. */
  interface CompletionHandler {
    /** {@code result} is the number of bytes read, or a negative errno. */
    void onCompleted(int tag, int result);
  }

  private final int descriptor;
  private final MemorySegment queues;
  private final MemorySegment submissions;
  private final int submissionMask;
  private final int completionMask;
  private final long submissionTailOffset;
  private final long completionHeadOffset;
  private final long completionTailOffset;
  private final long completionsOffset;
  private int submissionTail;
  private int completionHead;
  private int unsubmittedCount;

  private IoRing(int descriptor, MemorySegment parameters) {
    this.descriptor = descriptor;
    int submissionCount = parameters.get(JAVA_INT, 0);
    int completionCount = parameters.get(JAVA_INT, 4);
    submissionMask = submissionCount - 1;
    completionMask = completionCount - 1;
    submissionTailOffset = parameters.get(JAVA_INT, SUBMISSION_OFFSETS + 4);
    long indexesOffset = parameters.get(JAVA_INT, SUBMISSION_OFFSETS + 24);
    completionHeadOffset = parameters.get(JAVA_INT, COMPLETION_OFFSETS);
    completionTailOffset = parameters.get(JAVA_INT, COMPLETION_OFFSETS + 4);
    completionsOffset = parameters.get(JAVA_INT, COMPLETION_OFFSETS + 20);
    queues =
        mapRegion(
            Math.max(
                indexesOffset + (long) submissionCount * Integer.BYTES,
                completionsOffset + (long) completionCount * COMPLETION_BYTES),
            0);
    submissions = mapRegion((long) submissionCount * SUBMISSION_BYTES, SUBMISSIONS_MAPPING);
    for (int index = 0; index < submissionCount; index++) {
      queues.setAtIndex(JAVA_INT, indexesOffset / Integer.BYTES + index, index);
    }
  }

  /** Returns null if the kernel is too old, or if it or a container forbids io_uring. */
  static @Nullable IoRing tryCreate(int entryCount) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parameters = arena.allocate(PARAMETERS_BYTES, Long.BYTES);
      int descriptor = LinuxCalls.setUpRing(entryCount, parameters);
      if (descriptor < 0) {
        return null;
      }
      if ((parameters.get(JAVA_INT, FEATURES_OFFSET) & REQUIRED_FEATURES) != REQUIRED_FEATURES) {
        LinuxCalls.closeFile(descriptor);
        return null;
      }
      return new IoRing(descriptor, parameters);
    }
  }

  /** The caller keeps the reads that have not completed within the entry count. */
  void queueRead(int file, long address, int length, long position, int tag) {
    long offset = (long) (submissionTail++ & submissionMask) * SUBMISSION_BYTES;
    submissions.set(JAVA_BYTE, offset, READ_OPERATION);
    submissions.set(JAVA_INT, offset + 4, file);
    submissions.set(JAVA_LONG, offset + 8, position);
    submissions.set(JAVA_LONG, offset + 16, address);
    submissions.set(JAVA_INT, offset + 24, length);
    submissions.set(JAVA_LONG, offset + 32, tag);
    unsubmittedCount++;
  }

  /**
   * Submits the queued reads, waits for {@code minCompletionCount} unless a signal interrupts that,
   * and handles those that have completed.
   */
  void submitAndWait(int minCompletionCount, CompletionHandler handler) {
    COUNTER.setRelease(queues, submissionTailOffset, submissionTail);
    int result = LinuxCalls.enterRing(descriptor, unsubmittedCount, minCompletionCount);
    if (result != -LinuxCalls.EINTR && result != -LinuxCalls.EAGAIN) {
      unsubmittedCount -= (int) LinuxCalls.checkResult("io_uring_enter", result);
    }
    int tail = (int) COUNTER.getAcquire(queues, completionTailOffset);
    for (; completionHead != tail; completionHead++) {
      long offset = completionsOffset + (long) (completionHead & completionMask) * COMPLETION_BYTES;
      handler.onCompleted((int) queues.get(JAVA_LONG, offset), queues.get(JAVA_INT, offset + 8));
    }
    COUNTER.setRelease(queues, completionHeadOffset, completionHead);
  }

  private MemorySegment mapRegion(long length, long position) {
    return MemorySegment.ofAddress(LinuxCalls.mapFile(descriptor, length, position))
        .reinterpret(length);
  }
}
