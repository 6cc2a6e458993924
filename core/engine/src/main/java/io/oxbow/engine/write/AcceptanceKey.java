package io.oxbow.engine.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The secret with which a site node authenticates the time and the site of a write's first
 * acknowledgement. A client returns that proof with a resend, so that {@code revoke --since} judges
 * a copy at another site by the first time. A thief cannot make one for another write. Immutable
 * and thread-safe.
 *
 * <p>All nodes share the key. That trusts them no further, since each vouches for the times and the
 * first sites of its own writes. The revocation of a node replaces it. A former secret may then be
 * a thief's, so its proofs give a site, but no time.
 */
public final class AcceptanceKey {
  /** The length of a proof: the time, and a truncated HMAC. */
  public static final int PROOF_BYTES = Long.BYTES + 12;

  public static final String RECORD_NAME = "acceptance_key";

  private static final String ALGORITHM = "HmacSHA256";
  private static final int SECRET_BYTES = 32;

  private static final int MAX_FORMER_SECRET_COUNT = 16;

  private final String secret;
  private final long csn;
  private final List<AcceptanceKey> formerKeys;
  private final ThreadLocal<Mac> mac;

  private AcceptanceKey(String secret, long csn, List<AcceptanceKey> formerKeys) {
    this.csn = csn;
    this.secret = secret;
    this.formerKeys = formerKeys;
    mac = ThreadLocal.withInitial(() -> createMac(secret.getBytes(UTF_8)));
  }

  /** Returns a new secret, for {@link WriteExtension#SECRET}. */
  public static byte[] generateSecret(RandomGenerator random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return secret;
  }

  public static byte[] encodeRecord(byte[] secret) {
    return Values.fromJava(Map.of("secret", HexFormat.of().formatHex(secret)));
  }

  public static AcceptanceKey decodeRecord(byte[] value, long csn) {
    ValueNode fields = ValueNode.decode(RECORD_NAME, value);
    ValueNode former = fields.getField("former_secrets");
    return new AcceptanceKey(
        fields.getField("secret").getString(),
        csn,
        former.isPresent()
            ? former.getElements().stream()
                .map(each -> new AcceptanceKey(each.getString(), 0, List.of()))
                .toList()
            : List.of());
  }

  /** Returns the record with {@code newSecret}, of which this key is the newest former one. */
  public byte[] encodeSuccessor(byte[] newSecret) {
    List<String> formerSecrets =
        Stream.concat(Stream.of(this), formerKeys.stream())
            .limit(MAX_FORMER_SECRET_COUNT)
            .map(key -> key.secret)
            .toList();
    return Values.fromJava(
        Map.of("secret", HexFormat.of().formatHex(newSecret), "former_secrets", formerSecrets));
  }

  /**
   * Returns the earliest time at which a node is known to have accepted {@code write}. A node that
   * lacked {@code key} has verified its proof with a secret that may be stolen.
   */
  public static long getFirstAcceptTimeMillis(@Nullable AcceptanceKey key, Write write) {
    byte[] first = write.findExtension(WriteExtension.FIRST_ACCEPT_TIME);
    return first == null
            || first.length != Long.BYTES
            || (key != null
                && write.hasFeature(WriteFeature.REPLACED_ACCEPTANCE_KEYS)
                && write.getAcceptedCsn() < key.csn)
        ? write.getAcceptTimeMillis()
        : Math.min(write.getAcceptTimeMillis(), ByteBuffer.wrap(first).getLong());
  }

  public byte[] createProof(Write accepted) {
    return createProof(accepted, accepted.getFirstSite(), getFirstAcceptTimeMillis(this, accepted));
  }

  /** Returns whether {@code proof} shows that {@code firstSite} has acknowledged {@code copy}. */
  public boolean isProof(Write copy, String firstSite, byte[] proof) {
    return MessageDigest.isEqual(
        proof, createProof(copy, firstSite, ByteBuffer.wrap(proof).getLong()));
  }

  public boolean isFormerProof(Write copy, String firstSite, byte[] proof) {
    return formerKeys.stream().anyMatch(key -> key.isProof(copy, firstSite, proof));
  }

  /** Returns {@code copy} with the time in {@code proof}, which has been verified. */
  public static Write applyProof(Write copy, byte[] proof) {
    return copy.withExtension(WriteExtension.FIRST_ACCEPT_TIME, Arrays.copyOf(proof, Long.BYTES));
  }

  /** Returns an independent key for {@code purpose}. No proof's input starts with its marker. */
  public byte[] deriveKey(String purpose) {
    Mac current = mac.get();
    current.update(ByteBuffer.allocate(Long.BYTES).putLong(Long.MIN_VALUE).array());
    return current.doFinal(purpose.getBytes(UTF_8));
  }

  /** It covers the content itself, since a client can find collisions of the content hash. */
  private byte[] createProof(Write write, String firstSite, long timeMillis) {
    ByteWriter header = new ByteWriter(96);
    header.writeLong(timeMillis);
    header.writeString(firstSite);
    header.writeBytes(write.getSessionKey().getEncoded());
    header.writeVarint(write.getSequence());
    Mac current = mac.get();
    current.update(header.getBuffer(), 0, header.getLength());
    current.update(write.getContent());
    return ByteBuffer.allocate(PROOF_BYTES)
        .putLong(timeMillis)
        .put(current.doFinal(), 0, PROOF_BYTES - Long.BYTES)
        .array();
  }

  private static Mac createMac(byte[] secret) {
    try {
      Mac created = Mac.getInstance(ALGORITHM);
      created.init(new SecretKeySpec(secret, ALGORITHM));
      return created;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }
}
