package io.oxbow.site.uplink;

import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Release;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.pacing.Demand;
import io.oxbow.site.pacing.PacingPolicy;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PathTrials;
import io.oxbow.site.peer.PeerLinks;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.site.peer.SlowMemberDetector;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.replica.DiskWatchdog;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.site.trace.SiteTracer;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node carries its site's traffic to the commit group. There is no election:
 * while no peer of the site reports a working uplink, every node tries, and of those that succeed,
 * all but the first by name give up. An overlap only sends duplicates. Owned by the main loop.
 *
 * <p>The first frame can take seconds on a slow link, which all nodes would share meanwhile. So a
 * node claims the uplink as soon as a link opens, and the others give up then. Its claims without
 * progress are limited until the site is connected again, so a node whose links never work blocks
 * nobody. It also claims while it moves its links away from a former leader, which the others would
 * try first.
 *
 * <p>A node with a transfer on a slow link precedes all others, since only it can resume the
 * message in transit. After a cut, they hold their requests until it has had one more attempt. Only
 * a node whose own path has just proved faster precedes it ({@link PathTrials}).
 *
 * <p>A node that is behind a peer, or whose disk is stalled or too full for a snapshot, does not
 * report its uplink as working. It keeps its links only until a peer has taken over, so the uplink
 * ends up at a current node.
 *
 * <p>A restore needs the positions of most nodes. The first that it reaches tells its peers where
 * it runs, and all of them then connect at once.
 */
public final class Uplink {
  private static final long REPORT_INTERVAL_MILLIS = 1000;

  /** Below this rate, two reports a second would take over 5% of a saturated upload. */
  private static final long THIN_BYTES_PER_SECOND = 6000;

  private static final long THIN_REPORT_INTERVAL_MILLIS = 3000;

  /** A report on such an upload is stale when it arrives, and serves only to measure the delay. */
  private static final int THIN_REPORTS_PER_UPLOAD_REPORT = 4;

  /** The delay per earlier name before a node tries, so that normally only one does. */
  private static final long STAGGER_MILLIS = 200;

  private static final long DELAY_STEP_MILLIS = 100;
  private static final long MAX_CLAIM_MILLIS = 1500;
  private static final int CLAIM_ROUND_TRIPS = 4;

  /** What may precede the first answers on a slow path. */
  private static final long CLAIM_BYTES = 16 << 10;

  /** Slow set-ups do not use up a claim until they have lasted this long together. */
  private static final long MAX_SET_UP_MILLIS = 4 * MessageLink.MAX_STEP_MILLIS;

  /** A node whose attempts have failed for this long may claim again. */
  private static final long CLAIM_RENEWAL_MILLIS = 2000;

  /** After this long without a link, the uplink counts as down. */
  private static final long OUTAGE_MILLIS = 6000;

  /** A node that defers to a peer still tries in turns, since only that peer may be cut off. */
  private static final long TURN_INTERVAL_MILLIS = 10_000;

  private static final long TURN_MILLIS = 2500;

  /** Some turns are long enough for a spare attempt. */
  private static final long LONG_TURN_INTERVAL_MILLIS = 120_000;

  private static final long LONG_TURN_MILLIS = MessageLink.MAX_STEP_MILLIS + TURN_MILLIS;

  /** More than one tick, since the first may come right after the claim. */
  private static final long CONTEST_MILLIS = 200;

  private final String nodeName;
  private final List<PeerState> peers;
  private final Membership membership;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final PeerLinks peerLinks;
  private final DiskWatchdog watchdog;
  private final UplinkDiagnosis diagnosis;
  private final PathTrials pathTrials;
  private final FeedSubscriber feed;
  private final Uploader uploader;
  private final SlowMemberDetector slowUploadDetector;
  private final LeaderWatch leaderWatch;
  private final UplinkBacklog backlog;

  private final SiteTracer tracer;
  private final Resubmitter resubmitter;
  private long vacantMillis;
  private long claimedMillis;
  private long setUpMillis;
  private long unlinkedMillis;
  private long millisSinceReport;
  private long thinReportCount;

