package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.oxbow.api.Reason;
import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.Values;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers on this machine which calls an import has sent, so that a corrected file does not
 * repeat them. It serves until the fleet's upgrade is finalized, when {@link FleetCallLedger} takes
 * over, and is read until its files have expired. For each line, an import's file has the hash of
 * its call, or 0 if that was not sent or was rejected, and the call's sequence until it has
 * committed.
 */
final class CallLedger implements ChunkUploader.Listener, Closeable {
  private static final String DIRECTORY_NAME = "imported-calls";
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final int MAX_LISTED_RANGES = 20;

  /** What an import's calls may not repeat: those of other imports with the same {@code name}. */
  record Scope(String name, CallImportPlan plan) {
    private String formatPrefix() {
      return PutRecords.computeDigest(name.getBytes(UTF_8)) + "-";
    }

    /** Calls that the node reads alike have one hash, however their cells are spelled. */
    long computeHash(Chunk chunk) {
      Object arguments =
          normalizeValue(Values.toJava(Values.fromJson(plan.formatArguments(chunk))));
      return HexFormat.fromHexDigitsToLong(PutRecords.computeDigest(Values.fromJava(arguments)));
    }

    /** Drops null fields, and spells each time in one way. */
    private static @Nullable Object normalizeValue(@Nullable Object value) {
      if (value instanceof Map<?, ?> fields) {
        Map<Object, @Nullable Object> normalized = new HashMap<>();
        fields.forEach((name, field) -> normalized.compute(name, (_, _) -> normalizeValue(field)));
        return normalized;
      }
      if (value instanceof String text) {
        byte[] bytes = text.getBytes(UTF_8);
        long nanos = Timestamps.parseNanos(bytes, 0, bytes.length);
        return nanos == Timestamps.INVALID ? text : new String(Timestamps.format(nanos), UTF_8);
      }
      return value instanceof List<?> list
          ? list.stream().map(Scope::normalizeValue).toList()
          : value;
    }
  }

  private final Scope scope;
  private final FileChannel file;
  private final ChunkUploader.Listener listener;

  CallLedger(Scope scope, String importId, ChunkUploader.Listener listener) throws IOException {
    this.scope = scope;
    this.listener = listener;
    file =
        FileChannel.open(createDirectory().resolve(scope.formatPrefix() + importId), CREATE, WRITE);
  }

  /** Throws {@link InputException} if another import in {@code scope} has made one of the calls. */
  static void checkNoneRepeated(OxbowClient client, Scope scope, String importId, ChunkSpool spool)
      throws IOException {
    long[] madeHashes = readOtherHashes(client, scope.formatPrefix(), importId);
    if (madeHashes.length == 0) {
      return;
    }
    BitSet lines = new BitSet();
    spool.readChunks(
        chunk ->
            lines.set(
                Math.toIntExact(chunk.lineNumber()),
                Arrays.binarySearch(madeHashes, scope.computeHash(chunk)) >= 0));
    if (!lines.isEmpty()) {
      throw createRepetitionError(lines, "Nothing was sent");
    }
  }

  /** {@code progress} says what this import has sent. */
  static InputException createRepetitionError(BitSet lines, String progress) {
    return new InputException(
        lines.nextSetBit(0),
        ("an import of the last %d days has made the calls of %,d rows, on the lines %s. %s."
                + " Remove those rows, or pass --run with a new name to make their calls again")
            .formatted(
                StateDirectory.RETENTION.toDays(),
                lines.cardinality(),
                formatRanges(lines),
                progress));
  }

  @Override
  public void onSending(Chunk chunk, long sequence) {
    writeFields(chunk, 0, scope.computeHash(chunk), sequence);
    listener.onSending(chunk, sequence);
  }

  @Override
  public void onCommitted(Chunk chunk, boolean isFromEarlierRun) {
    writeFields(chunk, 1, 0);
    listener.onCommitted(chunk, isFromEarlierRun);
  }

  @Override
  public void onRejected(Chunk chunk, Reason reason) {
    writeFields(chunk, 0, 0, 0);
    listener.onRejected(chunk, reason);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      file.force(true);
    }
  }

  private void writeFields(Chunk chunk, long firstIndex, long... values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES);
    bytes.asLongBuffer().put(values);
    try {
      file.write(bytes, chunk.lineNumber() * ENTRY_BYTES + firstIndex * Long.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns them sorted. */
  private static long[] readOtherHashes(OxbowClient client, String prefix, String importId)
      throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    Path directory = StateDirectory.openDirectory(DIRECTORY_NAME);
    try (Stream<Path> paths =
        Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (name.startsWith(prefix) && !name.equals(prefix + importId)) {
          LongBuffer stored = ByteBuffer.wrap(Files.readAllBytes(path)).asLongBuffer();
          while (stored.remaining() >= 2) {
            long hash = stored.get();
            long sequence = stored.get();
            if (sequence == 0
                || ImportUpload.mayHaveCommitted(
                    client, name.substring(prefix.length()), sequence)) {
              hashes.add(hash);
            }
          }
        }
      }
    }
    return hashes.build().filter(hash -> hash != 0).sorted().toArray();
  }

  private static Path createDirectory() throws IOException {
    Path root = StateDirectory.openDirectory(DIRECTORY_NAME);
    try {
      return Files.createDirectories(root);
    } catch (IOException e) {
      throw new CommandException(
          "cannot record the import's calls under "
              + root
              + "; set XDG_STATE_HOME to a writable directory",
          e);
    }
  }

  static String formatRanges(BitSet lines) {
    List<String> ranges = new ArrayList<>();
    int start = lines.nextSetBit(0);
    while (start >= 0 && ranges.size() < MAX_LISTED_RANGES) {
      int end = lines.nextClearBit(start);
      ranges.add(end == start + 1 ? Integer.toString(start) : start + "-" + (end - 1));
      start = lines.nextSetBit(end);
    }
    return String.join(", ", ranges) + (start < 0 ? "" : " and more");
  }
}
