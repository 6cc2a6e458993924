package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.Command;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.replication.MessageLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The uploads and proposals of one term that this member leads. Owned by the main loop. */
final class Leadership {
  /**
   * The live blocks that all sites together may send. A block costs the leader several system calls
   * and a frame, however few writes it holds.
   */
  private static final int LIVE_BLOCKS_PER_SECOND = 15_000;

  /** The same limit while a backlog drains, which needs the processors more. */
  private static final int DRAINING_LIVE_BLOCKS_PER_SECOND = 5_000;

  /** A block and its frame also take processors from the sites, which are then busy too. */
  private static final int MIN_DRAINING_BLOCK_INTERVAL_MILLIS = 15;

  private static final int MAX_BLOCK_INTERVAL_MILLIS = 40;

  private static final double MAX_BACKLOG_WEIGHT = 4;

  private final long term;
  private final AdmissionSettings settings;
  private final Proposer proposer;
  private final Map<Long, UploadLink> uploadsById = new LinkedHashMap<>();
  private final SubmissionQueue memberQueue = new SubmissionQueue(_ -> {});
  private long lastUploadId;
  private int backlogLinkCount;
  private long backlogWriteCount;

  Leadership(long term, AdmissionSettings settings, Proposer proposer) {
    this.term = term;
    this.settings = settings;
    this.proposer = proposer;
  }

  Proposer getProposer() {
    return proposer;
  }

  int getBacklogLinkCount() {
    return backlogLinkCount;
  }

  /** Records that a link's unsent writes have changed. A link in the live lane counts none. */
  void updateBacklog(long oldWriteCount, long newWriteCount) {
    backlogLinkCount += Long.signum(newWriteCount) - Long.signum(oldWriteCount);
    backlogWriteCount += newWriteCount - oldWriteCount;
  }

  /**
   * Returns the share of a backlog of {@code writeCount}. One site's blocks execute one after
   * another, so a backlog above the mean that got only an equal share would finish alone, on one
   * core.
   */
  double getBacklogWeight(long writeCount) {
    return Math.clamp(
        (double) writeCount * backlogLinkCount / Math.max(1, backlogWriteCount),
        1,
        MAX_BACKLOG_WEIGHT);
  }

  long getBacklogWindowBytes() {
    return Math.clamp(
        settings.backlogTotalBytes() / Math.max(1, backlogLinkCount),
        settings.liveWindowBytes(),
        settings.backlogWindowBytes());
  }

  /** Returns the interval between a site's live blocks that keeps their total rate bounded. */
  int getBlockIntervalMillis() {
    int blocksPerSecond =
        backlogLinkCount == 0 ? LIVE_BLOCKS_PER_SECOND : DRAINING_LIVE_BLOCKS_PER_SECOND;
    int liveLinkCount = uploadsById.size() - backlogLinkCount;
    return Math.clamp(
        1_000L * liveLinkCount / blocksPerSecond,
        backlogLinkCount == 0 ? 0 : MIN_DRAINING_BLOCK_INTERVAL_MILLIS,
        MAX_BLOCK_INTERVAL_MILLIS);
  }

  /** Opens an upload. It replaces any earlier one of that node, which bounds a site's share. */
  UploadLink openUpload(MessageLink link, String replicaSet) {
    for (UploadLink earlier : List.copyOf(uploadsById.values())) {
      if (earlier.getLink().getPeerName().equals(link.getPeerName())) {
        closeUpload(earlier);
      }
    }
    UploadLink upload = new UploadLink(++lastUploadId, link, replicaSet, settings, this);
    uploadsById.put(upload.getId(), upload);
    return upload;
  }

  void closeUpload(UploadLink upload) {
    if (uploadsById.remove(upload.getId()) != null) {
      updateBacklog(upload.getBacklogWriteCount(), 0);
      proposer.withdraw(upload.getQueue());
      upload.getLink().close();
    }
  }

  /** Queues a section of a commit node, unless too many wait already. A large one is backlog. */
  boolean submitSection(Command.Section section) {
    if (memberQueue.getQueuedBytes() + proposer.getCostlyDirectBytes()
        >= settings.backlogTotalBytes()) {
      return false;
    }
    int sizeBytes = section.payload().length;
    proposer.submit(
        memberQueue, new Submission(section, sizeBytes, sizeBytes < settings.commandBytes(), 1));
    return true;
  }

  void onApplied(CommandResult result) {
    if (result.term() == term) {
      proposer.completeProposal(
          result.sections(),
          linkId -> {
            UploadLink upload = uploadsById.get(linkId);
            if (upload != null) {
              closeUpload(upload);
            }
          });
    }
  }

  void end() {
    List.copyOf(uploadsById.values()).forEach(this::closeUpload);
    proposer.withdraw(memberQueue);
    proposer.withdrawCostlyLane();
  }
}
