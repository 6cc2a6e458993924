package io.oxbow.storage;

import io.oxbow.runtime.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Appends checksummed blocks and the footer to a new table file. One thread at a time uses it. */
final class TableOutput implements AutoCloseable {
  /** Where a block is, and its length without the trailer. */
  record Handle(long position, int length) {
    void writeTo(ByteWriter target) {
      target.writeVarint(position);
      target.writeVarint(length);
    }
  }

  private static final byte[] EXTENDED_MAGIC = {0x3e, 0, 0x7a, 0};
  private static final int FOOTER_CHECKSUM_OFFSET = 5;

  private final Path path;
  private final DiskFile file;
  private final int checksumSeed;
  private final ByteWriter buffer = new ByteWriter(4 << 10);

  private byte[] compressed = {};
  private long writtenBytes;

  /** Opened for the first whole chunk. */
  private @Nullable DirectWriter directWriter;

  TableOutput(Path path) {

    this.path = path;
    // The seed tells files apart, and 0 would disable it.
    checksumSeed = path.hashCode() | 1;
    try {
      file =
          new LocalFile(
              path,
              FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
              /* persistent= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + path + ": " + e, e);
    }
  }

  long getSizeBytes() {
    return writtenBytes + buffer.getLength();
  }

  Handle appendBlock(byte[] content, int length) {
    int startOffset = buffer.getLength();
    buffer.writeRaw(content, 0, length);
    return finishBlock(startOffset, TableBlocks.NO_COMPRESSION);
  }

  /** Compresses the block if that saves an eighth of it. */
  Handle appendCompressedBlock(byte[] content, int length) {
    if (compressed.length < length) {
      compressed = new byte[length + length / 4];
    }
    int compressedLength = TableBlocks.compressBlock(content, length, compressed);
    if (compressedLength == 0 || compressedLength > length - length / 8) {
      return appendBlock(content, length);
    }
    int startOffset = buffer.getLength();
    buffer.writeVarint(length);
    buffer.writeRaw(compressed, 0, compressedLength);
    return finishBlock(startOffset, TableBlocks.LZ4_COMPRESSION);
  }

  /** Appends the footer, which must follow {@code directory}, and syncs the file. */
  void finishFile(Handle directory) {
    ByteBuffer footer =
        ByteBuffer.allocate(TableLayout.FOOTER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put((byte) TableLayout.XXH3_CHECKSUM)
            .put(EXTENDED_MAGIC)
            .putInt(TableLayout.CHECKSUM_SEED_OFFSET, checksumSeed)
            .putInt(TableLayout.DIRECTORY_LENGTH_OFFSET, directory.length())
            .putInt(TableLayout.FORMAT_VERSION_OFFSET, TableLayout.MIN_FORMAT_VERSION)
            .putLong(TableLayout.MAGIC_OFFSET, TableLayout.MAGIC);
    footer.putInt(
        FOOTER_CHECKSUM_OFFSET,
        TableBlocks.computeChecksum(
            MemorySegment.ofArray(footer.array()),
            TableLayout.FOOTER_BYTES - 1,
            getSizeBytes(),
            checksumSeed));
    buffer.writeRaw(footer.array());
    file.write(writtenBytes, buffer.getBuffer(), 0, buffer.getLength());
    file.sync();
  }

  @Override
  public void close() {
    if (directWriter != null) {
      directWriter.close();
    }
    file.close();
  }

  private Handle finishBlock(int startOffset, int compression) {
    Handle handle = new Handle(writtenBytes + startOffset, buffer.getLength() - startOffset);
    buffer.writeByte(compression);
    TableBlockBuilder.writeFixedInt(
        buffer,
        TableBlocks.computeChecksum(
            MemorySegment.ofArray(buffer.getBuffer()).asSlice(startOffset),
            handle.length(),
            handle.position(),
            checksumSeed));
    if (buffer.getLength() >= DirectWriter.CHUNK_BYTES) {
      writeWholeChunks();
    }
    return handle;
  }

  private void writeWholeChunks() {
    if (writtenBytes == 0) {
      directWriter = DirectWriter.tryOpen(path);
    }
    byte[] bytes = buffer.getBuffer();
    int offset = 0;
    for (;
        buffer.getLength() - offset >= DirectWriter.CHUNK_BYTES;
        offset += DirectWriter.CHUNK_BYTES) {
      if (directWriter == null || !directWriter.tryWriteChunk(writtenBytes, bytes, offset)) {
        file.write(writtenBytes, bytes, offset, DirectWriter.CHUNK_BYTES);
      }
      writtenBytes += DirectWriter.CHUNK_BYTES;
    }
    System.arraycopy(bytes, offset, bytes, 0, buffer.getLength() - offset);
    buffer.truncate(buffer.getLength() - offset);
  }
}
