package io.oxbow.site.replica;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.site.log.CommitOrderLog;
import io.oxbow.site.log.CommitOrderLog.MissingRange;
import org.jspecify.annotations.Nullable;

/**
 * Adds the store's verdict runs that no frame has brought to the {@link CommitOrderLog}. Owned by
 * the store's loop; every call blocks on the disk.
 */
final class CommitOrderScan {
  private static final int SLICE_BYTES = 128 << 10;

  private final CommittedStore store;
  private final CommitOrderLog order;
  private @Nullable MissingRange scannedRange;
  private @Nullable RecordKey lastKey;

  CommitOrderScan(CommittedStore store, CommitOrderLog order) {
    this.store = store;
    this.order = order;
  }

  /** Returns whether more slices follow. */
  boolean scanSlice() {
    MissingRange range = order.findMissingRange();
    if (range == null || range.isScanned()) {
      return false;
    }
    if (!range.equals(scannedRange)) {
      scannedRange = range;
      lastKey = null;
    }
    try (StateView view = store.openView();
        StateCursor cursor = openCursor(view)) {
      for (long bytes = 0; bytes < SLICE_BYTES; ) {
        Effect record = cursor.readNext();
        if (record == null) {
          scannedRange = null;
          order.finishScan(range);
          return false;
        }
        byte[] value = record.value();
        if (value != null
            && record.version() > range.afterCsn()
            && record.version() <= range.throughCsn()) {
          order.addRun(
              SetRecords.getKeySession(record.key()),
              VerdictRun.decode(SetRecords.getKeyNumber(record.key()), value),
              record.version());
        }
        lastKey = record.key();
        bytes += record.getSizeBytes();
      }
    }
    return true;
  }

  private StateCursor openCursor(StateView view) {
    KeyRange runs = KeyRange.ofPrefix(CommittedPrefix.findSetRecords(view).getVerdictPrefix());
    return view.openCursor(
        lastKey == null ? runs : runs.startAfter(lastKey), StateCursor.Direction.ASCENDING);
  }
}
