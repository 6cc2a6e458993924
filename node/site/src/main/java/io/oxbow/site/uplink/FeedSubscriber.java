package io.oxbow.site.uplink;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedAck;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.GenerationClaim;
import io.oxbow.replication.wire.GenerationReport;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.GenerationRegister;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PathTrials;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.site.peer.SlowMemberDetector;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.Replica;
import io.oxbow.storage.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the commit feed from any member of the commit group. Owned by the main loop. */
final class FeedSubscriber implements MessageLink.Handler {
  /** Beyond this, frames are not acknowledged until the node has published more of them. */
  private static final long MAX_UNPUBLISHED_BYTES = 128 << 20;

  /**
   * A member that serves sends a frame about every second. One that is silent for longer, apart
   * from heartbeats, is cut off from its group or is behind, and another member may do better.
   */
  private static final long STALL_TIMEOUT_MILLIS = 5000;

  /** How long a node tells its peers of a restore that has asked for its position. */
  private static final long RESTORE_NOTICE_MILLIS = MessageLink.MAX_STEP_MILLIS;

  /** Less than this is acknowledged at the next tick, since it holds back no window. */
  private static final long ACKNOWLEDGEMENT_BYTES = 16 << 10;

  /** The frames, already received from peers, that the feed may have yet to repeat. */
  private static final long MAX_REDUNDANT_BYTES = 512 << 10;

  /** After this many interrupted frames in a row that no member continued, a snapshot is faster. */
  private static final int MAX_DISCARDED_FRAMES = 3;

  private final Membership membership;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final ReconnectingLink connection;
  private final SlowMemberDetector slowMemberDetector;
  private final Runnable onEvent;
  private final HeldFrames heldFrames;
  private final SiteIdentity identity;
  private final GenerationRegister generations;
  private final UplinkDiagnosis diagnosis;
  private final Metrics.Counter redirects;

  /** The position of the link's subscription; null if it has none. */
  private @Nullable Position subscribedPosition;

  private boolean subscribedWithPrefetch;
  private boolean opened;
  private boolean answered;
  private long receivedCsn;
  private long acknowledgedCsn;
  private long unacknowledgedBytes;
  private boolean acknowledgementDue;
  private long commitGroupCsn;
  private long stalledMillis;
  private String restoringMember = "";
  private long remainingNoticeMillis;

  /** The CSN at which the node last followed a redirect. */
  private long redirectedCsn = -1;

  FeedSubscriber(
      Environment environment,
      Disk disk,
      SiteIdentity identity,
      Uplink.Parts parts,
      UplinkDiagnosis diagnosis,
      PathTrials pathTrials,
      Runnable onEvent) {
    this.identity = identity;
    this.generations = new GenerationRegister(disk);
    this.diagnosis = diagnosis;
    this.replica = parts.replica();
    this.handoff = parts.handoff();
    this.membership = parts.membership();
    this.onEvent = onEvent;
    redirects =
        environment
            .getMetrics()
            .getCounter("site_feed_redirects", "Moves to a member with a longer log");
    heldFrames = new HeldFrames(environment, onEvent);
    connection =
        new ReconnectingLink(
            environment,
            Channel.FEED,
            identity.commitNodeNames(),
            identity.siteName().hashCode(),
            this);
    slowMemberDetector =
        new SlowMemberDetector(environment, connection, pathTrials, /* isUpload= */ false);
  }

  ReconnectingLink getConnection() {
    return connection;
  }

  void setEnabled(boolean enabled) {
    connection.setEnabled(enabled);
  }

  /** Returns whether the member has answered, with frames or a snapshot that the node may take. */
  boolean isConnected() {
    return answered;
  }

  boolean isReceivingFrames() {
    return answered && subscribedPosition != null && receivedCsn > 0;
  }

  long getHeldCsn() {
    return heldFrames.getLastCsn();
  }

  /** Returns the last CSN that the commit group was known to have. */
  long getCommitGroupCsn() {
    return commitGroupCsn;
  }

