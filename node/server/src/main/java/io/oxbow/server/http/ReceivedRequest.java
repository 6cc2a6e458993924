package io.oxbow.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.oxbow.service.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * A complete request.
 *
 * @param refusal set if the request is refused without a look at its body
 * @param isLast whether the connection closes after the response
 */
record ReceivedRequest(
    HttpRequest head,
    byte[] body,
    int bodyLength,
    FairBudget.@Nullable Lease bodyLease,
    @Nullable Refusal refusal,
    boolean isLast) {
  void releaseBody() {
    if (bodyLease != null) {
      bodyLease.release();
    }
  }
}
