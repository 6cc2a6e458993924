package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.FleetCursor;
import io.oxbow.service.FleetReadService;
import io.oxbow.service.FleetScan;
import io.oxbow.service.FleetScanRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads across partitions of a commit node, on threads that the sites' feeds do not share. A
 * read that fits one page uses the latest state and pins nothing. A longer one starts again on a
 * pinned view of the store. Owned by the main loop.
 */
public final class FleetReads implements FleetReadService {
  private static final int THREAD_COUNT = 3;

  private final Clock clock;
  private final RequestSettings settings;
  private final ViewReads reads;
  private final CommitState state;
  private final FairPool pool;
  private final PartitionDirectory partitions;
  private final ViewLeases leases;
  private final FlushRequests flushes;
  private final FleetChangeReads changes;

  /** {@code runAfterFlush} runs its argument once the store has everything that was applied. */
  public FleetReads(
      Environment environment,
      RequestSettings settings,
      ViewReads reads,
      CommitState state,
      FeedLog feedLog,
      Consumer<Runnable> runAfterFlush) {
    this.clock = environment.getClock();
    this.settings = settings;
    this.reads = reads;
    this.state = state;
    pool = new FairPool(environment, "commit-fleet-reader", THREAD_COUNT);
    partitions = new PartitionDirectory(state, feedLog);
    leases = new ViewLeases(environment, settings, state, pool);
    flushes = new FlushRequests(environment, state, reads, runAfterFlush);
    changes = new FleetChangeReads(environment, settings, state, feedLog, pool, partitions, reads);
  }

  /**
   * A site only claims the principal of a read that it forwards, so all of its reads share a name.
   */
  static String getOwner(Caller caller) {
    return caller.isValidAt(Catalog.HEADQUARTERS)
        ? "principal " + caller.principal()
        : "site " + caller.sites();
  }

  @Override
  public void listPartitions(RequestContext context, Responder<List<String>> responder) {
    readLatestView(
        context,
        /* linearizable= */ true,
        responder,
        (view, token) -> {
          List<String> names =
              partitions.listPartitions(context.caller()).stream()
                  .filter(
                      name -> CommittedReads.checkPartition(view, reads.getCatalog(), name) == null)
                  .toList();
          return Answer.createResponse(names, token);
        });
  }

  @Override
  public void readRecords(
      RequestContext context, FleetScanRequest request, Responder<RecordPage> responder) {
    String after = request.scan().after();
    if (after == null) {
      readFirstPage(context, request, responder);
      return;
    }
    FleetCursor cursor = FleetCursor.decode(after);
    if (cursor == null) {
      responder.refuse(FleetCursor.createInvalidRefusal());
      return;
    }
    ViewLeases.Lease lease = leases.retainLease(cursor.viewId());
    if (lease == null) {
      responder.refuse(createViewLost(cursor));
    } else {
      readPinnedPage(context, request, lease, cursor, responder);
    }
  }

  @Override
  public void listChanges(
      RequestContext context, FleetChangeRequest request, Responder<FleetChangePage> responder) {
    awaitToken(
        context.token().advanceCsn(request.afterCsn()),
        /* linearizable= */ true,
        responder,
        token -> changes.listChanges(context.caller(), token, request, responder));
  }

  private void readFirstPage(
      RequestContext context, FleetScanRequest request, Responder<RecordPage> responder) {
    readLatestView(
        context,
        request.scan().view() == ReadView.LATEST,
        Responders.<RecordPage>create(
            (page, token) -> {
              if (page.next() == null) {
                responder.respond(page, token);
              } else {
                pinView(new RequestContext(context.caller(), token), request, responder);
              }
            },
            responder::refuse),
        (view, token) ->
            scanView(
                new RequestContext(context.caller(), token), request, view, createStart(0, view)));
  }

  private void pinView(
      RequestContext context, FleetScanRequest request, Responder<RecordPage> responder) {
    ViewLeases.Lease lease = leases.createLease(getOwner(context.caller()));
    if (lease == null) {
      responder.refuse(
          new Refusal(
              ErrorCode.OVERLOADED,
              "reads across partitions have pinned requests.max_pinned_views="
                  + settings.maxPinnedViews()
                  + " views"));
    } else {
      flushes.awaitStoredCsn(
          context.token().csn(),
          () -> readPinnedPage(context, request, lease, null, responder),
          refusal -> {
            lease.release(/* isLastPage= */ true);
            responder.refuse(refusal);
          });
    }
  }

  /** Releases {@code lease}. {@code cursor} is null for the first page. */
  private void readPinnedPage(
      RequestContext context,
      FleetScanRequest request,
      ViewLeases.Lease lease,
      @Nullable FleetCursor cursor,
      Responder<RecordPage> responder) {
    Responder<RecordPage> releasing =
        Responders.create(
            (page, token) -> {
              lease.release(page.next() == null);
              responder.respond(page, token);
            },
            refusal -> {
              lease.release(cursor == null);
              responder.refuse(refusal);
            });
    Function<CommittedStore, Answer<RecordPage>> readPage =
        store -> {
          StateView view = lease.getOrOpenView(store);
          FleetCursor start =
              cursor != null ? cursor : createStart(lease.id, Objects.requireNonNull(view));
          return view == null
                  || view.getPosition().getCsn() != start.csn()
                  || !reads.getCatalog().getRestores().containsCsn(start.csn())
              ? Answer.createRefusal(createViewLost(start))
              : scanView(context, request, view, start);
        };
    submitRead(context, releasing, () -> state.useStore(readPage));
  }

  private Answer<RecordPage> scanView(
      RequestContext context, FleetScanRequest request, StateView view, FleetCursor start) {
    FleetScan scan = new FleetScan(view, request, start);
    Refusal refusal = scan.checkRequest();
    return refusal != null
        ? Answer.createRefusal(refusal)
        : Answer.createResponse(
            scan.readPage(partitions.listPartitions(context.caller()), clock),
            context.token().advanceCsn(start.csn()));
  }

  /** Calls {@code reader} on the pool, with a view and a token that cover the request's token. */
  private <T> void readLatestView(
      RequestContext context,
      boolean linearizable,
      Responder<T> responder,
      BiFunction<StateView, SessionToken, Answer<T>> reader) {
    awaitToken(
        context.token(),
        linearizable,
        responder,
        token ->
            submitRead(
                context,
                responder,
                () ->
                    state.readView(
                        view ->
                            reader.apply(view, token.advanceCsn(view.getPosition().getCsn())))));
  }

  private <T> void awaitToken(
      SessionToken token,
      boolean linearizable,
      Responder<T> responder,
      Consumer<SessionToken> onResolved) {
    reads.read(
        token, linearizable, 0, responder, (_, resolved, _) -> _ -> onResolved.accept(resolved));
  }

  private <T> void submitRead(
      RequestContext context, Responder<T> responder, Supplier<Answer<T>> read) {
    pool.submitTask(
        getOwner(context.caller()),
        () -> {
          Answer<T> answer = read.get();
          return () -> answer.deliver(responder);
        });
  }

  private static FleetCursor createStart(long viewId, StateView view) {
    return new FleetCursor(viewId, view.getPosition().getCsn(), "", null);
  }

  private static Refusal createViewLost(FleetCursor cursor) {
    return new Refusal(
        ErrorCode.EXPIRED,
        "the view at CSN %d has expired, or is at a member that did not answer; start the read again without after"
            .formatted(cursor.csn()),
        "after",
        0);
  }
}
