package io.oxbow.cluster.fleet;

import io.oxbow.cluster.ClusterException;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The fleet's keys. The operator keeps {@code ca.key} and {@code token.key}. A machine needs only
 * {@code ca.crt}, {@code token.jwks} and the files of its own nodes in {@code nodes/}.
 */
public record KeyDirectory(Path path) {
  public Path getCaCertificateFile() {
    return path.resolve("ca.crt");
  }

  public Path getTokenPublicKeyFile() {
    return path.resolve("token.jwks");
  }

  public TlsFiles getTlsFiles(String nodeName) {
    return new TlsFiles(getCaCertificateFile(), path.resolve("nodes").resolve(nodeName + ".pem"));
  }

  public TokenIssuer readTokenIssuer() {
    return TokenIssuer.read(getTokenPrivateKeyFile());
  }

  /** Creates the token signing key, unless the directory has one. */
  public void createTokenKey() throws IOException {
    if (Files.exists(getTokenPublicKeyFile())) {
      return;
    }
    if (!Files.exists(getTokenPrivateKeyFile())) {
      TokenIssuer.generate().writePrivateKey(getTokenPrivateKeyFile());
    }
    readTokenIssuer().writePublicKey(getTokenPublicKeyFile());
  }

  /** Creates the CA if there is none, and returns each new certificate's id by node name. */
  public Map<String, String> issueCertificates(
      Topology topology, List<Topology.Node> nodes, Duration lifetime) throws IOException {
    if (Files.exists(getCaCertificateFile()) && !Files.exists(path.resolve("ca.key"))) {
      throw new ClusterException(path + " has no ca.key; use the operator's key directory");
    }
    FleetAuthority authority = FleetAuthority.openOrCreate(path, topology.clusterId());
    Map<String, String> credentialIds = new LinkedHashMap<>();
    for (Topology.Node node : nodes) {
      credentialIds.put(node.name(), authority.issueNodeCertificate(node, lifetime).credentialId());
    }
    return credentialIds;
  }

  private Path getTokenPrivateKeyFile() {
    return path.resolve("token.key");
  }
}
