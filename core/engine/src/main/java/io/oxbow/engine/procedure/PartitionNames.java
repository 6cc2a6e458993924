package io.oxbow.engine.procedure;

import io.oxbow.engine.value.InvalidFieldException;

/** The syntax of the partitions that clients use, which sites and replica sets share. */
public final class PartitionNames {
  public static final int MAX_BYTES = 64;
  public static final String DESCRIPTION =
      "1 to 64 of A-Z a-z 0-9 . _ - and start with a letter or digit";

  private PartitionNames() {}

  public static boolean isValid(byte[] text, int start, int end) {
    if (end <= start || end - start > MAX_BYTES || !isAlphanumeric(text[start])) {
      return false;
    }
    for (int index = start + 1; index < end; index++) {
      byte character = text[index];
      if (!isAlphanumeric(character) && character != '-' && character != '_' && character != '.') {
        return false;
      }
    }
    return true;
  }

  private static boolean isAlphanumeric(byte character) {
    int lowerCase = character | 0x20;
    return (lowerCase >= 'a' && lowerCase <= 'z') || (character >= '0' && character <= '9');
  }

  public static InvalidFieldException createUnknownError(String path, String partition) {
    return new InvalidFieldException(
        path,
        "is '"
            + partition
            + "', which does not exist: no site subscribes to that partition or may write it");
  }
}
