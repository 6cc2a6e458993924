package io.oxbow.commit.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.settings.FeedSettings;
import io.oxbow.commit.state.UnprotectedCsns;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotOffers;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one link its frames, within a window of unacknowledged bytes. Owned by the feed loop. */
final class Subscription {
  /** A frame that only advances the CSN is sent after this many pacing intervals. */
  private static final int EMPTY_FRAME_PACING_FACTOR = 3;

  /** What a frame costs in the window besides its chunks, which bounds the number in flight. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** What all subscriptions share. */
  record Context(
      Clock clock,
      FeedSettings settings,
      ChangeSource source,
      ChangeAgreement agreement,
      FeedRetention retention,
      CompressionBudget compression,
      UnprotectedCsns unprotectedCsns,
      Map<String, Deque<FrameReader.Plan>> plansBySite,
      Metrics.Counter bytes,
      Metrics.Counter mergedFrames,
      Metrics.Counter columnChunks) {}

  private record SentFrame(long toCsn, long sizeBytes) {}

  private final Context context;
  private final MessageLink link;
  private final Position position;

  /** The source's history, which changes when it executes the start record of an override. */
  private final LongSupplier historyId;

  private final boolean acceptsPrefetch;
  private final boolean prefersSnapshot;
  private final FrameReader reader;
  private final Queue<SentFrame> unacknowledged = new ArrayDeque<>();
  private long unacknowledgedBytes;
  private long sentCsn;
  private long lastFrameMillis;
  private long prefetchedVersion;

  /** Whether the next frame is sent without waiting for the pacing interval, even if empty. */
  private boolean urgent = true;

  /** Whether the next frame has waited for the link. */
  private boolean hasWaited;

  /** Sends the frame that has been read, once another member has computed the same changes. */
  private @Nullable Runnable withheldSend;

  private boolean started;
  private boolean reading;
  private boolean ended;

  Subscription(Context context, MessageLink link, Subscribe request, LongSupplier historyId) {
    this.context = context;
    this.link = link;
    this.position = request.getPosition();
    this.acceptsPrefetch = request.getAcceptsPrefetch();
    this.prefersSnapshot = request.getPrefersSnapshot();
    this.reader = new FrameReader(context, link, request);
    this.historyId = historyId;
    this.sentCsn = position.getCsn();
  }

  void end() {
    ended = true;
    if (withheldSend != null) {
      context.agreement().cancelAction(withheldSend);
    }
  }

  boolean isEnded() {
    return ended;
  }

  void acknowledge(long csn) {
    while (!unacknowledged.isEmpty() && unacknowledged.peek().toCsn() <= csn) {
      unacknowledgedBytes -= unacknowledged.remove().sizeBytes();
    }
    if (urgent) {
      sendFrames();
    }
  }

  /** Sends at once what there is, because it includes verdicts of the subscriber's own writes. */
  void sendUrgently() {
    urgent = true;
    sendFrames();
  }

  /** Sends other sites' changes. An empty frame tells the site that this member has a leader. */
  void sendPaced(boolean hasLeader) {
    long idleMillis = context.clock().getMonotonicMillis() - lastFrameMillis;
    FeedSettings settings = context.settings();
    urgent |= hasLeader && idleMillis >= link.scaleIntervalMillis(settings.idleMillis());
    if (urgent || (idleMillis >= settings.pacingMillis() && sentCsn < getSourceCsn())) {
      sendFrames();
    }
  }

  private void sendFrames() {
    // The later a frame is read, the more it can merge.
    boolean isWaiting =
        link.isBacklogged()
            || unacknowledgedBytes >= context.settings().windowBytes() + link.getExtraWindowBytes();
    hasWaited |= isWaiting;
    if (ended || reading || isWaiting) {
      return;
    }
    boolean sameHistory = isInSameHistory();
    if (sameHistory && sentCsn > getSourceCsn()) {
      return;
    }
    SiteRecord site = context.source().getState().catalog().getSite(link.getPeerSite());
    if (site == null) {
      ended = true;
      link.close();
    } else if (!sameHistory || (isOutdated(site) && !offerPrefetch(site))) {
      requireSnapshot("");
    } else {
      reading = true;
      boolean isLate = hasWaited;
      hasWaited = false;
      reader.readFrame(sentCsn, isLate, this::withholdRange);
    }
  }

