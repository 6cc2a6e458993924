package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.oxbow.api.Reason;
import io.oxbow.cli.CommandException;
import io.oxbow.engine.PutRecords;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Remembers on this machine which calls an import has sent, so that a corrected file does not
 * repeat them. An import's file has the hash of each line's call, or 0 if that was not sent or was
 * rejected.
 */
final class CallLedger implements ChunkUploader.Listener, Closeable {
  private static final Duration RETENTION = Duration.ofDays(7);

  private final FileChannel file;
  private final ChunkUploader.Listener listener;

  /** Imports with one {@code scope} may not repeat each other's calls. */
  CallLedger(String scope, String importId, ChunkUploader.Listener listener) throws IOException {
    this.listener = listener;
    file =
        FileChannel.open(createDirectory().resolve(formatPrefix(scope) + importId), CREATE, WRITE);
  }

  /** Throws {@link InputException} if another import in {@code scope} has sent one of the calls. */
  static void checkNoneRepeated(String scope, String importId, ChunkSpool spool)
      throws IOException {
    long[] sentHashes = readOtherHashes(formatPrefix(scope), importId);
    LongSummaryStatistics lines = new LongSummaryStatistics();
    spool.readChunks(
        chunk -> {
          if (Arrays.binarySearch(sentHashes, computeHash(chunk)) >= 0) {
            lines.accept(chunk.lineNumber());
          }
        });
    if (lines.getCount() > 0) {
      throw new InputException(
          lines.getMin(),
          ("an import of the last %d days has made this call. That holds for %,d rows through line"
                  + " %d, so nothing was sent. Remove those rows, or pass --run with a new name to"
                  + " make their calls again")
              .formatted(RETENTION.toDays(), lines.getCount(), lines.getMax()));
    }
  }

  @Override
  public void onSending(Chunk chunk) {
    writeHash(chunk, computeHash(chunk));
    listener.onSending(chunk);
  }

  @Override
  public void onCommitted(Chunk chunk, boolean isFromEarlierRun) {
    listener.onCommitted(chunk, isFromEarlierRun);
  }

  @Override
  public void onRejected(Chunk chunk, Reason reason) {
    writeHash(chunk, 0);
    listener.onRejected(chunk, reason);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      file.force(true);
    }
  }

  private void writeHash(Chunk chunk, long hash) {
    try {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, hash), chunk.lineNumber() * Long.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns them sorted, and deletes the files that are older than {@link #RETENTION}. */
  private static long[] readOtherHashes(String prefix, String importId) throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    Instant expiry = Instant.now().minus(RETENTION);
    try (Stream<Path> paths = Files.list(createDirectory())) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (path.toFile().lastModified() < expiry.toEpochMilli()) {
          Files.deleteIfExists(path);
        } else if (name.startsWith(prefix) && !name.equals(prefix + importId)) {
          LongBuffer stored = ByteBuffer.wrap(Files.readAllBytes(path)).asLongBuffer();
          while (stored.hasRemaining()) {
            hashes.add(stored.get());
          }
        }
      }
    }
    return hashes.build().filter(hash -> hash != 0).sorted().toArray();
  }

  private static Path createDirectory() throws IOException {
    String stateHome = System.getenv("XDG_STATE_HOME");
    Path root =
        stateHome == null || stateHome.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local", "state")
            : Path.of(stateHome);
    try {
      return Files.createDirectories(root.resolve("oxbow/imported-calls"));
    } catch (IOException e) {
      throw new CommandException(
          "cannot record the import's calls under "
              + root
              + "; set XDG_STATE_HOME to a writable directory",
          e);
    }
  }

  private static String formatPrefix(String scope) {
    return PutRecords.computeDigest(scope.getBytes(UTF_8)) + "-";
  }

  private static long computeHash(Chunk chunk) {
    return HexFormat.fromHexDigitsToLong(PutRecords.computeDigest(chunk.argumentsJson()));
  }
}
