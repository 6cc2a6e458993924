package io.oxbow.commit.admission;

import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.wire.BacklogAge;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedReport;
import io.oxbow.replication.wire.LeaderReply;
import io.oxbow.replication.wire.MemberBatch;
import io.oxbow.replication.wire.UploadEnd;
import io.oxbow.replication.wire.UploadEvent;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.replication.wire.UploadPacing;
import io.oxbow.replication.wire.UploadRedirect;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Terminates sites' upload links at this member, and sends the leader their blocks and reports in
 * batches, together with this member's progress. The uploads outlast a change of leader. Owned by
 * the main loop.
 */
final class UploadForwarder implements LeaderLink.Listener {
  /** The longest delay between executing a command and reporting it. */
  private static final long REPORT_MILLIS = 5;

  /** An idle or stalled member reports at each tick, since the leader ignores a silent one. */
  private static final long TICK_MILLIS = 100;

  /** After this long without a session, the sites are better served by another member. */
  private static final long MAX_DISCONNECTED_MILLIS = 2_500;

  /** An older echo makes the other members probe this member and the leader. */
  private static final long MAX_ECHO_AGE_TICKS = 6;

  private static final long REDIRECT_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_FEED_REPORTS = 1024;

  private final Clock clock;
  private final EventLoop loop;
  private final AdmissionSettings settings;
  private final Admission.Components components;
  private final LeaderLink leader;
  private final StallMeter stalls;
  private final Metrics.Counter resentBlocks;
  private final Map<Long, UploadLink> uploadsById = new LinkedHashMap<>();

  /** The uploads whose links the leader knows to be silent. */
  private final Set<Long> silentUploadIds = new HashSet<>();

  private final AtomicBoolean isReportScheduled = new AtomicBoolean();
  private MemberBatch.Builder batch = MemberBatch.newBuilder();
  private UploadPacing pacing = UploadPacing.getDefaultInstance();
  private long batchBytes;
  private long lastBatchMillis;
  private boolean isBatchScheduled;
  private long lastUploadId;
  private long disconnectedMillis;
  private long tickCount;
  private long echoedTick;
  private boolean isDelayed;

  UploadForwarder(
      Environment environment,
      AdmissionSettings settings,
      Admission.Components components,
      LeaderLink leader) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.settings = settings;
    this.components = components;
    this.leader = leader;
    stalls = new StallMeter(environment);
    resentBlocks =
        environment
            .getMetrics()
            .getCounter("commit_resent_blocks", "Blocks kept across a change of the leader link");
    environment
        .getMetrics()
        .registerGauge(
            "commit_forwarded_blocks",
            "Blocks that this member keeps until they are executed",
            () -> uploadsById.values().stream().mapToInt(UploadLink::getForwardedBlockCount).sum());
    leader.addListener(this);
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  MessageLink.Handler createSiteHandler() {
    return new SiteHandler();
  }

  int getUploadCount() {
    return uploadsById.size();
  }

  UploadPacing getPacing() {
    return pacing;
  }

  /** Any thread may call this. It wakes the main loop only for the first command of a report. */
  void scheduleProgressReport() {
    stalls.requestSample();
    if (!isReportScheduled.getAndSet(true)) {
      Runnable report =
          () -> {
            isReportScheduled.set(false);
            scheduleBatch();
          };
      loop.execute(() -> loop.schedule(REPORT_MILLIS, report));
    }
  }

  /** Without a session the event is dropped, since the next one starts every upload again. */
  void addEvent(UploadEvent.Builder builder) {
    if (!leader.isConnected()) {
      return;
    }
    UploadEvent event = builder.build();
    batch.addEvents(event);
    batchBytes += event.getSerializedSize();
    if (batchBytes >= MAX_BATCH_BYTES) {
      sendBatch();
    } else {
      scheduleBatch();
    }
  }

  /** Adds {@code report} to the next batch, which the tick sends at the latest. */
  void addFeedReport(FeedReport report) {
    if (batch.getFeedReportsCount() < MAX_BATCH_FEED_REPORTS) {
      batch.addFeedReports(report);
    }
  }

