package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.service.ChangePage;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.CopyCursor;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.CopyScan;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchRequest;
import java.util.List;

/**
 * Serves one page of a device's local copy at a commit node. There is no tentative layer, and the
 * changes after the scan come from the change feed, so any member continues the cursor.
 */
public final class CommitCopyRead {
  /** A site node's ids are random. */
  private static final long SOURCE_ID = 0;

  private sealed interface StateResult {}

  private record ScannedPage(CopyPage page) implements StateResult {}

  /** The request's cursor in this member's history, which the change feed continues. */
  private record FeedCursor(CopyCursor cursor) implements StateResult {}

  private final NodeService service;
  private final ViewReads reads;
  private final long groupHistoryId;
  private final RequestContext context;
  private final CopyRequest request;
  private final Responder<CopyPage> responder;

  /** The state of a founded group does not store {@code groupHistoryId}, which its sites use. */
  public CommitCopyRead(
      NodeService service,
      ViewReads reads,
      long groupHistoryId,
      RequestContext context,
      CopyRequest request,
      Responder<CopyPage> responder) {
    this.service = service;
    this.reads = reads;
    this.groupHistoryId = groupHistoryId;
    this.context = context;
    this.request = request;
    this.responder = responder;
  }

  public void start() {
    readState(/* mayUseFeed= */ true);
  }

  private void readState(boolean mayUseFeed) {
    reads.<StateResult>read(
        context.token(),
        /* linearizable= */ true,
        0,
        Responders.create(
            (result, token) -> {
              switch (result) {
                case ScannedPage(CopyPage page) -> responder.respond(page, token);
                case FeedCursor(CopyCursor cursor) -> listChanges(cursor);
              }
            },
            responder::refuse),
        (state, token, mayWait) -> {
          Catalog catalog = reads.getCatalog();
          CopyScan scan =
              new CopyScan(
                  request,
                  catalog.getRestores().getHistoryId(groupHistoryId),
                  state.getPosition().getCsn(),
                  catalog.getRestores());
          Refusal refusal =
              CommittedReads.checkRecordRead(state, catalog, request.prefix().getPartition());
          refusal = refusal != null ? refusal : scan.checkCursor();
          if (refusal != null) {
            return Answer.createRefusal(refusal);
          }
          CopyCursor scanned = scan.findScannedCursor();
          return Answer.createResponse(
              mayUseFeed && scanned != null && scanned.watch().sourceId() == SOURCE_ID
                  ? new FeedCursor(scanned)
                  : new ScannedPage(scan.readPage(state, SOURCE_ID, 0)),
              token);
        });
  }

  private void listChanges(CopyCursor cursor) {
    long requiredCsn = Math.max(cursor.maxCsn(), service.getStatus().csn());
    service.listChanges(
        context,
        request.prefix().getPartition(),
        cursor.completeCsn(),
        WatchRequest.PAGE_SIZE,
        cursor.watch().isCurrent() ? request.waitMillis() : 0,
        Responders.create(
            (page, token) -> responder.respond(createPage(cursor, page, requiredCsn), token),
            refusal -> {
              if (refusal.code() == ErrorCode.EXPIRED) {
                readState(/* mayUseFeed= */ false);
              } else {
                responder.refuse(refusal);
              }
            }));
  }

  private CopyPage createPage(CopyCursor cursor, ChangePage page, long requiredCsn) {
    List<CopyPage.Entry> entries =
        page.listLastChanges(request.prefix()).stream()
            .map(change -> new CopyPage.Entry(change, null))
            .toList();
    long csn = page.toCsn();
    CopyCursor next =
        new CopyCursor(
            cursor.historyId(),
            cursor.scopeId(),
            csn,
            cursor.passCsn(),
            Math.max(cursor.maxCsn(), csn),
            CopyCursor.Phase.CHANGES,
            new WatchCursor(SOURCE_ID, 0, null, csn >= requiredCsn));
    return new CopyPage(CopyPage.Reset.NONE, entries, next, csn);
  }
}
