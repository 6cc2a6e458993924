package io.oxbow.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.oxbow.api.ApiJson;
import java.io.IOException;

/** The API's JSON mapping with unchecked exceptions. */
final class Json {
  private Json() {}

  static byte[] encodeValue(Object value) {
    try {
      return ApiJson.MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot encode as JSON: " + e.getOriginalMessage(), e);
    }
  }

  static <T> T decodeReply(byte[] json, Class<T> type) {
    try {
      return ApiJson.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UnavailableException("the node's answer is not a " + type.getSimpleName());
    }
  }
}
