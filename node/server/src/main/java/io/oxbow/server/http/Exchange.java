package io.oxbow.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.ValidationScope;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response. */
final class Exchange {

  private static final AsciiString VALIDATION_SCOPE =
      AsciiString.cached(Protocol.VALIDATION_SCOPE_HEADER);
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");
  private static final AsciiString EXPOSED_HEADERS =
      AsciiString.cached(Protocol.SESSION_TOKEN_HEADER + ", Retry-After, " + VALIDATION_SCOPE);

  /** No response header holds a client's text, so none needs validation. */
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private final HttpContext server;
  private final ClientConnection connection;
  private final ReceivedRequest request;
  private final HttpHeaders responseHeaders = HEADERS.newHeaders();
  private final ExchangeToken token = new ExchangeToken();
  private List<String> pathParameters = List.of();
  private QueryParameters query = QueryParameters.EMPTY;
  private Authenticator.@Nullable Identity identity;
  private boolean isStreaming;
  private JsonBody problemFields = _ -> {};
  private @Nullable Runnable onFinish;
  private boolean isFinished;

  /** The encoded parts of a page that has not been sent. */
  private @Nullable CompositeByteBuf parts;

  private FairBudget.@Nullable Lease pageReservation;

  Exchange(HttpContext server, ClientConnection connection, ReceivedRequest request) {
    this.server = server;
    this.connection = connection;
    this.request = request;
  }

  ClientConnection getConnection() {
    return connection;
  }

  ReceivedRequest getRequest() {
    return request;
  }

  @Nullable String getHeader(CharSequence name) {
    return request.head().headers().get(name);
  }

  String getPathParameter(int index) {
    return pathParameters.get(index);
  }

  QueryParameters getQuery() {
    return query;
  }

  Authenticator.Identity getIdentity() {
    return Objects.requireNonNull(identity, "the route needs no token");
  }

  Caller getCaller() {
    return getIdentity().caller();
  }

  RequestContext getContext() {
    return new RequestContext(
        getCaller(), token.toServiceToken(), query.getText(Protocol.VALIDATION_SCOPE_PARAMETER));
  }

  ForkGuard getForkGuard() {
    return token.getForkGuard();
  }

  ExchangeToken getToken() {
    return token;
  }

  void setIdentity(Authenticator.Identity identity) {
    this.identity = identity;
  }

  void setParameters(List<String> pathParameters, QueryParameters query) {
    this.pathParameters = pathParameters;
    this.query = query;
    token.applyParameters(query, identity == null ? null : identity.caller());
  }

  void setOnFinish(Runnable onFinish) {
    this.onFinish = onFinish;
  }

  void setResponseHeader(CharSequence name, CharSequence value) {
    responseHeaders.set(name, value);
  }

  /** Replaces the request's reservation in the response budget, or returns false. */
  boolean tryReserveResponse(long byteCount) {
    if (pageReservation != null) {
      pageReservation.release();
    }
    pageReservation = server.budgets().responseBytes.createLease(getOwnerName(), null);
    return pageReservation.tryGrow(Math.min(byteCount, server.api().settings().maxResponseBytes()));
  }

  void refuseForResponseBudget() {
    long limit = server.api().settings().maxResponseBytes();
    sendProblem(HttpBudgets.createRefusal("http.max_response_bytes", limit));
  }

  NodeService getService() {
    return server.api().service();
  }

  /**
   * Calls the node's service. A refusal becomes the response, and a value goes to {@code onValue}.
   * An exception from the service stops the node, whose state it may have left half changed.
   */
  <T> void callService(Consumer<Responder<T>> call, Consumer<T> onValue) {
    callService(call, onValue, this::sendProblem);
  }

