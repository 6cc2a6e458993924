package io.oxbow.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The test plays both nodes on raw sockets, so that it sees which connections the client closes.
 */
@Timeout(60)
class SlowNodeTest {
  private final ServerSocket slowNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final ServerSocket otherNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  SlowNodeTest() throws IOException {}

  @AfterEach
  void closeNodes() throws IOException {
    slowNode.close();
    otherNode.close();
  }

  @Test
  void connectionToSlowNodeStaysOpenAfterAnotherNodeAnswers() throws Exception {
    try (Socket connection = loseToOtherNode(Duration.ofSeconds(50))) {
      assertThat(isClosedWithin(connection, Duration.ofMillis(500))).isFalse();
    }
  }

  @Test
  void lateAttemptEndsAtTheRequestTimeout() throws Exception {
    try (Socket connection = loseToOtherNode(Duration.ofSeconds(5))) {
      assertThat(isClosedWithin(connection, Duration.ofSeconds(50))).isTrue();
    }
  }

  @Test
  void interruptedCallClosesItsConnection() throws Exception {
    OxbowClient client =
        new OxbowClient(
            new ClientOptions(List.of(getUrl(slowNode)), "token")
                .setRequestTimeout(Duration.ofSeconds(50)));
    FutureTask<?> call = new FutureTask<>(client::getStatus);
    new Thread(call).start();
    try (Socket connection = acceptRequest(slowNode)) {
      call.cancel(true);
      assertThat(isClosedWithin(connection, Duration.ofSeconds(20))).isTrue();
    }
  }

  @Test
  void oneDeadConnectionDiscardsTheOtherPooledOnes() throws Exception {
    OxbowClient client =
        new OxbowClient(
            new ClientOptions(List.of(getUrl(slowNode)), "token")
                .setRequestTimeout(Duration.ofSeconds(2)));
    List<CompletableFuture<Long>> firstReads = List.of(startRead(client), startRead(client));
    try (Socket first = acceptRequest(slowNode);
        Socket second = acceptRequest(slowNode)) {
      sendStatus(first);
      sendStatus(second);
      firstReads.forEach(CompletableFuture::join);
      assertThatThrownBy(client::getStatus).isInstanceOf(UnavailableException.class);

      CompletableFuture<Long> csn = startRead(client);
      slowNode.setSoTimeout(20_000);
      try (Socket connection = acceptRequest(slowNode)) {
        sendStatus(connection);
        assertThat(csn.get()).isEqualTo(7);
      }
    }
  }

  private static CompletableFuture<Long> startRead(OxbowClient client) {
    return CompletableFuture.supplyAsync(
        () -> client.getStatus().csn(), task -> new Thread(task).start());
  }

  private static void sendStatus(Socket connection) throws IOException {
    connection
        .getOutputStream()
        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{\"csn\":7}".getBytes(US_ASCII));
  }

  /** Returns the slow node's connection, after the other node has answered the same request. */
  private Socket loseToOtherNode(Duration requestTimeout) throws Exception {
    OxbowClient client =
        new OxbowClient(
            new ClientOptions(List.of(getUrl(slowNode), getUrl(otherNode)), "token")
                .setRequestTimeout(requestTimeout));
    CompletableFuture<Long> csn = startRead(client);
    Socket slowConnection = acceptRequest(slowNode);
    try (Socket connection = acceptRequest(otherNode)) {
      sendStatus(connection);
      assertThat(csn.get()).isEqualTo(7);
    }
    return slowConnection;
  }

  private static Socket acceptRequest(ServerSocket node) throws IOException {
    Socket connection = node.accept();
    BufferedReader head =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), US_ASCII));
    assertThat(head.lines().takeWhile(line -> !line.isEmpty())).contains("GET /v1/status HTTP/1.1");
    return connection;
  }

  private static boolean isClosedWithin(Socket connection, Duration timeout) throws IOException {
    connection.setSoTimeout((int) timeout.toMillis());
    try {
      return connection.getInputStream().read() < 0;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  private static URI getUrl(ServerSocket node) {
    return URI.create("http://127.0.0.1:" + node.getLocalPort());
  }
}
