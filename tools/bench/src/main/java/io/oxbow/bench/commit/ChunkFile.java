package io.oxbow.bench.commit;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one partition's received chunks on disk until the check. One thread appends; after {@link
 * #close}, any thread may read.
 */
final class ChunkFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path file;
  private final Executor writer;
  private final DataOutputStream output;

  /** By chunk index, the ranges that a snapshot empties before that chunk. */
  private final Map<Long, List<KeyRange>> replacedRanges = new HashMap<>();

  private long chunkCount;

  /** {@code writer} runs the writes in order, and must have finished before {@link #close}. */
  ChunkFile(Path directory, Executor writer) throws IOException {
    this.writer = writer;
    file = Files.createTempFile(directory, "partition-", ".chunks");
    output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
  }

  void appendChunk(ByteString chunk) {
    chunkCount++;
    writer.execute(() -> writeChunk(chunk));
  }

  private void writeChunk(ByteString chunk) {
    try {
      output.writeInt(chunk.size());
      chunk.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void appendSnapshotChunk(SnapshotChunk chunk) {
    SnapshotRequest.Range range = chunk.getRange();
    if (range.getSinceCsn() == 0) {
      replacedRanges
          .computeIfAbsent(chunkCount, _ -> new ArrayList<>())
          .add(new KeyRange(range.getStartKey().toByteArray(), range.getEndKey().toByteArray()));
    }
    if (!chunk.getEffects().isEmpty()) {
      appendChunk(chunk.getEffects());
    }
  }

  /** Visits the effects of all chunks in the order of their arrival. */
  void visitEffects(Consumer<Effect> visitor) {
    visitChanges(visitor, _ -> {});
  }

  private void visitChanges(Consumer<Effect> visitor, Consumer<KeyRange> onReplaced) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (long index = 0; index < chunkCount; index++) {
        byte[] chunk = new byte[input.readInt()];
        input.readFully(chunk);
        EffectChunks.decode(chunk).forEach(visitor);
        replacedRanges.getOrDefault(index + 1, List.of()).forEach(onReplaced);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Visits each visible key of the chunks with its final record, or with null if it has none.
   *
   * @param loadedBodies gives, by a record's key, a body that no chunk has
   */
  void visitFinalRecords(
      RecordReader loadedBodies, BiConsumer<RecordKey, byte @Nullable []> visitor) {
    Map<RecordKey, byte @Nullable []> rows = new HashMap<>();
    visitChanges(
        effect -> rows.put(effect.key(), effect.value()),
        range -> rows.keySet().removeIf(range::contains));
    rows.forEach(
        (key, row) -> {
          if (!SplitRecords.isHiddenKey(key)) {
            RecordReader bodies =
                bodyKey -> rows.containsKey(bodyKey) ? rows.get(bodyKey) : loadedBodies.read(key);
            visitor.accept(key, SplitRecords.completeRecord(bodies, key, row));
          }
        });
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
