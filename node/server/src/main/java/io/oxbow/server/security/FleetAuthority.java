package io.oxbow.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The fleet CA, kept in a directory with {@code ca.crt}, the secret {@code ca.key}, and one secret
 * {@code nodes/NAME.pem} for each node. Only operator commands use this class; nodes never load it.
 */
public final class FleetAuthority {
  public static final Duration DEFAULT_CERTIFICATE_LIFETIME = Duration.ofDays(365);

  private static final String CERTIFICATE_FILE = "ca.crt";
  private static final String KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);

  /** Certificates are backdated, so that a node whose clock is slow accepts a new one. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey privateKey;

  /** A node's files, and the id by which its certificate is revoked. */
  public record IssuedCertificate(TlsFiles files, String credentialId) {}

  private FleetAuthority(Path directory, X509CertificateHolder certificate, PrivateKey privateKey) {
    this.directory = directory;
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /** Opens the CA in {@code directory}, and creates it first if there is none. */
  public static FleetAuthority openOrCreate(Path directory, String clusterId) throws IOException {
    Path certificateFile = directory.resolve(CERTIFICATE_FILE);
    if (!Files.exists(certificateFile)) {
      KeyPair keys = generateKeyPair();
      // The certificate goes last: its presence means that the CA is complete.
      writePrivateKey(directory.resolve(KEY_FILE), keys);
      ConfigurationFiles.writePublicFile(
          certificateFile, encodePem(createAuthorityCertificate(keys, clusterId)));
    }
    return open(directory);
  }

  /** Opens the CA whose key is {@code ca.key}. During a rotation, {@code ca.crt} holds two CAs. */
  public static FleetAuthority open(Path directory) throws IOException {
    Path keyFile = directory.resolve(KEY_FILE);
    Path certificateFile = directory.resolve(CERTIFICATE_FILE);
    PrivateKey key =
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class).getFirst());
    for (X509CertificateHolder certificate :
        readPem(certificateFile, X509CertificateHolder.class)) {
      if (isCertificateOfKey(certificate, key)) {
        return new FleetAuthority(directory, certificate, key);
      }
    }
    throw new ConfigurationException(certificateFile + " has no certificate for " + keyFile);
  }

  /** Returns the certificates that nodes and clients trust. */
  public Path getCertificateFile() {
    return directory.resolve(CERTIFICATE_FILE);
  }

  /** Returns this CA's subject, as a node's status reports it. */
  public String getName() throws IOException {
    return formatSubject(certificate);
  }

  /** Returns the subjects of the CAs in {@code ca.crt}. */
  public List<String> listTrustedNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (X509CertificateHolder trusted :
        readPem(getCertificateFile(), X509CertificateHolder.class)) {
      names.add(formatSubject(trusted));
    }
    return names;
  }

  /** Creates another CA with its key in {@code keyFile}, and adds it to {@code ca.crt}. */
  public void addSuccessor(Path keyFile, String clusterId) throws IOException {
    KeyPair keys = generateKeyPair();
    List<X509CertificateHolder> trusted =
        readPem(getCertificateFile(), X509CertificateHolder.class);
    trusted.add(createAuthorityCertificate(keys, clusterId));
    // The key goes last: its presence means that ca.crt holds its certificate.
    ConfigurationFiles.writePublicFile(getCertificateFile(), encodePem(trusted.toArray()));
    writePrivateKey(keyFile, keys);
  }

  /** Removes all other CAs from {@code ca.crt}. */
  public void removeOtherAuthorities() throws IOException {
    ConfigurationFiles.writePublicFile(getCertificateFile(), encodePem(certificate));
  }

  /** Issues a certificate with a new key, and replaces the node's earlier file, if any. */
  public IssuedCertificate issueNodeCertificate(Topology.Node node, Duration lifetime)
      throws IOException {
    KeyPair keys = generateKeyPair();
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, node.site())
            .addRDN(BCStyle.T, node.getRole())
            .addRDN(BCStyle.CN, node.name())
            .build();
    int hostType = IPAddress.isValid(node.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        startCertificate(certificate.getSubject(), subject, keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                createExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(hostType, node.host())));
    X509CertificateHolder issued = signCertificate(builder, privateKey);
    Path identityFile = directory.resolve("nodes").resolve(node.name() + ".pem");
    ConfigurationFiles.writeSecretFile(
        identityFile, encodePem(new JcaPKCS8Generator(keys.getPrivate(), null), issued));
    return new IssuedCertificate(
        new TlsFiles(getCertificateFile(), identityFile),
        NodeIdentity.formatCredentialId(issued.getSerialNumber()));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration lifetime)
      throws IOException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(CredentialIds.generateId(), 16);
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(lifetime)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            createExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("the JDK cannot sign with ECDSA", e);
    }
  }

  private static JcaX509ExtensionUtils createExtensionUtils() {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK cannot compute key identifiers", e);
    }
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK cannot generate a P-256 key", e);
    }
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

  /** Each CA has a subject of its own, by which links and rotations tell it from its successor. */
  private static X509CertificateHolder createAuthorityCertificate(KeyPair keys, String clusterId)
      throws IOException {
    X500Name name =
        new X500NameBuilder()
            .addRDN(BCStyle.O, clusterId)
            .addRDN(BCStyle.CN, "Oxbow fleet CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()))
            .build();
    return signCertificate(
        startCertificate(name, name, keys.getPublic(), AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        keys.getPrivate());
  }

  private static void writePrivateKey(Path file, KeyPair keys) throws IOException {
    ConfigurationFiles.writeSecretFile(
        file, encodePem(new JcaPKCS8Generator(keys.getPrivate(), null)));
  }

  private static boolean isCertificateOfKey(X509CertificateHolder certificate, PrivateKey key) {
    try {
      return signCertificate(new X509v3CertificateBuilder(certificate), key)
          .isSignatureValid(new JcaContentVerifierProviderBuilder().build(certificate));
    } catch (CertException | OperatorCreationException | GeneralSecurityException e) {
      // The certificate's key is of another algorithm.
      return false;
    }
  }

  private static String formatSubject(X509CertificateHolder certificate) throws IOException {
    return new X500Principal(certificate.getSubject().getEncoded()).getName();
  }

  /** Returns the one or more objects of {@code type} in {@code file}. */
  private static <T> List<T> readPem(Path file, Class<T> type) throws IOException {
    String text = new String(ConfigurationFiles.readBytes(file), US_ASCII);
    List<T> objects = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object parsed = parser.readObject(); parsed != null; parsed = parser.readObject()) {
        if (type.isInstance(parsed)) {
          objects.add(type.cast(parsed));
        }
      }
    }
    if (objects.isEmpty()) {
      throw new ConfigurationException(file + " does not hold a PEM " + type.getSimpleName());
    }
    return objects;
  }
}
