package io.oxbow.fleet;

import io.oxbow.engine.write.Role;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.NodeIdentity;
import io.oxbow.server.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The fleet's keys. The operator keeps {@code ca.key}, {@code token.key}, {@code inventory/} and
 * {@code revocations/}. A machine needs only {@code ca.crt}, {@code token.jwks} and the files of
 * its own nodes in {@code nodes/}.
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

  /** Issues a token to each principal, and records them before it returns any. */
  public List<TokenIssuer.IssuedToken> issueTokens(
      List<String> principals, Role role, List<String> sites, Duration lifetime) {
    TokenIssuer issuer = readTokenIssuer();
    List<TokenIssuer.IssuedToken> tokens =
        principals.stream().map(name -> issuer.issueToken(name, role, sites, lifetime)).toList();
    try {
      getInventory()
          .addEntries(
              tokens.stream()
                  .map(
                      token ->
                          CredentialInventory.Entry.fromToken(
                              token.credential(), issuer.getKeyId()))
                  .toList());
    } catch (IOException e) {
      throw new ClusterException(
          "cannot record the tokens in " + getInventory().directory() + ": " + e, e);
    }
    return tokens;
  }

  /** Returns a recorded bearer token with the default lifetime. */
  public String issueToken(String principal, Role role, List<String> sites) {
    return issueTokens(List.of(principal), role, sites, TokenIssuer.DEFAULT_LIFETIME)
        .getFirst()
        .bearerToken();
  }

  /**
   * Returns the recorded credentials and the certificates in {@code nodes/}, ordered by principal.
   */
  public List<CredentialInventory.Entry> listCredentials() throws IOException {
    List<CredentialInventory.Entry> entries = new ArrayList<>(getInventory().readEntries());
    entries.addAll(readCertificates(CredentialInventory.listFiles(path.resolve("nodes"), ".pem")));
    return entries.stream()
        .distinct()
        .sorted(
            Comparator.comparing(CredentialInventory.Entry::principal)
                .thenComparing(CredentialInventory.Entry::expiresAt))
        .toList();
  }

  /** Returns whether this is the operator's directory, and not a machine's copy of a part of it. */
  public boolean hasTokenKey() {
    return Files.exists(getTokenPrivateKeyFile());
  }

  TokenIssuer readTokenIssuer() {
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
    List<Path> files = nodes.stream().map(node -> getTlsFiles(node.name()).identity()).toList();
    // Release 0.1.0 recorded no certificate, and a replaced one stays valid until it expires.
    List<CredentialInventory.Entry> replaced =
        readCertificates(files.stream().filter(Files::exists).toList());
    replaced.removeAll(Set.copyOf(getInventory().readEntries()));
    getInventory().addEntries(replaced);
    Map<String, String> credentialIds = new LinkedHashMap<>();
    for (Topology.Node node : nodes) {
      credentialIds.put(node.name(), authority.issueNodeCertificate(node, lifetime).credentialId());
    }
    getInventory().addEntries(readCertificates(files));
    return credentialIds;
  }

  public RevocationLog getRevocationLog() {
    return new RevocationLog(path.resolve("revocations"));
  }

  private CredentialInventory getInventory() {
    return new CredentialInventory(path.resolve("inventory"));
  }

  private static List<CredentialInventory.Entry> readCertificates(List<Path> files)
      throws IOException {
    List<CredentialInventory.Entry> entries = new ArrayList<>();
    for (Path file : files) {
      entries.add(CredentialInventory.Entry.fromCertificate(NodeIdentity.readFile(file)));
    }
    return entries;
  }

  Path getTokenPrivateKeyFile() {
    return path.resolve("token.key");
  }
}
