package io.oxbow.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.oxbow.replication.ResultChange;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RoundRobinQueue;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes large pages on a worker, one at a time and in turn between principals, so that they delay
 * no other request. A page's body must read only immutable values. Owned by the main loop.
 */
final class PageEncoder {
  /** A page up to this size is encoded at once. */
  private static final int MAX_SMALL_PAGE_BYTES = 16 << 10;

  /** A larger page counts against the response budget while it waits. */
  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

  /** About the JSON of a write's status without its result. */
  private static final long RESULT_OVERHEAD_BYTES = 128;

  private final EventLoop mainLoop;
  private final Executor worker;
  private final RoundRobinQueue<Runnable> waitingPages = new RoundRobinQueue<>();
  private boolean isEncoding;

  PageEncoder(EventLoop mainLoop, Executor worker) {
    this.mainLoop = mainLoop;
    this.worker = worker;
  }

  static long countBytes(List<RecordResult> records) {
    long byteCount = 0;
    for (RecordResult record : records) {
      byteCount +=
          record.key().getEncoded().length + (record.value() == null ? 0 : record.value().length);
    }
    return byteCount;
  }

  static long estimateBytes(List<? extends WriteResult> results) {
    long byteCount = RESULT_OVERHEAD_BYTES * results.size();
    for (WriteResult result : results) {
      if (result instanceof WriteStatus status) {
        ResultChange change = status.change();
        byteCount += getLength(status.detail());
        byteCount += change == null ? 0 : getLength(change.predictedResult());
      }
    }
    return byteCount;
  }

  private static int getLength(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  /** Answers a request that may have had an effect, which a refusal for the budget would deny. */
  void sendWriteReply(Exchange exchange, long byteCount, JsonBody body) {
    encodePage(
        exchange,
        byteCount,
        body,
        content ->
            exchange.sendResponse(
                HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, content));
  }

  /** Answers with {@code body}, which takes about {@code byteCount} bytes. */
  void sendPage(Exchange exchange, long byteCount, JsonBody body) {
    appendPart(exchange, byteCount, body, exchange::sendJsonParts);
  }

  /** Adds {@code body} to the response, or refuses the request if that exceeds the budget. */
  void appendPart(Exchange exchange, long byteCount, JsonBody body, Runnable onAppended) {
    long totalBytes = exchange.getPartBytes() + byteCount;
    if (totalBytes > MAX_UNRESERVED_BYTES && !exchange.tryReserveResponse(totalBytes)) {
      exchange.refuseForResponseBudget();
      return;
    }
    encodePage(
        exchange,
        byteCount,
        body,
        part -> {
          exchange.addPart(part);
          onAppended.run();
        });
  }

  /** Calls {@code onEncoded} on the main loop, possibly before returning. */
  void encodePage(Exchange exchange, long byteCount, JsonBody body, Consumer<ByteBuf> onEncoded) {
    encodeContent(exchange, byteCount, () -> exchange.encodeJson(body), onEncoded);
  }

  /** Like {@link #encodePage}, for content that is not one JSON value. */
  void encodeContent(
      Exchange exchange, long byteCount, Supplier<ByteBuf> encode, Consumer<ByteBuf> onEncoded) {
    if (byteCount <= MAX_SMALL_PAGE_BYTES) {
      onEncoded.accept(encode.get());
      return;
    }
    waitingPages.add(
        exchange.getCaller().principal(),
        () -> {
          try {
            ByteBuf content = encode.get();
            finishPage(() -> onEncoded.accept(content));
          } catch (RuntimeException e) {
            finishPage(() -> exchange.sendFailure(e));
          }
        });
    startNextPage();
  }

  private void startNextPage() {
    if (!isEncoding && !waitingPages.isEmpty()) {
      isEncoding = true;
      worker.execute(waitingPages.remove());
    }
  }

  private void finishPage(Runnable sendResponse) {
    mainLoop.execute(
        () -> {
          isEncoding = false;
          sendResponse.run();
          startNextPage();
        });
  }
}