  /** The member at which a peer has met a restore, as of the last exchange; or empty. */
  private String peersRestoringMember = "";

  /** The parts of the node whose state decides whether its uplink works. */
  public record Parts(
      Membership membership,
      PeerLinks peerLinks,
      Replica replica,
      SnapshotHandoff handoff,
      DiskWatchdog watchdog,
      SiteTracer tracer,
      SiteStorage storage,
      EventLoop storeLoop) {}

  public Uplink(
      Environment environment,
      Disk disk,
      SiteIdentity identity,
      Parts parts,
      SiteSettings settings,
      Runnable onEvent) {
    this.nodeName = identity.nodeName();
    this.peers = parts.membership().getSitePeers();
    this.membership = parts.membership();
    this.replica = parts.replica();
    this.handoff = parts.handoff();
    this.peerLinks = parts.peerLinks();
    this.watchdog = parts.watchdog();
    this.tracer = parts.tracer();
    diagnosis = new UplinkDiagnosis(identity.commitNodeNames(), this::describeAttempt);
    pathTrials = new PathTrials(environment, nodeName, peers);
    feed = new FeedSubscriber(environment, disk, identity, parts, diagnosis, pathTrials, onEvent);

    uploader =
        new Uploader(
            environment,
            identity,
            new TailUploadSource(
                replica,
                parts.tracer(),
                environment.getClock(),
                this::listNodeStates,
                settings.siteBlockBytes()),
            feed.getConnection().getPath(),
            environment.createLoop("upload-encoder"),
            onEvent);
    slowUploadDetector =
        new SlowMemberDetector(
            environment, uploader.getConnection(), pathTrials, /* isUpload= */ true);
    resubmitter = new Resubmitter(environment, identity, parts);
    leaderWatch =
        new LeaderWatch(environment, identity, feed.getConnection(), uploader.getConnection());
    backlog = new UplinkBacklog(feed.getConnection(), uploader.getConnection());
  }

  /** Moves the node's query link away from silent members, also if a peer has the uplink. */
  public void watchQueryLink(ReconnectingLink connection) {
    leaderWatch.setQueryConnection(connection);
  }

  /** Returns whether this node's own uplink works. */
  public boolean isConnected() {
    return feed.isConnected()
        && (uploader.isConnected() || handoff.isReceiving() || isChangingHistory())
        && canCarryUplink();
  }

  /** Returns whether this node's uplink does not work yet, but probably will without a peer's. */
  public boolean isClaiming() {
    return !isClaimExpired() && isLinked() && canCarryUplink() && !isConnected();
  }

  /** Returns whether this node precedes its peers, because its links are slow or long. */
  public boolean hasSlowTransfer() {
    return (isSlowOrLong(feed.getConnection()) || isSlowOrLong(uploader.getConnection()))
        && !isClaimExpired()
        && canCarryUplink();
  }

  /** Returns whether the site is connected, and its uplink has room for background traffic. */
  public boolean hasSpareCapacity() {
    return isSiteConnected()
        && !hasSlowTransfer()
        && peers.stream().noneMatch(PeerState::hasSlowTransfer);
  }

  private boolean hasSlowSetUp() {
    return feed.getConnection().hasSlowSetUp() || uploader.getConnection().hasSlowSetUp();
  }

  private static boolean isSlowOrLong(ReconnectingLink connection) {
    return connection.hasSlowTransfer()
        || isLong(connection)
        || (connection.getOpenLink() != null && connection.getPath().isSlow());
  }

  private static boolean isLong(ReconnectingLink connection) {
    MessageLink link = connection.getOpenLink();
    return link != null && link.getMinRoundTripMillis() >= MessageLink.LONG_ROUND_TRIP_MILLIS;
  }

  private boolean isLinked() {
    return feed.getConnection().isOpenOrSwitching()
        || uploader.getConnection().isOpenOrSwitching()
        || hasSlowSetUp();
  }

