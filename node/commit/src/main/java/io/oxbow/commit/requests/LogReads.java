package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.commit.log.HistoryIndex;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the write log. Pages are read and encoded on a few threads of low priority, in turn
 * between principals, and never cause a flush or hold back truncation. Owned by the main loop.
 */
public final class LogReads {
  private static final long POLL_MILLIS = 20;

  /** Each encodes about 300,000 writes/s. */
  private static final int THREAD_COUNT = 3;

  private static final int MAX_WAITING_SEARCH_COUNT = 300;

  /** All searches for site changes take turns as one principal, since sites only claim theirs. */
  private static final String SEARCH_QUEUE = "";

  private final Clock clock;
  private final EventLoop loop;
  private final FairPool pool;
  private final ViewReads reads;
  private final FlushWaits flushes;
  private final CommitState state;
  private final ChangeSegments changeSegments = new ChangeSegments();

  private int waitingSearchCount;

  public LogReads(Environment environment, ViewReads reads, CommitState state) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.pool = new FairPool(environment, "commit-log-reader", THREAD_COUNT);
    this.reads = reads;
    this.flushes = new FlushWaits(environment, reads::acceptsRequests, POLL_MILLIS);
    this.state = state;
  }

  /** Implements {@link io.oxbow.service.NodeService#readLog}. */
  public <T> void readLog(
      RequestContext context,
      LogRequest request,
      Function<LogPage, T> encoder,
      Responder<T> responder) {
    long deadlineMillis = clock.getMonotonicMillis() + request.waitMillis();
    reads.read(
        context.token().advanceCsn(request.afterCsn()),
        /* linearizable= */ true,
        0,
        responder,
        (view, token, _) -> {
          Refusal refusal = checkFilter(view, request.filter());
          return refusal != null
              ? Answer.createRefusal(refusal)
              : _ ->
                  new PageRead<>(
                          context.caller().principal(),
                          request,
                          token,
                          deadlineMillis,
                          encoder,
                          responder)
                      .scanWhenReadable();
        });
  }

  /** Implements {@link io.oxbow.service.NodeService#readHistory}. */
  public <T> void readHistory(
      RequestContext context,
      HistoryRequest request,
      Function<HistoryPage, T> encoder,
      Responder<T> responder) {
    reads.read(
        context.token(),
        /* linearizable= */ true,
        0,
        responder,
        (view, token, _) -> {
          Refusal refusal =
              CommittedReads.checkPartition(view, reads.getCatalog(), request.key().getPartition());
          Supplier<Runnable> scan =
              () -> {
                T page =
                    encoder.apply(
                        state.useStore(
                            store -> findHistory(request, store.getPosition().getCsn())));
                return () -> responder.respond(page, token);
              };
          return refusal != null
              ? Answer.createRefusal(refusal)
              : _ ->
                  scheduleScan(context.caller().principal(), token.csn(), scan, responder::refuse);
        });
  }

  /** Implements {@link io.oxbow.service.NodeService#listSiteChanges}. */
  public void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    if (waitingSearchCount >= MAX_WAITING_SEARCH_COUNT) {
      responder.refuse(
          new Refusal(
              ErrorCode.OVERLOADED, waitingSearchCount + " searches of the write log are waiting"));
      return;
    }
    long lastCsn = windows.stream().mapToLong(ChangeWindow::beforeCsn).max().orElse(0);
    reads.read(
        SessionToken.fromCsn(lastCsn),
        false,
        0,
        responder,
        (_, _, _) -> {
          Supplier<Runnable> scan =
              () -> {
                List<List<SiteChange>> changes =
                    state.useStore(
                        _ ->
                            new SiteChangeSearch(
                                    state.getWriteLog(), reads.getCatalog(), clock, changeSegments)
                                .searchWindows(windows));
                return () -> {
                  waitingSearchCount--;
                  responder.respond(changes, context.token());
                };
              };
          return _ -> {
            waitingSearchCount++;
            scheduleScan(
                SEARCH_QUEUE,
                lastCsn,
                scan,
                refusal -> {
                  waitingSearchCount--;
                  responder.refuse(refusal);
                });
          };
        });
  }

  private HistoryPage findHistory(HistoryRequest request, long flushedCsn) {
    WriteLog log = state.getWriteLog();
    WriteLogReader reader = new WriteLogReader(log);
    List<LoggedWrite> writes = new ArrayList<>();
    long sizeBytes = 0;
    boolean hasMore = false;
    for (long csn :
        HistoryIndex.findCsns(log, request.key(), request.beforeCsn(), request.limit() + 1)) {
      LoggedWrite logged = reader.findWrite(csn);
      hasMore =
          logged != null
              && (writes.size() == request.limit() || sizeBytes >= CommittedReads.MAX_PAGE_BYTES);
      if (logged == null || hasMore) {
        break;
      }
      writes.add(logged);
      sizeBytes += logged.write().getLength() + Verdict.estimateBytes(logged.verdict().detail());
    }
    WriteLog.Range range = log.getRange();
    return new HistoryPage(
        writes, hasMore, range.equals(WriteLog.Range.EMPTY) ? flushedCsn : range.startCsn());
  }

  /**
   * Runs {@code scan} on a thread once the log is readable through {@code neededCsn}, and then its
   * result on the main loop.
   */
  private void scheduleScan(
      String principal, long neededCsn, Supplier<Runnable> scan, Consumer<Refusal> onRefused) {
    flushes.awaitFlush(
        () -> getReadableCsn() >= neededCsn, () -> pool.submitTask(principal, scan), onRefused);
  }

  private long getReadableCsn() {
    return Math.max(state.getStore().getPosition().getCsn(), state.getWriteLog().getReadableCsn());
  }

  private @Nullable Refusal checkFilter(StateView view, LogFilter filter) {
    Catalog catalog = reads.getCatalog();
    String site = filter.site();
    if (site != null
        && !site.equals(Catalog.HEADQUARTERS)
        && catalog.getSite(site) == null
        && catalog.getRetiredSite(site) == null) {
      return new Refusal(ErrorCode.NOT_FOUND, "there is no site " + site, "site", 0);
    }
    return filter.partition() == null
        ? null
        : CommittedReads.checkPartition(view, catalog, filter.partition());
  }

  /** A request whose token has been resolved. */
  private final class PageRead<T> {
    private final String principal;
    private final SessionToken token;
    private final long deadlineMillis;
    private final Function<LogPage, T> encoder;
    private final Responder<T> responder;
    private final LogScan scan;

    /** The next scan starts once the log is readable through this CSN. */
    private long awaitedCsn;

    PageRead(
        String principal,
        LogRequest request,
        SessionToken token,
        long deadlineMillis,
        Function<LogPage, T> encoder,
        Responder<T> responder) {
      this.principal = principal;
      this.token = token;
      this.deadlineMillis = deadlineMillis;
      this.encoder = encoder;
      this.responder = responder;
      scan = new LogScan(request);
    }

    void scanWhenReadable() {
      boolean mayWait = clock.getMonotonicMillis() < deadlineMillis;
      if (mayWait && getReadableCsn() < awaitedCsn) {
        loop.schedule(POLL_MILLIS, this::scanWhenReadable);
      } else {
        scheduleScan(
            principal, Math.min(awaitedCsn, token.csn()), this::scanLog, responder::refuse);
      }
    }

    private Runnable scanLog() {
      long readableCsn = getReadableCsn();
      Refusal refusal =
          state.<@Nullable Refusal>useStore(
              store ->
                  scan.readWrites(
                      state.getWriteLog(),
                      store.getPosition().getCsn(),
                      reads.getCatalog().getRestores()));
      return refusal == null ? createContinuation(readableCsn) : () -> responder.refuse(refusal);
    }

    /** A page that is not full includes everything that the token covers. */
    private Runnable createContinuation(long readableCsn) {
      if (!scan.isFull() && Math.max(readableCsn, scan.getCsn()) < token.csn()) {
        // A request that waits must not keep a page in memory.
        scan.discardWrites();
        awaitedCsn = token.csn();
        return this::scanWhenReadable;
      }
      if (!scan.isFull() && scan.isEmpty() && clock.getMonotonicMillis() < deadlineMillis) {
        awaitedCsn = scan.getCsn() + 1;
        return this::scanWhenReadable;
      }
      T page = encoder.apply(scan.createPage(token.csn()));
      return () -> responder.respond(page, token.advanceCsn(scan.getCsn()));
    }
  }
}
