package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.builtin.PutRecords;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the value that a row had when it was exported, so that an import can tell the user's
 * edits from concurrent changes.
 *
 * @param addressDigest of the cluster, partition and key
 * @param recordDigest of the whole record
 * @param rowDigest of the fields that {@code --fields} named; null if the row has the whole record
 */
record ExportedVersion(String addressDigest, String recordDigest, @Nullable String rowDigest) {
  static final String FIELD_NAME = "exported_version";

  private static final int ADDRESS_DIGEST_LENGTH = 12;

  /** The leading letter keeps a spreadsheet from reading it as a number. */
  private static final Pattern FORMAT =
      Pattern.compile("v1-([0-9a-f]{12})-([0-9a-f]{16})(?:-([0-9a-f]{16}))?");

  /** {@code record} and {@code row} are canonical values. */
  static ExportedVersion create(
      String clusterId, String partition, String key, byte[] record, byte @Nullable [] row) {
    return new ExportedVersion(
        computeAddressDigest(clusterId, partition, key),
        PutRecords.computeDigest(record),
        row == null ? null : PutRecords.computeDigest(row));
  }

  /** Returns null for an empty text, which is a row that the user added. */
  static @Nullable ExportedVersion parseText(long lineNumber, String text) {
    if (text.isEmpty()) {
      return null;
    }
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new InputException(
          lineNumber, FIELD_NAME + " is \"" + text + "\", expected what export wrote, or nothing");
    }
    return new ExportedVersion(matcher.group(1), matcher.group(2), matcher.group(3));
  }

  String formatText() {
    return "v1-" + addressDigest + "-" + recordDigest + (isPartial() ? "-" + rowDigest : "");
  }

  /** Returns false for a row that is copied to another cluster, partition or key. */
  boolean hasAddress(String clusterId, String partition, String key) {
    return addressDigest.equals(computeAddressDigest(clusterId, partition, key));
  }

  /** Returns whether the row has named fields, of which the record may have more. */
  boolean isPartial() {
    return rowDigest != null;
  }

  boolean isEdited(byte[] canonicalRow) {
    return !Objects.requireNonNullElse(rowDigest, recordDigest)
        .equals(PutRecords.computeDigest(canonicalRow));
  }

  private static String computeAddressDigest(String clusterId, String partition, String key) {
    return PutRecords.computeDigest((clusterId + "/" + partition + "/" + key).getBytes(UTF_8))
        .substring(0, ADDRESS_DIGEST_LENGTH);
  }
}
