package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Groups records into the arguments of {@code put_records} writes. Equal inputs give equal chunks
 * in equal order, which lets a restarted import skip chunks by their number.
 */
final class Chunker implements Consumer<ImportRecord> {

  /** Small enough that a chunk does not delay the live writes behind it. */
  private static final int MAX_CHUNK_RECORDS = 1000;

  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  /** {@code recordsJson} is an object of values by key. */
  record Chunk(String partition, byte[] recordsJson, int recordCount) {}

  private static final class Buffer {
    private final ByteArrayOutputStream json = new ByteArrayOutputStream();

    private int recordCount;
  }

  private final Consumer<Chunk> consumer;
  private final Map<String, Buffer> buffersByPartition = new LinkedHashMap<>();
  private long bufferedBytes;

  Chunker(Consumer<Chunk> consumer) {
    this.consumer = consumer;
  }

  @Override
  public void accept(ImportRecord record) {
    Buffer buffer = buffersByPartition.computeIfAbsent(record.partition(), _ -> new Buffer());
    bufferedBytes -= buffer.json.size();
    buffer.json.write(buffer.recordCount++ == 0 ? '{' : ',');
    buffer.json.write('"');
    buffer.json.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(record.key()));
    buffer.json.write('"');
    buffer.json.write(':');
    buffer.json.writeBytes(record.value());
    bufferedBytes += buffer.json.size();
    if (buffer.recordCount == MAX_CHUNK_RECORDS || buffer.json.size() >= MAX_CHUNK_BYTES) {
      buffersByPartition.remove(record.partition());
      emitChunk(record.partition(), buffer);
    } else if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      flushChunks();
    }
  }

  void flushChunks() {
    buffersByPartition.forEach(this::emitChunk);
    buffersByPartition.clear();
  }

  private void emitChunk(String partition, Buffer buffer) {
    bufferedBytes -= buffer.json.size();
    buffer.json.write('}');
    consumer.accept(new Chunk(partition, buffer.json.toByteArray(), buffer.recordCount));
  }
}
