package io.oxbow.server.security;

import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Role;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KeyCertifierTest {
  private static final Topology.Node NODE = new Topology.Node("a", "site", "127.0.0.1", 1, 2);

  @TempDir private Path directory;

  @Test
  void certificateOutlastsARotationOfTheAuthority() throws IOException {
    FleetAuthority oldAuthority = FleetAuthority.openOrCreate(directory, "fleet");
    Credential credential =
        new Credential("id", "ana", Role.SCANNER, List.of("site"), Instant.ofEpochSecond(1L << 32));
    String certificate =
        createCertifier(oldAuthority)
            .issueCertificate(new KeyCertificate("key", credential, "token-key", "site"));

    Path nextKeyFile = directory.resolve("ca.next.key");
    oldAuthority.addSuccessor(nextKeyFile, "fleet");
    Files.move(nextKeyFile, directory.resolve("ca.key"), StandardCopyOption.REPLACE_EXISTING);
    FleetAuthority newAuthority = FleetAuthority.open(directory);
    assertThat(createCertifier(newAuthority).verifyCertificate(certificate)).isNotNull();

    newAuthority.removeOtherAuthorities();
    KeyCertificate verified = createCertifier(newAuthority).verifyCertificate(certificate);
    expectFailure("rotation-strands-signed-scans", () -> assertThat(verified).isNotNull());
  }

  private static KeyCertifier createCertifier(FleetAuthority authority) throws IOException {
    TlsFiles files = authority.issueNodeCertificate(NODE, Duration.ofDays(1)).files();
    return new KeyCertifier(TlsContexts.load(files, NODE), Catalog.EMPTY);
  }
}
