package io.oxbow.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sets threads' scheduler time slices, which Linux honors from 6.12 on and without privileges. A
 * thread that wakes preempts one with a longer slice at once, in place of waiting up to a timer
 * tick. Shares of processor time stay the same, so no thread starves. Thread-safe.
 *
 * <p>A refused or unsupported call changes nothing, which costs only latency.
 */
public final class TimeSlices {

  /** The kernel's default is up to 3 ms. */
  private static final long SHORT_SLICE_NANOS = 400_000;

  private static final long LONG_SLICE_NANOS = 20_000_000;
  private static final int CALLING_THREAD = 0;

  // The first version of struct sched_attr.
  private static final int ATTRIBUTE_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;

  /** Keeps the threads that a thread starts from inheriting its slice. */
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** The system call's number, or 0. That of sched_getattr follows it. Few libcs wrap them. */
  private static final long SCHED_SETATTR = findSystemCallNumber();

  private static final @Nullable MethodHandle SYSTEM_CALL =
      SCHED_SETATTR == 0 ? null : linkSystemCall();

  private TimeSlices() {}

  /** Returns a factory of threads that run briefly, and that requests wait for. */
  public static ThreadFactory createShortSliceFactory(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              setSlice(CALLING_THREAD, SHORT_SLICE_NANOS);
              task.run();
            });
  }

  /** Lets any other thread of the machine preempt this process's just-in-time compilers. */
  public static void lengthenCompilerSlices() {
    for (String name : List.of("C1 Compiler", "C2 Compiler")) {
      ThreadPriority.visitThreads(name, threadId -> setSlice(threadId, LONG_SLICE_NANOS));
    }
  }

  private static void setSlice(int threadId, long sliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (callSystem(SCHED_SETATTR + 1, threadId, attributes, ATTRIBUTE_BYTES)
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        var _ = callSystem(SCHED_SETATTR, threadId, attributes, 0);
      }
    }
  }

  private static boolean callSystem(
      long number, long threadId, MemorySegment attributes, long thirdArgument) {
    try {
      return SYSTEM_CALL != null
          && (long) SYSTEM_CALL.invokeExact(number, threadId, attributes, thirdArgument, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + number, e);
    }
  }

  private static long findSystemCallNumber() {
    return switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
      case "Linux amd64" -> 314;
      case "Linux aarch64" -> 274;
      default -> 0;
    };
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSystemCall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
