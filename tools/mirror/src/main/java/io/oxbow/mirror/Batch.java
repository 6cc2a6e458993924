package io.oxbow.mirror;

import org.jspecify.annotations.Nullable;

/**
 * What one page adds to a transaction.
 *
 * @param boundary null unless the transaction ends with this batch
 */
record Batch(CopyRows rows, @Nullable Boundary boundary) {
  /**
   * The end of a transaction, at a commit boundary.
   *
   * @param csn the new cursor; null for a rewind
   * @param csnSql its expression
   * @param changeSql common table expressions that move the rows of {@code staged} into the table.
   *     They must change nothing unless {@code moved} has a row, which holds the new {@code csn}
   * @param nodeCsn a CSN that covers every commit from before {@code requestNanos}
   * @param requestNanos a time before the request of the page that has {@code nodeCsn}
   */
  record Boundary(
      @Nullable Long csn, String csnSql, String changeSql, long nodeCsn, long requestNanos) {
    Boundary(long csn, String changeSql, long nodeCsn, long requestNanos) {
      this(csn, Long.toString(csn), changeSql, nodeCsn, requestNanos);
    }

    static Boundary createRewind(String csnSql, String changeSql) {
      return new Boundary(null, csnSql, changeSql, 0, 0);
    }
  }
}
