package io.oxbow.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The system calls that the JDK does not offer. A negative result is a negated errno. */
@SuppressWarnings("restricted")
final class LinuxCalls {
  static final int EINTR = 4;
  static final int EAGAIN = 11;

  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");

  static final boolean IS_SUPPORTED =
      System.getProperty("os.name").equals("Linux")
          && (IS_ARM || System.getProperty("os.arch").equals("amd64"));

  private static final int OPENAT = IS_ARM ? 56 : 257;
  private static final int CLOSE = IS_ARM ? 57 : 3;
  private static final int PREAD = IS_ARM ? 67 : 17;
  private static final int PWRITE = IS_ARM ? 68 : 18;
  private static final int MMAP = IS_ARM ? 222 : 9;
  private static final int MUNMAP = IS_ARM ? 215 : 11;
  private static final int MADVISE = IS_ARM ? 233 : 28;
  private static final int FADVISE = IS_ARM ? 223 : 221;
  private static final int IO_URING_SETUP = 425;
  private static final int IO_URING_ENTER = 426;

  private static final int AT_FDCWD = -100;
  private static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  private static final int FADV_RANDOM = 1;

  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 1;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;
  private static final int IORING_ENTER_GETEVENTS = 1;

  private LinuxCalls() {}

  /** Returns a descriptor for reads without read-ahead. */
  static int openForRandomReads(Path path, boolean isDirect) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      long descriptor =
          call(OPENAT, AT_FDCWD, name, O_CLOEXEC | (isDirect ? O_DIRECT : 0), 0, 0, 0);
      if (descriptor >= 0) {
        var _ = call(FADVISE, descriptor, 0, 0, FADV_RANDOM, 0, 0);
      }
      return (int) descriptor;
    }
  }

  static int openForDirectWrites(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      return (int) call(OPENAT, AT_FDCWD, name, O_WRONLY | O_CLOEXEC | O_DIRECT, 0, 0, 0);
    }
  }

  static void closeFile(int descriptor) {
    var _ = call(CLOSE, descriptor, 0, 0, 0, 0, 0);
  }

  static int readFile(int descriptor, long address, int length, long position) {
    return (int) call(PREAD, descriptor, address, length, position, 0, 0);
  }

  static int writeFile(int descriptor, long address, int length, long position) {
    return (int) call(PWRITE, descriptor, address, length, position, 0, 0);
  }

  /** Returns the mapping's address, or throws. */
  static long mapFile(int descriptor, long length, long position) {
    return checkResult(
        "mmap", call(MMAP, 0, length, PROT_READ_WRITE, MAP_SHARED, descriptor, position));
  }

  /** Returns the address of zeroed memory that is not resident yet, or throws. */
  static long mapMemory(long length) {
    long address =
        checkResult("mmap", call(MMAP, 0, length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0));
    var _ = call(MADVISE, address, length, MADV_HUGEPAGE, 0, 0, 0);
    return address;
  }

  static void unmapMemory(long address, long length) {
    var _ = call(MUNMAP, address, length, 0, 0, 0, 0);
  }

  /** Returns {@code result} of the call {@code name}, unless that has failed. */
  static long checkResult(String name, long result) {
    if (result < 0) {
      throw new UncheckedIOException(new IOException(name + " failed with errno " + -result));
    }
    return result;
  }

  static int setUpRing(int entryCount, MemorySegment parameters) {
    return (int) call(IO_URING_SETUP, entryCount, parameters.address(), 0, 0, 0, 0);
  }

  /** Returns the number of entries that were submitted. */
  static int enterRing(int descriptor, int submitCount, int minCompletionCount) {
    return (int)
        call(
            IO_URING_ENTER,
            descriptor,
            submitCount,
            minCompletionCount,
            IORING_ENTER_GETEVENTS,
            0,
            0);
  }

  private static long call(
      long number, long first, long second, long third, long fourth, long fifth, long sixth) {
    MemorySegment errno = Handles.ERRNO.get();
    try {
      long result =
          (long)
              Handles.SYSCALL.invokeExact(
                  errno, number, first, second, third, fourth, fifth, sixth);
      return result == -1 ? -errno.get(JAVA_INT, 0) : result;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + number, e);
    }
  }

  /** Linked on first use, which other platforms never reach. */
  private static final class Handles {
    static final ThreadLocal<MemorySegment> ERRNO =
        ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                    JAVA_LONG),
                Linker.Option.firstVariadicArg(1),
                Linker.Option.captureCallState("errno"));
  }
}
