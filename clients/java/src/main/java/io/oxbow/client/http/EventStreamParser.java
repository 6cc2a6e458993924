package io.oxbow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.Transport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Decodes a session's server-sent events, whose data is one line each. Not thread-safe. */
public final class EventStreamParser {
  private static final String EVENT_PREFIX = "event:";
  private static final String DATA_PREFIX = "data:";

  private final Transport.StreamHandler handler;
  private final Executor callbacks;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private List<WriteReply> verdicts = new ArrayList<>();
  private String eventType = "";

  /** {@code callbacks} runs each call of {@code handler}, unless the stream was cancelled. */
  public EventStreamParser(Transport.StreamHandler handler, Executor callbacks) {
    this.callbacks = callbacks;
    this.handler = handler;
  }

  /** Takes the next {@code length} bytes of the stream. */
  public void parseChunk(byte[] chunk, int length) throws IOException {
    callbacks.execute(handler::onHeartbeat);
    int start = 0;
    for (int index = 0; index < length; index++) {
      if (chunk[index] == '\n') {
        line.write(chunk, start, index - start);
        start = index + 1;
        parseLine(new String(line.toByteArray(), UTF_8));
        line.reset();
      }
    }
    line.write(chunk, start, length - start);
  }

  private void parseLine(String text) throws IOException {
    if (text.startsWith(EVENT_PREFIX)) {
      eventType = text.substring(EVENT_PREFIX.length()).trim();
    } else if (text.startsWith(DATA_PREFIX)) {
      String data = text.substring(DATA_PREFIX.length()).trim();
      switch (eventType) {
        case "verdict" -> verdicts.add(ApiJson.MAPPER.readValue(data, WriteReply.class));
        case "prediction" -> {
          WriteReply prediction = ApiJson.MAPPER.readValue(data, WriteReply.class);
          callbacks.execute(() -> handler.onPrediction(prediction));
        }
        case "token" -> {
          List<WriteReply> covered = verdicts;
          callbacks.execute(() -> handler.onVerdicts(covered, data));
          verdicts = new ArrayList<>();
        }
        default -> {}
      }
    }
  }
}