  @Override
  public void onLeaderConnected() {
    silentUploadIds.clear();
    echoedTick = tickCount;
    clearBatch();
    for (UploadLink upload : uploadsById.values()) {
      resentBlocks.add(upload.getForwardedBlockCount());
      upload.forwardStart();
    }
  }

  @Override
  public void onLeaderMessage(Envelope message) {
    if (!message.hasLeaderReply()) {
      return;
    }
    LeaderReply reply = message.getLeaderReply();
    pacing = reply.getPacing();
    if (reply.getFeedTargetsCount() > 0) {
      components.feeds().redirectSites(reply.getFeedTargetsList());
      redirectLiveUploads(reply.getFeedTargetsList());
    }
    reply.getFeedOffersList().forEach(components.feeds()::offerMove);
    echoedTick = Math.max(echoedTick, reply.getEchoedTick());
    for (long uploadId : reply.getExecutedUploadIdsList()) {
      UploadLink upload = uploadsById.get(uploadId);
      if (upload != null) {
        upload.recordExecution();
      }
    }
    for (BacklogAge age : reply.getBacklogAgesList()) {
      UploadLink upload = uploadsById.get(age.getUploadId());
      if (upload != null) {
        upload.setBacklogAgeMillis(age.getAgeMillis());
      }
    }
    components.preparer().reportApplied(reply.getSplitBlockDigestsList());
    components.preparer().setQueuedBlockCount(reply.getQueuedBlockCount());
    for (UploadEvent event : reply.getEndsList()) {
      UploadLink upload = uploadsById.get(event.getUploadId());
      if (upload != null && event.getEnd().getIsOffer()) {
        upload.sendRedirect(event.getEnd().getNextMemberName(), UploadRedirect.Kind.OFFERED);
      } else if (upload != null) {
        closeUpload(upload, event.getEnd().getNextMemberName());
      }
    }
  }

  /** Each upload continues here until its site has closed it, or has opened another. */
  private void redirectLiveUploads(List<String> memberNames) {
    int redirectCount = 0;
    for (UploadLink upload : uploadsById.values()) {
      if (!upload.isBacklogged()) {
        upload.sendRedirect(
            memberNames.get(redirectCount++ % memberNames.size()), UploadRedirect.Kind.REQUIRED);
      }
    }
  }

  private void runTick() {
    disconnectedMillis = leader.isConnected() ? 0 : disconnectedMillis + TICK_MILLIS;
    if (!acceptsUploads()) {
      // Each site then tries the next member.
      List.copyOf(uploadsById.values()).forEach(upload -> closeUpload(upload, ""));
    }
    uploadsById.values().forEach(this::forwardSilence);
    batch.setTick(++tickCount);
    sendBatch();
    reportDelay();
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  /** Tells the leader when the link of {@code upload} becomes silent, and when that ends. */
  private void forwardSilence(UploadLink upload) {
    boolean isSilent = upload.getLink().isSilent();
    if (isSilent ? silentUploadIds.add(upload.getId()) : silentUploadIds.remove(upload.getId())) {
      addEvent(UploadEvent.newBuilder().setUploadId(upload.getId()).setIsSilent(isSilent));
    }
  }

  private void reportDelay() {
    if (!leader.isConnected()) {
      echoedTick = tickCount;
    }
    if (isDelayed != (tickCount - echoedTick > MAX_ECHO_AGE_TICKS)) {
      isDelayed = !isDelayed;
      components.log().setForwardingDelayed(isDelayed);
    }
  }

  private boolean acceptsUploads() {
    return components.readiness().isReady()
        && (leader.isConnected() || disconnectedMillis < MAX_DISCONNECTED_MILLIS);
  }

  private void scheduleBatch() {
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      long intervalMillis = Math.clamp(pacing.getBatchIntervalMillis(), 0, REPORT_MILLIS);
      long dueMillis = lastBatchMillis + intervalMillis - clock.getMonotonicMillis();
      loop.schedule(
          Math.clamp(dueMillis, 0, intervalMillis),
          () -> {
            isBatchScheduled = false;
            sendBatch();
          });
    }
  }

