package io.oxbow.server.process;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** Scheduling priority, which the JVM's own thread priorities do not set on Linux by default. */
public final class ThreadPriority {
  /** Gives a thread about a tenth of the share of a normal one. */
  private static final int BACKGROUND_NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /** Elsewhere the call would apply to the whole process. */
  private static final boolean IS_PER_THREAD = System.getProperty("os.name").equals("Linux");

  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final String OPTIMIZING_COMPILER_NAME = "C2 Compiler";
  private static final String STORE_THREAD_PREFIX = "rocksdb:";

  private static final MethodHandle SET_PRIORITY = linkSetPriority();

  private ThreadPriority() {}

  static void lowerCurrentThread() {
    lowerThread(CALLING_THREAD);
  }

  /**
   * Lets requests go before the optimizing compiler, which otherwise takes a third of a busy
   * machine from new processes. The JVM's own option would lower the first compiler too, and
   * requests depend on that one. See journal/cold-start.md.
   */
  public static void lowerOptimizingCompiler() {
    visitThreads(OPTIMIZING_COMPILER_NAME, ThreadPriority::lowerThread);
  }

  /**
   * Lets requests go before the flushes and compactions of the stores that are open. RocksDB's own
   * option would leave them almost no share of a saturated core. See journal/storm-regression.md.
   */
  public static void lowerStoreThreads() {
    visitThreads(STORE_THREAD_PREFIX, ThreadPriority::lowerThread);
  }

  /** Gives {@code action} the kernel's id of each thread whose name has {@code namePrefix}. */
  private static void visitThreads(String namePrefix, IntConsumer action) {
    visitThreads(
        (name, threadId) -> {
          if (name.startsWith(namePrefix)) {
            action.accept(threadId);
          }
        });
  }

  /** Gives {@code action} each thread's name, of at most 15 characters, and its kernel's id. */
  static void visitThreads(ObjIntConsumer<String> action) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        action.accept(readThreadName(thread), Integer.parseInt(thread.getFileName().toString()));
      }
    } catch (IOException _) {
      // The system has no /proc.
    }
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      // The thread has ended.
      return "";
    }
  }

  /** A failure leaves the priority as it was, which costs only latency. */
  static void lowerThread(int threadId) {
    if (IS_PER_THREAD) {
      try {
        var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, BACKGROUND_NICE_VALUE);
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
