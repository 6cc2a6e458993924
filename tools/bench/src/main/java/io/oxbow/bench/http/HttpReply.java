package io.oxbow.bench.http;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.oxbow.api.Protocol;
import io.oxbow.client.core.Response;
import io.oxbow.client.http.HttpCodec;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A complete response.
 *
 * @param status 0 if the connection failed or the timeout passed
 * @param failure why there was no response; empty if there was one
 * @param wasSent false if the request never had a connection
 */
public record HttpReply(
    int status, HttpHeaders headers, byte[] body, String failure, boolean wasSent) {
  private static final int MAX_DESCRIBED_CHARACTERS = 200;

  static HttpReply createFailure(String failure, boolean wasSent) {
    return new HttpReply(0, EmptyHttpHeaders.INSTANCE, new byte[0], failure, wasSent);
  }

  public @Nullable String sessionToken() {
    return headers.get(Protocol.SESSION_TOKEN_HEADER);
  }

  /** Decodes the reply as the Java client does. */
  public <T> Response<T> toResponse(Class<T> replyType) {
    return hasResponse()
        ? HttpCodec.decodeResponse(replyType, status, headers::get, body)
        : Response.ofFailure(wasSent ? Response.Kind.UNANSWERED : Response.Kind.NOT_SENT, failure);
  }

  public boolean hasResponse() {
    return status != 0;
  }

  /** Returns the failure, or else the status and the start of the body. */
  public String describeOutcome() {
    String text = hasResponse() ? "HTTP " + status + " " + getBodyText() : failure;
    return text.substring(0, Math.min(text.length(), MAX_DESCRIBED_CHARACTERS));
  }

  public boolean isSuccess() {
    return status / 100 == 2;
  }

  public JsonObject parseBody() {
    return body.length == 0 ? JsonObject.EMPTY : JsonObject.parseBytes(body, 0, body.length);
  }

  public String getBodyText() {
    return new String(body, StandardCharsets.UTF_8);
  }
}
