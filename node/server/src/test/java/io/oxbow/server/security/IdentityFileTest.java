package io.oxbow.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.interfaces.ECPrivateKey;
import java.time.Duration;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdentityFileTest {
  private IdentityFile issued;

  @BeforeEach
  void issueCertificate(@TempDir Path directory) throws Exception {
    Topology.Node node = new Topology.Node("a", "site", "127.0.0.1", 1, 2);
    Path file =
        FleetAuthority.openOrCreate(directory, "fleet")
            .issueNodeCertificate(node, Duration.ofDays(1))
            .files()
            .identity();
    issued = IdentityFile.parsePem(Files.readAllBytes(file));
  }

  @Test
  void readsTraditionalKeyAfterCertificate() throws Exception {
    var secret = ((ECPrivateKey) issued.key()).getS();
    byte[] traditionalKey =
        new org.bouncycastle.asn1.sec.ECPrivateKey(256, secret, SECObjectIdentifiers.secp256r1)
            .getEncoded();
    IdentityFile parsed =
        IdentityFile.parsePem(
            encodePem(issued.chain().getFirst(), new PemObject("EC PRIVATE KEY", traditionalKey)));
    assertThat(((ECPrivateKey) parsed.key()).getS()).isEqualTo(secret);
    assertThat(parsed.chain()).isEqualTo(issued.chain());
  }

  @Test
  void namesTheMissingPart() {
    assertThatThrownBy(() -> IdentityFile.parsePem(encodePem(issued.chain().getFirst())))
        .hasMessage("no unencrypted PEM private key found");
    PemObject key = new PemObject("PRIVATE KEY", issued.key().getEncoded());
    assertThatThrownBy(() -> IdentityFile.parsePem(encodePem(key)))
        .hasMessage("no PEM certificate found");
  }

  private static byte[] encodePem(Object... objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    return text.toString().getBytes(US_ASCII);
  }
}