  <T> void callService(
      Consumer<Responder<T>> call, Consumer<T> onValue, Consumer<Refusal> onRefusal) {
    if (refuseAcrossFork(onRefusal)) {
      return;
    }
    Responder<T> responder =
        new Responder<>() {
          @Override
          public void respond(T value, SessionToken newToken) {
            if (refuseAcrossFork(onRefusal) || refuseLongPollOfInvalidToken()) {
              return;
            }
            token.recordAnswer(newToken);
            onValue.accept(value);
          }

          @Override
          public void refuse(Refusal refusal) {
            onRefusal.accept(refusal);
          }
        };
    server.api().threads().runTask(() -> call.accept(responder));
  }

  /**
   * Answers with {@code unauthorized} if the token has lost its validity while a read waited. A
   * write gets its answer, since a refusal would deny its effect. A stream checks before each page.
   */
  private boolean refuseLongPollOfInvalidToken() {
    if (isStreaming
        || query.getText("wait_ms") == null
        || !request.head().method().equals(HttpMethod.GET)) {
      return false;
    }
    try {
      server.authenticator().checkValidity(getIdentity());
      return false;
    } catch (ProblemException e) {
      sendProblem(e.getRefusal());
      return true;
    }
  }

  /**
   * Answers with {@code history_forked} if a restore has lost what the request builds on. An open
   * stream has sent its head, so {@code onRefusal} ends it.
   */
  private boolean refuseAcrossFork(Consumer<Refusal> onRefusal) {
    ForkGuard.Violation violation =
        getForkGuard().checkRequest(server.api().service().getCatalog().getRestores());
    if (violation == null) {
      return false;
    }
    problemFields = json -> json.writeNumberField("fork_csn", violation.forkCsn());
    if (isStreaming) {
      onRefusal.accept(violation.refusal());
    } else {
      sendProblem(violation.refusal(), problemFields);
    }
    return true;
  }

  /** Returns the extra fields of the problem with which a stream ends. */
  JsonBody getProblemFields() {
    return problemFields;
  }

