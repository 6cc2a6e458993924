package io.oxbow.site.request;

import io.oxbow.engine.RecordKey;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.RoundRobinQueue;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.ViewChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the pages of watches from the published view. All their work runs in slices with pauses
 * between them, so more watchers get fewer and more coalesced pages, and do not delay other
 * requests. Owned by the main loop.
 */
public final class WatchReads {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Watches take at most a fifth of the loop's time. */
  private static final int PAUSE_PER_WORK = 4;

  /** The pages that have been read, and wait for a second disk or for their turn to be sent. */
  private static final int MAX_OPEN_PAGES = 64;

  /** A page of changes ends once it holds this much. */
  private static final int MAX_PAGE_BYTES = 256 << 10;

  private static final int KEYS_PER_STEP = 256;

  /** A range stays for at least this long after its last request. */
  private static final long RANGE_RETENTION_MILLIS = 30_000;

  private final RecordReads reads;
  private final PublishedView published;
  private final EventLoop loop;
  private final Clock clock;
  private final ViewChanges changes;
  private final long originId;
  private final Metrics.Counter resetCounter;
  private final Metrics.Counter recordCounter;
  private final WatchedRanges ranges = new WatchedRanges();
  private final WatchedRecords recentRecords;
  private final RoundRobinQueue<PageRead> readyReads = new RoundRobinQueue<>();
  private final Queue<Runnable> readyResponses = new ArrayDeque<>();
  private int openPageCount;
  private boolean isSliceScheduled;

  /** The work since the last pause. */
  private long workNanos;

  public WatchReads(RequestSupport support, RecordReads reads, ViewChanges changes, long originId) {
    this.reads = reads;
    this.changes = changes;
    this.originId = originId;
    recentRecords = new WatchedRecords(reads);
    published = support.published();
    loop = support.environment().getMainLoop();
    clock = support.environment().getClock();
    Metrics metrics = support.environment().getMetrics();
    resetCounter = metrics.getCounter("site_watch_resets", "Watchers that had to scan again");
    recordCounter = metrics.getCounter("site_watch_records", "Records read for watchers");
    metrics.registerGauge("site_watch_ranges", "Watched prefixes", ranges::getRangeCount);
    metrics.registerGauge(
        "site_watch_changes", "Changed keys kept for watchers", ranges::getChangeCount);
  }

  public void watchRecords(
      RequestContext context, WatchRequest request, Responder<WatchPage> responder) {
    PageRead read = new PageRead(context, request, responder);
    WatchCursor cursor = request.cursor();
    if (cursor == null || !cursor.isCurrent() || request.waitMillis() == 0) {
      read.enqueue();
      return;
    }
    WatchedRanges.Range range = openRange(request);
    if (canContinue(request, range, cursor) && range.getChangesAfter(cursor.position()).isEmpty()) {
      read.awaitChange(range);
    } else {
      read.enqueue();
    }
  }

  private WatchedRanges.Range openRange(WatchRequest request) {
    if (ranges.getRangeCount() == 0) {
      changes.startRecording(this::scheduleSlice);
      loop.schedule(RANGE_RETENTION_MILLIS, this::removeUnusedRanges);
    }
    return ranges.openRange(request.prefix(), request.view(), clock.getMonotonicMillis());
  }

  private void removeUnusedRanges() {
    ranges.removeRangesUnusedSince(clock.getMonotonicMillis() - RANGE_RETENTION_MILLIS);
    if (ranges.getRangeCount() == 0) {
      changes.stopRecording();
      recentRecords.onAllKeysChanged();
    } else {
      loop.schedule(RANGE_RETENTION_MILLIS, this::removeUnusedRanges);
    }
  }

  private boolean canContinue(WatchRequest request, WatchedRanges.Range range, WatchCursor cursor) {
    return cursor.sourceId() == request.computeSourceId(originId)
        && range.hasAllChangesAfter(cursor.position());
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = clock.getMonotonicNanos() - workNanos;
    while (workNanos < SLICE_NANOS) {
      if (!runStep()) {
        isSliceScheduled = false;
        return;
      }
      workNanos = clock.getMonotonicNanos() - startNanos;
    }
    long pauseMillis = TimeUnit.NANOSECONDS.toMillis(PAUSE_PER_WORK * workNanos);
    workNanos = 0;
    loop.schedule(pauseMillis, this::runSlice);
  }

