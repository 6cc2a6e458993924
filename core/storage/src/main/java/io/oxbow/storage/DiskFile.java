package io.oxbow.storage;

/** An open file. Any thread may use it. An I/O error throws {@code UncheckedIOException}. */
public interface DiskFile extends AutoCloseable {
  long getSizeBytes();

  /** Reads exactly {@code length} bytes, which must lie within the file. */
  void read(long position, byte[] target, int offset, int length);

  default byte[] read(long position, int length) {
    byte[] bytes = new byte[length];
    read(position, bytes, 0, length);
    return bytes;
  }

  /** Writes at {@code position}. Until {@link #sync}, a crash may keep any part of the write. */
  void write(long position, byte[] source, int offset, int length);

  default void write(long position, byte[] source) {
    write(position, source, 0, source.length);
  }

  /**
   * Writes at {@code position}, and makes those bytes and the size that they need durable. Other
   * writes stay unsynced. After a failure the content is unknown.
   */
  void writeDurably(long position, byte[] source, int offset, int length);

  /** Shortens the file, if it is longer than {@code sizeBytes}. */
  void truncate(long sizeBytes);

  /** Makes the content and the size durable. After a failure the content is unknown. */
  void sync();

  @Override
  void close();
}
