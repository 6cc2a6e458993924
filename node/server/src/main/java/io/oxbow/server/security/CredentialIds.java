package io.oxbow.server.security;

import java.security.SecureRandom;
import java.util.HexFormat;

/** The ids of tokens and certificates: 16 hexadecimal digits, with a checksum. */
public final class CredentialIds {
  /** Each id is a multiple of this prime. A wrong digit, or two swapped neighbours, ends that. */
  private static final long MODULUS = 1021;

  private static final SecureRandom RANDOM = new SecureRandom();

  private CredentialIds() {}

  /** The first digit is not 0, which a certificate's serial number would lose. */
  static String generateId() {
    return Long.toHexString(
        RANDOM.nextLong(Math.ceilDiv(1L << 60, MODULUS), Long.MAX_VALUE / MODULUS) * MODULUS);
  }

  /** The ids of releases before 0.3.0 have no checksum. */
  public static boolean hasValidChecksum(String id) {
    return id.matches("[1-7][0-9a-f]{15}") && HexFormat.fromHexDigitsToLong(id) % MODULUS == 0;
  }
}
