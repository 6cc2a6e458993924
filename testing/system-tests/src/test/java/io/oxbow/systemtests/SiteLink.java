package io.oxbow.systemtests;

import com.google.protobuf.ByteString;
import io.oxbow.client.http.CertificateTrust;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Query;
import io.oxbow.runtime.Channel;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.NodeIdentity;
import io.oxbow.server.transport.Hello;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.QueryClient;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** A scripted site node's query link to the first commit node of a local cluster. */
final class SiteLink implements AutoCloseable {
  private final NodeIdentity identity;
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  /** Connects with a new certificate from the CA in {@code keyDirectory}. */
  SiteLink(LocalCluster cluster, Path keyDirectory, String nodeName, Duration certificateLifetime)
      throws IOException, GeneralSecurityException {
    Topology topology = cluster.getTopology();
    TlsFiles files =
        FleetAuthority.open(keyDirectory)
            .issueNodeCertificate(topology.getNode(nodeName), certificateLifetime)
            .files();
    identity = NodeIdentity.readFile(files.identity());
    Topology.Node target = topology.listCommitNodes().getFirst();
    socket = createContext(files).getSocketFactory().createSocket(target.host(), target.nodePort());
    input = new DataInputStream(socket.getInputStream());
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    sendMessage(new Hello(topology.clusterId(), Channel.FEED, nodeName, target.name()).encode());
    readMessage();
  }

  Instant getCertificateExpiry() {
    return identity.expiresAt();
  }

  /** Returns the session's status, the code of a refusal, or null if the link is closed. */
  Object querySession(String principal, String bearerToken, String session) {
    AtomicReference<Object> answer = new AtomicReference<>();
    createClient()
        .getSession(createRequestContext(principal, bearerToken), session, createResponder(answer));
    return answer.get();
  }

  /** Like {@link #querySession}, for the history of {@code key}. */
  Object queryHistory(String bearerToken, RecordKey key) {
    AtomicReference<Object> answer = new AtomicReference<>();
    createClient()
        .readRecordHistory(
            createRequestContext("claimed", bearerToken),
            new HistoryRequest(key, Long.MAX_VALUE, 1),
            createResponder(answer));
    return answer.get();
  }

  private QueryClient createClient() {
    return new QueryClient((payload, _, onReply, _) -> fetchReply(payload).ifPresent(onReply));
  }

  private RequestContext createRequestContext(String principal, String bearerToken) {
    Caller caller = new Caller(principal, "", Role.SCANNER, List.of(identity.site()), bearerToken);
    return new RequestContext(caller, SessionToken.EMPTY);
  }

  private static <T> Responder<T> createResponder(AtomicReference<Object> answer) {
    return Responders.create(
        (value, _) -> answer.set(value), refusal -> answer.set(refusal.code()));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Optional<byte[]> fetchReply(byte[] payload) {
    try {
      sendMessage(
          Envelope.newBuilder()
              .setQuery(Query.newBuilder().setPayload(ByteString.copyFrom(payload)))
              .build()
              .toByteArray());
      Envelope message;
      do {
        message = Envelope.parseFrom(readMessage());
      } while (!message.hasQueryReply());
      return Optional.of(message.getQueryReply().getPayload().toByteArray());
    } catch (IOException closed) {
      return Optional.empty();
    }
  }

  private void sendMessage(byte[] message) throws IOException {
    output.writeInt(message.length);
    output.write(message);
    output.flush();
  }

  private byte[] readMessage() throws IOException {
    return input.readNBytes(input.readInt());
  }

  private SSLContext createContext(TlsFiles files) throws IOException, GeneralSecurityException {
    char[] password = {};
    KeyStore keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(files.identity()))) {
      keyStore.setKeyEntry(
          "node",
          new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject()),
          password,
          identity.chain().toArray(Certificate[]::new));
    }
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(keyStore, password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        keyManagers.getKeyManagers(),
        new TrustManager[] {CertificateTrust.readFile(files.caCertificate()).trustManager()},
        null);
    return context;
  }
}
