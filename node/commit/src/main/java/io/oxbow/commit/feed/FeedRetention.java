package io.oxbow.commit.feed;

import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberLinks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedProgress;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/**
 * Decides what the {@link FeedLog} keeps beyond its retention. A site acknowledges frames to one
 * member and may return to another, so the members exchange the sites' CSNs, and where their own
 * logs start. No result depends on that information. Owned by the feed loop.
 */
final class FeedRetention {
  private static final long REPORT_INTERVAL_MILLIS = 500;
  private static final long REPORT_TIMEOUT_MILLIS = 4 * REPORT_INTERVAL_MILLIS;
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  /** A CSN that counts until a monotonic time. */
  private record ExpiringCsn(long csn, long deadlineMillis) {}

  private final Clock clock;
  private final EventLoop loop;
  private final Executor worker;
  private final FeedServer.Components components;
  private final long transferTimeoutMillis;
  private final Map<String, Long> csnsBySite = new TreeMap<>();
  private final Map<String, ExpiringCsn> logStartsByMember = new TreeMap<>();
  private final Map<String, ExpiringCsn> transfersBySite = new TreeMap<>();
  private int redirectCount;
  private volatile long retainedBytes;

  FeedRetention(
      Environment environment,
      EventLoop loop,
      FeedServer.Components components,
      long transferTimeoutMillis) {
    this.clock = environment.getClock();
    this.loop = loop;
    this.worker = environment.createWorkerPool("commit-retain", 1);
    this.components = components;
    this.transferTimeoutMillis = transferTimeoutMillis;
    environment
        .getMetrics()
        .registerGauge(
            "commit_retained_change_bytes",
            "Compacted changes that lagging sites lack",
            () -> retainedBytes);
  }

  /** Starts the periodic work. Any thread may call it. */
  void start(MemberLinks members) {
    members.start();
    loop.execute(() -> sendProgress(members));
    loop.execute(this::startUpkeep);
  }

  void recordAcknowledgement(String site, long csn) {
    csnsBySite.merge(site, csn, Math::max);
  }

  /** Holds the log after {@code viewCsn} for as long as an interrupted transfer keeps its view. */
  void holdTransfer(String site, long viewCsn) {
    transfersBySite.put(
        site, new ExpiringCsn(viewCsn, clock.getMonotonicMillis() + transferTimeoutMillis));
  }

  void releaseTransfer(String site) {
    transfersBySite.remove(site);
  }

  /** Holds the log for the transfers, and for the subscriptions at {@code subscriptionCsns}. */
  void updateHold(LongStream subscriptionCsns) {
    long nowMillis = clock.getMonotonicMillis();
    transfersBySite.values().removeIf(transfer -> transfer.deadlineMillis() < nowMillis);
    long startCsn = components.feedLog().getStartCsn();
    components
        .feedLog()
        .setHeldCsn(
            LongStream.concat(
                    subscriptionCsns, transfersBySite.values().stream().mapToLong(ExpiringCsn::csn))
                .filter(csn -> csn >= startCsn)
                .min()
                .orElse(Long.MAX_VALUE));
  }

  /** Returns another ready member whose log has every change after {@code csn}, or "". */
  String findMemberWithLog(long csn) {
    long nowMillis = clock.getMonotonicMillis();
    List<String> names =
        logStartsByMember.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().csn() <= csn && entry.getValue().deadlineMillis() >= nowMillis)
            .map(Map.Entry::getKey)
            .toList();
    return names.isEmpty() ? "" : names.get(Math.floorMod(redirectCount++, names.size()));
  }

  void handleProgress(MessageLink link, Envelope message) {
    // A member that is being restored sends a generation claim instead.
    FeedProgress progress = message.getFeedProgress();
    if (message.hasFeedProgress()
        && progress.getHistoryId() == components.log().getStatus().historyId()) {
      progress.getSiteCsnsMap().forEach(this::recordAcknowledgement);
      if (progress.hasLogStartCsn()) {
        logStartsByMember.put(
            link.getPeerName(),
            new ExpiringCsn(
                progress.getLogStartCsn(), clock.getMonotonicMillis() + REPORT_TIMEOUT_MILLIS));
      }
    }
  }

  private void sendProgress(MemberLinks members) {
    Catalog catalog = components.state().getApplied().catalog();
    csnsBySite.keySet().removeIf(site -> catalog.getSite(site) == null);
    FeedProgress.Builder progress =
        FeedProgress.newBuilder()
            .setHistoryId(components.log().getStatus().historyId())
            .putAllSiteCsns(csnsBySite);
    if (components.readiness().isReady()) {
      progress.setLogStartCsn(components.feedLog().getStartCsn());
    }
    members.broadcastEnvelope(
        Envelope.newBuilder().setFeedProgress(progress).build().toByteArray(), MAX_QUEUED_BYTES);
    loop.schedule(REPORT_INTERVAL_MILLIS, () -> sendProgress(members));
  }

  private void startUpkeep() {
    Map<String, Long> csns = Map.copyOf(csnsBySite);
    worker.execute(
        () -> {
          CommitState state = components.state();
          long tombstoneHorizon = state.readView(StateView::getTombstoneHorizon);
          RetainedChanges.Upkeep upkeep =
              components
                  .feedLog()
                  .retainChanges(
                      new SubscriberCsns(state.getApplied().catalog(), csns, tombstoneHorizon),
                      clock.getMonotonicMillis());
          retainedBytes = upkeep.sizeBytes();
          loop.execute(
              () ->
                  loop.schedule(upkeep.hasMore() ? 1 : REPORT_INTERVAL_MILLIS, this::startUpkeep));
        });
  }
}
