package io.oxbow.server;

import static io.oxbow.server.TestFleet.COMMIT_NODE;
import static io.oxbow.server.TestFleet.OTHER_SITE_NODE;
import static io.oxbow.server.TestFleet.SITE_NODE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.server.config.AddressCache;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LinkTest extends FleetTestBase {
  private final RecordingListener accepted = new RecordingListener();
  private final RecordingListener connected = new RecordingListener();
  private FakeService commitNode;
  private EventLoop commitLoop;
  private boolean usesLinkLoop;

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void deliversMessagesOfAnySizeInOrderAndThenCloses(boolean isTls, boolean usesLinkLoop)
      throws Exception {
    this.usesLinkLoop = usesLinkLoop;
    startCommitNode(isTls ? issueFiles(COMMIT_NODE) : null);
    FakeService site = fleet.startNode(SITE_NODE, isTls ? issueFiles(SITE_NODE) : null);
    Link outgoing = connectLink(site, Channel.FEED);
    connected.expectOpen();
    Link incoming = accepted.expectOpen();
    Random random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] message = new byte[index == 7 ? 5 << 20 : random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(message);
      messages.add(message);
    }

    site.environment.getMainLoop().execute(() -> messages.forEach(outgoing::send));
    for (byte[] message : messages) {
      assertThat(Arrays.equals(accepted.expectMessage(), message)).isTrue();
    }
    commitLoop.execute(
        () -> {
          incoming.send(new byte[] {1});
          incoming.close();
          incoming.close();
        });

    assertThat(connected.expectMessage()).containsExactly(1);
    connected.expectClose();
    accepted.expectClose();
    assertThat(incoming.getPeerName()).isEqualTo(SITE_NODE);
    assertThat(incoming.getPeerSite()).isEqualTo(TestFleet.SITE);
    assertThat(outgoing.getPeerSite()).isEqualTo(Topology.COMMIT_SITE);
    assertThat(outgoing.getQueuedBytes()).isZero();
    accepted.expectNoEvent();
  }

  @Test
  void linkLoopWritesTheSocketThatItHasAccepted() throws Exception {
    usesLinkLoop = true;
    startCommitNode(null);
    connectLink(startSiteNode(), Channel.FEED);
    connected.expectOpen();
    Link incoming = accepted.expectOpen();
    CompletableFuture<Long> queuedBytes = new CompletableFuture<>();

    commitLoop.execute(
        () -> {
          incoming.send(new byte[] {1});
          incoming.flush();
          queuedBytes.complete(incoming.getQueuedBytes());
        });

    assertThat(queuedBytes.get()).isZero();
    assertThat(connected.expectMessage()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsReadingWhileTheListenersLoopIsBlocked(boolean usesLinkLoop) throws Exception {
    this.usesLinkLoop = usesLinkLoop;
    fleet.settings.put("transport.max_undelivered_bytes", "100000");
    startCommitNode(null);
    FakeService site = startSiteNode();
    Link outgoing = connectLink(site, Channel.FEED);
    accepted.expectOpen();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    commitLoop.execute(unblocked::join);
    byte[] message = new byte[1 << 16];

    for (int index = 0; index < 1000; index++) {
      site.environment.getMainLoop().execute(() -> outgoing.send(message));
    }
    Thread.sleep(500);
    TestFleet.waitUntil(() -> outgoing.getQueuedBytes() > 16 << 20);
    unblocked.complete(null);

    for (int index = 0; index < 1000; index++) {
      assertThat(accepted.expectMessage()).hasSize(message.length);
    }
  }

  @Test
  void reportsOnlyACloseForAnUnreachableOrUnknownNode() throws Exception {
    FakeService site = startSiteNode();

    connectLink(site, Channel.FEED);
    site.environment
        .getNetwork()
        .connect("hq-9", Channel.FEED, site.environment.getMainLoop(), connected);

    connected.expectClose();
    connected.expectClose();
  }

  @Test
  void connectsThroughTheProxy() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      fleet.linkProxy = "127.0.0.1:" + proxy.getLocalPort();
      connectLink(startSiteNode(), Channel.FEED);
      try (Socket tunnel = proxy.accept()) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(tunnel.getInputStream(), US_ASCII));
        int nodePort = fleet.topology.getNode(COMMIT_NODE).nodePort();
        assertThat(request.lines().takeWhile(line -> !line.isEmpty()).toList())
            .startsWith(
                "CONNECT " + TestFleet.HOST.getHostAddress() + ":" + nodePort + " HTTP/1.1");

        tunnel.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
        assertThat(request.read()).as("first byte of the handshake's length").isZero();
        tunnel.getOutputStream().write(new byte[] {0, 0, 0, 2, 6, 0, 0, 0, 0, 9, 7});

        Link link = connected.expectOpen();
        TestFleet.waitUntil(() -> link.getPartialMessageBytes() == 5);
      }
      connected.expectClose();
    }
  }

  @Test
  void connectTimeoutAppliesToEachStepOfTheSetUp() throws Exception {
    MessageLink.Timeouts timeouts = new MessageLink.Timeouts(500, 3000, 4000);
    long stepMillis = 2500;
    CompletableFuture<Boolean> hasOpened = new CompletableFuture<>();
    MessageLink.Handler handler =
        new MessageLink.Handler() {
          @Override
          public void onOpen(MessageLink link) {
            hasOpened.complete(true);
          }

          @Override
          public void onMessage(MessageLink link, Envelope message) {}

          @Override
          public void onClose(MessageLink link) {
            hasOpened.complete(false);
          }
        };
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      fleet.linkProxy = "127.0.0.1:" + proxy.getLocalPort();
      FakeService site = startSiteNode();
      EventLoop loop = site.environment.getMainLoop();
      loop.execute(
          () ->
              MessageLink.connect(
                  site.environment, loop, timeouts, COMMIT_NODE, Channel.FEED, handler));
      try (Socket tunnel = proxy.accept()) {
        Thread.sleep(stepMillis);
        tunnel.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
        Thread.sleep(stepMillis);
        assertThat(hasOpened).as("closed during the set-up").isNotDone();
        tunnel.getOutputStream().write(new byte[] {0, 0, 0, 2, 6, 0});

        assertThat(hasOpened.get()).isTrue();
      }
    }
  }

  @Test
  void refusesBadHandshakesWithAReason() throws Exception {
    startCommitNode(null);

    assertThat(sendHello(5, "test", 5, SITE_NODE, COMMIT_NODE)).contains("version 5, expected 6");
    assertThat(sendHello(6, "other", 5, SITE_NODE, COMMIT_NODE)).contains("cluster id is other");
    assertThat(sendHello(6, "test", 99, SITE_NODE, COMMIT_NODE)).contains("unknown channel");
    assertThat(sendHello(6, "test", 3, SITE_NODE, COMMIT_NODE)).contains("does not serve");
    assertThat(sendHello(6, "test", 1, SITE_NODE, COMMIT_NODE)).contains("may not use channel");
    assertThat(sendHello(6, "test", 5, "nobody", COMMIT_NODE)).contains("not in the topology");
    assertThat(sendHello(6, "test", 5, SITE_NODE, "hq-2")).contains("not hq-2");
    try (Socket socket = openNodeSocket()) {
      socket.getOutputStream().write("GET ".getBytes(US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    accepted.expectNoEvent();
  }

  @Test
  void acceptsANodeThatWasAddedToTheTopologyOnline() throws Exception {
    startCommitNode(null);
    List<Topology.Node> nodes = new ArrayList<>(fleet.topology.nodes());
    nodes.add(TestFleet.createNode("hq-2", Topology.COMMIT_SITE));

    new Topology("test", nodes, fleet.topology.sites())
        .write(fleet.directory.resolve("topology.json"));

    TestFleet.waitUntil(() -> sendHello(7, "test", 1, "hq-2", COMMIT_NODE).isEmpty());
    assertThat(accepted.expectOpen().getPeerName()).isEqualTo("hq-2");
    assertThat(sendHello(6, "test", 1, "hq-2", COMMIT_NODE))
        .contains("commit nodes need version 7");
  }

  @Test
  void finalizedFleetRefusesThePreviousProtocol() throws Exception {
    startCommitNode(null);
    commitNode.finalizeUpgrade();

    assertThat(sendHello(6, "test", 5, SITE_NODE, COMMIT_NODE)).contains("needs version 8");
    assertThat(sendHello(7, "test", 5, SITE_NODE, COMMIT_NODE)).contains("needs version 8");
    connectLink(startSiteNode(), Channel.FEED);
    assertThat(accepted.expectOpen().getProtocolVersion()).isEqualTo(8);
  }

  @Test
  void refusedLinkHasTheReason() throws Exception {
    startCommitNode(null);

    Link link = connectLink(startSiteNode(), Channel.HINTS);
    connected.expectClose();

    assertThat(link.getHandshakeFailure()).contains("may not use channel HINTS");
  }

  @Test
  void acceptsANodeOfThePreviousProtocol() throws Exception {
    startCommitNode(null);

    assertThat(sendHello(6, "test", 5, SITE_NODE, COMMIT_NODE)).isEmpty();

    assertThat(accepted.expectOpen().getProtocolVersion()).isEqualTo(6);
  }

  @Test
  void recordsTheAddressOfACommitNodeThatItHasNeverDialed() throws Exception {
    startSiteNode();
    List<Topology.Node> nodes = new ArrayList<>(fleet.topology.nodes());
    nodes.add(
        new Topology.Node(
            "hq-2",
            Topology.COMMIT_SITE,
            "localhost",
            TestFleet.findFreePort(),
            TestFleet.findFreePort()));

    new Topology("test", nodes, fleet.topology.sites())
        .write(fleet.directory.resolve("topology.json"));

    Path file = fleet.directory.resolve("data").resolve(SITE_NODE).resolve(AddressCache.FILE_NAME);
    TestFleet.waitUntil(() -> Files.exists(file) && Files.readString(file).contains("localhost"));
  }

  @Test
  void refusesForeignExpiredAndMissingCertificates() throws Exception {
    TlsFiles commitFiles = issueFiles(COMMIT_NODE);
    TlsFiles foreign = issueFiles(fleet.openAuthority("foreign"), SITE_NODE, Duration.ofDays(1));
    TlsFiles expired = issueFiles(fleet.openAuthority("ca"), SITE_NODE, Duration.ofHours(-1));

    for (TlsFiles files :
        Arrays.asList(
            new TlsFiles(commitFiles.caCertificate(), foreign.identity()), expired, null)) {
      startCommitNode(commitFiles);
      connectLink(fleet.startNode(SITE_NODE, files), Channel.FEED);
      connected.expectClose();
      accepted.expectNoEvent();
      fleet.stopNodes();
    }
  }

  @Test
  void refusesAListenerWithAForeignCertificate() throws Exception {
    TlsFiles siteFiles = issueFiles(SITE_NODE);
    TlsFiles foreign = issueFiles(fleet.openAuthority("foreign"), COMMIT_NODE, Duration.ofDays(1));
    startCommitNode(new TlsFiles(siteFiles.caCertificate(), foreign.identity()));

    connectLink(fleet.startNode(SITE_NODE, siteFiles), Channel.FEED);

    connected.expectClose();
    accepted.expectNoEvent();
  }

  @Test
  void refusesACertificateOfAnotherSite() throws Exception {
    startCommitNode(issueFiles(COMMIT_NODE));
    Topology.Node listed = fleet.topology.getNode(OTHER_SITE_NODE);
    Topology.Node moved =
        new Topology.Node(
            listed.name(), TestFleet.SITE, listed.host(), listed.httpPort(), listed.nodePort());
    Topology ownTopology =
        new Topology(
            "test", List.of(fleet.topology.getNode(COMMIT_NODE), moved), fleet.topology.sites());
    ownTopology.write(fleet.directory.resolve("moved.json"));
    TlsFiles files =
        fleet.openAuthority("ca").issueNodeCertificate(moved, Duration.ofDays(1)).files();
    fleet.topologyFileName = "moved.json";

    connectLink(fleet.startNode(OTHER_SITE_NODE, files), Channel.FEED);

    connected.expectClose();
    accepted.expectNoEvent();
  }

  @Test
  void roleKnowsTheIdOfTheLoadedCertificate() throws Exception {
    FleetAuthority.IssuedCertificate first = fleet.issueCertificate(SITE_NODE);
    FakeService site = fleet.startNode(SITE_NODE, first.files());
    assertThat(site.credential.get().id()).isEqualTo(first.credentialId());

    String renewedId = fleet.issueCertificate(SITE_NODE).credentialId();

    TestFleet.waitUntil(() -> site.credential.get().id().equals(renewedId));
  }

  @Test
  void roleLearnsOfItsRevocationFromARefusedLink() throws Exception {
    startCommitNode(issueFiles(COMMIT_NODE));
    FleetAuthority.IssuedCertificate certificate = fleet.issueCertificate(SITE_NODE);
    commitNode.addRevocation("credential", certificate.credentialId());
    FakeService site = fleet.startNode(SITE_NODE, certificate.files());
    connectLink(site, Channel.FEED);
    connected.expectClose();
    assertThat(site.credential.get().isReportedRevoked()).isTrue();

    String renewedId = fleet.issueCertificate(SITE_NODE).credentialId();
    TestFleet.waitUntil(() -> site.credential.get().id().equals(renewedId));
    connectLink(site, Channel.FEED);
    connected.expectOpen();
    assertThat(site.credential.get().isReportedRevoked()).isFalse();
  }

  @Test
  void roleForgetsARefusalAtTheFirstMessageOfAnIncomingLink() throws Exception {
    startCommitNode(issueFiles(COMMIT_NODE));
    FleetAuthority.IssuedCertificate certificate = fleet.issueCertificate(SITE_NODE);
    commitNode.addRevocation("credential", certificate.credentialId());
    FakeService site = fleet.startNode(SITE_NODE, certificate.files());
    site.environment.getNetwork().listen(Channel.PEER, site.environment.getMainLoop(), accepted);
    connectLink(site, Channel.FEED);
    connected.expectClose();
    String renewedId = fleet.issueCertificate(SITE_NODE).credentialId();
    TestFleet.waitUntil(() -> site.credential.get().id().equals(renewedId));

    Link link =
        commitNode.environment.getNetwork().connect(SITE_NODE, Channel.PEER, commitLoop, connected);
    connected.expectOpen();
    accepted.expectOpen();
    assertThat(site.credential.get().isReportedRevoked()).isTrue();
    commitLoop.execute(() -> link.send(new byte[] {1}));

    assertThat(accepted.expectMessage()).containsExactly(1);
    assertThat(site.credential.get().isReportedRevoked()).isFalse();
  }

  @Test
  void closesAndRefusesLinksOfARevokedCertificate() throws Exception {
    startCommitNode(issueFiles(COMMIT_NODE));
    FleetAuthority.IssuedCertificate certificate = fleet.issueCertificate(SITE_NODE);
    FakeService site = fleet.startNode(SITE_NODE, certificate.files());
    connectLink(site, Channel.FEED);
    connected.expectOpen();
    accepted.expectOpen();

    commitNode.addRevocation("credential", certificate.credentialId());
    connected.expectClose();
    accepted.expectClose();
    connectLink(site, Channel.FEED);

    connected.expectClose();
    accepted.expectNoEvent();
  }

  @Test
  void closesTheLinksOfACertificateWhoseAuthorityIsRemoved() throws Exception {
    Path trustFile = fleet.directory.resolve("trusted.crt");
    TlsFiles files = issueFiles(COMMIT_NODE);
    startCommitNode(new TlsFiles(Files.copy(files.caCertificate(), trustFile), files.identity()));
    connectLink(fleet.startNode(SITE_NODE, issueFiles(SITE_NODE)), Channel.FEED);
    connected.expectOpen();
    accepted.expectOpen();

    Files.write(trustFile, Files.readAllBytes(fleet.openAuthority("next").getCertificateFile()));

    connected.expectClose();
    accepted.expectClose();
  }

  private void startCommitNode(TlsFiles files) {
    commitNode = fleet.startNode(COMMIT_NODE, files);
    commitLoop =
        usesLinkLoop
            ? commitNode.environment.createLinkLoop("listener")
            : commitNode.environment.createLoop("listener");
    commitNode.environment.getNetwork().listen(Channel.FEED, commitLoop, accepted);
    commitNode.environment.getNetwork().listen(Channel.CONSENSUS, commitLoop, accepted);
  }

  private Link connectLink(FakeService source, Channel channel) {
    EventLoop loop = source.environment.getMainLoop();
    return source.environment.getNetwork().connect(COMMIT_NODE, channel, loop, connected);
  }

  private TlsFiles issueFiles(String node) throws IOException {
    return fleet.issueCertificate(node).files();
  }

  private TlsFiles issueFiles(FleetAuthority authority, String node, Duration lifetime)
      throws IOException {
    return authority.issueNodeCertificate(fleet.topology.getNode(node), lifetime).files();
  }

  private Socket openNodeSocket() throws IOException {
    Topology.Node node = fleet.topology.getNode(COMMIT_NODE);
    Socket socket = new Socket(node.host(), node.nodePort());
    socket.setSoTimeout((int) TestFleet.TIMEOUT.toMillis());
    return socket;
  }

  /** Returns the text of the refusal, or an empty string. */
  private String sendHello(int version, String clusterId, int channel, String source, String target)
      throws IOException {
    ByteWriter hello = new ByteWriter(64);
    hello.writeByte(version);
    hello.writeString(clusterId);
    hello.writeByte(channel);
    hello.writeString(source);
    hello.writeString(target);
    try (Socket socket = openNodeSocket()) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(hello.getLength());
      output.write(hello.toByteArray());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      ByteReader reply = new ByteReader(input.readNBytes(input.readInt()));
      int replyVersion = reply.readByte();
      String refusal = reply.readString();
      assertThat(replyVersion).isEqualTo(refusal.isEmpty() ? version : 6);
      return refusal;
    }
  }
}
