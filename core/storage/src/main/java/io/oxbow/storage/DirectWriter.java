package io.oxbow.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole chunks of an existing file past the page cache. That costs far less CPU time, and
 * leaves no dirty pages to delay the logs' syncs. One thread at a time uses it.
 */
final class DirectWriter implements AutoCloseable {
  static final int CHUNK_BYTES = 256 << 10;

  private static final int ALIGNMENT_BYTES = 4 << 10;

  private final int descriptor;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment chunk = arena.allocate(CHUNK_BYTES, ALIGNMENT_BYTES);

  private DirectWriter(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns null if the system or the file system has no direct I/O. */
  static @Nullable DirectWriter tryOpen(Path path) {
    int descriptor = LinuxCalls.IS_SUPPORTED ? LinuxCalls.openForDirectWrites(path) : -1;
    return descriptor < 0 ? null : new DirectWriter(descriptor);
  }

  /**
   * Writes {@link #CHUNK_BYTES} at a {@code position} that is a multiple of them. After a result of
   * false, the caller repeats the write through the page cache, which reports any lasting error.
   */
  boolean tryWriteChunk(long position, byte[] source, int offset) {
    MemorySegment.copy(source, offset, chunk, ValueLayout.JAVA_BYTE, 0, CHUNK_BYTES);
    return LinuxCalls.writeFile(descriptor, chunk.address(), CHUNK_BYTES, position) == CHUNK_BYTES;
  }

  @Override
  public void close() {
    LinuxCalls.closeFile(descriptor);
    arena.close();
  }
}
