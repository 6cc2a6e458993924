package io.oxbow.commit.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.settings.FeedSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.FeedPlacement;
import io.oxbow.commit.state.MemberLinks;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotSender;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.replication.snapshot.SnapshotSource;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedReport;
import io.oxbow.replication.wire.HistoryUnauthorized;
import io.oxbow.replication.wire.LeaderAnnouncement;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.Query;
import io.oxbow.replication.wire.QueryReply;
import io.oxbow.replication.wire.SiteRetired;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.QueryServer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the FEED links of one member: frames, snapshots, queries and leader announcements. It runs
 * on its own loop, and its public methods may be called from any thread.
 */
public final class FeedServer implements FeedPlacement {
  /** Replies that a site does not read must not accumulate here. */
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /**
   * What the feed works with.
   *
   * @param runAfterFlush runs its argument once the store has everything that has been applied
   * @param queries used on the main loop
   */
  public record Components(
      String nodeName,
      CommitState state,
      FeedLog feedLog,
      ReplicatedLog log,
      MemberReadiness readiness,
      Executor readers,
      Consumer<Runnable> runAfterFlush,
      QueryServer queries,
      Consumer<FeedReport> onReport) {}

  /**
   * A site's feed from this member.
   *
   * @param snapshotBytes what its current snapshot transfer has sent; -1 without one
   */
  public record SiteFeed(long acknowledgedCsn, long snapshotBytes) {}

  private final Environment environment;
  private final EventLoop loop;
  private final FeedSettings settings;
  private final Components components;
  private final ChangeSource source;
  private final ChangeAgreement agreement;
  private final FeedRetention retention;
  private final DigestExchange digests;
  private final Subscription.Context context;
  private final SnapshotViews snapshotViews;
  private final SnapshotSource snapshots;
  private final Set<FeedLink> links = new LinkedHashSet<>();
  private final Map<String, List<FeedLink>> linksBySetPartition = new HashMap<>();

  /** The links with verdicts in an epoch that {@link #sendVerdicts} has yet to follow. */
  private final Set<FeedLink> linksWithVerdicts = new LinkedHashSet<>();

  private LeaderAnnouncement announcement = LeaderAnnouncement.getDefaultInstance();
  private boolean suspended;
  private volatile Map<String, SiteFeed> siteFeeds = Map.of();

  public FeedServer(
      Environment environment,
      FeedSettings settings,
      SnapshotSettings snapshotSettings,
      Components components) {
    this.environment = environment;
    this.loop = environment.createLinkLoop("commit-feed");
    this.settings = settings;
    this.components = components;
    source =
        new ChangeSource(
            environment.getClock(),
            loop,
            components.readers(),
            environment.createWorkerPool("commit-catch-up", settings.readerThreadCount()),
            settings,
            components.feedLog(),
            components.state().getApplied());
    retention =
        new FeedRetention(environment, loop, components, snapshotSettings.idleTimeoutMillis());
    agreement =
        new ChangeAgreement(
            source.getState().csn(), environment::stopNode, environment.getMetrics());
    digests = new DigestExchange(agreement, components.log());
    context =
        new Subscription.Context(
            environment.getClock(),
            settings,
            source,
            agreement,
            retention,
            new CompressionBudget(environment.getClock()),
            components.state().getUnprotectedCsns(),
            new HashMap<>(),
            environment.getMetrics().getCounter("commit_feed_bytes", "Chunk bytes in frames"),
            environment
                .getMetrics()
                .getCounter(
                    "commit_merged_frames", "Frames with only the newest versions, for slow links"),
            environment
                .getMetrics()
                .getCounter("commit_column_chunks", "Chunks compressed again, for slow links"));
    snapshotViews =
        new SnapshotViews(
            loop,
            components.state(),
            components.runAfterFlush(),
            snapshotSettings.viewTimeoutMillis());
    snapshots =
        new SnapshotSource(
            environment,
            loop,
            components.readers(),
            snapshotSettings,
            snapshotViews::openViewAtLeast);
    snapshots.setChangeIndex(components.feedLog().getChangeIndex());
    snapshots.setAppliedCsn(() -> components.state().getApplied().csn());
  }