  /** Returns the commit node at which a restore has just asked this node, or an empty string. */
  String getRestoringMember() {
    return remainingNoticeMillis > 0 ? restoringMember : "";
  }

  void handleTick(long elapsedMillis) {
    remainingNoticeMillis = answered ? 0 : Math.max(0, remainingNoticeMillis - elapsedMillis);
    slowMemberDetector.handleTick(elapsedMillis);
    MessageLink link = connection.getOpenLink();
    if (link == null) {
      return;
    }
    acknowledgementDue = true;
    if (isOvertaken()) {
      connection.getPartialMessages().clear();
      connection.redirect(link.getPeerName());
      return;
    }
    // A member that is merely idle has nothing to add to what this node has received.
    boolean waiting = !handoff.isReceiving() && acknowledgedCsn == receivedCsn;
    stalledMillis = waiting && !link.isMessageArriving() ? stalledMillis + elapsedMillis : 0;
    if (stalledMillis >= STALL_TIMEOUT_MILLIS + link.getExtraTimeoutMillis()) {
      link.close();
    }
  }

  /** Returns whether peers have supplied so much that a new subscription is the faster way on. */
  private boolean isOvertaken() {
    return subscribedPosition != null
        && replica
                .getCommitLog()
                .countBytesAfter(Math.max(subscribedPosition.getCsn(), receivedCsn))
            > MAX_REDUNDANT_BYTES;
  }

  /** Appends the received frames to the commit log, at most once in {@code intervalMillis}. */
  void appendDueFrames(long intervalMillis) {
    MessageLink link = connection.getOpenLink();
    if (link != null && !appendFrames(heldFrames.takeDueFrames(intervalMillis))) {
      link.close();
    }
  }

  /** Subscribes once no snapshot is in progress, and acknowledges what has been received. */
  void sendRequests() {
    MessageLink link = connection.getOpenLink();
    if (link == null) {
      return;
    }
    CommitLog commitLog = replica.getCommitLog();
    if (subscribedPosition == null) {
      if (!handoff.isReceiving() && handoff.getHistoryGuard().findHistoryRefusal(link) == null) {
        sendSubscription(link);
      }
    } else if (handoff.isReceiving()) {
      // A peer is sending the snapshot. Frames of this subscription may not fit its result.
      link.close();
    } else if (subscribedWithPrefetch && !handoff.acceptsPrefetch()) {
      sendSubscription(link);
    } else if (acknowledgedCsn < receivedCsn
        && acknowledgementDue
        && commitLog.countBytesAfter(replica.getCsn()) < MAX_UNPUBLISHED_BYTES) {
      acknowledgedCsn = receivedCsn;
      acknowledgementDue = false;
      unacknowledgedBytes = 0;
      link.send(Envelope.newBuilder().setFeedAck(FeedAck.newBuilder().setCsn(acknowledgedCsn)));
    }
  }

  private void sendSubscription(MessageLink link) {
    subscribedPosition = replica.getCommitLog().getPosition();
    subscribedWithPrefetch = handoff.acceptsPrefetch();
    link.send(
        Envelope.newBuilder()
            .setSubscribe(
                Subscribe.newBuilder()
                    .setPosition(subscribedPosition)
                    .setFollowedHistoryId(handoff.getHistoryGuard().getFollowedHistoryId())
                    .setPrefersSnapshot(
                        connection.getPartialMessages().getDiscardCount() >= MAX_DISCARDED_FRAMES)
                    .setResumesTransfer(connection.hasSlowTransfer())
                    .setAcceptsPrefetch(subscribedWithPrefetch)));
  }

