package io.oxbow.client;

import io.oxbow.client.core.Json;
import io.oxbow.client.http.HttpCall;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the entries of an index whose leading fields equal {@code values}, and whose next field
 * is in [{@code from}, {@code to}). A bound is a string, an integer, a boolean, or null for none.
 */
public record IndexRange(List<?> values, @Nullable Object from, @Nullable Object to) {
  public static IndexRange ofValues(List<?> values) {
    return new IndexRange(values, null, null);
  }

  <T> HttpCall<T> addTo(HttpCall<T> call) {
    return call.withParameter("equals", formatJson(values))
        .withParameter("from", from == null ? null : formatJson(from))
        .withParameter("to", to == null ? null : formatJson(to));
  }

  private static String formatJson(Object value) {
    return new String(Json.encodeValue(value), StandardCharsets.UTF_8);
  }
}