  public void start(MessageLink.Timeouts timeouts) {
    MemberLinks members =
        new MemberLinks(
            environment,
            loop,
            timeouts,
            Channel.FEED,
            components.nodeName(),
            components.log(),
            this::handleMemberMessage);
    loop.execute(() -> digests.start(members));
    MessageLink.listen(
        environment,
        loop,
        timeouts,
        Channel.FEED,
        link -> link.getPeerSite().equals(Catalog.HEADQUARTERS) ? members : new FeedLink());
    retention.start(members);
    loop.execute(this::runTick);
  }

  public Map<String, SiteFeed> getSiteFeeds() {
    return siteFeeds;
  }

  public void addEpoch(Epoch epoch) {
    long submitMillis = environment.getClock().getMonotonicMillis();
    loop.execute(
        () -> {
          context.compression().recordLoopTask(submitMillis);
          source.addEpoch(epoch);
          digests.addEpoch(epoch);
          boolean isScheduled = !linksWithVerdicts.isEmpty();
          for (PartitionChanges changes : epoch.partitions()) {
            linksWithVerdicts.addAll(
                linksBySetPartition.getOrDefault(changes.getPartition(), List.of()));
          }
          // Behind the epochs that are queued, so that a late loop sends fewer frames.
          if (!isScheduled && !linksWithVerdicts.isEmpty()) {
            loop.execute(this::sendVerdicts);
          }
        });
  }

  private void sendVerdicts() {
    for (FeedLink link : linksWithVerdicts) {
      if (link.subscription != null) {
        link.subscription.sendUrgently();
      }
    }
    linksWithVerdicts.clear();
  }

  @Override
  public int getFeedCount() {
    return siteFeeds.size();
  }

  @Override
  public void offerMove(String memberName) {
    loop.execute(
        () ->
            links.stream()
                .filter(FeedLink::canMove)
                .min(Comparator.comparingLong(feed -> feed.offerMillis))
                .ifPresent(feed -> feed.offerMove(memberName)));
  }

  @Override
  public void redirectSites(List<String> memberNames) {
    loop.execute(
        () -> {
          int redirectCount = 0;
          for (FeedLink feed : links) {
            MessageLink link = feed.link;
            if (link != null && feed.canMove()) {
              link.send(
                  Envelope.newBuilder()
                      .setFeedRedirect(memberNames.get(redirectCount++ % memberNames.size())));
            }
          }
        });
  }

  /** Closes all links, and calls back once nothing here uses the store. */
  public void suspend(Runnable onSuspended) {
    loop.execute(
        () -> {
          suspended = true;
          links.forEach(FeedLink::close);
          snapshots.releaseViews();
          snapshotViews.runWhenUnused(onSuspended);
        });
  }

  /** Continues from {@code state}, which a checkpoint installed. */
  public void resume(AppliedState state) {
    loop.execute(
        () -> {
          suspended = false;
          source.reset(state);
          digests.reset(state.csn());
        });
  }

  /** Calls {@code onRead} on the feed loop, with null if the changes have been truncated. */
  public void readChanges(
      String partition, long afterCsn, int maxBytes, Consumer<@Nullable ChangeRange> onRead) {
    loop.execute(() -> source.readChanges(List.of(partition), afterCsn, maxBytes, onRead));
  }

  private void handleMemberMessage(MessageLink link, Envelope message) {
    if (message.hasChangeDigests()) {
      agreement.addPeerDigests(link.getPeerName(), message.getChangeDigests());
    } else {
      retention.handleProgress(link, message);
    }
  }

  private boolean isServing() {
    return components.readiness().isReady() && !agreement.isDisputed();
  }

