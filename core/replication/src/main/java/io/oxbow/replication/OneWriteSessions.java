package io.oxbow.replication;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that a node assigns to writes without one, and what remains of them in a partition
 * once their verdicts have expired.
 *
 * <p>An id is {@code once-SERIES-NUMBER}, with 24 and 12 hex digits. A node draws a series for each
 * principal, and counts. An expired session is two bits in the <em>page</em> of 4,096 ids that has
 * its own: whether sequence 1 was used, and whether it was rejected. No clock is involved, so a
 * resend is a duplicate and a first copy runs, however late either arrives.
 */
public record OneWriteSessions(String partition) {
  public static final int SERIES_BYTES = 12;

  private static final byte KEY_TAG = 'w';
  private static final String ID_PREFIX = "once-";
  private static final int NUMBER_DIGITS = 12;
  private static final int PAGE_DIGITS = 3;
  private static final int ID_LENGTH = ID_PREFIX.length() + 2 * SERIES_BYTES + 1 + NUMBER_DIGITS;
  private static final byte[] ENCODED_PREFIX = ('\0' + ID_PREFIX).getBytes(StandardCharsets.UTF_8);

  /** {@code series} has {@link #SERIES_BYTES} random bytes. */
  public static String formatId(byte[] series, long number) {
    HexFormat hex = HexFormat.of();
    return ID_PREFIX + hex.formatHex(series) + "-" + hex.toHexDigits(number, NUMBER_DIGITS);
  }

  /**
   * Returns whether {@code session} has a position in a page. A client may choose such an id too.
   */
  public static boolean hasPage(SessionKey session) {
    byte[] encoded = session.getEncoded();
    int start = encoded.length - ID_LENGTH - 1;
    if (start < 0
        || !Arrays.equals(
            encoded,
            start,
            start + ENCODED_PREFIX.length,
            ENCODED_PREFIX,
            0,
            ENCODED_PREFIX.length)) {
      return false;
    }
    for (int index = encoded.length - PAGE_DIGITS; index < encoded.length; index++) {
      if ("0123456789abcdef".indexOf(encoded[index]) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the last id of the page of {@code session}. */
  public static SessionKey getLastInPage(SessionKey session) {
    byte[] encoded = session.getEncoded().clone();
    Arrays.fill(encoded, encoded.length - PAGE_DIGITS, encoded.length, (byte) 'f');
    return SessionKey.wrap(encoded);
  }

  /** Returns the replacement of a run with which an expiry moves its session into pages. */
  public static byte[] encodeExpiryRequest() {
    return new byte[] {0};
  }

  public static boolean isUsed(byte @Nullable [] page, SessionKey session) {
    return getBit(page, getBitIndex(session));
  }

  public static boolean isRejected(byte @Nullable [] page, SessionKey session) {
    return getBit(page, getBitIndex(session) + 1);
  }

  /** Returns {@code page} with {@code session} marked as used. */
  public static byte[] addSession(byte @Nullable [] page, SessionKey session, boolean isRejected) {
    BitSet bits = page == null ? new BitSet() : BitSet.valueOf(page);
    bits.set(getBitIndex(session));
    bits.set(getBitIndex(session) + 1, isRejected);
    return bits.toByteArray();
  }

  /** Returns the sessions that {@code page}, the value of {@code pageKey}, marks as used. */
  public static List<SessionKey> listSessions(RecordKey pageKey, byte[] page) {
    byte[] key = pageKey.getEncoded();
    int start = pageKey.getPartitionLength() + 2;
    return BitSet.valueOf(page).stream()
        .filter(bitIndex -> bitIndex % 2 == 0)
        .mapToObj(
            bitIndex -> {
              ByteWriter session = new ByteWriter(key.length - start + PAGE_DIGITS);
              session.writeRaw(key, start, key.length - start);
              String digits = HexFormat.of().toHexDigits(bitIndex / 2, PAGE_DIGITS);
              session.writeRaw(digits.getBytes(StandardCharsets.UTF_8));
              return SessionKey.wrap(session.toByteArray());
            })
        .toList();
  }

  public RecordKey getPagePrefix() {
    return RecordKey.of(partition, new byte[] {KEY_TAG});
  }

  public RecordKey createPageKey(SessionKey session) {
    ByteWriter key = new ByteWriter(1 + session.getEncoded().length);
    key.writeByte(KEY_TAG);
    key.writeRaw(session.getEncoded(), 0, session.getEncoded().length - PAGE_DIGITS);
    return RecordKey.of(partition, key.toByteArray());
  }

  public RecordKey createPrincipalPrefix(String principal) {
    return SessionKey.appendPrincipal(getPagePrefix(), principal);
  }

  private static int getBitIndex(SessionKey session) {
    String id = session.getSession();
    return 2 * HexFormat.fromHexDigits(id, id.length() - PAGE_DIGITS, id.length());
  }

  private static boolean getBit(byte @Nullable [] page, int index) {
    return page != null && index / 8 < page.length && (page[index / 8] & 1 << index % 8) != 0;
  }
}