  /** Runs a step that precedes the service call, and answers with whatever it throws. */
  void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      sendFailure(e);
    }
  }

  /** Continues on the main loop with the result of {@code task}, or answers with its exception. */
  <T> void runOnWorker(Executor worker, Supplier<T> task, Consumer<T> onResult) {
    EventLoop mainLoop = server.api().threads().getMainLoop();
    worker.execute(
        () -> {
          try {
            T result = task.get();
            mainLoop.execute(() -> runStep(() -> onResult.accept(result)));
          } catch (RuntimeException e) {
            mainLoop.execute(() -> sendFailure(e));
          }
        });
  }

  /** Answers with the exception of a step that precedes the service call. */
  void sendFailure(RuntimeException cause) {
    sendProblem(
        cause instanceof ProblemException refused ? refused.getRefusal() : reportDefect(cause));
  }

  void sendJson(HttpResponseStatus status, JsonBody body) {
    sendResponse(status, HttpHeaderValues.APPLICATION_JSON, encodeJson(body));
  }

  void addPart(ByteBuf part) {
    if (parts == null) {
      parts = connection.getSocket().alloc().compositeBuffer(Integer.MAX_VALUE);
    }
    parts.addComponent(/* increaseWriterIndex= */ true, part);
  }

  long getPartBytes() {
    return parts == null ? 0 : parts.readableBytes();
  }

  void sendJsonParts() {
    ByteBuf content = Objects.requireNonNull(parts);
    parts = null;
    sendResponse(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, content);
  }

  void sendProblem(Refusal refusal) {
    sendProblem(refusal, _ -> {});
  }

  void sendProblem(Refusal refusal, JsonBody extraFields) {
    ErrorCode code = refusal.code();
    server.counters().countRefusal(code);
    if (code == ErrorCode.OVERLOADED || code == ErrorCode.NOT_READY) {
      responseHeaders.set(HttpHeaderNames.RETRY_AFTER, "1");
    } else if (code == ErrorCode.UNAUTHORIZED) {
      responseHeaders.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    sendResponse(
        HttpResponseStatus.valueOf(code.getHttpStatus()),
        PROBLEM_JSON,
        encodeJson(json -> ResponseJson.writeProblem(json, refusal, extraFields)));
  }

  void sendBytes(CharSequence contentType, byte[] content) {
    sendResponse(HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(content));
  }

  void sendResponse(
      HttpResponseStatus status, @Nullable CharSequence contentType, ByteBuf content) {
    if (pageReservation != null) {
      pageReservation.release();
    }
    ResponseWriter writer =
        content.readableBytes() > HttpBudgets.SMALL_MESSAGE_BYTES ? createWriter(content) : null;
    // Any other request may have had an effect, which a refusal would deny.
    if (writer != null
        && !writer.isWithinBudget()
        && request.head().method().equals(HttpMethod.GET)) {
      content.release();
      refuseForResponseBudget();
      return;
    }
    if (contentType != null) {
      responseHeaders.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    }
    responseHeaders.addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
    addCommonHeaders(request.isLast());
    Channel socket = connection.getSocket();
    ChannelFuture written;
    if (writer == null) {
      written =
          socket.writeAndFlush(
              new DefaultFullHttpResponse(
                  HttpVersion.HTTP_1_1,
                  status,
                  content,
                  responseHeaders,
                  EmptyHttpHeaders.INSTANCE));
    } else {
      var _ = socket.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, responseHeaders));
      written = writer.writeContent(/* endsResponse= */ true);
    }
    var _ =
        written.addListener(
            request.isLast()
                ? ChannelFutureListener.CLOSE
                : ChannelFutureListener.CLOSE_ON_FAILURE);
    finish();
  }

  ResponseWriter createWriter(ByteBuf content) {
    return new ResponseWriter(server, connection, getOwnerName(), content);
  }

  /** Sends the head of a chunked response, after which the connection closes. */
  void startStream(CharSequence contentType) {
    isStreaming = true;
    responseHeaders.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    responseHeaders.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    addCommonHeaders(true);
    var _ =
        connection
            .getSocket()
            .write(
                new DefaultHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.OK, responseHeaders));
  }

  boolean isStreaming() {
    return isStreaming;
  }

  /** Releases the request's share of the limits, which it holds until the service has answered. */
  void finish() {
    if (!isFinished) {
      isFinished = true;
      if (parts != null) {
        parts.release();
      }
      connection.finishExchange(request);
      if (onFinish != null) {
        onFinish.run();
      }
    }
  }

  /** Requests without a token share one name, which no principal has. */
  private String getOwnerName() {
    return identity == null ? "" : identity.caller().principal();
  }

  /** Any thread may call it. */
  ByteBuf encodeJson(JsonBody body) {
    ByteBuf buffer = connection.getSocket().alloc().ioBuffer();
    appendJson(buffer, body);
    return buffer;
  }

  static void appendJson(ByteBuf buffer, JsonBody body) {
    OutputStream output = new ByteBufOutputStream(buffer);
    try (JsonGenerator json = ResponseJson.FACTORY.createGenerator(output)) {
      body.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addCommonHeaders(boolean isLast) {
    if (token.isReadable()) {
      responseHeaders.add(ExchangeToken.HEADER, token.encodeToken());
    }
    if (identity != null) {
      ApiContext api = server.api();
      responseHeaders.add(
          VALIDATION_SCOPE,
          ValidationScope.format(api.service().getCatalog(), api.self().site(), identity.caller()));
    }
    responseHeaders.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (isLast) {
      responseHeaders.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.head().protocolVersion().isKeepAliveDefault()) {
      responseHeaders.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    // Credentials are never ambient, so another origin gains nothing, except unprotected metrics.
    if (request.head().headers().contains(HttpHeaderNames.ORIGIN)
        && !request.head().uri().startsWith(Route.GET_METRICS.template)) {
      String origin = server.api().settings().corsOrigin();
      responseHeaders.add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
      responseHeaders.add(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED_HEADERS);
    }
  }

  /** Logs an unexpected exception from before a request had any effect. */
  private static Refusal reportDefect(Throwable cause) {
    LOG.error("a request failed unexpectedly", cause);
    return new Refusal(ErrorCode.INTERNAL, "the request failed unexpectedly; see the node's log");
  }
}
