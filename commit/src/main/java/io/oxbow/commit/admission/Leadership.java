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

  private static final int MAX_BLOCK_INTERVAL_MILLIS = 40;

  private final long term;
  private final AdmissionSettings settings;
  private final Proposer proposer;
  private final Map<Long, UploadLink> uploadsById = new LinkedHashMap<>();
  private final SubmissionQueue memberQueue = new SubmissionQueue(_ -> {});
  private long lastUploadId;
  private int backlogLinkCount;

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

  void countBacklogLink(int change) {
    backlogLinkCount += change;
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
    return Math.min(MAX_BLOCK_INTERVAL_MILLIS, 1_000 * liveLinkCount / blocksPerSecond);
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
      backlogLinkCount -= upload.isBacklogged() ? 1 : 0;
      proposer.withdraw(upload.getQueue());
      upload.getLink().close();
    }
  }

  /** Queues a section of a commit node, unless too many wait already. A large one is backlog. */
  boolean submitSection(Command.Section section) {
    if (memberQueue.getQueuedBytes() >= settings.backlogTotalBytes()) {
      return false;
    }
    int sizeBytes = section.payload().length;
    proposer.submit(
        memberQueue, new Submission(section, sizeBytes, sizeBytes < settings.commandBytes()));
    return true;
  }

  void onApplied(CommandResult result) {
    if (result.term() == term) {
      for (long linkId : result.skippedLinkIds()) {
        UploadLink upload = uploadsById.get(linkId);
        if (upload != null) {
          closeUpload(upload);
        }
      }
      proposer.completeProposal();
    }
  }

  void end() {
    List.copyOf(uploadsById.values()).forEach(this::closeUpload);
    proposer.withdraw(memberQueue);
  }
}
