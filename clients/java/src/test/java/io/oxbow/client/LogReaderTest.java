package io.oxbow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import okhttp3.HttpUrl;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays a node whose log has a write at every 500th CSN, and one restore. */
@Timeout(60)
class LogReaderTest {
  private static final long FORK_CSN = 55_000;
  private static final long RESTORED_CSN = 1L << 45;
  private static final long END_CSN = RESTORED_CSN + 32_000;

  private final NavigableSet<Long> csns = new TreeSet<>();
  private final BlockingQueue<Long> requestedCsns = new LinkedBlockingQueue<>();
  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final OxbowClient client;
  private volatile long refusedCsn = -1;

  LogReaderTest() throws IOException {
    LongStream.rangeClosed(1, FORK_CSN / 500).forEach(index -> csns.add(500 * index));
    LongStream.rangeClosed(1, 64).forEach(index -> csns.add(RESTORED_CSN + 500 * index));
    node.createContext("/v1/log", this::servePage);
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    client = new OxbowClient(new ClientOptions(List.of(url), "token"));
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 20, 30})
  void readsEachWriteOnceInOrderAcrossShortPagesAndARestore(int pageSize) {
    try (LogReader reader = client.openLog(0, LogFilter.ALL, pageSize)) {
      assertThat(readToEnd(reader, 0)).containsExactlyElementsOf(csns);
    }
  }

  @Test
  void requestsLaterRangesBeforeTheNextCall() throws InterruptedException {
    try (LogReader reader = client.openLog(0, LogFilter.ALL, 20)) {
      assertThat(reader.readPage(Duration.ZERO).next()).isEqualTo(10_000);
      for (NavigableSet<Long> missing = new TreeSet<>(List.of(10_000L, 20_000L, 30_000L, 40_000L));
          !missing.isEmpty(); ) {
        missing.remove(requestedCsns.take());
      }
    }
  }

  @Test
  void continuesAtTheSamePageAfterAFailure() {
    refusedCsn = 10_000;
    try (LogReader reader = client.openLog(0, LogFilter.ALL, 20)) {
      assertThat(reader.readPage(Duration.ZERO).next()).isEqualTo(10_000);
      assertThatThrownBy(() -> reader.readPage(Duration.ZERO)).isInstanceOf(RefusedException.class);
      refusedCsn = -1;
      assertThat(readToEnd(reader, 10_000)).containsExactlyElementsOf(csns.tailSet(10_000L, false));
    }
  }

  @Test
  void continuesAtAnotherNodeIfTheFirstLacksThePage() throws IOException {
    HttpServer rebuiltNode =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    rebuiltNode.createContext("/v1/log", LogReaderTest::sendExpired);
    rebuiltNode.start();
    List<URI> urls =
        List.of(
            URI.create("http://127.0.0.1:" + rebuiltNode.getAddress().getPort()),
            URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
    try (LogReader reader =
        new OxbowClient(new ClientOptions(urls, "token")).openLog(500, LogFilter.ALL, 20)) {
      assertThat(readToEnd(reader, 500)).containsExactlyElementsOf(csns.tailSet(500L, false));
    } finally {
      rebuiltNode.stop(0);
    }
  }

  private static List<Long> readToEnd(LogReader reader, long afterCsn) {
    List<Long> readCsns = new ArrayList<>();
    for (long csn = afterCsn; csn < END_CSN; ) {
      LogReply page = reader.readPage(Duration.ZERO);
      assertThat(page.fromCsn()).isEqualTo(csn);
      page.writes().forEach(write -> readCsns.add(write.csn()));
      csn = page.next();
    }
    return readCsns;
  }

  private void servePage(HttpExchange exchange) throws IOException {
    HttpUrl url = HttpUrl.get("http://127.0.0.1" + exchange.getRequestURI());
    long afterCsn = Long.parseLong(url.queryParameter("after"));
    long throughCsn =
        Long.parseLong(Objects.toString(url.queryParameter("through"), Long.toString(END_CSN)));
    int limit = Integer.parseInt(url.queryParameter("limit"));
    requestedCsns.add(afterCsn);
    if (afterCsn == refusedCsn || (afterCsn > FORK_CSN && afterCsn < RESTORED_CSN)) {
      sendExpired(exchange);
      return;
    }
    List<Long> page = csns.subSet(afterCsn, false, throughCsn, true).stream().limit(limit).toList();
    long next = page.size() == limit ? page.get(limit - 1) : throughCsn;
    sendJson(
        exchange,
        200,
        Map.of(
            "writes",
            page.stream().map(csn -> Map.of("csn", csn)).toList(),
            "from_csn",
            afterCsn,
            "next",
            next > FORK_CSN ? Math.max(next, RESTORED_CSN) : next,
            "csn",
            END_CSN));
  }

  private static void sendExpired(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
    sendJson(exchange, 410, Map.of("status", 410, "code", "expired", "detail", "no such cursor"));
  }

  private static void sendJson(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] json = ApiJson.MAPPER.writeValueAsBytes(body);
    exchange.sendResponseHeaders(status, json.length);
    exchange.getResponseBody().write(json);
    exchange.close();
  }
}
