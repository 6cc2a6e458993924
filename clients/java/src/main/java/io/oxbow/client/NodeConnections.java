package io.oxbow.client;

import java.util.concurrent.Executor;
import okhttp3.OkHttpClient;

/**
 * The pooled connections to one node. A network that has silently dropped one idle connection has
 * dropped them all, so one request without a response discards the pool. Thread-safe.
 */
final class NodeConnections {
  private final OkHttpClient sharedClient;
  private final Executor socketThreads;
  private OkHttpClient client;

  NodeConnections(OkHttpClient sharedClient, Executor socketThreads) {
    this.sharedClient = sharedClient;
    this.socketThreads = socketThreads;
    this.client = sharedClient;
  }

  synchronized OkHttpClient getClient() {
    return client;
  }

  /**
   * Gives later requests an empty pool, unless that of {@code failedClient} is already replaced.
   */
  @SuppressWarnings("ReferenceEquality")
  synchronized void discardPool(OkHttpClient failedClient) {
    if (failedClient != client) {
      return;
    }
    client = sharedClient.newBuilder().connectionPool(ClientOptions.createConnectionPool()).build();
    // The shared pool also serves other nodes. Its connections to this one expire.
    if (failedClient != sharedClient) {
      socketThreads.execute(failedClient.connectionPool()::evictAll);
    }
  }
}
