package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExchangeTest {
  @Test
  void answersArriveWhileApplicationOccupiesCommonPool() throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/status",
        exchange -> {
          byte[] body = "{\"csn\":7}".getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    int workerCount = ForkJoinPool.getCommonPoolParallelism();
    CountDownLatch occupied = new CountDownLatch(workerCount);
    Semaphore release = new Semaphore(0);
    try {
      for (int index = 0; index < workerCount; index++) {
        ForkJoinPool.commonPool()
            .execute(
                () -> {
                  occupied.countDown();
                  release.acquireUninterruptibly();
                });
      }
      occupied.await();
      URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      assertThat(new OxbowClient(new ClientOptions(List.of(url), "token")).getStatus().csn())
          .isEqualTo(7);
    } finally {
      release.release(workerCount);
      node.stop(0);
    }
  }
}