  /**
   * Returns false if there was nothing to do. Changes go before reads, so that pages are current.
   */
  private boolean runStep() {
    if (!readyResponses.isEmpty()) {
      readyResponses.remove().run();
    } else if (!changes.isEmpty()) {
      changes.drainKeys(KEYS_PER_STEP, List.of(recentRecords, ranges));
    } else if (!readyReads.isEmpty() && openPageCount < MAX_OPEN_PAGES) {
      readyReads.remove().start();
    } else {
      return false;
    }
    return true;
  }

  /** One request for a page. */
  private final class PageRead {
    private final RequestContext context;
    private final WatchRequest request;
    private final Responder<WatchPage> responder;
    private EventLoop.@Nullable Timer timer;
    private boolean isOpen;

    PageRead(RequestContext context, WatchRequest request, Responder<WatchPage> responder) {
      this.context = context;
      this.request = request;
      this.responder = responder;
    }

    void awaitChange(WatchedRanges.Range range) {
      Runnable waiter = this::enqueue;
      range.addWaiter(waiter);
      timer =
          loop.schedule(
              request.waitMillis(),
              () -> {
                range.removeWaiter(waiter);
                enqueue();
              });
    }

    void enqueue() {
      if (timer != null) {
        timer.cancel();
      }
      readyReads.add(context.caller().principal(), this);
      scheduleSlice();
    }

    void start() {
      reads.readHeldPartition(
          context,
          request.prefix().getPartition(),
          request.view(),
          this::readPage,
          Responders.create(
              (page, token) -> enqueueResponse(() -> responder.respond(page, token)),
              refusal -> enqueueResponse(() -> responder.refuse(refusal))));
    }

    private void enqueueResponse(Runnable respond) {
      readyResponses.add(
          () -> {
            openPageCount -= isOpen ? 1 : 0;
            respond.run();
          });
      scheduleSlice();
    }

    private WatchPage readPage() {
      isOpen = true;
      openPageCount++;
      WatchedRanges.Range range = openRange(request);
      WatchCursor cursor = request.cursor();
      WatchPage page;
      if (cursor == null || !canContinue(request, range, cursor)) {
        resetCounter.add(cursor == null ? 0 : 1);
        page = scanRecords(range, ranges.getPosition(), null);
      } else if (cursor.scanAfter() != null) {
        page = scanRecords(range, cursor.position(), cursor.scanAfter());
      } else {
        page = readChanges(range, cursor.position());
      }
      recordCounter.add(page.records().size());
      return page;
    }

    private WatchPage scanRecords(
        WatchedRanges.Range range, long position, @Nullable String afterKey) {
      RecordPage page = reads.scanLocally(request.createScan(afterKey));
      return new WatchPage(
          afterKey == null, page.records(), createCursor(range, position, page.next()), page.csn());
    }

    private WatchPage readChanges(WatchedRanges.Range range, long afterPosition) {
      List<RecordResult> records = new ArrayList<>();
      long position = afterPosition;
      long byteCount = 0;
      for (Map.Entry<Long, RecordKey> change : range.getChangesAfter(position).entrySet()) {
        if (records.size() == WatchRequest.PAGE_SIZE || byteCount >= MAX_PAGE_BYTES) {
          break;
        }
        RecordResult record =
            changes.isEmpty()
                ? recentRecords.readRecord(change.getValue(), request.view())
                : reads.readRecord(change.getValue(), request.view());
        records.add(record);
        byteCount += record.value() == null ? 0 : record.value().length;
        position = change.getKey();
      }
      return new WatchPage(false, records, createCursor(range, position, null), published.getCsn());
    }

    private WatchCursor createCursor(
        WatchedRanges.Range range, long position, @Nullable String scanAfter) {
      boolean isCurrent =
          scanAfter == null && changes.isEmpty() && range.getChangesAfter(position).isEmpty();
      return new WatchCursor(request.computeSourceId(originId), position, scanAfter, isCurrent);
    }
  }
}
