package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.RestoreRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves one page of a watch at a node without tentative writes, from its scans and its change
 * feed. The cursor's position is a CSN, so any such node continues it without a reset.
 */
final class ChangeFeedWatch {
  private final NodeService service;
  private final RequestContext context;
  private final WatchRequest request;
  private final Responder<WatchPage> responder;
  private final long sourceId;

  ChangeFeedWatch(
      NodeService service,
      RequestContext context,
      WatchRequest request,
      Responder<WatchPage> responder) {
    this.service = service;
    this.context = context;
    this.request = request;
    this.responder = responder;
    // After a gap, a copy may hold lost commits whatever its position.
    RestoreRecord restore = service.getCatalog().getRestores().findLatestInexact();
    sourceId = request.computeSourceId(restore == null ? 0 : restore.historyId());
  }

  void start() {
    WatchCursor cursor = request.cursor();
    if (cursor == null || cursor.sourceId() != sourceId) {
      scanRecords(null);
    } else if (cursor.scanAfter() != null) {
      scanRecords(cursor);
    } else {
      listChanges(cursor);
    }
  }

  private void scanRecords(@Nullable WatchCursor cursor) {
    service.scanRecords(
        new RequestContext(
            context.caller(), context.token().advanceCsn(cursor == null ? 0 : cursor.position())),
        request.createScan(cursor == null ? null : cursor.scanAfter()),
        Responders.create(
            (page, token) -> {
              long position = cursor == null ? page.csn() : cursor.position();
              boolean isCurrent = page.next() == null && position == page.csn();
              WatchCursor next = new WatchCursor(sourceId, position, page.next(), isCurrent);
              responder.respond(
                  new WatchPage(cursor == null, page.records(), next, page.csn()), token);
            },
            responder::refuse));
  }

  private void listChanges(WatchCursor cursor) {
    // The scan's later pages may be newer than the cursor's position, but not than this node.
    long requiredCsn =
        cursor.isCurrent() ? 0 : Math.max(service.getStatus().csn(), context.token().csn());
    service.listChanges(
        context,
        request.prefix().getPartition(),
        cursor.position(),
        WatchRequest.PAGE_SIZE,
        cursor.isCurrent() ? request.waitMillis() : 0,
        Responders.create(
            (page, token) -> {
              List<RecordResult> records = page.listLastChanges(request.prefix());
              WatchCursor next =
                  new WatchCursor(sourceId, page.toCsn(), null, page.toCsn() >= requiredCsn);
              responder.respond(new WatchPage(false, records, next, page.toCsn()), token);
            },
            refusal -> {
              if (refusal.code() == ErrorCode.EXPIRED) {
                scanRecords(null);
              } else {
                responder.refuse(refusal);
              }
            }));
  }
}
