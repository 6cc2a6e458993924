package io.oxbow.bench.http;

import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Splits a stream of server-sent events whose data is one line each. Not thread-safe. */
public final class EventStreamParser {
  private static final byte[] EVENT_PREFIX = "event: ".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] DATA_PREFIX = "data: ".getBytes(StandardCharsets.US_ASCII);

  private final BiConsumer<String, byte[]> eventConsumer;
  private final ByteWriter line = new ByteWriter(256);
  private String eventName = "";
  private long chunkCount;

  /** Creates a parser that passes each event's name and data to {@code eventConsumer}. */
  public EventStreamParser(BiConsumer<String, byte[]> eventConsumer) {
    this.eventConsumer = eventConsumer;
  }

  /** Returns a count that grows with any input, including heartbeat comments. */
  public long getChunkCount() {
    return chunkCount;
  }

  void parseChunk(byte[] chunk) {
    chunkCount++;
    int start = 0;
    for (int index = 0; index < chunk.length; index++) {
      if (chunk[index] == '\n') {
        line.writeRaw(chunk, start, index - start);
        start = index + 1;
        if (hasPrefix(EVENT_PREFIX)) {
          eventName = new String(copySuffix(EVENT_PREFIX), StandardCharsets.UTF_8);
        } else if (hasPrefix(DATA_PREFIX)) {
          eventConsumer.accept(eventName, copySuffix(DATA_PREFIX));
        }
        line.truncate(0);
      }
    }
    line.writeRaw(chunk, start, chunk.length - start);
  }

  private boolean hasPrefix(byte[] prefix) {
    return line.getLength() >= prefix.length
        && Arrays.equals(line.getBuffer(), 0, prefix.length, prefix, 0, prefix.length);
  }

  private byte[] copySuffix(byte[] prefix) {
    return Arrays.copyOfRange(line.getBuffer(), prefix.length, line.getLength());
  }
}
