package io.oxbow.server.process;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shortens a thread's time slice. From Linux 6.12 on, such a thread preempts one with a longer
 * slice when it wakes, and keeps its share of the CPU. Otherwise it waits up to 4 ms for a thread
 * of low priority to finish its slice. Other kernels ignore the request. See
 * journal/heal-latency.md.
 */
public final class TimeSlices {
  /** For a thread that starts a sync, or reports its end. It is the kernel's minimum. */
  static final long SYNC_LOOP_NANOS = 100_000;

  /** For a site node's main loop, most of whose tasks are shorter. */
  public static final long MAIN_LOOP_NANOS = 700_000;

  /** The number of {@code sched_setattr}, or 0. That of {@code sched_getattr} follows it. */
  private static final long SET_ATTRIBUTES =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64" -> 274;
        default -> 0;
      };

  // The layout of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  /** The threads that the thread starts get the default slice. */
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private static final long CALLING_THREAD = 0;

  private static final @Nullable MethodHandle SYSTEM_CALL =
      SET_ATTRIBUTES == 0 ? null : linkSystemCall();

  private TimeSlices() {}

  /** Keeps the thread's nice value. A failure leaves the slice as it was, which costs latency. */
  public static void setForCurrentThread(long sliceNanos) {
    setForThread(CALLING_THREAD, sliceNanos);
  }

  /** Like {@link #setForCurrentThread}, for the thread with the kernel's id {@code threadId}. */
  static void setForThread(long threadId, long sliceNanos) {
    updateAttributes(
        threadId,
        attributes -> {
          attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
          attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        });
  }

  /**
   * Leaves the calling thread only the time that no other wants. Any other thread preempts it at
   * once, and the kernel counts its CPU as free when it places one. See journal/busy-members.md.
   */
  static void enterIdleClass() {
    updateAttributes(
        CALLING_THREAD,
        attributes -> attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, SCHED_IDLE));
  }

  /** Leaves a thread of any other class than the normal one as it is. */
  private static void updateAttributes(long threadId, Consumer<MemorySegment> update) {
    if (SET_ATTRIBUTES == 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (callKernel(SET_ATTRIBUTES + 1, threadId, attributes, ATTRIBUTE_BYTES) == 0
          && attributes.get(ValueLayout.JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        update.accept(attributes);
        var _ = callKernel(SET_ATTRIBUTES, threadId, attributes, 0);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSystemCall() {
    Linker linker = Linker.nativeLinker();
    ValueLayout.OfLong word = ValueLayout.JAVA_LONG;
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(word, word, word, ValueLayout.ADDRESS, word, word),
        Linker.Option.firstVariadicArg(1));
  }

  private static long callKernel(
      long number, long threadId, MemorySegment attributes, long thirdArgument) {
    try {
      return (long)
          Objects.requireNonNull(SYSTEM_CALL)
              .invokeExact(number, threadId, attributes, thirdArgument, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + number, e);
    }
  }
}
