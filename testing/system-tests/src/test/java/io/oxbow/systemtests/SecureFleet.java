package io.oxbow.systemtests;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.server.config.ConfigurationFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An operator's commands, tokens and key files for a local cluster with TLS. */
record SecureFleet(LocalCluster cluster) {
  record Token(Path file, String credentialId) {
    String readText() {
      try {
        return Files.readString(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  Path getKeyDirectory() {
    return cluster.getKeys().path();
  }

  JsonNode runAdmin(String command) {
    return Commands.runForJson(command + " --dir %s --timeout 60s", cluster.getDirectory());
  }

  String runForError(String command) {
    return Commands.runForError(command + " --dir %s --timeout 60s", cluster.getDirectory());
  }

  void repeatUntilSuccess(String command) {
    Commands.waitUntil(
        command,
        () -> Commands.runCommand(command + " --dir %s", cluster.getDirectory()).exitCode() == 0);
  }

  JsonNode renewCertificates(String arguments) {
    return Commands.runForJson(
        "admin renew-certificates " + arguments + " --topology %s --keys %s",
        cluster.getTopologyFile(),
        getKeyDirectory());
  }

  Token issueToken(String principal, String role, String sites) {
    Path file = createUniquePath();
    JsonNode result =
        Commands.runForJson(
            "admin issue-token %s --role %s --site %s --keys %s --output %s",
            principal, role, sites, getKeyDirectory(), file);
    return new Token(file, result.path("credential_id").asText());
  }

  /** Signs a token that the inventory lacks, like those of release 0.1.0 or another system. */
  Token signUnrecordedToken(String credentialId, Instant notBefore) throws Exception {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .jwtID(credentialId)
            .subject("unrecorded")
            .claim("role", "scanner")
            .audience("*")
            .claim("nbf", notBefore.getEpochSecond())
            .claim("exp", Instant.now().plus(Duration.ofDays(1)).getEpochSecond())
            .build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    token.sign(
        new ECDSASigner(ECKey.parse(Files.readString(getKeyDirectory().resolve("token.key")))));
    return new Token(Files.writeString(createUniquePath(), token.serialize()), credentialId);
  }

  OxbowClient createClient(String principal, String role, String site) {
    return createClient(issueToken(principal, role, site), site);
  }

  OxbowClient createClient(Token token, String target) {
    return new OxbowClient(
        cluster.createClientOptions(target, token.readText()).setRequestTimeout(Commands.TIMEOUT));
  }

  /** Returns the lines of a response, as soon as its headers have arrived. */
  Stream<String> fetchLines(Token token, String target, String path, String mediaType) {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getNodes(target).getFirst().url().resolve(path))
            .header("Accept", mediaType)
            .header("Authorization", "Bearer " + token.readText())
            .build();
    return cluster
        .getHttpClient()
        .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
        .join()
        .body();
  }

  JsonNode fetchKeys(String node) {
    return new OxbowClient(cluster.createClientOptions(node, cluster.getAdminToken()))
        .getStatus()
        .details()
        .path("keys");
  }

  /** Waits until each node of {@code site} has applied everything that has committed. */
  void waitUntilCurrent(String site) {
    long csn = cluster.createAdminClient().scanPage("global", "", null, 1, View.LATEST).csn();
    Commands.waitUntil(
        site + " reaches CSN " + csn,
        () -> cluster.getStatus(site).stream().allMatch(node -> node.csn() >= csn));
  }

  void waitForAcceptance(Token token, String site) {
    waitForEachNode(token, site, String::isEmpty);
  }

  void waitForRefusal(Token token, String site, String expectedMessage) {
    waitForEachNode(token, site, message -> message.contains(expectedMessage));
  }

  /** Returns a copy of the key directory, whose changes the nodes do not see. */
  Path copyKeyDirectory() throws IOException {
    Path copy = Files.createDirectory(createUniquePath());
    copyKeyFiles(getKeyDirectory(), copy);
    return copy;
  }

  void distributeKeys(Path source) throws IOException {
    copyKeyFiles(source, getKeyDirectory());
  }

  private static void copyKeyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        ConfigurationFiles.writeSecretFile(
            target.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }
  }

  /** {@code isExpected} gets the message of a node's refusal, or an empty string. */
  private void waitForEachNode(Token token, String site, Predicate<String> isExpected) {
    for (ClusterNode node : cluster.getNodes(site)) {
      OxbowClient client = createClient(token, node.name());
      Commands.waitUntil(
          "the expected answer of " + node.name(),
          () -> {
            try {
              client.getStatus();
              return isExpected.test("");
            } catch (RefusedException e) {
              return isExpected.test(e.getMessage());
            }
          });
    }
  }

  private Path createUniquePath() {
    return cluster.getDirectory().resolve(UUID.randomUUID().toString());
  }
}