  @Override
  public void onOpen(MessageLink link) {
    opened = true;
    onEvent.run();
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (message.hasSiteRetired()) {
      membership.markRetired();
      onEvent.run();
      return;
    }
    if (message.hasFeedRedirect()) {
      connection.prepareSwitch(message.getFeedRedirect(), /* isRequired= */ true);
      return;
    }
    if (message.hasFeedOffer()) {
      connection.prepareSwitch(message.getFeedOffer(), /* isRequired= */ false);
      return;
    }
    if (message.hasGenerationClaim()) {
      answerClaim(link, message.getGenerationClaim());
      return;
    }
    stalledMillis = 0;
    if (message.hasFrame()) {
      heldFrames.addFrame(message.getFrame());
    } else if (!appendFrames(heldFrames.takeAllFrames())) {
      link.close();
    } else if (!followRedirect(message.getSnapshotRequired().getMemberWithLog())) {
      if (message.hasSnapshotRequired() && !message.getSnapshotRequired().getPrefetch()) {
        clearSubscription();
      }
      handoff.handleMessage(link, message);
    }
    answered = handoff.getHistoryGuard().findHistoryRefusal(link) == null;
    onEvent.run();
  }

  @Override
  public void onClose(MessageLink link) {
    diagnosis.recordFailure(link.getPeerName(), describeFailure(link));
    opened = false;
    answered = false;
    stalledMillis = 0;
    var _ = appendFrames(heldFrames.takeAllFrames());
    clearSubscription();
    if (handoff.isSource(link)
        && !slowMemberDetector.hasLeft(link)
        && !connection.hasSlowTransfer()) {
      // That member keeps its pinned view for a while, which saves a further round.
      connection.redirect(link.getPeerName());
    }
    handoff.handleLinkClosed(link);
    onEvent.run();
  }

  /** Follows one redirect for each CSN, because the site may be unable to reach {@code member}. */
  private boolean followRedirect(String member) {
    long csn = replica.getCommitLog().getPosition().getCsn();
    if (member.isEmpty() || csn == redirectedCsn) {
      return false;
    }
    redirectedCsn = csn;
    redirects.increment();
    connection.redirect(member);
    return true;
  }

  private void answerClaim(MessageLink link, GenerationClaim claim) {
    restoringMember = link.getPeerName();
    remainingNoticeMillis = RESTORE_NOTICE_MILLIS;
    link.send(
        Envelope.newBuilder()
            .setGenerationReport(
                GenerationReport.newBuilder()
                    .setRecorded(
                        generations.recordClaim(claim, replica.getCommitLog().getPosition()))
                    .setPosition(replica.getCommitLog().getPosition())
                    .setReplicaSetNodeCount(membership.getPeers().size() + 1)));
  }

  private String describeFailure(MessageLink link) {
    String refusal = handoff.getHistoryGuard().findHistoryRefusal(link);
    if (refusal != null) {
      return refusal;
    }
    String handshakeFailure = link.getHandshakeFailure();
    if (handshakeFailure != null) {
      return handshakeFailure;
    }
    if (answered) {
      return "the link was lost";
    }
    if (opened && link.isMessageArriving()) {
      return "the link is slow, and closed before its first frame had arrived";
    }
    return opened
        ? "connected without a feed (the node is not ready, or site "
            + identity.siteName()
            + " is not registered)"
        : "no connection (the uplink or the node is down, or its host differs from that in this machine's topology file)";
  }

  /** Returns false at the first frame that does not continue the commit log. */
  private boolean appendFrames(List<Frame> frames) {
    CommitLog commitLog = replica.getCommitLog();
    for (Frame frame : frames) {
      if (subscribedPosition == null
          || handoff.isReceiving()
          || !CommittedPrefix.isSameLineage(subscribedPosition, commitLog.getPosition())
          || !commitLog.appendFrame(frame)) {
        return false;
      }
      receivedCsn = frame.getToCsn();
      unacknowledgedBytes += frame.getSerializedSize();
      acknowledgementDue |= unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES;
      commitGroupCsn = frame.getSenderCsn();
    }
    return true;
  }

  private void clearSubscription() {
    subscribedPosition = null;
    receivedCsn = 0;
    acknowledgedCsn = 0;
  }
}
