package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.log.Command;
import io.oxbow.replication.wire.BacklogAge;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.ForwardedBlock;
import io.oxbow.replication.wire.LeaderReply;
import io.oxbow.replication.wire.MemberBatch;
import io.oxbow.replication.wire.Query;
import io.oxbow.replication.wire.QueryReply;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.UploadEnd;
import io.oxbow.replication.wire.UploadEvent;
import io.oxbow.replication.wire.UploadStart;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The leader's end of one member's {@link LeaderLink}. It queues the blocks of that member's
 * uploads, and reports their execution. A batch of clients' writes arrives as a {@code Query} whose
 * id is the submitter id, and is answered only if it is not queued. Owned by the main loop.
 */
final class MemberSession implements SlowMembers.Member, SiteBalancer.Member {
  /** A reply only renews credit, of which a window covers far more than this. */
  private static final long REPLY_DELAY_MILLIS = 10;

  private static final long SUMMARY_INTERVAL_MILLIS = 1_000;

  /** A member that is behind with less of a delay waits for the network, as all may. */
  private static final int MIN_BEHIND_DELAY_MICROS = 150_000;

  /** Backlog pauses for a lagging flush, so that member's own delay would make it look fast. */
  private static final int FLUSH_LAG_DELAY_MICROS = 200_000;

  private final Environment environment;
  private final String memberName;
  private final AdmissionTerm leadership;
  private final Consumer<Envelope.Builder> sender;
  private final Map<Long, Upload> uploadsById = new LinkedHashMap<>();
  private LeaderReply.Builder reply = LeaderReply.newBuilder();

  private long nextSummaryMillis = Long.MIN_VALUE;
  private long memberCsn;
  private int feedCount;
  private int executionDelayMicros;
  private int preparationMicros;
  private int stallPercent;
  private boolean isFlushLagging;
  private boolean isReplyScheduled;
  private boolean isClosed;

  /** An upload that the member terminates. */
  final class Upload {
    private final long id;
    private final UploadStart start;
    private final SubmissionQueue queue =
        new SubmissionQueue(this::recordResult, this::recordSplitBlock);

    /** The unsent writes that the site reported, at least 1; 0 while it is in the live lane. */
    private long backlogWriteCount;

    /** The last count above 0 of unsent writes, and whether the latest block had that count. */
    private long lastUnsentCount;

    private boolean hasUnsentWrites;

    private boolean wasInBacklogLane;

    /** The writes that the site had sent through the latest block. */
    private long arrivedWriteCount;

    private long arrivedBytes;
    private boolean isSilent;
    private boolean hasWaited;

    /** The member's CSN when the last of those writes arrived. */
    private long arrivalCsn;

    private long offerMillis = Long.MIN_VALUE;

    private Upload(long id, UploadStart start) {
      this.id = id;
      this.start = start;
    }

    String getNodeName() {
      return start.getNodeName();
    }

    long getArrivedBytes() {
      return arrivedBytes;
    }

    /** Returns whether it has a backlog, whose last writes take the live lane. */
    boolean isDraining() {
      return backlogWriteCount > 0 || (wasInBacklogLane && hasUnsentWrites);
    }

    long getBacklogWriteCount() {
      return backlogWriteCount;
    }

    /**
     * Returns how many of the site's writes have yet to arrive. A report waits behind the blocks
     * that were sent before it and still counts their writes, so only the blocks show a slow link's
     * progress, until the site has their verdicts.
     */
    long getBacklogCount(SiteReport report) {
      if (hasUnsentWrites) {
        return lastUnsentCount;
      }
      return lastUnsentCount > 0 && report.getCsn() <= arrivalCsn
          ? Math.min(lastUnsentCount, report.getTentativeCount())
          : report.getTentativeCount();
    }

    /** Like {@link #getBacklogCount}, for a report that has overtaken the blocks. */
    long getExactBacklogCount(SiteReport report) {
      if (arrivedBytes == 0) {
        return report.getTentativeCount();
      }
      return Math.max(
          0, Math.min(report.getTotalWriteCount() - arrivedWriteCount, report.getTentativeCount()));
    }

    /**
     * Returns the time until its backlog ends, given the estimate from its own recent progress. An
     * upload that waits for its turn progresses far more slowly than it will.
     */
    OptionalLong limitDrainEstimate(OptionalLong ownMillis) {
      if (!hasWaited || backlogWriteCount == 0 || ownMillis.isEmpty()) {
        return ownMillis;
      }
      OptionalLong fleetMillis = leadership.estimateDrainMillis();
      return fleetMillis.orElse(0) > ownMillis.getAsLong() ? ownMillis : fleetMillis;
    }

    /** Makes the member close the link. The site tries {@code nextMemberName}, unless empty. */
    void closeLink(String nextMemberName) {
      withdrawBlocks();
      reply.addEnds(
          UploadEvent.newBuilder()
              .setUploadId(id)
              .setEnd(UploadEnd.newBuilder().setNextMemberName(nextMemberName)));
      scheduleReply();
    }

