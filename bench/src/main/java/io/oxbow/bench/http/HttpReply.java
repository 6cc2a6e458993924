package io.oxbow.bench.http;

import java.nio.charset.StandardCharsets;

/**
 * A complete response.
 *
 * @param status 0 if the connection failed or the timeout passed
 * @param sessionToken empty if the response had none
 * @param failure why there was no response; empty if there was one
 */
public record HttpReply(int status, String sessionToken, byte[] body, String failure) {
  private static final int MAX_DESCRIBED_CHARACTERS = 200;

  static HttpReply createFailure(String failure) {
    return new HttpReply(0, "", new byte[0], failure);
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
