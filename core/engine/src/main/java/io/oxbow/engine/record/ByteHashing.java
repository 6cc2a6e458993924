package io.oxbow.engine.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** XXH3, whose output is the same in every process and release. */
public final class ByteHashing {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private ByteHashing() {}

  public static long computeHash(long first, long second) {
    return HASHER.hashLongLongToLong(first, second);
  }

  public static long computeHash(byte[] buffer, int start, int end) {
    return HASHER.hashBytesToLong(buffer, start, end - start);
  }
}
