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
   * @param nodeCsn the member's last CSN when it sent the page
   * @param receivedNanos when the page arrived
   */
  record Boundary(
      @Nullable Long csn, String csnSql, String changeSql, long nodeCsn, long receivedNanos) {
    Boundary(long csn, String changeSql, long nodeCsn) {
      this(csn, Long.toString(csn), changeSql, nodeCsn, System.nanoTime());
    }

    static Boundary createRewind(String csnSql, String changeSql) {
      return new Boundary(null, csnSql, changeSql, 0, 0);
    }
  }
}
