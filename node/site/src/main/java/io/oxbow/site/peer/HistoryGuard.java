package io.oxbow.site.peer;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotOffers;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.SnapshotRequired;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.HistoryRelease;
import io.oxbow.site.replica.HistoryRule;
import io.oxbow.storage.Disk;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link HistoryRule} to the histories that links offer, and remembers each refusal.
 * Owned by the main loop.
 */
public final class HistoryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

  private final Disk disk;
  private final CommitLog commitLog;
  private final long followedHistoryId;
  private final Map<MessageLink, String> refusalsByLink = new HashMap<>();
  private HistoryRule historyRule;
  private long refusedHistoryId;

  /** Those of the last history that this node has continued in, since its start. */
  private Restores continuedRestores = Restores.NONE;

  HistoryGuard(Disk disk, CommitLog commitLog, long followedHistoryId) {
    this.disk = disk;
    this.commitLog = commitLog;
    this.followedHistoryId = followedHistoryId;
    historyRule = new HistoryRule(followedHistoryId, HistoryRelease.read(disk));
  }

  public long getFollowedHistoryId() {
    return followedHistoryId;
  }

  /** Returns whether this node may take the committed state of a replica at {@code position}. */
  public boolean mayFollow(Position position) {
    return historyRule.mayFollow(commitLog.getPosition(), position);
  }

  /**
   * Lets this node follow the history of {@code message} for as long as it stays at {@code csn}.
   */
  public void releaseHistory(RecoveryMessage message, long csn) {
    HistoryRelease release =
        new HistoryRelease(message.getReleasedHistoryId(), csn, message.getMinFollowedCsn());
    if (release.equals(historyRule.release())) {
      return;
    }
    release.write(disk);
    historyRule = new HistoryRule(followedHistoryId, release);
    // A peer repeats its offer, but a member makes one for each subscription.
    List.copyOf(refusalsByLink.keySet()).stream()
        .filter(link -> link.getPeerSite().equals(Catalog.HEADQUARTERS))
        .sorted(Comparator.comparing(MessageLink::getPeerName))
        .forEach(MessageLink::close);
  }

  /** Returns whether only {@code site.follow_history_id} lets this node take {@code position}. */
  boolean isForced(Position position) {
    return !new HistoryRule(0, historyRule.release()).mayFollow(commitLog.getPosition(), position);
  }

  /** Returns why this node may not follow the history of {@code link}, or null if it may. */
  public @Nullable String findHistoryRefusal(MessageLink link) {
    return refusalsByLink.get(link);
  }

  /**
   * Returns whether the offered history contains this node's position, so that the node only takes
   * its id. An earlier generation may contain it too, but the node does not return to one.
   */
  boolean checkContinuation(SnapshotRequired offer) {
    Restores restores = SnapshotOffers.decodeRestores(offer);
    RestoreRecord offered = restores.findLatest();
    RestoreRecord continued = continuedRestores.findLatest();
    Position own = commitLog.getPosition();
    if (offered == null
        || offered.historyId() != offer.getTarget().getHistoryId()
        || offered.historyId() == own.getHistoryId()
        || (continued != null && offered.generation() < continued.generation())
        || !restores.continuesPosition(own.getHistoryId(), own.getCsn())) {
      return false;
    }
    continuedRestores = restores;
    return true;
  }

  /** Returns the restores of this node's history, which the store may have yet to reach. */
  Restores selectRestores(Restores stored) {
    RestoreRecord latest = stored.findLatest();
    RestoreRecord continued = continuedRestores.findLatest();
    long historyId = commitLog.getPosition().getHistoryId();
    return continued != null
            && continued.historyId() == historyId
            && (latest == null || latest.historyId() != historyId)
        ? continuedRestores
        : stored;
  }

  /** Returns whether the node may take the snapshot that {@code link} offers. */
  boolean checkOffer(MessageLink link, Position offered) {
    if (mayFollow(offered)) {
      return true;
    }
    Position own = commitLog.getPosition();
    int generation = Histories.getGeneration(own.getCsn());
    if (!HistoryRule.areUnrelated(own, offered)
        && generation == Histories.getGeneration(offered.getCsn())) {
      refuseHistory(
          link,
          offered.getHistoryId(),
          "history %x is not a later restore of this node's history %x, since both have generation %d; take a backup, and restore it with --generation %d or higher"
              .formatted(offered.getHistoryId(), own.getHistoryId(), generation, generation + 1));
    } else if (HistoryRule.isLaterGeneration(offered, own)
        && historyRule.isReleased(own, offered.getHistoryId())) {
      // The sender has yet to apply this node's resubmission. A peer repeats its offer.
      if (link.getPeerSite().equals(Catalog.HEADQUARTERS)) {
        link.close();
      }
    } else if (HistoryRule.isLaterGeneration(offered, own)) {
      refuseHistory(
          link,
          offered.getHistoryId(),
          "the restored history lacks commits that this node may have to resubmit; see `oxbow admin gap-report`");
    } else {
      refuseHistory(
          link,
          offered.getHistoryId(),
          "history %1$x is not a later restore of this node's history %2$x; to replace this node's committed state anyway, set site.follow_history_id=%1$x"
              .formatted(offered.getHistoryId(), own.getHistoryId()));
    }
    return false;
  }

  /** Returns whether the refused history is a restore that has not released this node. */
  public boolean lacksRelease() {
    Position own = commitLog.getPosition();
    return refusedHistoryId != 0
        && Histories.haveCommonAncestor(own.getHistoryId(), refusedHistoryId)
        && !historyRule.isReleased(own, refusedHistoryId);
  }

  void handleUnauthorized(MessageLink link, long historyId) {
    refuseHistory(
        link,
        historyId,
        "the restored history %016x has a gap, and awaits the end of `oxbow admin confirm-gap`"
            .formatted(historyId));
  }

  void handleInstallation() {
    refusedHistoryId = 0;
  }

  void handleLinkClosed(MessageLink link) {
    refusalsByLink.remove(link);
  }

  void describe(Map<String, Object> details) {
    if (refusedHistoryId != 0) {
      details.put("refused_history_id", Long.toHexString(refusedHistoryId));
    }
  }

  private void refuseHistory(MessageLink link, long historyId, String reason) {
    refusalsByLink.put(link, reason);
    if (refusedHistoryId != historyId) {
      refusedHistoryId = historyId;
      LOG.error("not following {}: {}", link.getPeerName(), reason);
    }
  }
}
