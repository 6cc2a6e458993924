package io.oxbow.site.request;

import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.site.replica.CommittedPrefix;
import java.util.List;

/**
 * Lists the replica set's exceptions. Cleared ones stay in the store as tombstones, so a page is
 * read in slices between other requests. Owned by the main loop.
 */
public final class ExceptionReads {
  private static final int SLICE_RECORD_COUNT = 1000;

  private final RequestSupport support;

  /** All exceptions through this CSN are cleared. New ones have higher CSNs, so that stays true. */
  private long clearedCsn;

  private long clearedHistoryId;

  public ExceptionReads(RequestSupport support) {
    this.support = support;
  }

  public void listExceptions(
      RequestContext context,
      long afterCsn,
      int limit,
      Responder<List<ExceptionRecord>> responder) {
    readSlice(context, new ExceptionScan(afterCsn, limit), responder);
  }

  private void readSlice(
      RequestContext context, ExceptionScan scan, Responder<List<ExceptionRecord>> responder) {
    CommittedPrefix prefix = support.published().getPrefix();
    if (clearedHistoryId != prefix.getPosition().getHistoryId()) {
      clearedHistoryId = prefix.getPosition().getHistoryId();
      clearedCsn = 0;
    }
    boolean isAtStart = scan.getExceptions().isEmpty() && scan.getCursorCsn() <= clearedCsn;
    scan.skipThrough(clearedCsn);
    boolean isComplete = scan.readRecords(prefix.getSetReader(), SLICE_RECORD_COUNT);
    if (isAtStart && scan.getExceptions().isEmpty()) {
      clearedCsn = scan.getCursorCsn();
    }
    if (isComplete) {
      responder.respond(
          scan.getExceptions(),
          support.guarantees().issueReadToken(context.token(), /* tentative= */ false));
    } else {
      support.environment().getMainLoop().schedule(0, () -> readSlice(context, scan, responder));
    }
  }
}
