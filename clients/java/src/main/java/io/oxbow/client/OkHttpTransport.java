package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Response;
import io.oxbow.client.core.Transport;
import io.oxbow.client.http.EventStreamParser;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import okhttp3.Call;
import okhttp3.ConnectionPool;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.RequestBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.BufferedSource;
import org.jspecify.annotations.Nullable;

/** The transport for the JVM and Android. Each open request or stream occupies a pooled thread. */
final class OkHttpTransport implements Transport {
  private static final int CHUNK_BYTES = 8 << 10;
  private static final MediaType JSON = MediaType.get("application/json");
  private static final Executor REQUEST_THREADS =
      Executors.newCachedThreadPool(CoreLock.createThreadFactory("oxbow-request"));

  private final List<String> baseUrls = new ArrayList<>();
  private final List<NodeConnections> connections = new ArrayList<>();
  private final CoreLock lock;

  /** What one request has transferred so far. */
  private static final class Transfer {
    volatile boolean wasSent;
    volatile boolean hasResponse;

    /** Whether OkHttp has repeated the request, because its first connection broke. */
    volatile boolean wasRepeated;

    private volatile @Nullable Long progressNanos;

    void recordProgress() {
      progressNanos = System.nanoTime();
    }

    long getIdleNanos() {
      Long latestNanos = progressNanos;
      return latestNanos == null ? Long.MAX_VALUE : System.nanoTime() - latestNanos;
    }
  }

  private record OpenCall(
      Call call, CoreLock.Gate gate, Transfer transfer, Runnable discardConnections)
      implements Attempt {
    void recordFailure() {
      if (transfer.wasSent && !transfer.hasResponse) {
        discardConnections.run();
      }
    }

    @Override
    public void cancel() {
      gate.cancel();
      recordFailure();
      // Android forbids socket operations on the application's main thread.
      REQUEST_THREADS.execute(call::cancel);
    }

    @Override
    public long getIdleNanos() {
      return transfer.getIdleNanos();
    }
  }

  OkHttpTransport(List<URI> nodeUrls, OkHttpClient sharedClient, CoreLock lock) {
    nodeUrls.forEach(url -> baseUrls.add(url.getScheme() + "://" + url.getRawAuthority()));
    this.lock = lock;
    // The core has the timeouts.
    OkHttpClient httpClient =
        sharedClient
            .newBuilder()
            .connectTimeout(Duration.ZERO)
            .readTimeout(Duration.ZERO)
            .writeTimeout(Duration.ZERO)
            .callTimeout(Duration.ZERO)
            .followRedirects(false)
            .protocols(List.of(okhttp3.Protocol.HTTP_1_1))
            .addNetworkInterceptor(OkHttpTransport::interceptRequest)
            .build();
    nodeUrls.forEach(url -> connections.add(new NodeConnections(httpClient, REQUEST_THREADS)));
  }

  @Override
  public <T> Attempt sendRequest(
      int nodeIndex,
      Request<T> request,
      BearerCredential credential,
      List<String> sessionTokens,
      Consumer<Response<T>> onResponse) {
    HttpCall<T> call = HttpCodec.encodeRequest(request);
    OpenCall open = createCall(nodeIndex, call, credential, sessionTokens, "*/*");
    REQUEST_THREADS.execute(
        () -> {
          Response<T> response = fetchResponse(open, call.replyType());
          open.gate().runCallback(() -> onResponse.accept(response));
        });
    return open;
  }

  @Override
  public Cancellable openStream(
      int nodeIndex,
      String session,
      long afterSequence,
      BearerCredential credential,
      List<String> sessionTokens,
      StreamHandler handler) {
    HttpCall<?> call = HttpCodec.createVerdictsCall(session, afterSequence);
    OpenCall open = createCall(nodeIndex, call, credential, sessionTokens, "text/event-stream");
    REQUEST_THREADS.execute(
        () -> {
          Problem problem =
              readStream(open, new EventStreamParser(handler, open.gate()::runCallback));
          open.gate().runCallback(() -> handler.onEnd(problem));
        });
    return open;
  }

