package io.oxbow.bench.http;

import java.nio.charset.StandardCharsets;

/**
 * A complete response.
 *
 * @param status 0 if the connection failed or the timeout passed
 * @param sessionToken empty if the response had none
 */
public record HttpReply(int status, String sessionToken, byte[] body) {
  public static final HttpReply NO_RESPONSE = new HttpReply(0, "", new byte[0]);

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
