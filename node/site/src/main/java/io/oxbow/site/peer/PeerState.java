package io.oxbow.site.peer;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.digest.DivergedRanges;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.PathTrial;
import io.oxbow.replication.wire.PeerStatus;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RouteMoves;
import io.oxbow.replication.wire.SiteNodeState;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.replica.PeerRetention;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a peer has reported about itself. It outlives links, so that a reconnection does not look
 * like a failure. Its vectors omit what this node knows to be committed. Owned by the main loop.
 */
public final class PeerState {
  private final SiteIdentity.Peer identity;
  private final boolean sameSite;
  private Position position = Position.getDefaultInstance();
  private PeerStatus status = PeerStatus.getDefaultInstance();
  private String softwareVersion = "";
  private int featureVersion;
  private VersionVector receivedVector = VersionVector.EMPTY;
  private VersionVector durableVector = VersionVector.EMPTY;

  /** The time left until the peer counts as failed. Only this node's own ticks consume it. */
  private long leaseMillis;

  PeerState(SiteIdentity.Peer identity, boolean sameSite) {
    this.identity = identity;
    this.sameSite = sameSite;
  }

  public SiteIdentity.Peer getIdentity() {
    return identity;
  }

  public boolean isSameSite() {
    return sameSite;
  }

  /** Returns whether the peer has reported a release that supports {@code version}. */
  public boolean supportsFeatureVersion(int version) {
    return featureVersion >= version;
  }

  public boolean isAlive() {
    return leaseMillis > 0;
  }

  /** Returns whether replies wait for this peer's disk. */
  public boolean isAcknowledging() {
    return sameSite && isAlive() && status.getReady();
  }

  /** Returns whether the peer can give this site's clients both acknowledgements and verdicts. */
  public boolean isServing() {
    return isAcknowledging() && !isDiskStalled();
  }

  /** Returns whether the peer, of any site, last reported being ready with a working disk. */
  public boolean isHealthy() {
    return status.getReady() && !isDiskStalled() && !status.getLacksSpace();
  }

  List<String> getSelectedPeerNames() {
    return status.getSelectedPeersList();
  }

  List<RouteMoves> getRouteMoves() {
    return status.getRouteMovesList();
  }

  /** Returns whether the peer has reported that it does not hear from {@code other}. */
  boolean isCutOffFrom(PeerState other) {
    return status.getUnreachablePeersList().contains(other.identity.name());
  }

  boolean isDiskStalled() {
    return status.getDiskStalled();
  }

  /** Returns whether the peer's replies may be waiting for this node's disk. */
  public boolean isUrgent() {
    return sameSite && status.getUrgent();
  }

  public boolean hasUplink() {
    return isAlive() && status.getHasUplink();
  }

  /** Returns whether the last status, however old, showed an uplink that works or transfers. */
  boolean hasReportedUplink() {
    return status.getHasUplink() || getBackloggedBytesPerSecond() > 0;
  }

  long getBackloggedBytesPerSecond() {
    return status.getBackloggedBytesPerSecond();
  }

  public long getUploadDelayMillis() {
    return isAlive() ? status.getUploadDelayMillis() : 0;
  }

  public boolean hasSlowTransfer() {
    return isAlive() && status.getHasSlowTransfer();
  }

  public boolean hasFasterPath() {
    return isAlive() && status.getHasFasterPath();
  }

  PathTrial getRequestedTrial() {
    return status.getRequestedTrial();
  }

  public boolean claimsUplink() {
    return isAlive() && status.getClaimsUplink();
  }

  /** Returns the commit node at which a restore has just asked the peer, or an empty string. */
  public String getRestoringMember() {
    return isAlive() ? status.getRestoringMember() : "";
  }

  /** Returns the range on which the peer had diverged, while it awaits a new copy. */
  @Nullable KeyRange findDivergedRange() {
    return DivergedRanges.parseRange(status.getDivergedRange());
  }

  public boolean isReceivingSnapshot() {
    return status.getReceivingSnapshot();
  }

  long getSnapshotBytesPerSecond() {
    return status.getSnapshotBytesPerSecond();
  }

  public Position getPosition() {
    return position;
  }

  /** Returns the CSN after which the peer needs this node's frames and tombstones. */
  public long getNeededCsn() {
    // A transfer ends at a view whose CSN the peer has not reported yet.
    return status.hasPosition() && !(isAlive() && isReceivingSnapshot())
        ? getDurableCsn()
        : PeerRetention.UNKNOWN_CSN;
  }

  long getDurableCsn() {
    return status.getDurableCsn();
  }

  VersionVector getReceivedVector() {
    return receivedVector;
  }

  public VersionVector getDurableVector() {
    return durableVector;
  }

  /** Forgets the vectors before a link's first status, since the peer may have lost its disk. */
  void clearVectors() {
    receivedVector = VersionVector.EMPTY;
    durableVector = VersionVector.EMPTY;
  }

  void applyStatus(PeerStatus update, VersionVector committed) {
    status = update;
    if (!update.getSoftwareVersion().isEmpty()) {
      softwareVersion = update.getSoftwareVersion();
      featureVersion = update.getFeatureVersion();
    }
    position =
        update.getPosition().getPartitionsCount() > 0
            ? update.getPosition()
            : update.getPosition().toBuilder()
                .addAllPartitions(position.getPartitionsList())
                .build();
    receivedVector =
        receivedVector.merge(Vectors.fromWire(update.getReceived()).subtract(committed));
    durableVector = durableVector.merge(Vectors.fromWire(update.getDurable()).subtract(committed));
  }

  void addReceived(VersionVector vector) {
    receivedVector = receivedVector.merge(vector);
  }

  public SiteNodeState createReport() {
    return SiteNodeState.newBuilder()
        .setName(identity.name())
        .setReady(isServing())
        .setSoftwareVersion(softwareVersion)
        .setFeatureVersion(featureVersion)
        .setHistoryId(getPosition().getHistoryId())
        .build();
  }

  public Map<String, Object> describe() {
    Map<String, Object> description = new LinkedHashMap<>();
    description.put("name", identity.name());
    description.put("alive", isAlive());
    description.put("ready", isAlive() && status.getReady());
    description.put("csn", position.getCsn());
    if (!softwareVersion.isEmpty()) {
      description.put("software_version", softwareVersion);
    }
    return description;
  }

  void renewLease(long timeoutMillis) {
    leaseMillis = timeoutMillis;
  }

  void handleTick(long elapsedMillis, VersionVector committed) {
    leaseMillis = Math.max(0, leaseMillis - elapsedMillis);
    receivedVector = receivedVector.subtract(committed);
    durableVector = durableVector.subtract(committed);
  }
}
