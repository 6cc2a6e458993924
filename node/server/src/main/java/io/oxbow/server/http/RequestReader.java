package io.oxbow.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.service.Refusal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Collects one connection's request bodies within their limits. A body that may be large is read
 * only after its token has been verified, and is charged to that principal.
 */
final class RequestReader {
  private static final byte[] NO_BODY = new byte[0];

  private final Listener connection;
  private final HttpContext server;
  private final ServerSettings.Http settings;

  /** What the socket had read already when a verification began. */
  private final Queue<Object> deferredMessages = new ArrayDeque<>(2);

  /** The request whose body is arriving; null also while a refused request's body is skipped. */
  private @Nullable HttpRequest incomingHead;

  private byte[] body = NO_BODY;
  private int bodyLength;
  private long maxBodyLength;
  private FairBudget.@Nullable Lease bodyLease;
  private boolean isReadingBody;
  private boolean isVerifyingToken;

  /** The connection whose requests are read. */
  interface Listener extends ClientConnection {
    /** Asks for the body of a request with {@code Expect: 100-continue}. */
    void answerExpectation(HttpRequest head);

    void queueRequest(ReceivedRequest request);

    /** Stops or resumes reading from the socket, after {@link #isVerifyingToken} has changed. */
    void updateReading();
  }

  RequestReader(HttpContext server, Listener connection) {
    this.server = server;
    this.connection = connection;
    this.settings = server.api().settings();
  }

  boolean isReadingBody() {
    return isReadingBody;
  }

  boolean isVerifyingToken() {
    return isVerifyingToken;
  }

  /** Takes ownership of a message from the HTTP decoder. */
  void readMessage(Object message) {
    if (isVerifyingToken) {
      deferredMessages.add(message);
      return;
    }
    try {
      if (message instanceof HttpRequest head) {
        startRequest(head);
      }
      if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
        refuseMalformedRequest(part.decoderResult().cause());
      } else if (message instanceof HttpContent content) {
        appendContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** Drops the incomplete request of a closed connection. */
  void close() {
    incomingHead = null;
    if (bodyLease != null) {
      bodyLease.release();
    }
    deferredMessages.forEach(ReferenceCountUtil::release);
    deferredMessages.clear();
  }

  private void startRequest(HttpRequest head) {
    incomingHead = head;
    isReadingBody = true;
    connection.recordProgress();
    if (head.decoderResult().isFailure()) {
      return;
    }
    maxBodyLength =
        HttpUtil.isTransferEncodingChunked(head)
            ? settings.maxBodyBytes()
            : HttpUtil.getContentLength(head, 0L);
    if (maxBodyLength > settings.maxBodyBytes()) {
      refuseHead(head, createBodyTooLarge());
    } else if (maxBodyLength <= HttpBudgets.SMALL_MESSAGE_BYTES) {
      connection.answerExpectation(head);
    } else {
      isVerifyingToken = true;
      server
          .authenticator()
          .authenticate(
              head,
              connection.getRemoteHost(),
              identity -> startLargeBody(head, identity),
              refusal -> refuseHead(head, refusal));
      connection.updateReading();
    }
  }

  private void startLargeBody(HttpRequest head, Authenticator.Identity identity) {
    bodyLease =
        server
            .budgets()
            .bodyBytes
            .createLease(identity.caller().principal(), this::refuseForBudget);
    connection.answerExpectation(head);
    resumeReading();
  }

  private void refuseHead(HttpRequest head, Refusal refusal) {
    completeRequest(refusal, HttpUtil.is100ContinueExpected(head));
    resumeReading();
  }

  private void resumeReading() {
    isVerifyingToken = false;
    while (!isVerifyingToken && !deferredMessages.isEmpty()) {
      readMessage(deferredMessages.remove());
    }
    connection.updateReading();
  }

  private void appendContent(HttpContent content) {
    boolean isLastContent = content instanceof LastHttpContent;
    isReadingBody = !isLastContent;
    if (incomingHead == null) {
      return;
    }
    ByteBuf bytes = content.content();
    int newLength = bodyLength + bytes.readableBytes();
    if (newLength > maxBodyLength) {
      completeRequest(createBodyTooLarge(), false);
      return;
    }
    if (newLength > body.length) {
      int capacity = (int) Math.min(2L * newLength, maxBodyLength);
      if (bodyLease != null
          && newLength > HttpBudgets.SMALL_MESSAGE_BYTES
          && !bodyLease.tryGrow(capacity)) {
        refuseForBudget();
        return;
      }
      body = Arrays.copyOf(body, capacity);
    }
    bytes.readBytes(body, bodyLength, bytes.readableBytes());
    bodyLength = newLength;
    if (isLastContent) {
      completeRequest(null, false);
      return;
    }
    connection.recordProgress();
    if (bodyLease != null) {
      bodyLease.recordProgress();
    }
  }

  private void refuseForBudget() {
    completeRequest(
        HttpBudgets.createRefusal("http.max_buffered_bytes", settings.maxBufferedBytes()), false);
  }

  private void refuseMalformedRequest(Throwable cause) {
    completeRequest(
        cause instanceof TooLongFrameException
            ? new Refusal(
                ErrorCode.TOO_LARGE,
                "the request line or the headers are too long",
                Protocol.HEADERS_FIELD,
                0)
            : new Refusal(ErrorCode.INVALID, "the request is not valid HTTP/1.1"),
        true);
  }

  /**
   * Queues the incoming request. After a refusal the rest of its body is read and dropped: closing
   * with unread input resets the connection, and the client would never see the response.
   */
  private void completeRequest(@Nullable Refusal refusal, boolean mustClose) {
    HttpRequest head = incomingHead;
    if (head == null) {
      return;
    }
    boolean isLast = mustClose || !HttpUtil.isKeepAlive(head);
    ReceivedRequest request = new ReceivedRequest(head, body, bodyLength, bodyLease, null, isLast);
    if (refusal != null) {
      request.releaseBody();
      request = new ReceivedRequest(head, NO_BODY, 0, null, refusal, isLast);
    } else if (bodyLease != null) {
      bodyLease.disableRevocation();
    }
    incomingHead = null;
    body = NO_BODY;
    bodyLength = 0;
    bodyLease = null;
    connection.queueRequest(request);
  }

  private Refusal createBodyTooLarge() {
    return new Refusal(
        ErrorCode.TOO_LARGE, "the request body exceeds " + settings.maxBodyBytes() + " bytes");
  }
}