  private OpenCall createCall(
      int nodeIndex,
      HttpCall<?> call,
      BearerCredential credential,
      List<String> sessionTokens,
      String acceptedType) {
    Transfer transfer = new Transfer();
    okhttp3.Request.Builder builder =
        new okhttp3.Request.Builder()
            .url(baseUrls.get(nodeIndex) + call.target())
            .method(call.method(), call.method().equals("GET") ? null : createBody(call, transfer))
            .header("Authorization", "Bearer " + credential.bearerToken())
            .header("Accept", acceptedType)
            .tag(Transfer.class, transfer);
    if (!sessionTokens.isEmpty()) {
      builder.header(Protocol.SESSION_TOKEN_HEADER, String.join(",", sessionTokens));
    }
    NodeConnections nodeConnections = connections.get(nodeIndex);
    OkHttpClient httpClient = nodeConnections.getClient();
    // A pooled connection may have been closed by the node, and such a request has no second try.
    OkHttpClient client =
        call.effect() == Request.Effect.NOT_IDEMPOTENT
            ? httpClient
                .newBuilder()
                .connectionPool(new ConnectionPool(0, 1, TimeUnit.SECONDS))
                .build()
            : httpClient;
    return new OpenCall(
        client.newCall(builder.build()),
        lock.new Gate(),
        transfer,
        () -> nodeConnections.discardPool(httpClient));
  }

  /** Runs once the request has a connection. */
  private static okhttp3.Response interceptRequest(Interceptor.Chain chain) throws IOException {
    Objects.requireNonNull(chain.connection()).socket().setTcpNoDelay(true);
    Transfer transfer = Objects.requireNonNull(chain.request().tag(Transfer.class));
    transfer.wasRepeated = transfer.wasSent;
    transfer.wasSent = true;
    okhttp3.Response response = chain.proceed(chain.request());
    transfer.hasResponse = true;
    return response;
  }

  private static <T> Response<T> fetchResponse(OpenCall open, Class<T> replyType) {
    try (okhttp3.Response response = open.call().execute()) {
      Response<T> answer = readResponse(response, replyType, open.transfer());
      return open.transfer().wasRepeated ? answer.withRepetition() : answer;
    } catch (IOException | RuntimeException e) {
      open.recordFailure();
      String description = e instanceof ConnectException ? "cannot connect" : e.toString();
      if (open.transfer().wasSent) {
        return Response.ofFailure(Response.Kind.UNANSWERED, description);
      }
      boolean isUntrusted =
          e instanceof SSLHandshakeException || e instanceof SSLPeerUnverifiedException;
      return Response.ofFailure(
          isUntrusted ? Response.Kind.UNUSABLE_NODE : Response.Kind.NOT_SENT, description);
    }
  }

  private static <T> Response<T> readResponse(
      okhttp3.Response response, Class<T> replyType, Transfer transfer) throws IOException {
    BufferedSource source = Objects.requireNonNull(response.body()).source();
    // Unlike an array, the buffer grows without copying.
    Buffer body = new Buffer();
    while (source.read(body, CHUNK_BYTES) >= 0) {
      transfer.recordProgress();
    }
    return HttpCodec.decodeResponse(
        replyType, response.code(), response::header, body.readByteArray());
  }

  /** Returns when the stream ends, with the node's refusal if there was one. */
  private static @Nullable Problem readStream(OpenCall open, EventStreamParser parser) {
    try (okhttp3.Response response = open.call().execute()) {
      if (!response.isSuccessful()) {
        return readResponse(response, Object.class, open.transfer()).problem();
      }
      InputStream input = Objects.requireNonNull(response.body()).byteStream();
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
        parser.parseChunk(chunk, length);
      }
      return null;
    } catch (IOException | RuntimeException e) {
      open.recordFailure();
      // The core reopens the stream, and its look-ups report a lasting failure.
      return null;
    }
  }

  private static RequestBody createBody(HttpCall<?> call, Transfer transfer) {
    byte[] body = call.body();
    return new RequestBody() {
      @Override
      public MediaType contentType() {
        return JSON;
      }

      @Override
      public long contentLength() {
        return body.length;
      }

      @Override
      public boolean isOneShot() {
        return call.effect() == Request.Effect.NOT_IDEMPOTENT;
      }

      @Override
      public void writeTo(BufferedSink sink) throws IOException {
        for (int offset = 0; offset < body.length; offset += CHUNK_BYTES) {
          sink.write(body, offset, Math.min(CHUNK_BYTES, body.length - offset));
          // The first chunk only fills a buffer.
          if (offset > 0) {
            transfer.recordProgress();
          }
        }
      }
    };
  }
}
