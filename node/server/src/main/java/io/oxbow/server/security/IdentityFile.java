package io.oxbow.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/**
 * The content of a node's PEM file. Netty can parse it too, but loads Bouncy Castle's provider for
 * that, from signed jars, which was a fifth of a node's start-up.
 */
record IdentityFile(PrivateKey key, List<X509Certificate> chain) {
  static List<X509Certificate> parseCertificates(byte[] pem) throws CertificateException {
    String text = new String(pem, ISO_8859_1);
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> chain = new ArrayList<>();
    for (byte[] block : decodeBlocks(text, "CERTIFICATE")) {
      chain.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
    }
    if (chain.isEmpty()) {
      throw new CertificateException("no PEM certificate found");
    }
    return chain;
  }

  static IdentityFile parsePem(byte[] pem) throws GeneralSecurityException, IOException {
    String text = new String(pem, ISO_8859_1);
    List<X509Certificate> chain = parseCertificates(pem);
    List<byte[]> keys = decodeBlocks(text, "PRIVATE KEY");
    byte[] pkcs8Key = keys.isEmpty() ? TraditionalKeys.convertToPkcs8(text) : keys.getFirst();
    KeyFactory keyFactory = KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
    return new IdentityFile(keyFactory.generatePrivate(new PKCS8EncodedKeySpec(pkcs8Key)), chain);
  }

  private static List<byte[]> decodeBlocks(String text, String label) {
    return Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END ")
        .matcher(text)
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
  }

  /** OpenSSL's older key formats. As a class of its own, it is loaded only for them. */
  private static final class TraditionalKeys {
    static byte[] convertToPkcs8(String text) throws IOException, KeyException {
      try (PEMParser parser = new PEMParser(new StringReader(text))) {
        for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
          if (block instanceof PEMKeyPair pair) {
            return pair.getPrivateKeyInfo().getEncoded();
          }
        }
      }
      throw new KeyException("no unencrypted PEM private key found");
    }
  }
}
