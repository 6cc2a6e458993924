package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteBody;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The API's JSON mapping with unchecked exceptions. */
public final class Json {
  private Json() {}

  public static <T> T decodeStored(byte[] json, Class<T> type) throws IOException {
    return ApiJson.MAPPER.readValue(json, type);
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
