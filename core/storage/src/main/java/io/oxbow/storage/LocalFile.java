package io.oxbow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A file of a {@link LocalDisk}. */
final class LocalFile implements DiskFile {
  /** The JDK keeps a direct buffer of the largest transfer for each thread, so this bounds it. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;

  /** False for a scratch file, which a restart rebuilds without a repair. */
  private final boolean persistent;

  /** Opened with O_DSYNC on demand. A sync closes it, so a finished file has one descriptor. */
  private @Nullable FileChannel durableChannel;

  LocalFile(Path path, FileChannel channel, boolean persistent) {
    this.path = path;
    this.channel = channel;
    this.persistent = persistent;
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
    } catch (ClosedChannelException | EOFException e) {
      throw createError("read", e);
    } catch (IOException e) {
      throw persistent
          ? new DamagedDataException("cannot read " + path + ": " + e.getMessage(), e)
          : createError("read", e);
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    try {
      writeFully(channel, position, source, offset, length);
    } catch (IOException e) {
      throw createError("write", e);
    }
  }

  @Override
  public synchronized void writeDurably(long position, byte[] source, int offset, int length) {
    BlockedDiskFault.waitUntilUnblocked();
    try {
      if (!channel.isOpen()) {
        throw new ClosedChannelException();
      }
      if (durableChannel == null) {
        durableChannel = FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      }
      writeFully(durableChannel, position, source, offset, length);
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
    BlockedDiskFault.waitUntilUnblocked();
    try {
      channel.force(false);
      closeDurableChannel();
    } catch (IOException e) {
      throw createError("sync", e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
      closeDurableChannel();
    } catch (IOException e) {
      throw createError("close", e);
    }
  }

  private synchronized void closeDurableChannel() throws IOException {
    if (durableChannel != null) {
      durableChannel.close();
      durableChannel = null;
    }
  }

  private static void writeFully(
      FileChannel target, long position, byte[] source, int offset, int length) throws IOException {
    int doneBytes = 0;
    while (doneBytes < length) {
      doneBytes += target.write(wrapPart(source, offset, length, doneBytes), position + doneBytes);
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
