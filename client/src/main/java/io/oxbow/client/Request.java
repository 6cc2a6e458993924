package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request that any node can serve.
 *
 * @param target the encoded path and query
 * @param serviceTime how long a healthy node may take, beyond the failover timeout
 * @param idempotent whether the request may reach several nodes
 */
record Request(
    String method, String target, byte[] body, Duration serviceTime, boolean idempotent) {
  /** Each {@code %s} of {@code pathFormat} takes one of {@code segments}, percent-encoded. */
  static Request create(String method, String pathFormat, Object... segments) {
    Object[] encoded = new Object[segments.length];
    for (int index = 0; index < segments.length; index++) {
      encoded[index] = encodeComponent(segments[index]);
    }
    String path = String.format(Locale.ROOT, pathFormat, encoded);
    return new Request(method, path, new byte[0], Duration.ZERO, true);
  }

  /** Adds a query parameter, unless {@code value} is null. */
  Request withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String parameter = (target.contains("?") ? "&" : "?") + name + "=" + encodeComponent(value);
    return new Request(method, target + parameter, body, serviceTime, idempotent);
  }

  Request withView(View view) {
    return withParameter("view", view.name().toLowerCase(Locale.ROOT));
  }

  Request withBody(Object value) {
    return new Request(method, target, Json.encodeValue(value), serviceTime, idempotent);
  }

  Request withWait(Duration wait) {
    return wait.isZero() ? this : withParameter("wait_ms", wait.toMillis()).withServiceTime(wait);
  }

  Request withServiceTime(Duration added) {
    return new Request(method, target, body, serviceTime.plus(added), idempotent);
  }

  Request withoutRetries() {
    return new Request(method, target, body, serviceTime, false);
  }

  private static String encodeComponent(Object value) {
    return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20");
  }
}
