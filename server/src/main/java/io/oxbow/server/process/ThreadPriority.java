package io.oxbow.server.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Scheduling priority, which the JVM's own thread priorities do not set on Linux by default. */
final class ThreadPriority {
  /** Gives a thread about a tenth of the share of a normal one. */
  private static final int BACKGROUND_NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /** Elsewhere the call would apply to the whole process. */
  private static final boolean IS_PER_THREAD = System.getProperty("os.name").equals("Linux");

  private static final MethodHandle SET_PRIORITY = linkSetPriority();

  private ThreadPriority() {}

  /** A failure leaves the priority as it was, which costs only latency. */
  static void lowerCurrentThread() {
    if (IS_PER_THREAD) {
      try {
        var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, BACKGROUND_NICE_VALUE);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call setpriority", e);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSetPriority() {
    Linker linker = Linker.nativeLinker();
    ValueLayout.OfInt integer = ValueLayout.JAVA_INT;
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("setpriority"),
        FunctionDescriptor.of(integer, integer, integer, integer));
  }
}