    /** Returns whether the link is open, and its site has been heard recently. */
    boolean isResponsive() {
      return isOpen() && !isSilent;
    }

    /** Lets the site open a link to {@code nextMemberName} while this one still works. */
    private void offerMove(String nextMemberName) {
      offerMillis = environment.getClock().getMonotonicMillis();
      reply.addEnds(
          UploadEvent.newBuilder()
              .setUploadId(id)
              .setEnd(UploadEnd.newBuilder().setNextMemberName(nextMemberName).setIsOffer(true)));
    }

    boolean isOpen() {
      return uploadsById.containsKey(id);
    }

    private int countQueuedBacklogBlocks() {
      return backlogWriteCount > 0 && !queue.isCostly() ? queue.getQueuedCount() : 0;
    }

    private void queueBlock(ForwardedBlock block) {
      if (block.getBacklogWriteCount() == 0 && (backlogWriteCount > 0 || arrivedBytes == 0)) {
        leadership.recordBacklogEnd(getNodeName());
      } else if (block.getBacklogWriteCount() > 0 && backlogWriteCount == 0) {
        long ageMillis = leadership.recordBacklogStart(getNodeName());
        reply.addBacklogAges(BacklogAge.newBuilder().setUploadId(id).setAgeMillis(ageMillis));
      }
      hasWaited = block.getHasWaited();
      leadership.updateBacklog(backlogWriteCount, block.getBacklogWriteCount());
      backlogWriteCount = block.getBacklogWriteCount();
      arrivalCsn = hasUnsentWrites ? memberCsn : arrivalCsn;
      hasUnsentWrites = block.getUnsentWriteCount() > 0;
      wasInBacklogLane = isDraining();
      lastUnsentCount = hasUnsentWrites ? block.getUnsentWriteCount() : lastUnsentCount;
      arrivedWriteCount = block.getTotalWriteCount() - block.getUnsentWriteCount();
      arrivedBytes += block.getPayload().size();
      if (backlogWriteCount > 0) {
        leadership.getReports().recordBacklogBlock(start.getSite(), this);
      }
      Command.Section section =
          new Command.Section(
              Command.Kind.UPLOAD, start.getReplicaSet(), id, block.getPayload().toByteArray());
      double weight = leadership.getBacklogWeight(backlogWriteCount);
      Submission submission =
          new Submission(section, block.getRawBytes(), backlogWriteCount == 0, weight);
      leadership.getProposer().submit(queue, submission);
    }

    private void recordResult(Status status) {
      if (status == Status.SKIPPED) {
        closeLink(memberName);
      } else {
        endSentBacklog();
        reply.addExecutedUploadIds(id);
        scheduleReply();
      }
    }

    /** The member's preparer waits for the block, which it would not recognize in the log. */
    private void recordSplitBlock(Command.Section block) {
      reply.addSplitBlockDigests(HintFormat.computeDigest(block));
    }

    /** A backlog's last block can be in the backlog lane, and an idle site sends no other. */
    private void endSentBacklog() {
      if (backlogWriteCount > 0 && !hasUnsentWrites && queue.isEmpty()) {
        leadership.updateBacklog(backlogWriteCount, 0);
        leadership.recordBacklogEnd(getNodeName());
        backlogWriteCount = 0;
      }
    }

    private void withdrawBlocks() {
      uploadsById.remove(id);
      leadership.updateBacklog(backlogWriteCount, 0);

      leadership.getProposer().withdraw(queue);
    }
  }

  MemberSession(
      Environment environment,
      String memberName,
      AdmissionTerm leadership,
      Consumer<Envelope.Builder> sender) {
    this.environment = environment;
    this.memberName = memberName;
    this.leadership = leadership;
    this.sender = sender;
    environment.getMainLoop().execute(this::sendReply);
  }

  @Override
  public String getMemberName() {
    return memberName;
  }

  @Override
  public int getExecutionDelayMicros() {
    return Math.max(executionDelayMicros, isFlushLagging ? FLUSH_LAG_DELAY_MICROS : 0);
  }

  @Override
  public boolean isFlushLagging() {
    return isFlushLagging && executionDelayMicros < FLUSH_LAG_DELAY_MICROS;
  }

  @Override
  public boolean isFarBehind() {
    return leadership.isFarBehind(memberCsn)
        && getExecutionDelayMicros() >= MIN_BEHIND_DELAY_MICROS;
  }

  @Override
  public void moveSites(List<String> memberNames) {
    reply.addAllFeedTargets(memberNames);
    scheduleReply();
  }

  LeaderSelector.Candidate describeCandidate() {
    return new LeaderSelector.Candidate(memberName, stallPercent, getExecutionDelayMicros());
  }

  /** Returns the time that the member takes to prepare 1 MiB, or 0 if that is unknown. */
  int getPreparationMicros() {
    return preparationMicros;
  }

