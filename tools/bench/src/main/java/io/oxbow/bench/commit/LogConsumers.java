package io.oxbow.bench.commit;

import io.oxbow.api.LogFilter;
import io.oxbow.api.Protocol;
import io.oxbow.client.LogReader;
import io.oxbow.client.OxbowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Consumers that follow the whole write log as fast as they can, spread over the members. */
final class LogConsumers implements AutoCloseable {
  private static final Duration PAGE_WAIT = Duration.ofMillis(500);

  private final List<CompletableFuture<Void>> consumers = new ArrayList<>();
  private final LongAdder writeCount = new LongAdder();
  private volatile boolean isStopped;

  LogConsumers(CommitGroup group, int consumerCount) throws IOException {
    for (int index = 0; index < consumerCount; index++) {
      OxbowClient client = LogReadBenchmark.createClient(group, index);
      consumers.add(
          CompletableFuture.runAsync(() -> followLog(client), Thread::startVirtualThread));
    }
  }

  /** Returns the writes that all consumers together have read. */
  long getWriteCount() {
    return writeCount.sum();
  }

  /** Throws if a consumer has failed. */
  @Override
  public void close() {
    isStopped = true;
    consumers.forEach(CompletableFuture::join);
  }

  private void followLog(OxbowClient client) {
    try (LogReader reader = client.openLog(0, LogFilter.ALL, Protocol.MAX_PAGE_SIZE)) {
      while (!isStopped) {
        writeCount.add(reader.readPage(PAGE_WAIT).writes().size());
      }
    }
  }
}