  private void runTick() {
    source.dropOldEpochs();
    digests.handleTick();
    if (!isServing()) {
      // Each site then tries the next member.
      links.forEach(FeedLink::close);
    }
    LogStatus status = components.log().getStatus();
    String leader = status.leader();
    announcement =
        LeaderAnnouncement.newBuilder()
            .setLeaderName(leader == null ? announcement.getLeaderName() : leader)
            .addAllSilentMemberNames(status.silentMembers())
            .build();
    Map<String, SiteFeed> feeds = new HashMap<>();
    for (FeedLink link : links) {
      link.announceLeader();
      if (link.snapshotCsn > 0) {
        retention.holdTransfer(link.site, link.snapshotCsn);
      }
      if (link.subscription != null) {
        link.subscription.sendPaced(leader != null);
        feeds.put(link.site, new SiteFeed(link.acknowledgedCsn, link.snapshotBytes));
      }
    }
    siteFeeds = feeds;
    retention.updateHold(
        links.stream()
            .filter(link -> link.subscription != null && !link.subscription.isEnded())
            .mapToLong(link -> link.acknowledgedCsn));
    loop.schedule(Math.ceilDiv(settings.pacingMillis(), 2), this::runTick);
  }

  private final class FeedLink implements MessageLink.Handler {
    private @Nullable MessageLink link;
    private @Nullable Subscription subscription;
    private @Nullable SnapshotSender snapshotSender;
    private String site = "";
    private String setPartition = "";
    private long acknowledgedCsn;
    private long snapshotBytes = -1;

    /** The CSN of the view of the transfer since the last subscription; 0 without one. */
    private long snapshotCsn;

    private long offerMillis = Long.MIN_VALUE;
    private boolean watchesLeader;
    private LeaderAnnouncement sentAnnouncement = LeaderAnnouncement.getDefaultInstance();

    @Override
    public void onOpen(MessageLink opened) {
      if (isRetired(opened)) {
        // The node closes the link, since closing it here could discard the message.
        opened.send(Envelope.newBuilder().setSiteRetired(SiteRetired.getDefaultInstance()));
        return;
      }
      SiteRecord record = source.getState().catalog().getSite(opened.getPeerSite());
      if (record == null || suspended || !isServing()) {
        opened.close();
        return;
      }
      link = opened;
      site = record.name();
      setPartition = Catalog.getSetPartition(record.replicaSet());
      links.add(this);
      linksBySetPartition.computeIfAbsent(setPartition, _ -> new ArrayList<>()).add(this);
    }

    @Override
    public void onMessage(MessageLink from, Envelope message) {
      if (link == null || isRetired(from)) {
        close();
        return;
      }
      switch (message.getBodyCase()) {
        case SUBSCRIBE -> subscribe(from, message.getSubscribe());
        case FEED_ACK -> {
          acknowledgedCsn = message.getFeedAck().getCsn();
          if (subscription != null) {
            retention.recordAcknowledgement(site, acknowledgedCsn);
            subscription.acknowledge(acknowledgedCsn);
          }
        }
        case SNAPSHOT_REQUEST -> sendSnapshot(from, message.getSnapshotRequest());
        case SITE_REPORT ->
            components
                .onReport()
                .accept(
                    FeedReport.newBuilder()
                        .setNodeName(from.getPeerName())
                        .setSite(site)
                        .setReport(message.getSiteReport())
                        .build());
        case WATCH_LEADER -> watchesLeader = true;
        case QUERY -> answerQuery(from, message.getQuery());
        default -> throw new MalformedDataException(message.getBodyCase() + " on a feed link");
      }
      if (from.getQueuedBytes() > MAX_QUEUED_BYTES) {
        close();
      }
    }

    @Override
    public void onClose(MessageLink closed) {
      close();
      if (links.remove(this)) {
        linksBySetPartition.computeIfPresent(
            setPartition, (_, peers) -> peers.remove(this) && peers.isEmpty() ? null : peers);
      }
    }

    void close() {
      if (subscription != null) {
        subscription.end();
      }
      if (snapshotSender != null) {
        snapshotSender.close();
      }
      if (link != null) {
        link.close();
      }
    }

