package io.oxbow.service;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next edits of a device's local copy, which has a committed and a tentative layer.
 *
 * @param reset the layers to empty first
 * @param entries each replaces both layers of its key
 */
public record CopyPage(Reset reset, List<Entry> entries, CopyCursor cursor, long csn) {
  /** A page ends once its values hold this much. */
  public static final int MAX_BYTES = 256 << 10;

  /** The layers that a page empties. */
  public enum Reset {
    NONE,
    TENTATIVE,
    ALL
  }

  /**
   * Both layers of one key. A result without a value is an absent record.
   *
   * @param tentative null if no tentative write changes the record
   */
  public record Entry(RecordResult committed, @Nullable RecordResult tentative) {
    public long countBytes() {
      return (long) committed.key().getEncoded().length
          + countValueBytes(committed)
          + countValueBytes(tentative);
    }

    private static int countValueBytes(@Nullable RecordResult record) {
      byte[] value = record == null ? null : record.value();
      return value == null ? 0 : value.length;
    }
  }
}
