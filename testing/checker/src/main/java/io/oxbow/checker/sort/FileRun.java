package io.oxbow.checker.sort;

import com.github.luben.zstd.Zstd;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;

/** A sorted run in a temporary file of compressed blocks. The file ends with this object. */
final class FileRun implements SortedRun, Closeable {
  private static final int BLOCK_BYTES = 128 << 10;

  private record Block(long offset, int compressedBytes, int rawBytes) {}

  private final FileChannel channel;
  private final Queue<Block> blocks = new ArrayDeque<>();
  private ByteReader input = new ByteReader(new byte[0]);
  private long key;
  private byte[] payload = new byte[0];

  FileRun(SortedRun source, Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "sort-", ".run"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    long previousKey = 0;
    while (source.advanceCursor()) {
      block.writeVarint(source.getKey() - previousKey);
      block.writeBytes(source.getPayload());
      previousKey = source.getKey();
      if (block.getLength() >= BLOCK_BYTES) {
        writeBlock(block);
      }
    }
    if (block.getLength() > 0) {
      writeBlock(block);
    }
  }

  @Override
  public boolean advanceCursor() {
    if (!input.hasRemaining()) {
      Block block = blocks.poll();
      if (block == null) {
        return false;
      }
      input = new ByteReader(readBlock(block));
    }
    key += input.readVarint();
    payload = input.readBytes();
    return true;
  }

  @Override
  public long getKey() {
    return key;
  }

  @Override
  public byte[] getPayload() {
    return payload;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeBlock(ByteWriter block) throws IOException {
    ByteBuffer compressed = ByteBuffer.wrap(Zstd.compress(block.toByteArray(), 1));
    blocks.add(new Block(channel.position(), compressed.remaining(), block.getLength()));
    while (compressed.hasRemaining()) {
      channel.write(compressed);
    }
    block.truncate(0);
  }

  private byte[] readBlock(Block block) {
    ByteBuffer compressed = ByteBuffer.allocate(block.compressedBytes());
    try {
      while (compressed.hasRemaining()) {
        if (channel.read(compressed, block.offset() + compressed.position()) < 0) {
          throw new IOException("a sort run ends before its block at offset " + block.offset());
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Zstd.decompress(compressed.array(), block.rawBytes());
  }
}
