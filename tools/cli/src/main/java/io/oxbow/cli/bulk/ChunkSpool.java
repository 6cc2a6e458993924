package io.oxbow.cli.bulk;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.NoSuchAlgorithmException;
import java.util.function.Consumer;

/**
 * Holds an import's chunks in an unlinked temporary file until the whole input has been checked.
 * What is sent is thus exactly what was checked.
 */
final class ChunkSpool implements Closeable {
  private final FileChannel file =
      FileChannel.open(Files.createTempFile("oxbow-import-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
  private final ChunkWriter output = new ChunkWriter(Channels.newOutputStream(file));
  private long chunkCount;
  private boolean hasDependentChunk;

  ChunkSpool() throws IOException, NoSuchAlgorithmException {}

  void addChunk(Chunk chunk) {
    output.writeChunk(chunk);
    chunkCount++;
    hasDependentChunk |= chunk.isDependent();
  }

  boolean hasDependentChunk() {
    return hasDependentChunk;
  }

  long getChunkCount() {
    return chunkCount;
  }

  boolean isEmpty() {
    return chunkCount == 0;
  }

  /** Ends the writing, and returns a digest of the chunks and {@code salt}. */
  String finishWriting(String salt) throws IOException {
    return output.finishDigest(salt);
  }

  void readChunks(Consumer<Chunk> consumer) throws IOException {
    DataInputStream input =
        new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    for (long index = 0; index < chunkCount; index++) {
      long lineNumber = input.readLong();
      int rowCount = input.readInt();
      byte[] argumentsJson = new byte[input.readInt()];
      input.readFully(argumentsJson);
      consumer.accept(new Chunk(lineNumber, rowCount, argumentsJson, input.readBoolean()));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
