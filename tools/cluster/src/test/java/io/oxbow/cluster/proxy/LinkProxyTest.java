package io.oxbow.cluster.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.cluster.PortRanges;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SITE_A = 0;
  private static final int SITE_B = 1;
  private static final int HQ_1 = 2;
  private static final int HQ_2 = 3;

  private record Connection(Socket client, Socket server) {}

  private final List<ProxyRoute> routes = new ArrayList<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private LinkProxy proxy;

  @BeforeEach
  void startProxy() throws IOException {
    int port = PortRanges.findFreeRange(4);
    for (String name : List.of("site-a", "site-b", "hq-1", "hq-2")) {
      ServerSocket listener = new ServerSocket(0, 16, LOOPBACK);
      listeners.add(listener);
      String site = name.substring(0, name.indexOf('-'));
      routes.add(new ProxyRoute(name, site, "127.0.0.1", listener.getLocalPort(), port++));
    }
    proxy = new LinkProxy(routes);
  }

  @AfterEach
  void stopProxy() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    executor.close();
    proxy.close();
  }

  @Test
  void relaysLargeStreamsIntactUnderDelay() throws Exception {
    proxy.applyChange(new ConditionChange(List.of("site"), null, 10_000L, null));
    Connection connection = openConnection(SITE_A, HQ_1);
    byte[] data = new byte[24 << 20];
    new Random(1).nextBytes(data);
    Future<?> sent = sendAndClose(connection.client(), data);
    assertThat(connection.server().getInputStream().readAllBytes()).isEqualTo(data);
    sent.get();
    assertThat(proxy.getUplinkTraffic().get("site").sentBytes()).isEqualTo(data.length);
  }

  @Test
  void siteCutStallsBothDirectionsUntilHealedAndSparesLocalLinks() throws Exception {
    Connection uplink = openConnection(SITE_A, HQ_1);
    Connection local = openConnection(SITE_A, SITE_B);
    setCut("site", true);
    uplink.client().getOutputStream().write(1);
    uplink.server().getOutputStream().write(2);
    local.client().getOutputStream().write(3);
    assertThat(local.server().getInputStream().read()).isEqualTo(3);
    assertSilent(uplink.server());
    assertSilent(uplink.client());
    setCut("site", false);
    assertThat(uplink.server().getInputStream().read()).isEqualTo(1);
    assertThat(uplink.client().getInputStream().read()).isEqualTo(2);
  }

  @Test
  void oneWayCutBetweenGroupsSparesOtherTraffic() throws Exception {
    Connection affected = openConnection(SITE_A, HQ_1);
    Connection other = openConnection(SITE_A, HQ_2);
    proxy.applyChange(
        new ConditionChange(
            List.of("site"), true, null, null, ConditionChange.Direction.OUT, List.of("hq-1")));
    affected.client().getOutputStream().write(1);
    affected.server().getOutputStream().write(2);
    other.client().getOutputStream().write(3);
    assertThat(affected.client().getInputStream().read()).isEqualTo(2);
    assertThat(other.server().getInputStream().read()).isEqualTo(3);
    assertSilent(affected.server());
    setCut("site", false);
    assertThat(affected.server().getInputStream().read()).isEqualTo(1);
  }

  @Test
  void nodeCutHidesNewConnectionsBetweenCommitNodes() throws Exception {
    setCut("hq-2", true);
    Socket client = sendConnect(HQ_1, routes.get(HQ_2).linkPort());
    assertSilent(client);
    setCut("hq-2", false);
    assertThat(readResponse(client)).startsWith("HTTP/1.1 200");
  }

  @Test
  void closeDuringCutArrivesAfterHealingWithoutTheDroppedData() throws Exception {
    Connection connection = openConnection(SITE_A, HQ_1);
    setCut("site", true);
    sendAndClose(connection.client(), new byte[10]).get();
    assertSilent(connection.server());
    setCut("site", false);
    assertThat(connection.server().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void releasesConnectionsThatCloseDuringCut() throws Exception {
    Connection connection = openConnection(SITE_A, HQ_1);
    setCut("site", true);
    Socket attempt = sendConnect(SITE_B, routes.get(HQ_1).linkPort());
    assertSilent(attempt);
    assertThat(proxy.getOpenTunnelCount()).isEqualTo(2);
    attempt.close();
    connection.client().close();
    connection.server().close();
    while (proxy.getOpenTunnelCount() > 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void connectionsOfOneSiteShareItsThrottle() throws Exception {
    List<Connection> connections =
        List.of(openConnection(SITE_A, HQ_1), openConnection(SITE_B, HQ_2));
    long startNanos = System.nanoTime();
    proxy.applyChange(new ConditionChange(List.of("site"), null, null, 8_000_000L));
    for (Connection connection : connections) {
      var _ = sendAndClose(connection.client(), new byte[250_000]);
    }
    for (Connection connection : connections) {
      assertThat(connection.server().getInputStream().readAllBytes()).hasSize(250_000);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(490_000_000L);
  }

  @Test
  void smallMessageOvertakesBulkTransferOnThrottledUplink() throws Exception {
    Connection bulk = openConnection(SITE_A, HQ_1);
    Connection live = openConnection(SITE_A, HQ_1);
    proxy.applyChange(new ConditionChange(List.of("site"), null, null, 80_000L));
    bulk.client().getOutputStream().write(new byte[100_000]);
    assertThat(bulk.server().getInputStream().read()).isZero();
    live.client().getOutputStream().write(7);
    assertThat(live.server().getInputStream().read()).isEqualTo(7);
    assertThat(proxy.getUplinkTraffic().get("site").sentBytes()).isLessThan(100_000);
  }

  @Test
  void refusesPortsThatAreNotLinkPorts() throws Exception {
    try (ServerSocket unrelated = new ServerSocket(0, 1, LOOPBACK)) {
      assertThat(readResponse(sendConnect(SITE_A, unrelated.getLocalPort())))
          .startsWith("HTTP/1.1 403");
    }
  }

  private void setCut(String target, boolean cut) {
    proxy.applyChange(new ConditionChange(List.of(target), cut, null, null));
  }

  private Connection openConnection(int source, int destination) throws IOException {
    Socket client = sendConnect(source, routes.get(destination).linkPort());
    assertThat(readResponse(client)).startsWith("HTTP/1.1 200");
    Socket server = listeners.get(destination).accept();
    sockets.add(server);
    return new Connection(client, server);
  }

  private Socket sendConnect(int source, int port) throws IOException {
    Socket client = new Socket(LOOPBACK, routes.get(source).proxyPort());
    sockets.add(client);
    String request = "CONNECT 127.0.0.1:" + port + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
    client.getOutputStream().write(request.getBytes(US_ASCII));
    return client;
  }

  private static String readResponse(Socket client) throws IOException {
    StringBuilder response = new StringBuilder();
    while (!response.toString().endsWith("\r\n\r\n")) {
      int character = client.getInputStream().read();
      assertThat(character).isNotNegative();
      response.append((char) character);
    }
    return response.toString();
  }

  private Future<?> sendAndClose(Socket socket, byte[] data) {
    return executor.submit(
        () -> {
          try (socket) {
            socket.getOutputStream().write(data);
          }
          return null;
        });
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
