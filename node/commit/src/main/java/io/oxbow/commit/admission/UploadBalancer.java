package io.oxbow.commit.admission;

import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Spreads backlog uploads over the members, since the member that terminates an upload also
 * prepares its blocks. Each gets a share in proportion to the pace of its preparers, so that all
 * backlogs end together. The {@link SiteBalancer} moves the live uploads. Owned by the main loop.
 */
final class UploadBalancer {
  /** A backlog below this multiple of the live lane's limit ends too soon to repay a move. */
  private static final long MIN_BACKLOG_FACTOR = 10;

  /** Faster preparers are alike: they have not had to wait for a processor. */
  private static final int MIN_PREPARATION_MICROS = 50_000;

  /** The slowest preparers keep an eightieth of the share of those. */
  private static final int MAX_PREPARATION_MICROS = 80 * MIN_PREPARATION_MICROS;

  /** Divides the share of a member whose reads, hints and processors delay the ordered commands. */
  private static final int STRAINED_MEMBER_FACTOR = 2;

  /** Paces fluctuate, so a member keeps one upload in this many beyond its share. */
  private static final int UPLOADS_PER_TOLERATED_UPLOAD = 4;

  /** A member's last upload moves only to one that is far faster. */
  private static final double LAST_UPLOAD_WEIGHT = 0.2;

  /**
   * A member's backlog uploads, and the time that it takes to prepare 1 MiB.
   *
   * @param isStrained whether it is one of the {@link SlowMembers}, or the leader in a storm
   */
  record Load(long uploadCount, int preparationMicros, boolean isStrained) {
    /** Returns the cost with {@code extraCount} more uploads. */
    double computeCost(long extraCount) {
      return Math.max(
              (double) (uploadCount + extraCount), uploadCount == 0 ? 0 : LAST_UPLOAD_WEIGHT)
          * Math.clamp(preparationMicros, MIN_PREPARATION_MICROS, MAX_PREPARATION_MICROS)
          * (isStrained ? STRAINED_MEMBER_FACTOR : 1);
    }

    double computeCostAfterLoss() {
      return computeCost(-1 - uploadCount / UPLOADS_PER_TOLERATED_UPLOAD);
    }

    boolean shouldMoveTo(Load target) {
      return target.computeCost(1) <= computeCostAfterLoss();
    }
  }

  private final long minBacklogWriteCount;
  private final SlowMembers slowMembers;
  private final Metrics.Counter movedUploads;

  /** A node that has not arrived at its target stays where it is, since it may be unable to. */
  private final Map<String, String> targetsByNodeName = new HashMap<>();

  UploadBalancer(AdmissionSettings settings, SlowMembers slowMembers, Metrics metrics) {
    this.slowMembers = slowMembers;
    minBacklogWriteCount = MIN_BACKLOG_FACTOR * settings.liveMaxUnsentWrites();
    movedUploads =
        metrics.getCounter("commit_moved_uploads", "Backlog uploads redirected to another member");
  }

  /** Moves at most one upload, from the member with the most load to that with the least. */
  void moveUpload(List<MemberSession> readySessions) {
    if (readySessions.stream().allMatch(session -> session.countBacklogUploads() == 0)) {
      targetsByNodeName.clear();
      return;
    }
    removeSettledTargets(readySessions);
    Map<MemberSession, Load> loads = computeLoads(readySessions);
    MemberSession target =
        readySessions.stream()
            .filter(each -> !isReleased(each) && !each.isFarBehind())
            .min(Comparator.comparingDouble(each -> getLoad(loads, each).computeCost(1)))
            .orElse(null);
    List<MemberSession> sources = new ArrayList<>(readySessions);
    sources.sort(
        Comparator.comparing((MemberSession each) -> !isReleased(each))
            .thenComparingDouble(each -> -getLoad(loads, each).computeCostAfterLoss()));
    for (MemberSession source : sources) {
      if (target == null
          || !(isReleased(source) || getLoad(loads, source).shouldMoveTo(getLoad(loads, target)))
          || tryMoveUpload(source, target.getMemberName())) {
        return;
      }
    }
  }

  /** A released member keeps no backlog upload, since its hints build on an outdated state. */
  private boolean isReleased(MemberSession session) {
    return slowMembers.getReleasedNames().contains(session.getMemberName());
  }

  /** Prefers the longest backlog, which has probably not had its turn, and so no cached records. */
  private boolean tryMoveUpload(MemberSession source, String targetName) {
    List<MemberSession.Upload> uploads = new ArrayList<>(source.listUploads());
    uploads.sort(Comparator.comparingLong(upload -> -upload.getBacklogWriteCount()));
    for (MemberSession.Upload upload : uploads) {
      if (upload.getBacklogWriteCount() > minBacklogWriteCount
          && targetsByNodeName.putIfAbsent(upload.getNodeName(), targetName) == null) {
        upload.closeLink(targetName);
        movedUploads.increment();
        return true;
      }
    }
    return false;
  }

  /** A node may move again once it has arrived, or its target has failed. */
  private void removeSettledTargets(List<MemberSession> readySessions) {
    targetsByNodeName
        .values()
        .retainAll(readySessions.stream().map(MemberSession::getMemberName).toList());
    for (MemberSession session : readySessions) {
      session
          .listUploads()
          .forEach(
              upload -> targetsByNodeName.remove(upload.getNodeName(), session.getMemberName()));
    }
  }

  /** A member that has not prepared anything counts as fast as the fastest of the others. */
  private Map<MemberSession, Load> computeLoads(List<MemberSession> readySessions) {
    int defaultMicros =
        readySessions.stream()
            .mapToInt(MemberSession::getPreparationMicros)
            .filter(micros -> micros > 0)
            .min()
            .orElse(0);
    Map<MemberSession, Load> loads = new HashMap<>();
    for (MemberSession session : readySessions) {
      loads.put(
          session,
          new Load(
              session.countBacklogUploads(),
              Math.max(session.getPreparationMicros(), defaultMicros),
              slowMembers.isStrained(session.getMemberName())));
    }
    return loads;
  }

  private static Load getLoad(Map<MemberSession, Load> loads, MemberSession session) {
    return Objects.requireNonNull(loads.get(session));
  }
}