  private void sendBatch() {
    lastBatchMillis = clock.getMonotonicMillis();

    if (components.readiness().isReady()) {
      batch.setCsn(components.state().getApplied().csn());
    }
    batch.setStallPercent(stalls.getStallPercent());
    batch.setFeedCount(components.feeds().getFeedCount());
    batch.setIsFlushLagging(components.isFlushLagging().getAsBoolean());
    batch.setExecutionDelayMicros(components.executionDelayMicros().getAsInt());
    batch.setPreparationMicros(components.preparer().getMicrosPerMebibyte());
    leader.sendMessage(Envelope.newBuilder().setMemberBatch(batch));
    clearBatch();
  }

  private void clearBatch() {
    batch = MemberBatch.newBuilder();
    batchBytes = 0;
  }

  /** Returns the new upload, or closes {@code link} and returns null. */
  private @Nullable UploadLink openUpload(MessageLink link, UploadOpen request) {
    SiteRecord site = components.state().getApplied().catalog().getSite(link.getPeerSite());
    if (!acceptsUploads()
        || site == null
        || request.getHistoryId()
            != components.readiness().getHistoryId(components.state().getApplied())) {
      link.close();
      return null;
    }
    for (UploadLink earlier : List.copyOf(uploadsById.values())) {
      if (earlier.getLink().getPeerName().equals(link.getPeerName())) {
        closeUpload(earlier, "");
      }
    }
    UploadLink upload =
        new UploadLink(
            clock, ++lastUploadId, link, site.replicaSet(), settings, this, components.preparer());
    uploadsById.put(upload.getId(), upload);
    upload.forwardStart();
    SetRecords set = new SetRecords(site.replicaSet());
    Runnable readVector =
        () -> {
          VersionVector committed =
              components
                  .state()
                  .readView(view -> new SetReader(view, set).readRecentOrigins().vector());
          loop.execute(() -> upload.sendFirstCredit(committed));
        };
    components.readers().execute(readVector);
    return upload;
  }

  /** Closes {@code upload}. Its site tries {@code nextMemberName} first, unless that is empty. */
  private void closeUpload(UploadLink upload, String nextMemberName) {
    if (uploadsById.remove(upload.getId()) == null) {
      return;
    }
    silentUploadIds.remove(upload.getId());
    upload.stopPreparation();
    if (nextMemberName.isEmpty()) {
      upload.getLink().close();
    } else {
      upload.sendRedirect(nextMemberName, UploadRedirect.Kind.CLOSED);
      // Closing at once could discard the message.
      loop.schedule(REDIRECT_TIMEOUT_MILLIS, upload.getLink()::close);
    }
    addEvent(
        UploadEvent.newBuilder()
            .setUploadId(upload.getId())
            .setEnd(UploadEnd.getDefaultInstance()));
  }

  private final class SiteHandler implements MessageLink.Handler {
    private @Nullable UploadLink upload;

    @Override
    public void onOpen(MessageLink link) {}

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (upload != null && !uploadsById.containsKey(upload.getId())) {
        // The site sent this before it got its redirect.
        return;
      }
      if (message.hasUploadOpen() && upload == null) {
        upload = openUpload(link, message.getUploadOpen());
      } else if (message.hasUpload() && upload != null) {
        upload.receiveUpload(message.getUpload());
      } else if (message.hasSiteReport() && upload != null) {
        upload.forwardReport(message.getSiteReport(), clock.getMonotonicMillis());
      } else {
        throw new MalformedDataException("unexpected " + message.getBodyCase() + " on an upload");
      }
    }

    @Override
    public void onClose(MessageLink link) {
      if (upload != null) {
        closeUpload(upload, "");
      }
    }
  }
}
