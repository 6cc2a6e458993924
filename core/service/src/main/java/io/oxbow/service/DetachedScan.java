package io.oxbow.service;

import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scan with a copy of the tentative values that its page can use, so any thread may run it. */
public final class DetachedScan {
  /** The most tentative records under an index's prefix that are copied. */
  private static final int MAX_INDEXED_RECORDS = 10_000;

  /** Records of this size fill a page and leave another one, so the page gets a cursor. */
  private static final long MAX_COPIED_BYTES = 2L * CommittedReads.MAX_PAGE_BYTES;

  private final ScanRequest request;
  private final List<Effect> scannedRows = new ArrayList<>();

  /** The bodies, and the records that index entries may refer to. */
  private final Map<RecordKey, Effect> otherRows = new HashMap<>();

  /** At most the size of the copied records in a page. Their heads and bodies can be larger. */
  private long copiedBytes;

  private DetachedScan(ScanRequest request) {
    this.request = request;
  }

  /**
   * Returns null if the scan may use too many tentative values.
   *
   * @param openOverlay returns the overlay's values and deletions from a key on, in key order
   * @param findOverlayRow returns the overlay's value or deletion of a key, or null
   */
  public static @Nullable DetachedScan create(
      StateView state,
      ScanRequest request,
      Function<RecordKey, Iterator<Effect>> openOverlay,
      Function<RecordKey, @Nullable Effect> findOverlayRow) {
    DetachedScan scan = new DetachedScan(request);
    ScanPlan plan = ScanPlan.create(state, request);
    Iterator<Effect> rows = openOverlay.apply(RecordKey.wrap(plan.range().startKey()));
    int liveCount = 0;
    // Each of these limits ends the page.
    while (liveCount <= request.limit()
        && scan.copiedBytes <= MAX_COPIED_BYTES
        && scan.scannedRows.size() - liveCount <= CommittedReads.MAX_SKIPPED_RECORDS) {
      Effect row = CommittedReads.readOverlay(rows, plan.range());
      if (row == null) {
        break;
      }
      scan.scannedRows.add(row);
      scan.countBytes(row);
      scan.copyBody(row, findOverlayRow);
      liveCount += row.isDeletion() ? 0 : 1;
    }
    IndexRecord index = plan.index();
    if (index == null) {
      return scan;
    }
    if (scan.copiedBytes > MAX_COPIED_BYTES) {
      // Index entries can be larger than their records, so they may not fill the page.
      return null;
    }
    RecordKey prefix = RecordKey.of(request.partition(), index.prefix());
    KeyRange range = KeyRange.ofPrefix(prefix);
    rows = openOverlay.apply(prefix);
    for (Effect row; (row = CommittedReads.readOverlay(rows, range)) != null; ) {
      if (scan.otherRows.size() >= MAX_INDEXED_RECORDS || scan.copiedBytes > MAX_COPIED_BYTES) {
        return null;
      }
      scan.otherRows.put(row.key(), row);
      scan.countBytes(row);
      scan.copyBody(row, findOverlayRow);
    }
    return scan;
  }

  /** Reads the page. {@code state} is the one with which the scan was created. */
  public RecordPage readPage(StateView state) {
    RecordReader rows =
        key -> otherRows.containsKey(key) ? otherRows.get(key).value() : state.readValue(key);
    return CommittedReads.scanRecords(
        state,
        request,
        _ -> scannedRows.iterator(),
        rows,
        key -> CommittedReads.getRecord(state, key, otherRows.get(key), rows));
  }

  private void copyBody(Effect row, Function<RecordKey, @Nullable Effect> findOverlayRow) {
    Effect body =
        SplitRecords.isHead(row.key(), row.value())
            ? findOverlayRow.apply(SplitRecords.getBodyKey(row.key()))
            : null;
    if (body != null) {
      otherRows.put(body.key(), body);
    }
  }

  private void countBytes(Effect row) {
    byte[] value = row.value();
    if (value == null) {
      return;
    }
    copiedBytes += row.key().getEncoded().length + value.length;
    if (SplitRecords.isHead(row.key(), value)) {
      // The record has the cold fields in place of the head's descriptor.
      RecordHead head = new RecordHead(value, 0);
      copiedBytes += head.getColdByteCount() - head.getFieldsStart();
    }
  }
}