  /**
   * One link may open several round trips after the other, and then needs one for its answer. A
   * node that awaits its release after a gap claims nothing, since each peer must learn of that gap
   * from a member.
   */
  private boolean isClaimExpired() {
    if (handoff.getHistoryGuard().lacksRelease()) {
      return true;
    }
    long roundTripMillis =
        Math.max(
            getRoundTripMillis(feed.getConnection()), getRoundTripMillis(uploader.getConnection()));
    long queueMillis = feed.getConnection().getPath().computeTransferMillis(CLAIM_BYTES);
    return claimedMillis >= MAX_CLAIM_MILLIS + CLAIM_ROUND_TRIPS * roundTripMillis + queueMillis;
  }

  private static long getRoundTripMillis(ReconnectingLink connection) {
    MessageLink link = connection.getOpenLink();
    return link == null ? 0 : link.getRoundTripMillis();
  }

  /** Returns whether any node of the site is known to reach the commit group. */
  public boolean isSiteConnected() {
    return (feed.isConnected() && !watchdog.isLogStalled())
        || peers.stream().anyMatch(this::hasUsableUplink);
  }

  public void describe(Map<String, Object> details) {
    details.put("site_connected", isSiteConnected());
    details.put("has_uplink", isConnected());
    details.put("upload_delay_ms", getSiteUploadDelayMillis());
    if (!isSiteConnected()) {
      details.put("uplink_error", diagnosis.describeFailures());
    }
  }

  /** Returns the delay of this node's upload, in steps that rarely change its peers' status. */
  public long getUploadDelayMillis() {
    return uploader.getDelayMillis() / DELAY_STEP_MILLIS * DELAY_STEP_MILLIS;
  }

  private long getSiteUploadDelayMillis() {
    long delayMillis = getUploadDelayMillis();
    for (PeerState peer : peers) {
      delayMillis = Math.max(delayMillis, peer.getUploadDelayMillis());
    }
    return delayMillis;
  }

  /** Describes a link of the site that has yet to bring its first frame, or returns null. */
  private @Nullable String describeAttempt() {
    MessageLink link = feed.getConnection().getOpenLink();
    if (link != null && link.isMessageArriving()) {
      return "%s: the link is slow, and its first frame is still arriving (%d bytes so far)"
          .formatted(link.getPeerName(), link.getReceivedBytes());
    }
    return peers.stream()
        .filter(PeerState::claimsUplink)
        .map(
            peer ->
                peer.getIdentity().name()
                    + " has reached a commit node, and awaits its first frame")
        .findFirst()
        .orElse(null);
  }

  public PathTrials getPathTrials() {
    return pathTrials;
  }

  public String getRestoringMember() {
    return feed.getRestoringMember();
  }

  public boolean isReceivingFrames() {
    return feed.isReceivingFrames();
  }

  /** Returns the CSN that this node has received, with the frames that it has yet to log. */
  public long getReceivedCsn() {
    return Math.max(replica.getCommitLog().getCsn(), feed.getHeldCsn());
  }

  public long getCommitGroupCsn() {
    return feed.getCommitGroupCsn();
  }

  public void handleTick(long elapsedMillis) {
    boolean vacant = peers.stream().noneMatch(this::hasUsableUplink);
    vacantMillis = vacant ? vacantMillis + elapsedMillis : 0;
    unlinkedMillis = isLinked() || !shouldConnect() ? 0 : unlinkedMillis + elapsedMillis;
    if (!vacant || isConnected() || unlinkedMillis >= CLAIM_RENEWAL_MILLIS) {
      claimedMillis = 0;
      setUpMillis = 0;
    } else if (hasSlowSetUp() && setUpMillis < MAX_SET_UP_MILLIS) {
      setUpMillis += elapsedMillis;
    } else if (isLinked() && (isFeedMessageArriving() || hasSlowTransfer())) {
      claimedMillis = Math.min(claimedMillis + elapsedMillis, CONTEST_MILLIS);
    } else if (isClaiming()) {
      claimedMillis += elapsedMillis;
    }
    if (!vacant || peers.stream().anyMatch(PeerState::claimsUplink)) {
      feed.getConnection().returnToTransfer();
      uploader.getConnection().returnToTransfer();
    }
    leaveRedundantSnapshot();
    pathTrials.handleTick(elapsedMillis);
    feed.handleTick(elapsedMillis);
    slowUploadDetector.handleTick(elapsedMillis);
    leaderWatch.handleTick(
        ((feed.isConnected() || uploader.isConnected()) && !hasSlowTransfer())
            || (leaderWatch.hasQueries() && hasSpareCapacity()));
    backlog.handleTick(elapsedMillis);
    peerLinks.setBackloggedBytesPerSecond(backlog.getBytesPerSecond());
    resubmitter.handleTick();
    uploader.measureDelay(feed.getConnection().getOpenLink());
    tracer.setUploadDelayMillis(getSiteUploadDelayMillis());
    diagnosis.handleTick(elapsedMillis, isSiteConnected());
    sendDueReport(elapsedMillis);
  }