  @Override
  public int countLinks(SiteBalancer.LinkKind kind) {
    return switch (kind) {
      case FEED -> feedCount;
      case LIVE_UPLOAD -> getUploadCount() - (int) countBacklogUploads();
    };
  }

  @Override
  public void offerMove(SiteBalancer.LinkKind kind, String nextMemberName) {
    switch (kind) {
      case FEED -> reply.addFeedOffers(nextMemberName);
      case LIVE_UPLOAD ->
          uploadsById.values().stream()
              .filter(upload -> upload.backlogWriteCount == 0)
              .min(Comparator.comparingLong(upload -> upload.offerMillis))
              .ifPresent(upload -> upload.offerMove(nextMemberName));
    }
    scheduleReply();
  }

  int getUploadCount() {
    return uploadsById.size();
  }

  long countBacklogUploads() {
    return uploadsById.values().stream().filter(upload -> upload.backlogWriteCount > 0).count();
  }

  List<Upload> listUploads() {
    return List.copyOf(uploadsById.values());
  }

  void receiveMessage(Envelope message) {
    if (isClosed) {
      return;
    }
    switch (message.getBodyCase()) {
      case MEMBER_BATCH -> receiveBatch(message.getMemberBatch());
      case QUERY -> submitWrites(message.getQuery());
      default -> throw new MalformedDataException(message.getBodyCase() + " on a leader link");
    }
  }

  /** Drops the queued blocks, which the member sends again in its next session. */
  void close() {
    isClosed = true;
    listUploads().forEach(Upload::withdrawBlocks);
    leadership.removeSession(this);
  }

  private void receiveBatch(MemberBatch batch) {
    if (batch.getTick() != 0) {
      reply.setEchoedTick(batch.getTick());
      scheduleReply();
    }
    executionDelayMicros = batch.getExecutionDelayMicros();
    isFlushLagging = batch.getIsFlushLagging();
    preparationMicros = batch.getPreparationMicros();
    stallPercent = batch.hasStallPercent() ? batch.getStallPercent() : 100;
    feedCount = batch.getFeedCount();
    if (batch.hasCsn()) {
      memberCsn = batch.getCsn();
      leadership.recordProgress(memberName, memberCsn, batch.getIsFlushLagging());
    }
    batch.getEventsList().forEach(this::receiveEvent);
    batch.getFeedReportsList().forEach(leadership.getReports()::recordFeedReport);
    long nowMillis = environment.getClock().getMonotonicMillis();
    if (nowMillis >= nextSummaryMillis) {
      nextSummaryMillis = nowMillis + SUMMARY_INTERVAL_MILLIS;
      reply.addAllSiteSummaries(leadership.getReports().listSummaries());
      scheduleReply();
    }
  }

  private void receiveEvent(UploadEvent event) {
    Upload upload = uploadsById.get(event.getUploadId());
    if (upload == null) {
      // Any other event was sent before the member learned of the upload's end.
      if (event.hasStart()) {
        UploadStart start = event.getStart();
        leadership.closeUploads(start.getNodeName());
        if (start.getBacklogAgeMillis() > 0) {
          leadership.recordBacklogAge(start.getNodeName(), start.getBacklogAgeMillis());
        }
        uploadsById.put(event.getUploadId(), new Upload(event.getUploadId(), start));
      }
      return;
    }
    switch (event.getBodyCase()) {
      case BLOCK -> upload.queueBlock(event.getBlock());
      case REPORT ->
          leadership.getReports().recordReport(upload.start.getSite(), upload, event.getReport());
      case IS_SILENT -> upload.isSilent = event.getIsSilent();
      case END -> upload.withdrawBlocks();
      default ->
          throw new MalformedDataException(event.getBodyCase() + " in open upload " + upload.id);
    }
  }

  private void submitWrites(Query query) {
    byte[] payload = query.getPayload().toByteArray();
    if (payload.length > Admission.MAX_SECTION_BYTES) {
      throw new MalformedDataException(
          "forwarded writes exceed " + Admission.MAX_SECTION_BYTES + " bytes");
    }
    if (!leadership.submitSection(Command.Kind.DIRECT, query.getQueryId(), payload)) {
      sender.accept(
          Envelope.newBuilder()
              .setQueryReply(QueryReply.newBuilder().setQueryId(query.getQueryId())));
    }
  }

  private void scheduleReply() {
    if (!isReplyScheduled) {
      isReplyScheduled = true;
      environment.getMainLoop().schedule(REPLY_DELAY_MILLIS, this::sendReply);
    }
  }

  private void sendReply() {
    isReplyScheduled = false;
    if (!isClosed) {
      reply.setPacing(leadership.createPacing());
      reply.setQueuedBlockCount(
          uploadsById.values().stream().mapToInt(Upload::countQueuedBacklogBlocks).sum());
      Envelope.Builder message = Envelope.newBuilder().setLeaderReply(reply);
      reply = LeaderReply.newBuilder();
      sender.accept(message);
    }
  }
}
