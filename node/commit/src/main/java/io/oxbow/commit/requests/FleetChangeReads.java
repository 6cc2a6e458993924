package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.function.BooleanSupplier;

/**
 * Runs the requests for the fleet's change feed on a pool, and repeats those that wait. It uses
 * neither the feed loop nor its readers. Owned by the main loop.
 */
final class FleetChangeReads {
  private static final long POLL_MILLIS = 10;

  private final Clock clock;
  private final EventLoop loop;
  private final CommitState state;
  private final FairPool pool;
  private final PartitionDirectory partitions;
  private final FleetChangeScan.Source source;
  private final BooleanSupplier isFollowingGroup;
  private final FlushWaits flushes;
  private final int maxPendingCount;
  private int pendingCount;

  FleetChangeReads(
      Environment environment,
      RequestSettings settings,
      CommitState state,
      FeedLog feedLog,
      FairPool pool,
      PartitionDirectory partitions,
      ViewReads reads) {
    isFollowingGroup = reads::isFollowingGroup;
    flushes = new FlushWaits(environment, reads::acceptsRequests, POLL_MILLIS);
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.state = state;
    this.pool = pool;
    this.partitions = partitions;
    source =
        new FleetChangeScan.Source(
            state, feedLog, environment.getRandom().nextLong(), settings.maxFleetChangeBytes());
    maxPendingCount = settings.maxPendingReads();
  }

  /** This member has executed the CSN of {@code token}, which covers the request's. */
  void listChanges(
      Caller caller,
      SessionToken token,
      FleetChangeRequest request,
      Responder<FleetChangePage> responder) {
    if (pendingCount >= maxPendingCount) {
      responder.refuse(
          new Refusal(
              ErrorCode.OVERLOADED, pendingCount + " reads of the fleet's changes are pending"));
      return;
    }
    pendingCount++;
    new PendingRead(caller, token, request, responder).startScan();
  }

  private final class PendingRead {
    private final Caller caller;
    private final SessionToken token;
    private final FleetChangeRequest request;
    private final Responder<FleetChangePage> responder;
    private final long deadlineMillis;

    /** The caller may read no change between the request's CSN and this one. */
    private long scannedCsn;

    /** The caller's copy has the partitions that it could read at this CSN. */
    private final long copyRightsCsn;

    PendingRead(
        Caller caller,
        SessionToken token,
        FleetChangeRequest request,
        Responder<FleetChangePage> responder) {
      this.caller = caller;
      this.token = token;
      this.request = request;
      this.responder = responder;
      deadlineMillis = clock.getMonotonicMillis() + request.waitMillis();
      scannedCsn = request.afterCsn();
      // The copy at CSN 0 is empty, so it fits the current rights.
      copyRightsCsn = scannedCsn == 0 ? getReadRightsCsn() : scannedCsn;
    }

    void startScan() {
      FleetChangeScan scan =
          new FleetChangeScan(source, request, scannedCsn, partitions.createReadFilter(caller));
      pool.submitTask(
          FleetReads.getOwner(caller),
          () -> {
            FleetChangeScan.Result result = scan.readChanges();
            return () -> handleResult(result);
          });
    }

    private void handleResult(FleetChangeScan.Result result) {
      switch (result) {
        case FleetChangeScan.Refused(Refusal refusal) -> refuseRead(refusal);
        case FleetChangeScan.AwaitsFlush(long csn) ->
            flushes.awaitFlush(
                () -> state.getStore().getPosition().getCsn() > csn,
                this::startScan,
                this::refuseRead);
        case FleetChangeScan.Changes(FleetChangePage changes) -> {
          long toCsn = changes.page().toCsn();
          long rightsCsn = getReadRightsCsn();
          if (rightsCsn > copyRightsCsn) {
            refuseRead(
                new Refusal(
                    ErrorCode.EXPIRED,
                    "the site's partitions may have changed at CSN %d, which is after CSN %d; scan all partitions"
                        .formatted(rightsCsn, request.afterCsn()),
                    "after",
                    0));
          } else if (toCsn >= changes.nodeCsn()
              && changes.page().changes().isEmpty()
              && isAtBoundary()
              && !isFollowingGroup.getAsBoolean()) {
            // An empty page would tell the reader that it has caught up, and keep it at this
            // member.
            refuseRead(
                new Refusal(
                    ErrorCode.COMMIT_UNREACHABLE,
                    "this member has no quorum, so it may lack changes after CSN " + toCsn));
          } else if (!changes.page().changes().isEmpty()
              || changes.nextPart() != null
              || !isAtBoundary()
              || (toCsn >= token.csn() && hasTimedOut())) {
            pendingCount--;
            // A part shows commits after toCsn, which a restore could lose.
            responder.respond(
                changes, token.advanceCsn(changes.nextPart() == null ? toCsn : changes.nodeCsn()));
          } else {
            scannedCsn = toCsn;
            scanWhen(() -> state.getApplied().csn() > toCsn || hasTimedOut());
          }
        }
      }
    }

    private long getReadRightsCsn() {
      return state.getApplied().catalog().getReadRightsCsn(caller);
    }

    private void refuseRead(Refusal refusal) {
      pendingCount--;
      responder.refuse(refusal);
    }

    private boolean isAtBoundary() {
      return request.part() == null || request.part().equals(Protocol.FIRST_PART);
    }

    private boolean hasTimedOut() {
      return clock.getMonotonicMillis() >= deadlineMillis;
    }

    private void scanWhen(BooleanSupplier condition) {
      loop.schedule(
          POLL_MILLIS,
          () -> {
            if (condition.getAsBoolean()) {
              startScan();
            } else {
              scanWhen(condition);
            }
          });
    }
  }
}