  private void sendDueReport(long elapsedMillis) {
    MessageLink link = uploader.getConnection().getOpenLink();
    boolean isThin = link != null && link.getSaturatedBytesPerSecond() < THIN_BYTES_PER_SECOND;
    millisSinceReport += elapsedMillis;
    long intervalMillis = isThin ? THIN_REPORT_INTERVAL_MILLIS : REPORT_INTERVAL_MILLIS;
    if (millisSinceReport
        >= (link == null ? intervalMillis : link.scaleIntervalMillis(intervalMillis))) {
      millisSinceReport = 0;
      if (!isThin || ++thinReportCount % THIN_REPORTS_PER_UPLOAD_REPORT == 0) {
        uploader.sendReport();
      }
      uploader.sendOverdueReport(feed.getConnection().getOpenLink());
    }
  }

  public void handleHistoryChange() {
    uploader.reconnect();
  }

  /** Appends the feed's frames to the commit log if they are due. */
  public void appendFrames(PacingPolicy policy, Demand demand) {
    feed.appendDueFrames(
        policy.computeFrameIntervalMillis(
            demand, replica.getTail().getSyncMillis(), uploader.getUnsentWriteCount()));
  }

  /** Opens or closes the links as the peers' state requires, and sends what is due. */
  public void exchange() {
    followRestoreNotice();
    boolean enabled = !membership.isRetired() && shouldConnect();
    limitAttempts();
    feed.setEnabled(enabled || (!membership.isRetired() && isAskedByRestore()));
    uploader.setEnabled(enabled && replica.hasState() && !isChangingHistory());

    if (!isClaimContestable()) {
      feed.sendRequests();
      MessageLink uploadLink = uploader.getConnection().getOpenLink();
      if (uploadLink != null) {
        uploadLink.prepareTransfer(
            feed.getConnection().hasSlowTransfer() || uploader.getConnection().hasSlowTransfer());
      }
      uploader.sendNextBlock();
    }
  }

  private void followRestoreNotice() {
    String member = "";
    for (PeerState peer : peers) {
      member = member.isEmpty() ? peer.getRestoringMember() : member;
    }
    boolean isNew = !member.isEmpty() && !member.equals(peersRestoringMember);
    peersRestoringMember = member;
    if (isNew && !isSiteConnected() && !feed.getConnection().hasTarget(member)) {
      feed.getConnection().redirect(member);
    }
  }

  private boolean isAskedByRestore() {
    return !(peersRestoringMember.isEmpty() && getRestoringMember().isEmpty())
        && !isSiteConnected();
  }

  /**
   * Lets mostly one node probe an uplink that is down. A TLS handshake takes 4 KB, so a dozen at
   * once would fill a thin link for longer than their timeouts.
   */
  private void limitAttempts() {
    ReconnectingLink probe = feed.getConnection();
    boolean isDown = unlinkedMillis >= OUTAGE_MILLIS;
    boolean defersToPeer =
        peers.stream()
            .anyMatch(
                peer ->
                    peer.isAlive()
                        && peer.isHealthy()
                        && precedes(peer)
                        && (isDown || peer.hasSlowTransfer()));
    boolean isOwnTurn =
        unlinkedMillis % TURN_INTERVAL_MILLIS >= TURN_INTERVAL_MILLIS - TURN_MILLIS
            || unlinkedMillis % LONG_TURN_INTERVAL_MILLIS
                >= LONG_TURN_INTERVAL_MILLIS - LONG_TURN_MILLIS;
    boolean isAnswered = probe.getOpenLink() != null || probe.hasSlowSetUp();
    probe.setPaused(defersToPeer && !isOwnTurn && !isAnswered && !isAskedByRestore());
    uploader.getConnection().setPaused(defersToPeer && !isAnswered);
  }

