package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges the cursor of a local copy against one committed state, and reads the rows that the copy
 * lacks by their versions. It keeps nothing about the device. Any thread may use it.
 */
public final class CopyScan {
  private static final int MAX_PAGE_ENTRIES = 2048;

  /** Examining this many rows takes about 10 ms. */
  private static final int MAX_EXAMINED_ROWS = 16_384;

  private final CopyRequest request;
  private final long historyId;
  private final long scopeId;
  private final long csn;

  /** Null if the request has no cursor, or one that is not of this history and prefix. */
  private final @Nullable CopyCursor cursor;

  public CopyScan(CopyRequest request, long historyId, long csn, Restores restores) {
    this.request = request;
    this.historyId = historyId;
    this.csn = csn;
    RestoreRecord gap = restores.findLatestInexact();
    scopeId = request.prefix().computeStableHash() ^ (gap == null ? 0 : gap.getStartCsn());
    CopyCursor sent = request.cursor();
    cursor =
        sent != null
                && (sent.historyId() == historyId || precedesExactRestores(sent, restores))
                && sent.scopeId() == scopeId
                && restores.containsCsn(sent.maxCsn())
            ? sent.withHistoryId(historyId)
            : null;
  }

  /** An override can reuse a few CSNs, so a cursor from before one may name another commit. */
  private static boolean precedesExactRestores(CopyCursor sent, Restores restores) {
    return restores.findFirstAfter(sent.maxCsn()) != null
        && restores.containsPosition(sent.historyId(), sent.maxCsn())
        && restores.listRecords().stream()
            .filter(restore -> restore.getStartCsn() > sent.maxCsn())
            .allMatch(restore -> restore.isExact() && !restore.isOverride());
  }

  /** Refuses a copy that is ahead of the state. A restore only ever raises the CSN. */
  public @Nullable Refusal checkCursor() {
    CopyCursor sent = request.cursor();
    return sent != null
            && sent.maxCsn() > csn
            && Histories.haveCommonAncestor(sent.historyId(), historyId)
        ? new Refusal(
            ErrorCode.SESSION_AHEAD,
            "the copy has CSN " + sent.maxCsn() + ", and this node only " + csn,
            "after",
            0)
        : null;
  }

  /** Returns the request's cursor if it is valid here and has finished its committed scan. */
  public @Nullable CopyCursor findScannedCursor() {
    return cursor == null || cursor.phase() == CopyCursor.Phase.COMMITTED_SCAN ? null : cursor;
  }

  /**
   * Reads the next page of the cursor's committed scan, or else the first page of a new pass.
   *
   * @param sourceId with {@code position}, where a new pass will follow the changed keys
   */
  public CopyPage readPage(StateView state, long sourceId, long position) {
    boolean isScanning = cursor != null && findScannedCursor() == null;
    long completeCsn = cursor == null ? 0 : cursor.completeCsn();
    // A full copy has nothing beyond its scan's position, so it needs no tombstone.
    boolean isIncremental = completeCsn > 0 && completeCsn >= state.getTombstoneHorizon();
    if (cursor != null && isScanning && (isIncremental || completeCsn == 0)) {
      return scanRows(state, CopyPage.Reset.NONE, cursor);
    }
    return scanRows(
        state,
        isIncremental ? CopyPage.Reset.TENTATIVE : CopyPage.Reset.ALL,
        new CopyCursor(
            historyId,
            scopeId,
            isIncremental ? completeCsn : 0,
            csn,
            csn,
            CopyCursor.Phase.COMMITTED_SCAN,
            new WatchCursor(sourceId, position, null, false)));
  }

  private CopyPage scanRows(StateView state, CopyPage.Reset reset, CopyCursor start) {
    List<CopyPage.Entry> entries = new ArrayList<>();
    WatchCursor watch = start.watch();
    String nextAfter = null;
    try (StateCursor rows =
        state.openCursor(
            request.getRangeAfter(watch.scanAfter()), StateCursor.Direction.ASCENDING)) {
      long byteCount = 0;
      int examinedCount = 0;
      for (Effect row; nextAfter == null && (row = rows.readNext()) != null; ) {
        if (start.completeCsn() == 0 ? !row.isDeletion() : row.version() > start.completeCsn()) {
          RecordResult head = new RecordResult(row.key(), row.value(), row.version(), false, csn);
          entries.add(
              new CopyPage.Entry(CommittedReads.completeRecord(state::readValue, head), null));
          byteCount += entries.getLast().countBytes();
        }
        if (++examinedCount == MAX_EXAMINED_ROWS
            || entries.size() == MAX_PAGE_ENTRIES
            || byteCount >= CopyPage.MAX_BYTES) {
          nextAfter = row.key().getKey();
        }
      }
    }
    CopyCursor next =
        start.advance(
            csn,
            nextAfter == null ? CopyCursor.Phase.TENTATIVE_SCAN : CopyCursor.Phase.COMMITTED_SCAN,
            new WatchCursor(watch.sourceId(), watch.position(), nextAfter, false));
    return new CopyPage(reset, entries, next, csn);
  }
}
