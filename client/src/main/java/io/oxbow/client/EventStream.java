package io.oxbow.client;

import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A stream of server-sent events from one node. One thread reads it. */
final class EventStream implements AutoCloseable {
  private static final int MAX_BUFFERED_LINES = 4096;

  /** A node sends a comment at least every 5 s. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(12);

  record Event(String type, String data) {}

  private final int nodeIndex;
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final CompletableFuture<?> response;
  private long lastLineNanos = System.nanoTime();
  private String eventType = "";

  EventStream(NodePool pool, Request request, SessionTokens.Snapshot tokens) {
    nodeIndex = pool.getCurrentIndex();
    response =
        pool.getHttpClient()
            .sendAsync(
                pool.buildRequest(nodeIndex, request, tokens)
                    .header("Accept", "text/event-stream")
                    .build(),
                BodyHandlers.fromLineSubscriber(new LineSubscriber()));
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  /** Returns whether no further event will arrive. */
  boolean hasEnded() {
    return (response.isDone() || System.nanoTime() - lastLineNanos > IDLE_TIMEOUT.toNanos())
        && lines.isEmpty();
  }

  /** Returns the next event, or null after {@code timeout} without a line. */
  @Nullable Event pollEvent(Duration timeout) throws InterruptedException {
    String line;
    while ((line = lines.poll(timeout.toNanos(), TimeUnit.NANOSECONDS)) != null) {
      lastLineNanos = System.nanoTime();
      subscription.join().request(1);
      // A node writes each event's JSON on one line.
      if (line.startsWith("event:")) {
        eventType = line.substring("event:".length()).strip();
      } else if (line.startsWith("data:")) {
        return new Event(eventType, line.substring("data:".length()).strip());
      }
    }
    return null;
  }

  @Override
  public void close() {
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
    response.cancel(true);
  }

  private final class LineSubscriber implements Flow.Subscriber<String> {
    @Override
    public void onSubscribe(Flow.Subscription opened) {
      subscription.complete(opened);
      opened.request(MAX_BUFFERED_LINES);
    }

    @Override
    public void onNext(String line) {
      lines.add(line);
    }

    @Override
    public void onError(Throwable failure) {
      // The response future reports the end of the stream.
    }

    @Override
    public void onComplete() {
      // The response future reports the end of the stream.
    }
  }
}
