package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * Holds an import's chunks in an unlinked temporary file until the whole input has been checked.
 * The input is thus parsed once, and what is sent is exactly what was checked.
 */
final class ChunkSpool implements Closeable {
  private static final int DIGEST_PREFIX_BYTES = 12;

  private final MessageDigest digest = MessageDigest.getInstance("SHA-256");
  private final FileChannel file =
      FileChannel.open(Files.createTempFile("oxbow-import-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
  private final DataOutputStream output =
      new DataOutputStream(
          new BufferedOutputStream(new DigestOutputStream(Channels.newOutputStream(file), digest)));
  private long chunkCount;

  ChunkSpool() throws IOException, NoSuchAlgorithmException {}

  void addChunk(Chunk chunk) {
    try {
      output.writeLong(chunk.lineNumber());
      output.writeInt(chunk.rowCount());
      output.writeInt(chunk.argumentsJson().length);
      output.write(chunk.argumentsJson());
      output.writeBoolean(chunk.isDependent());
      chunkCount++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the writing, and returns a digest of the chunks and {@code salt}. */
  String finishWriting(String salt) throws IOException {
    output.flush();
    return HexFormat.of().formatHex(digest.digest(salt.getBytes(UTF_8)), 0, DIGEST_PREFIX_BYTES);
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
