package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.engine.value.Values;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the import of a file that release 0.1.0 or 0.2.0 began. Those releases made other chunks of
 * some files, so such an import has another id and cannot be resumed. Releases up to 0.5.0 read the
 * calls of a JSON Lines file as 0.2.0 did.
 */
final class EarlierImports {
  private EarlierImports() {}

  /** {@code source} has the {@link ImportLayout#toLegacy legacy layout}. */
  static void checkNoneBegun(
      OxbowClient client,
      RecordSource source,
      boolean hasJsonInput,
      ImportPlan plan,
      String runName)
      throws IOException, NoSuchAlgorithmException {
    for (String id : computeIdsByRelease(source, hasJsonInput, plan, runName).values()) {
      long writeCount = ImportUpload.countSentWrites(client, id);
      if (writeCount > 0) {
        throw new CommandException(
            ("an earlier release has sent %d %s of this file, but converted it differently, so the import"
                    + " cannot resume; import the missing rows as a new file, or pass --run with a"
                    + " new name to send all rows again")
                .formatted(writeCount, plan.isCallPerRow() ? "calls" : "chunks"));
      }
    }
  }

  static Map<String, String> computeIdsByRelease(
      RecordSource source, boolean hasJsonInput, ImportPlan plan, String runName)
      throws IOException, NoSuchAlgorithmException {
    FirstReleaseChunker first = new FirstReleaseChunker(hasJsonInput);
    ChunkWriter second = new ChunkWriter(OutputStream.nullOutputStream());
    try {
      plan.createChunks(
          consumer -> source.readRecords(consumer.andThen(first::addRecord)), second::writeChunk);
    } catch (InputException _) {
      // Those releases refused the file too.
      return Map.of();
    }
    return Map.of(
        "0.1.0",
        first.finishDigest(runName),
        "0.2.0",
        second.finishDigest(ImportUpload.createSalt(plan, runName)));
  }

  /** Groups records as release 0.1.0 did, whose limits are therefore fixed. */
  private static final class FirstReleaseChunker {
    private static final int MAX_CHUNK_RECORDS = 1000;
    private static final int MAX_CHUNK_BYTES = 128 << 10;
    private static final int MAX_BUFFERED_BYTES = 64 << 20;
    private static final int SESSION_COUNT = 5;
    private static final JsonMapper MAPPER =
        JsonMapper.builder(Values.createJsonFactory(StreamReadConstraints.DEFAULT_MAX_DEPTH))
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private static final class Buffer {
      private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
      private int recordCount;

      /** Includes the opening brace. */
      int getByteCount() {
        return recordCount == 0 ? 0 : entries.size() + 1;
      }
    }

    private final ChunkWriter output = new ChunkWriter(OutputStream.nullOutputStream());
    private final Map<String, Buffer> buffersByPartition = new LinkedHashMap<>();
    private final boolean hasJsonInput;
    private long bufferedBytes;

    FirstReleaseChunker(boolean hasJsonInput) throws NoSuchAlgorithmException {
      this.hasJsonInput = hasJsonInput;
    }

    void addRecord(ImportRecord record) {
      Buffer buffer = buffersByPartition.computeIfAbsent(record.partition(), _ -> new Buffer());
      bufferedBytes -= buffer.getByteCount();
      Chunker.appendEntry(buffer.entries, record.key(), compactJson(record.value()));
      buffer.recordCount++;
      bufferedBytes += buffer.getByteCount();
      if (buffer.recordCount == MAX_CHUNK_RECORDS || buffer.getByteCount() >= MAX_CHUNK_BYTES) {
        buffersByPartition.remove(record.partition());
        writeChunk(record.partition(), buffer);
      } else if (bufferedBytes >= MAX_BUFFERED_BYTES) {
        flushChunks();
      }
    }

    String finishDigest(String runName) throws IOException {
      flushChunks();
      return output.finishDigest(SESSION_COUNT + " " + runName);
    }

    /** That release reformatted the spaces and decimals of JSON input. */
    private byte[] compactJson(byte[] value) {
      try {
        return hasJsonInput ? MAPPER.writeValueAsBytes(MAPPER.readTree(value)) : value;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void flushChunks() {
      buffersByPartition.forEach(this::writeChunk);
      buffersByPartition.clear();
    }

    private void writeChunk(String partition, Buffer buffer) {
      bufferedBytes -= buffer.getByteCount();
      output.writeFirstReleaseChunk(partition, buffer.recordCount, buffer.entries.toByteArray());
    }
  }
}
