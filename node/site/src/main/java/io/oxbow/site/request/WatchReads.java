package io.oxbow.site.request;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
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
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the pages of watches and local copies from the published view. All their work runs in
 * slices with pauses between them, so more watchers get fewer and more coalesced pages, and do not
 * delay other requests. Owned by the main loop.
 */
public final class WatchReads {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Watches take at most a fifth of the loop's time. */
  private static final int PAUSE_PER_WORK = 4;

  /** The pages that have been read, and wait for a second disk or for their turn to be sent. */
  private static final int MAX_OPEN_PAGES = 64;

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
  private final CopyPages copyPages;
  private final RoundRobinQueue<PageRead<?>> readyReads = new RoundRobinQueue<>();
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
    copyPages = new CopyPages(support, this::readChangedRecord);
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
    startRead(
        new PageRead<>(
            context,
            request,
            () -> null,
            (watched, onPage) -> onPage.accept(readWatchPage(request, watched)),
            responder));
  }

  public void copyRecords(
      RequestContext context, CopyRequest request, Responder<CopyPage> responder) {
    startRead(
        new PageRead<>(
            context,
            request.toWatchRequest(),
            () -> copyPages.checkCursor(request),
            (watched, onPage) -> copyPages.readPage(request, watched, onPage),
            responder));
  }

  private void startRead(PageRead<?> read) {
    WatchRequest request = read.request;
    WatchCursor cursor = request.cursor();
    if (cursor == null || !cursor.isCurrent() || request.waitMillis() == 0) {
      read.enqueue();
      return;
    }
    WatchedChanges watched = openRange(request);
    if (watched.canContinue(cursor)
        && watched.range().getChangesAfter(cursor.position()).isEmpty()) {
      read.awaitChange(watched.range());
    } else {
      read.enqueue();
    }
  }

  private WatchedChanges openRange(WatchRequest request) {
    if (ranges.getRangeCount() == 0) {
      changes.startRecording(this::scheduleSlice);
      loop.schedule(RANGE_RETENTION_MILLIS, this::removeUnusedRanges);
    }
    WatchedRanges.Range range =
        ranges.openRange(request.prefix(), request.view(), clock.getMonotonicMillis());
    return new WatchedChanges(
        range, request.computeSourceId(originId), ranges.getPosition(), changes.isEmpty());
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

  private WatchPage readWatchPage(WatchRequest request, WatchedChanges watched) {
    WatchCursor cursor = request.cursor();
    WatchPage page;
    if (cursor == null || !watched.canContinue(cursor)) {
      resetCounter.add(cursor == null ? 0 : 1);
      page = scanRecords(request, watched, watched.createStartCursor());
    } else if (cursor.scanAfter() != null) {
      page = scanRecords(request, watched, cursor);
    } else {
      List<RecordResult> records = new ArrayList<>();
      WatchCursor next =
          watched.readChanges(
              cursor.position(),
              key -> {
                RecordResult record = readChangedRecord(key, request.view());
                records.add(record);
                return record.value() == null ? 0 : record.value().length;
              });
      page = new WatchPage(false, records, next, published.getCsn());
    }
    recordCounter.add(page.records().size());
    return page;
  }

  private WatchPage scanRecords(WatchRequest request, WatchedChanges watched, WatchCursor cursor) {
    RecordPage page = reads.scanLocally(request.createScan(cursor.scanAfter()));
    WatchCursor next = watched.createCursor(cursor.position(), page.next());
    return new WatchPage(cursor.scanAfter() == null, page.records(), next, page.csn());
  }

  private RecordResult readChangedRecord(RecordKey key, ReadView view) {
    return changes.isEmpty() ? recentRecords.readRecord(key, view) : reads.readRecord(key, view);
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
  private final class PageRead<T> {
    private final RequestContext context;
    private final WatchRequest request;
    private final Supplier<@Nullable Refusal> check;
    private final BiConsumer<WatchedChanges, Consumer<T>> reader;
    private final Responder<T> responder;
    private EventLoop.@Nullable Timer timer;
    private boolean isOpen;

    /** {@code reader} passes on the page, possibly after a worker has read it. */
    PageRead(
        RequestContext context,
        WatchRequest request,
        Supplier<@Nullable Refusal> check,
        BiConsumer<WatchedChanges, Consumer<T>> reader,
        Responder<T> responder) {
      this.check = check;
      this.reader = reader;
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
          check,
          this::readPage,
          Responders.create(
              (pending, token) ->
                  pending.awaitPage(page -> enqueueResponse(() -> responder.respond(page, token))),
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

    private PendingPage<T> readPage() {
      isOpen = true;
      openPageCount++;
      PendingPage<T> pending = new PendingPage<>(null);
      reader.accept(openRange(request), pending::setPage);
      return pending;
    }
  }
}