  private boolean isInSameHistory() {
    return position.getHistoryId() == historyId.getAsLong();
  }

  private boolean isOutdated(SiteRecord site) {
    return position.getSubscriptionVersion() < getSubscriptionVersion(site)
        || (!started && !position.getPartitionsList().equals(site.getHeldPartitions()));
  }

  /** Returns whether frames continue while the subscriber fetches the partitions that it lacks. */
  private boolean offerPrefetch(SiteRecord site) {
    Position target = createTarget(site);
    if (!acceptsPrefetch || !SnapshotReceiver.canPrefetch(position, target)) {
      return false;
    }
    if (prefetchedVersion != target.getSubscriptionVersion()) {
      prefetchedVersion = target.getSubscriptionVersion();
      link.send(
          Envelope.newBuilder()
              .setSnapshotRequired(
                  SnapshotRequired.newBuilder().setTarget(target).setPrefetch(true)));
    }
    return true;
  }

  private void withholdRange(@Nullable ChangeRange range) {
    if (range == null || ended) {
      sendRange(range);
    } else {
      withheldSend = () -> sendRange(range);
      context.agreement().runWhenReleased(range.getToCsn(), withheldSend);
    }
  }

  private void sendRange(@Nullable ChangeRange range) {
    withheldSend = null;
    reading = false;
    if (ended) {
      return;
    }
    if (!isInSameHistory()) {
      requireSnapshot("");
      return;
    }
    // A frame cannot end inside a flush unit, and a site holds it in memory until it is complete.
    int maxBytes =
        prefersSnapshot && !started
            ? link.getMessageBytes(context.settings().maxFrameBytes())
            : context.settings().maxFrameBytes();
    if (range == null || range.getSizeBytes() > maxBytes) {
      requireSnapshot(range == null ? context.retention().findMemberWithLog(sentCsn) : "");
      return;
    }
    long nowMillis = context.clock().getMonotonicMillis();
    long sourceCsn = Math.max(getSourceCsn(), range.getToCsn());
    if (!urgent
        && range.getChunks().isEmpty()
        && nowMillis - lastFrameMillis
            < (long) EMPTY_FRAME_PACING_FACTOR * context.settings().pacingMillis()) {
      return;
    }
    Frame.Builder frame =
        Frame.newBuilder().setFromCsn(sentCsn).setToCsn(range.getToCsn()).setSenderCsn(sourceCsn);
    context.unprotectedCsns().findAfterCsn().ifPresent(frame::setUnprotectedAfterCsn);
    range.getChunks().forEach(chunk -> frame.addChunks(UnsafeByteOperations.unsafeWrap(chunk)));
    link.send(Envelope.newBuilder().setFrame(frame));
    context.bytes().add(range.getSizeBytes());
    if (range.getToCsn() > sentCsn) {
      long sizeBytes = range.getSizeBytes() + FRAME_OVERHEAD_BYTES;
      unacknowledged.add(new SentFrame(range.getToCsn(), sizeBytes));
      unacknowledgedBytes += sizeBytes;
    }
    sentCsn = range.getToCsn();
    started = true;
    lastFrameMillis = nowMillis;
    urgent = sentCsn < sourceCsn;
    if (urgent) {
      sendFrames();
    }
  }

  private void requireSnapshot(String memberWithLog) {
    ended = true;
    SiteRecord site = context.source().getState().catalog().getSite(link.getPeerSite());
    if (site == null) {
      link.close();
      return;
    }
    SnapshotRequired.Builder offer =
        SnapshotOffers.createOffer(
            createTarget(site), position, context.source().getState().catalog().getRestores());
    link.send(Envelope.newBuilder().setSnapshotRequired(offer.setMemberWithLog(memberWithLog)));
  }

  private Position createTarget(SiteRecord site) {
    return Position.newBuilder()
        .setHistoryId(historyId.getAsLong())
        .setCsn(getSourceCsn())
        .setSubscriptionVersion(getSubscriptionVersion(site))
        .addAllPartitions(site.getHeldPartitions())
        .build();
  }

  private long getSubscriptionVersion(SiteRecord site) {
    return context.source().getState().catalog().getSubscriptionVersion(site.replicaSet());
  }

  private long getSourceCsn() {
    return context.source().getState().csn();
  }
}
