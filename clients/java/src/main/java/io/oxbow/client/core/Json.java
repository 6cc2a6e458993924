package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteBody;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The API's JSON mapping with unchecked exceptions. */
public final class Json {
  /**
   * Reads back whatever was stored, so that an oversized write cannot make an outbox unreadable.
   */
  private static final JsonFactory UNLIMITED_PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private Json() {}

  public static <T> T decodeStored(byte[] json, Class<T> type) throws IOException {
    try (JsonParser parser = UNLIMITED_PARSERS.createParser(json)) {
      return ApiJson.MAPPER.readValue(parser, type);
    }
  }

  public static byte[] encodeValue(Object value) {
    try {
      return ApiJson.MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot encode as JSON: " + e.getOriginalMessage(), e);
    }
  }

  static WriteBody decodeWrite(String json) {
    try {
      return decodeStored(json.getBytes(UTF_8), WriteBody.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
