package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Encodes an import's chunks, and digests them into its id. Stored sessions are named after that
 * id, so a release that changes a file's chunks must extend {@link EarlierImports}.
 */
final class ChunkWriter {
  private static final int DIGEST_PREFIX_BYTES = 12;

  private final MessageDigest digest = MessageDigest.getInstance("SHA-256");
  private final DataOutputStream output;

  ChunkWriter(OutputStream sink) throws NoSuchAlgorithmException {
    output = new DataOutputStream(new BufferedOutputStream(new DigestOutputStream(sink, digest)));
  }

  void writeChunk(Chunk chunk) {
    try {
      output.writeLong(chunk.lineNumber());
      output.writeInt(chunk.rowCount());
      output.writeInt(chunk.argumentsJson().length);
      output.write(chunk.argumentsJson());
      output.writeBoolean(chunk.isDependent());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a chunk as release 0.1.0 did. {@code entries} is an object without its braces. */
  void writeFirstReleaseChunk(String partition, int recordCount, byte[] entries) {
    try {
      output.writeUTF(partition);
      output.writeInt(recordCount);
      output.writeInt(entries.length + 2);
      output.write('{');
      output.write(entries);
      output.write('}');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the writing, and returns a digest of the chunks and {@code salt}. */
  String finishDigest(String salt) throws IOException {
    output.flush();
    return HexFormat.of().formatHex(digest.digest(salt.getBytes(UTF_8)), 0, DIGEST_PREFIX_BYTES);
  }
}
