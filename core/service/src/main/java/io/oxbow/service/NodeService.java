package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ExceptionScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a node offers to clients, in either role. The threading rule of {@link ReadService} applies.
 * The server authenticates the caller, checks its role, and refuses internal partitions; the node
 * checks what depends on replicated state, such as partition rights.
 */
public interface NodeService extends ReadService, AutoCloseable {
  /**
   * Accepts writes in order, and responds with one result for each. After a refusal, that session's
   * later writes in {@code submissions} are refused too. With {@code waitMillis} above 0 the
   * response waits that long for verdicts.
   */
  void submitWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      long waitMillis,
      Responder<List<WriteResult>> responder);

  /** Runs a write on the node's newest view, under the guarantees of a read, and keeps nothing. */
  void dryRunWrite(RequestContext context, WriteRequest request, Responder<DryRun> responder);

  /**
   * Calls {@code listener} whenever the predicted outcome of one of the session's writes changes.
   */
  Registration watchPredictions(
      RequestContext context, String session, Consumer<WriteStatus> listener);

  /**
   * Runs {@code scan} to its end, in steps between other requests, and responds with it. A site
   * node has only its own replica set's exceptions. A commit node runs the steps on other threads.
   */
  void scanExceptions(SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder);

  /** Returns the replica set of the node's site. */
  String getReplicaSet();

  /** Lists the replica set's exceptions, resolved ones included, in CSN order. */
  default void listExceptions(
      RequestContext context,
      long afterCsn,
      int limit,
      Responder<List<ExceptionRecord>> responder) {
    List<ExceptionRecord> exceptions = new ArrayList<>();
    scanExceptions(
        context.token(),
        new ExceptionScan(
            List.of(getReplicaSet()),
            afterCsn,
            listed -> exceptions.add(listed.decodeRecord()) && exceptions.size() < limit),
        new Responder<>() {
          @Override
          public void respond(ExceptionScan scan, SessionToken token) {
            responder.respond(exceptions, token);
          }

          @Override
          public void refuse(Refusal refusal) {
            responder.refuse(refusal);
          }
        });
  }

  /**
   * Responds with the committed changes to {@code partition} after {@code afterCsn}, as one frame
   * that ends at the first boundary past {@code limit} changes. Waits up to {@code waitMillis} for
   * a change. Refuses with {@code expired} if the node no longer has them.
   */
  void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder);

  /**
   * Responds with the next page of a watch. The default suits a node without tentative writes,
   * whose two views are the same.
   */
  default void watchRecords(
      RequestContext context, WatchRequest request, Responder<WatchPage> responder) {
    new ChangeFeedWatch(this, context, request, responder).start();
  }

  /** Responds with the next page of a device's local copy. */
  default void copyRecords(
      RequestContext context, CopyRequest request, Responder<CopyPage> responder) {
    responder.refuse(new Refusal(ErrorCode.FAILED_PRECONDITION, "this node serves no local copy"));
  }

  /**
   * Responds with a page of the write log, as {@code encoder} returns it on a background thread.
   * Refuses with {@code expired} if the node no longer has the writes after the cursor.
   */
  default <T> void readLog(
      RequestContext context,
      LogRequest request,
      Function<LogPage, T> encoder,
      Responder<T> responder) {
    responder.refuse(createNoWriteLog());
  }

  /** Like {@link #readLog}, for the writes that changed one record. */
  default <T> void readHistory(
      RequestContext context,
      HistoryRequest request,
      Function<HistoryPage, T> encoder,
      Responder<T> responder) {
    responder.refuse(createNoWriteLog());
  }

  /**
   * Responds with one record's part of the writes that changed it. A site node asks the commit
   * group. The caller must have passed {@link RecordHistory#checkCaller}.
   */
  default void readRecordHistory(
      RequestContext context, HistoryRequest request, Responder<RecordHistory> responder) {
    readHistory(
        context,
        request,
        page -> RecordHistory.create(page, context.caller().role(), request.key()),
        responder);
  }

  /**
   * Responds with each site's last change in each window, newest first, from the commit group's
   * write log. A window that the log does not cover has none. The response may cover only the first
   * windows, if the rest would take too long.
   */
  default void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    responder.refuse(createNoWriteLog());
  }

  private static Refusal createNoWriteLog() {
    return new Refusal(
        ErrorCode.FAILED_PRECONDITION, "a site node has no write log; ask a commit node");
  }

  /** Returns the reads across partitions. The default refuses them. */
  default FleetReadService getFleetReads() {
    return new QueryClient(
        (_, _, _, onFailure) ->
            onFailure.accept(
                new Refusal(
                    ErrorCode.FAILED_PRECONDITION, "this node has no reads across partitions")));
  }

  NodeStatus getStatus();

  /**
   * Returns whether the verdict at {@code csn} was given without waiting for the fleet's witnesses,
   * and the node has not heard that they have caught up since.
   */
  default boolean isUnprotected(long csn) {
    return false;
  }

  /** Returns a token that covers {@code token}, with as few marks as this node can give it. */
  default SessionToken compactToken(SessionToken token) {
    return token;
  }

  /** Returns whether this node has a record of any session of {@code principal}. */
  boolean hasSessions(String principal);

  /** Returns the blocks of the node's site, tentative ones included. Headquarters has none. */
  default DeviceBlocks getDeviceBlocks() {
    return DeviceBlocks.NONE;
  }

  /** Returns the catalog of the node's committed prefix. Any thread may call this. */
  Catalog getCatalog();

  /**
   * Returns the newest catalog that the node has stored, which its reads may not show yet. A
   * revocation applies from this one on. Any thread may call this.
   */
  default Catalog getNewestCatalog() {
    return getCatalog();
  }

  /**
   * Finishes the background work that an orderly stop must not cut off, and then runs {@code
   * onReady}. Any thread may call this, after the last client's request has been answered.
   */
  default void prepareStop(Runnable onReady) {
    onReady.run();
  }

  /** Releases the node's files, after its loops have stopped. No state depends on this call. */
  @Override
  void close();

  /** A listener's registration. */
  interface Registration {
    void cancel();
  }
}
