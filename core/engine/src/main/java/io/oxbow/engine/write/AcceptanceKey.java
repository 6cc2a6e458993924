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
import java.util.Map;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The secret with which a site node authenticates the time and the site of a write's first
 * acknowledgement. A client returns that proof with a resend, so that {@code revoke --since} judges
 * a copy at another site by the first time. A thief cannot make one for another write. Immutable
 * and thread-safe.
 *
 * <p>All nodes share the key. That trusts them no further, since each vouches for the times and the
 * first sites of its own writes.
 */
public final class AcceptanceKey {
  /** The length of a proof: the time, and a truncated HMAC. */
  public static final int PROOF_BYTES = Long.BYTES + 12;

  public static final String RECORD_NAME = "acceptance_key";

  private static final String ALGORITHM = "HmacSHA256";
  private static final int SECRET_BYTES = 32;

  private final ThreadLocal<Mac> mac;

  private AcceptanceKey(byte[] secret) {
    mac = ThreadLocal.withInitial(() -> createMac(secret));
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

  public static AcceptanceKey decodeRecord(byte[] value) {
    return new AcceptanceKey(
        ValueNode.decode(RECORD_NAME, value).getField("secret").getString().getBytes(UTF_8));
  }

  /** Returns the earliest time at which a node is known to have accepted {@code write}. */
  public static long getFirstAcceptTimeMillis(Write write) {
    byte[] first = write.findExtension(WriteExtension.FIRST_ACCEPT_TIME);
    return first == null || first.length != Long.BYTES
        ? write.getAcceptTimeMillis()
        : Math.min(write.getAcceptTimeMillis(), ByteBuffer.wrap(first).getLong());
  }

  public byte[] createProof(Write accepted) {
    return createProof(accepted, accepted.getFirstSite(), getFirstAcceptTimeMillis(accepted));
  }

  /** Returns whether {@code proof} shows that {@code firstSite} has acknowledged {@code copy}. */
  public boolean isProof(Write copy, String firstSite, byte[] proof) {
    return MessageDigest.isEqual(
        proof, createProof(copy, firstSite, ByteBuffer.wrap(proof).getLong()));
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
