package io.oxbow.client.http;

import io.oxbow.client.core.Request;
import java.io.UncheckedIOException;
import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request that any node can serve.
 *
 * @param target the encoded path and query
 */
public record HttpCall<T>(
    String method,
    String target,
    byte[] body,
    Class<T> replyType,
    Duration serviceTime,
    Effect effect,
    boolean mayAwaitUplink,
    boolean needsNodeState)
    implements Request<T> {
  /** Each {@code %s} of {@code pathFormat} takes one of {@code segments}, percent-encoded. */
  public static <T> HttpCall<T> create(
      Class<T> replyType, String method, String pathFormat, Object... segments) {
    Object[] encoded = new Object[segments.length];
    for (int index = 0; index < segments.length; index++) {
      if (isDotSegment(segments[index].toString())) {
        throw new IllegalArgumentException("\"" + segments[index] + "\" cannot be a path segment");
      }
      encoded[index] = encodeComponent(segments[index]);
    }
    String path =
        segments.length == 0 ? pathFormat : String.format(Locale.ROOT, pathFormat, encoded);
    Effect effect = method.equals("GET") ? Effect.NONE : Effect.IDEMPOTENT;
    return new HttpCall<>(
        method, path, new byte[0], replyType, Duration.ZERO, effect, false, false);
  }

  /** URL parsers remove such a segment from a path, even if it is percent-encoded. */
  public static boolean isDotSegment(String segment) {
    return segment.equals(".") || segment.equals("..");
  }

  @Override
  public long getServiceNanos() {
    return serviceTime.toNanos();
  }

  @Override
  public Effect getEffect() {
    return effect;
  }

  /** Adds a query parameter, unless {@code value} is null. */
  public HttpCall<T> withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String parameter = (target.contains("?") ? "&" : "?") + name + "=" + encodeComponent(value);
    return new HttpCall<>(
        method,
        target + parameter,
        body,
        replyType,
        serviceTime,
        effect,
        mayAwaitUplink,
        needsNodeState);
  }

  public HttpCall<T> withBody(byte[] json) {
    return new HttpCall<>(
        method, target, json, replyType, serviceTime, effect, mayAwaitUplink, needsNodeState);
  }

  public HttpCall<T> withWait(Duration wait) {
    return wait.isZero() ? this : withParameter("wait_ms", wait.toMillis()).withServiceTime(wait);
  }

  public HttpCall<T> withServiceTime(Duration added) {
    return new HttpCall<>(
        method,
        target,
        body,
        replyType,
        serviceTime.plus(added),
        effect,
        mayAwaitUplink,
        needsNodeState);
  }

  public HttpCall<T> withoutEffect() {
    return new HttpCall<>(
        method, target, body, replyType, serviceTime, Effect.NONE, mayAwaitUplink, needsNodeState);
  }

  public HttpCall<T> withoutRetries() {
    return new HttpCall<>(
        method,
        target,
        body,
        replyType,
        serviceTime,
        Effect.NOT_IDEMPOTENT,
        mayAwaitUplink,
        needsNodeState);
  }

  public HttpCall<T> withUplinkWait() {
    return new HttpCall<>(
        method, target, body, replyType, serviceTime, effect, true, needsNodeState);
  }

  public HttpCall<T> withNodeState(boolean isNeeded) {
    return new HttpCall<>(
        method, target, body, replyType, serviceTime, effect, mayAwaitUplink, isNeeded);
  }

  @SuppressWarnings("JdkObsolete") // Android 8 lacks the overload that takes a Charset.
  private static String encodeComponent(Object value) {
    try {
      return URLEncoder.encode(value.toString(), "UTF-8").replace("+", "%20");
    } catch (UnsupportedEncodingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
