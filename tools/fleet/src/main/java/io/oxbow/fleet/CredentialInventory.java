package io.oxbow.fleet;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tokens and certificates that a key directory has issued. It holds no secret. Each command
 * adds one file atomically, so concurrent commands need no lock.
 */
public record CredentialInventory(Path directory) {
  private static final int FORMAT_VERSION = 1;

  /**
   * One credential.
   *
   * @param role a token's role, or {@code node} for a certificate
   * @param tokenKeyId the key that signed a token; null for a certificate
   */
  public record Entry(
      String credentialId,
      String principal,
      String role,
      List<String> sites,
      String expiresAt,
      @Nullable String tokenKeyId) {
    static Entry fromToken(Credential credential, String tokenKeyId) {
      return new Entry(
          credential.id(),
          credential.principal(),
          credential.role().name().toLowerCase(Locale.ROOT),
          credential.sites(),
          credential.expiresAt().toString(),
          tokenKeyId);
    }

    static Entry fromCertificate(NodeIdentity identity) {
      return new Entry(
          identity.credentialId(),
          Catalog.NODE_PRINCIPAL_PREFIX + identity.name(),
          "node",
          List.of(identity.site()),
          identity.expiresAt().toString(),
          null);
    }

    public boolean hasExpired() {
      return Instant.parse(expiresAt).isBefore(Instant.now());
    }

    public boolean isRevokedIn(Catalog catalog) {
      return catalog.isCredentialRevoked(credentialId) || catalog.isPrincipalRevoked(principal);
    }
  }

  private record InventoryFile(int formatVersion, List<Entry> credentials) {
    InventoryFile {
      ConfigurationFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }
  }

  void addEntries(List<Entry> entries) throws IOException {
    if (!entries.isEmpty()) {
      ConfigurationFiles.writeJson(
          directory.resolve(UUID.randomUUID() + ".json"),
          new InventoryFile(FORMAT_VERSION, entries));
    }
  }

  List<Entry> readEntries() throws IOException {
    return listFiles(directory, ".json").stream()
        .flatMap(
            file -> ConfigurationFiles.readJson(file, InventoryFile.class).credentials().stream())
        .toList();
  }

  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
