package io.oxbow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of a {@link LocalDisk}. */
final class LocalFile implements DiskFile {
  /** The JDK keeps a direct buffer of the largest transfer for each thread, so this bounds it. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;

  LocalFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSizeBytes() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw createError("stat", e);
    }
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) {
    try {
      int doneBytes = 0;
      while (doneBytes < length) {
        int count = channel.read(wrapPart(target, offset, length, doneBytes), position + doneBytes);
        if (count < 0) {
          throw new EOFException(length + " bytes at offset " + position + " exceed the file");
        }
        doneBytes += count;
      }
    } catch (IOException e) {
      throw createError("read", e);
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    try {
      int doneBytes = 0;
      while (doneBytes < length) {
        doneBytes +=
            channel.write(wrapPart(source, offset, length, doneBytes), position + doneBytes);
      }
    } catch (IOException e) {
      throw createError("write", e);
    }
  }

  @Override
  public void truncate(long sizeBytes) {
    try {
      channel.truncate(sizeBytes);
    } catch (IOException e) {
      throw createError("truncate", e);
    }
  }

  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw createError("sync", e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw createError("close", e);
    }
  }

  private static ByteBuffer wrapPart(byte[] bytes, int offset, int length, int doneBytes) {
    return ByteBuffer.wrap(
        bytes, offset + doneBytes, Math.min(length - doneBytes, MAX_TRANSFER_BYTES));
  }

  private UncheckedIOException createError(String verb, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }
}
