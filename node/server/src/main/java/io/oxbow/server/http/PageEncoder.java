package io.oxbow.server.http;

import io.netty.buffer.ByteBuf;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RoundRobinQueue;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Encodes large pages on a worker, one at a time and in turn between principals, so that they delay
 * no other request. A page's body must read only immutable values. Owned by the main loop.
 */
final class PageEncoder {
  /** A page up to this size is encoded at once. */
  private static final int MAX_SMALL_PAGE_BYTES = 16 << 10;

  /** A larger page counts against the response budget while it waits. */
  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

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
    if (byteCount <= MAX_SMALL_PAGE_BYTES) {
      onEncoded.accept(exchange.encodeJson(body));
      return;
    }
    waitingPages.add(
        exchange.getCaller().principal(),
        () -> {
          try {
            ByteBuf content = exchange.encodeJson(body);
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
