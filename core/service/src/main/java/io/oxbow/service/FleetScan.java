package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** Reads one page of a {@link FleetScanRequest} from one view. Any thread may use it. */
public final class FleetScan {
  /** A page ends with the partition in which it has taken this long, as many tombstones can. */
  private static final long MAX_PAGE_MILLIS = 500;

  private final StateView view;
  private final FleetScanRequest request;
  private final FleetCursor start;

  /** The page continues at {@code start}, whose CSN is that of {@code view}. */
  public FleetScan(StateView view, FleetScanRequest request, FleetCursor start) {
    this.view = view;
    this.request = request;
    this.start = start;
  }

  /** Returns why the view cannot answer the request, or null. Call it before {@link #readPage}. */
  public @Nullable Refusal checkRequest() {
    if (start.partition().indexOf(0) >= 0) {
      return FleetCursor.createInvalidRefusal();
    }
    return CommittedReads.checkScan(
        view, request.scan().forPage(start.partition(), start.after(), 1));
  }

  /** Reads those of {@code partitions} that do not precede the start. */
  public RecordPage readPage(NavigableSet<String> partitions, Clock clock) {
    long deadlineMillis = clock.getMonotonicMillis() + MAX_PAGE_MILLIS;
    List<RecordResult> records = new ArrayList<>();
    long byteCount = 0;
    boolean isFull = false;
    for (String partition : partitions.tailSet(start.partition(), /* inclusive= */ true)) {
      if (isFull) {
        return createPage(records, partition, null);
      }
      RecordPage page = readPartition(partition, request.scan().limit() - records.size());
      records.addAll(page.records());
      if (page.next() != null) {
        return createPage(records, partition, page.next());
      }
      for (RecordResult record : page.records()) {
        byteCount += CommittedReads.getSizeBytes(record);
      }
      isFull =
          records.size() >= request.scan().limit()
              || byteCount >= CommittedReads.MAX_PAGE_BYTES
              || clock.getMonotonicMillis() >= deadlineMillis;
    }
    return new RecordPage(records, null, start.csn());
  }

  private RecordPage readPartition(String partition, int limit) {
    if (request.isExactKey()) {
      RecordResult record =
          CommittedReads.getRecord(view, RecordKey.of(partition, request.scan().prefix()));
      return new RecordPage(
          record.value() == null ? List.of() : List.of(record), null, start.csn());
    }
    String after = partition.equals(start.partition()) ? start.after() : null;
    return CommittedReads.scanRecords(view, request.scan().forPage(partition, after, limit));
  }

  private RecordPage createPage(
      List<RecordResult> records, String partition, @Nullable String after) {
    return new RecordPage(
        records,
        new FleetCursor(start.viewId(), start.csn(), partition, after).encode(),
        start.csn());
  }
}
