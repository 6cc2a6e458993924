package io.oxbow.bench.workload;

import java.math.BigInteger;

/** An invertible mapping from serial numbers to 18-digit ids that are scattered in key order. */
final class Barcodes {
  private static final long MIN_BARCODE = 100_000_000_000_000_000L;
  static final long SERIAL_COUNT = 9 * MIN_BARCODE;

  private static final int LENGTH = 18;
  private static final int BIT_COUNT = 60;
  private static final long MASK = (1L << BIT_COUNT) - 1;
  private static final long MULTIPLIER = 0x0e3779b97f4a7c15L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(BIT_COUNT)).longValue();

  private Barcodes() {}

  static String formatSerial(long serial) {
    return Long.toString(MIN_BARCODE + permuteSerial(serial, MULTIPLIER));
  }

  /** Returns -1 if {@code text} is no barcode. */
  static long parseSerial(String text) {
    if (text.length() != LENGTH
        || text.charAt(0) == '0'
        || !text.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      return -1;
    }
    return permuteSerial(Long.parseLong(text) - MIN_BARCODE, INVERSE_MULTIPLIER);
  }

  /** Repeats a permutation of 60 bits until the result is in range, which is cycle walking. */
  private static long permuteSerial(long serial, long multiplier) {
    long bits = serial;
    do {
      bits = (foldBits(bits) * multiplier) & MASK;
      bits = foldBits((foldBits(bits) * multiplier) & MASK);
    } while (bits >= SERIAL_COUNT);
    return bits;
  }

  /** Is its own inverse. */
  private static long foldBits(long bits) {
    return bits ^ (bits >>> (BIT_COUNT / 2));
  }
}