    private boolean isRetired(MessageLink from) {
      return source.getState().catalog().getRetiredSite(from.getPeerSite()) != null;
    }

    boolean canMove() {
      return link != null
          && link.hasProtocol(LinkProtocol.RELEASE_0_7)
          && subscription != null
          && !subscription.isEnded()
          && snapshotCsn == 0;
    }

    void offerMove(String memberName) {
      offerMillis = environment.getClock().getMonotonicMillis();
      if (link != null) {
        link.send(Envelope.newBuilder().setFeedOffer(memberName));
      }
    }

    void announceLeader() {
      if (watchesLeader && link != null && !announcement.equals(sentAnnouncement)) {
        link.send(Envelope.newBuilder().setLeaderAnnouncement(announcement));
        sentAnnouncement = announcement;
      }
    }

    private void subscribe(MessageLink from, Subscribe request) {
      if (subscription != null) {
        subscription.end();
      }
      Position position = request.getPosition();
      RestoreRecord restore = source.getState().catalog().getRestores().findLatest();
      if (restore != null
          && !restore.authorized()
          && restore.historyId() != request.getFollowedHistoryId()
          && restore.historyId() != position.getHistoryId()) {
        from.send(
            Envelope.newBuilder()
                .setHistoryUnauthorized(
                    HistoryUnauthorized.newBuilder().setHistoryId(restore.historyId())));
        return;
      }
      acknowledgedCsn = position.getCsn();
      snapshotBytes = -1;
      // The round that follows a prefetch needs the changes since the prefetched view.
      if (snapshotCsn > 0
          && position
              .getPartitionsList()
              .equals(source.getState().catalog().getHeldPartitions(site))) {
        retention.releaseTransfer(site);
      }
      snapshotCsn = 0;
      LongSupplier historyId = () -> components.readiness().getHistoryId(source.getState());
      if (position.getHistoryId() == historyId.getAsLong()) {
        retention.recordAcknowledgement(site, acknowledgedCsn);
      }
      subscription = new Subscription(context, from, request, historyId);
      subscription.sendUrgently();
      from.prepareTransfer(request.getResumesTransfer());
    }

    private void sendSnapshot(MessageLink from, SnapshotRequest request) {
      if (snapshotSender == null) {
        snapshotSender =
            snapshots.openSender(
                partition ->
                    source.getState().catalog().getHeldPartitions(site).contains(partition),
                from::getMessageBytes,
                chunk -> {
                  snapshotBytes = Math.max(0, snapshotBytes) + chunk.getSerializedSize();
                  snapshotCsn = chunk.getCsn();
                  SnapshotChunk.Builder marked = chunk.toBuilder();
                  findUnprotectedCsn().ifPresent(marked::setUnprotectedAfterCsn);
                  from.send(Envelope.newBuilder().setSnapshotChunk(marked));
                });
      }
      snapshotSender.onRequest(
          request.toBuilder()
              .setLimitBytes(request.getLimitBytes() + from.getExtraWindowBytes())
              .build());
    }

    private OptionalLong findUnprotectedCsn() {
      return components.state().getUnprotectedCsns().findAfterCsn();
    }

    private void answerQuery(MessageLink from, Query query) {
      Consumer<byte[]> onReply =
          payload ->
              loop.execute(
                  () -> {
                    byte[] limited = QueryServer.limitReply(payload, from.getQueuedBytes());
                    QueryReply.Builder reply =
                        QueryReply.newBuilder()
                            .setQueryId(query.getQueryId())
                            .setPayload(UnsafeByteOperations.unsafeWrap(limited));
                    findUnprotectedCsn().ifPresent(reply::setUnprotectedAfterCsn);
                    from.send(Envelope.newBuilder().setQueryReply(reply));
                  });
      environment
          .getMainLoop()
          .execute(
              () -> {
                try {
                  components.queries().answerQuery(site, query.getPayload().toByteArray(), onReply);
                } catch (MalformedDataException e) {
                  loop.execute(() -> from.closeMalformed(e));
                }
              });
    }
  }
}
