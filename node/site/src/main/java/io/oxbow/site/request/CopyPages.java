package io.oxbow.site.request;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.CopyCursor;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.CopyScan;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchRequest;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of devices' local copies for {@link WatchReads}. The committed scan, whose cost
 * depends on the size of the prefix, runs on a worker that no other request uses. Main loop.
 */
final class CopyPages {
  private final PublishedView published;
  private final PageReader reader;
  private final BiFunction<RecordKey, ReadView, RecordResult> records;
  private final Metrics.Counter passCounter;
  private final Metrics.Counter fullCopyCounter;

  CopyPages(RequestSupport support, BiFunction<RecordKey, ReadView, RecordResult> records) {
    this.records = records;
    published = support.published();
    reader = new PageReader(support.environment(), "copy-reader");
    Metrics metrics = support.environment().getMetrics();
    passCounter = metrics.getCounter("site_copy_resumptions", "Local copies resumed by version");
    fullCopyCounter = metrics.getCounter("site_copy_downloads", "Local copies sent in full");
  }

  @Nullable Refusal checkCursor(CopyRequest request) {
    return createScan(request).checkCursor();
  }

  /** Calls {@code onPage} on the main loop, now or later, with a page of the present view. */
  void readPage(CopyRequest request, WatchedChanges changes, Consumer<CopyPage> onPage) {
    CopyScan scan = createScan(request);
    CopyCursor cursor = scan.findScannedCursor();
    if (cursor == null || !changes.canContinue(cursor.watch())) {
      WatchCursor start = changes.createStartCursor();
      reader.readPage(
          published.getPrefix(),
          state -> scan.readPage(state, start.sourceId(), start.position()),
          page -> {
            passCounter.add(page.reset() == CopyPage.Reset.TENTATIVE ? 1 : 0);
            fullCopyCounter.add(page.reset() == CopyPage.Reset.ALL ? 1 : 0);
            onPage.accept(page);
          });
    } else if (cursor.phase() == CopyCursor.Phase.TENTATIVE_SCAN) {
      onPage.accept(scanTentativeRows(request, cursor, changes));
    } else {
      List<CopyPage.Entry> entries = new ArrayList<>();
      WatchCursor next =
          changes.readChanges(cursor.watch().position(), key -> addEntry(entries, key));
      onPage.accept(createPage(entries, cursor, CopyCursor.Phase.CHANGES, next));
    }
  }

  private CopyScan createScan(CopyRequest request) {
    CommittedPrefix prefix = published.getPrefix();
    return new CopyScan(
        request,
        prefix.getPosition().getHistoryId(),
        prefix.getPosition().getCsn(),
        prefix.getCatalog().getRestores());
  }

  private CopyPage scanTentativeRows(
      CopyRequest request, CopyCursor cursor, WatchedChanges changes) {
    KeyRange range = request.getRangeAfter(cursor.watch().scanAfter());
    Iterator<TentativeValue> rows = published.scanTentativeValues(RecordKey.wrap(range.startKey()));
    List<CopyPage.Entry> entries = new ArrayList<>();
    String nextAfter = null;
    long byteCount = 0;
    while (nextAfter == null && rows.hasNext()) {
      RecordKey key = rows.next().key();
      if (!range.contains(key)) {
        break;
      }
      byteCount += addEntry(entries, key);
      if (entries.size() == WatchRequest.PAGE_SIZE || byteCount >= CopyPage.MAX_BYTES) {
        nextAfter = key.getKey();
      }
    }
    return createPage(
        entries,
        cursor,
        nextAfter == null ? CopyCursor.Phase.CHANGES : CopyCursor.Phase.TENTATIVE_SCAN,
        changes.createCursor(cursor.watch().position(), nextAfter));
  }

  /** Returns the size of the added entry. */
  private long addEntry(List<CopyPage.Entry> entries, RecordKey key) {
    RecordResult visible = records.apply(key, ReadView.TENTATIVE);
    entries.add(
        visible.tentative()
            ? new CopyPage.Entry(records.apply(key, ReadView.COMMITTED), visible)
            : new CopyPage.Entry(visible, null));
    return entries.getLast().countBytes();
  }

  private CopyPage createPage(
      List<CopyPage.Entry> entries, CopyCursor cursor, CopyCursor.Phase phase, WatchCursor watch) {
    long csn = published.getCsn();
    return new CopyPage(CopyPage.Reset.NONE, entries, cursor.advance(csn, phase, watch), csn);
  }
}