  /** Returns whether the store, whose vector uploads build on, is of a former history. */
  private boolean isChangingHistory() {
    return replica.getAppliedPrefix().getPosition().getHistoryId()
        != replica.getCommitLog().getPosition().getHistoryId();
  }

  private List<SiteNodeState> listNodeStates() {
    SiteNodeState self =
        SiteNodeState.newBuilder()
            .setName(nodeName)
            .setReady(!watchdog.isStalled())
            .setSoftwareVersion(Release.VERSION)
            .setFeatureVersion(FeatureVersion.CURRENT)
            .setHistoryId(replica.getCommitLog().getPosition().getHistoryId())
            .build();
    return Stream.concat(Stream.of(self), peers.stream().map(PeerState::createReport)).toList();
  }

  /** Returns whether an earlier peer's claim may have crossed this node's. */
  private boolean isClaimContestable() {
    boolean isContestOpen =
        claimedMillis < CONTEST_MILLIS && isClaiming() && !feed.getConnection().hasReplacedLink();
    return !feed.isConnected()
        && peers.stream()
            .anyMatch(
                peer ->
                    peer.isAlive() && (isContestOpen || peer.hasSlowTransfer()) && precedes(peer));
  }

  /** Returns whether {@code peer} keeps the uplink if both nodes have it. */
  private boolean precedes(PeerState peer) {
    if (peer.hasFasterPath() != pathTrials.hasFasterPath()) {
      return peer.hasFasterPath();
    }
    return peer.hasSlowTransfer() == hasSlowTransfer()
        ? peer.getIdentity().name().compareTo(nodeName) < 0
        : peer.hasSlowTransfer();
  }

  private boolean isFeedMessageArriving() {
    MessageLink link = feed.getConnection().getOpenLink();
    return link != null && link.isMessageArriving();
  }

  /** Leaves a slow snapshot of the commit group, which a peer can now send without the uplink. */
  private void leaveRedundantSnapshot() {
    MessageLink link = feed.getConnection().getOpenLink();
    if (link != null
        && peerLinks.isSnapshotAtPeer()
        && handoff.isReceiving()
        && handoff.isSource(link)
        && feed.getConnection().hasSlowTransfer()) {
      link.close();
    }
  }

  /** A node cannot subscribe to the feed while another site sends it a snapshot. */
  private boolean canCarryUplink() {
    return !watchdog.isStalled()
        && !handoff.lacksSpace()
        && !isBehindPeer()
        && !peerLinks.isReceivingFromOtherSite();
  }

  private boolean isBehindPeer() {
    for (PeerState peer : peers) {
      if (peer.isAlive() && peerLinks.isBehind(peer)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasUsableUplink(PeerState peer) {
    return peer.hasUplink()
        && (peer.isReceivingSnapshot() || handoff.getHistoryGuard().mayFollow(peer.getPosition()));
  }

  private boolean shouldConnect() {
    int earlierPeerCount = 0;
    for (PeerState peer : peers) {
      boolean earlier = precedes(peer);
      if (!earlier && (hasSlowTransfer() || pathTrials.hasFasterPath())) {
        continue;
      }
      if (hasUsableUplink(peer) && (earlier || !isConnected())) {
        return false;
      }
      if (peer.claimsUplink() && !isConnected() && (earlier || !isClaiming())) {
        return false;
      }
      earlierPeerCount += earlier ? 1 : 0;
    }
    return feed.isConnected()
        || pathTrials.hasFasterPath()
        || vacantMillis > earlierPeerCount * STAGGER_MILLIS;
  }
}
