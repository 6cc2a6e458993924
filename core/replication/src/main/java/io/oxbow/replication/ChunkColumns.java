package io.oxbow.replication;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.ValueFields;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.compression.ColumnWriter;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.runtime.ByteReader;
import java.util.Arrays;

/**
 * Compresses an {@linkplain EffectChunks effect chunk} again, by columns. That costs a member about
 * a microsecond an effect, so it is only for links that limit a feed. Any thread may use it.
 */
public final class ChunkColumns {
  private static final int VERSION_NAME_HASH = 0;
  private static final int BINARY_KEY_NAME_HASH = 1;
  private static final int VALUE_NAME_HASH = 2;
  private static final int BODY_NAME_HASH = 3;
  private static final int CONTENT_HASH_NAME_HASH = 4;
  private static final int CSN_NAME_HASH = 5;
  private static final int RUN_HEADER_NAME_HASH = 6;

  private final ColumnWriter writer = new ColumnWriter();
  private final byte[] partition;
  private final byte[] body;

  private ChunkColumns(byte[] partition, byte[] body) {
    this.partition = partition;
    this.body = body;
  }

  /** Returns a chunk with the same effects and size class as {@code chunk}, and no more bytes. */
  public static byte[] compressChunk(byte[] chunk) {
    return EffectChunks.convertToColumns(
        chunk, (partition, body) -> new ChunkColumns(partition, body).addEffects());
  }

  private ColumnWriter addEffects() {
    writer.beginRow(body, 0);
    for (ByteReader input = new ByteReader(body); input.hasRemaining(); ) {
      int keyStart = input.skip(input.readLength());
      int keyEnd = input.getPosition();
      RecordKey key = createKey(keyStart, keyEnd);
      addKey(key, keyStart, keyEnd);
      var _ = input.readVarint();
      writer.visitValue(VERSION_NAME_HASH, keyEnd, input.getPosition());
      int lengthStart = input.getPosition();
      int valueStart = input.skip((int) Math.max(0, input.readVarint() - 1));
      int end = input.getPosition();
      if (valueStart < end && SetRecords.isVerdictRunKey(key)) {
        addVerdictRun(lengthStart, valueStart, end);
      } else if (SplitRecords.isBodyKey(key) || key.isInternal()) {
        // Most bodies have a shape of their own.
        writer.visitValue(BODY_NAME_HASH, valueStart, end);
        writer.endRow(end);
      } else {
        ValueFields.visitFields(body, valueStart, end, VALUE_NAME_HASH, writer);
        writer.endRow(end);
      }
    }
    return writer;
  }

  /** The text through a key's first slash names the column of the rest. */
  private void addKey(RecordKey key, int start, int end) {
    int slash = start;
    while (slash < end && body[slash] != '/') {
      slash++;
    }
    if (slash == end || key.isInternal()) {
      writer.visitValue(BINARY_KEY_NAME_HASH, start, end);
    } else {
      writer.visitValue((int) ByteHashing.computeHash(body, start, slash + 1), slash + 1, end);
    }
  }

  /** Ends the effect's row with the run's header, and adds a row for each verdict. */
  private void addVerdictRun(int lengthStart, int start, int end) {
    ByteReader input = new ByteReader(body, start, end - start);
    VerdictRun.Reader verdicts = new VerdictRun.Reader(input);
    writer.visitValue(RUN_HEADER_NAME_HASH, lengthStart, input.getPosition());
    writer.endRow(input.getPosition());
    while (input.hasRemaining()) {
      int hashStart = input.getPosition();
      byte[] detail = verdicts.readVerdict().detail();
      int verdictEnd = input.getPosition();
      ByteReader csn = new ByteReader(body, hashStart, verdictEnd - hashStart);
      csn.skip(Long.BYTES);
      var _ = csn.readVarint();
      writer.visitValue(CONTENT_HASH_NAME_HASH, hashStart, hashStart + Long.BYTES);
      writer.visitValue(CSN_NAME_HASH, hashStart + Long.BYTES, csn.getPosition());
      int detailStart = verdictEnd - (detail == null ? 0 : detail.length);
      ValueFields.visitFields(body, detailStart, verdictEnd, VALUE_NAME_HASH, writer);
      writer.endRow(verdictEnd);
    }
  }

  private RecordKey createKey(int start, int end) {
    byte[] key = Arrays.copyOf(partition, partition.length + 1 + end - start);
    System.arraycopy(body, start, key, partition.length + 1, end - start);
    return RecordKey.wrap(key);
  }
}
