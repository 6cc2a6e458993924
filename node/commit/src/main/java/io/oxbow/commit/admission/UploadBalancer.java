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
 * prepares its blocks. The slowest member sets the pace of all, so each gets a share in inverse
 * proportion to its execution delay. A live upload is never moved, because reconnecting would delay
 * its verdicts. Owned by the main loop.
 */
final class UploadBalancer {
  /** A backlog below this multiple of the live lane's limit ends too soon to repay a move. */
  private static final long MIN_BACKLOG_FACTOR = 10;

  /** Shorter delays are alike, and the longest keeps a quarter of the largest share. */
  private static final int MIN_DELAY_MICROS = 6_000;

  private static final int MAX_DELAY_MICROS = 4 * MIN_DELAY_MICROS;

  /** The delay of one of the {@link SlowMembers} is no fluctuation, so more of it counts. */
  private static final int MAX_SLOW_DELAY_MICROS = 40 * MIN_DELAY_MICROS;

  /** Delays fluctuate, so a member keeps one upload in this many beyond its share. */
  private static final int UPLOADS_PER_TOLERATED_UPLOAD = 5;

  /** Beyond this multiple of the mean, a member's live uploads count as load. */
  private static final double TOLERATED_LIVE_FACTOR = 1.25;

  /** A live site at 200 writes a second costs its member about half as much as a draining one. */
  private static final double LIVE_UPLOAD_WEIGHT = 0.5;

  /** A member's backlog uploads, and the time that each of them stands for. */
  record Load(long uploadCount, int delayMicros, boolean isSlow) {
    /** Returns the cost with {@code extraCount} more uploads. */
    long computeCost(long extraCount) {
      return (uploadCount + extraCount)
          * Math.clamp(
              delayMicros, MIN_DELAY_MICROS, isSlow ? MAX_SLOW_DELAY_MICROS : MAX_DELAY_MICROS);
    }

    long computeCostAfterLoss() {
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
            .filter(each -> !slowMembers.getReleasedNames().contains(each.getMemberName()))
            .min(Comparator.comparingLong(each -> getLoad(loads, each).computeCost(1)))
            .orElse(null);
    List<MemberSession> sources = new ArrayList<>(readySessions);
    sources.sort(Comparator.comparingLong(each -> -getLoad(loads, each).computeCostAfterLoss()));
    for (MemberSession source : sources) {
      if (target == null
          || !getLoad(loads, source).shouldMoveTo(getLoad(loads, target))
          || tryMoveUpload(source, target.getMemberName())) {
        return;
      }
    }
  }

  private boolean tryMoveUpload(MemberSession source, String targetName) {
    for (MemberSession.Upload upload : source.listUploads()) {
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

  /**
   * The sites of a failed member all go to the next one. Their work precedes its preparers', which
   * its execution delay does not show.
   */
  private Map<MemberSession, Load> computeLoads(List<MemberSession> readySessions) {
    double meanLiveCount =
        readySessions.stream()
            .filter(session -> !slowMembers.getNames().contains(session.getMemberName()))
            .mapToLong(UploadBalancer::countLiveUploads)
            .average()
            .orElse(0);
    Map<MemberSession, Load> loads = new HashMap<>();
    for (MemberSession session : readySessions) {
      double excessCount =
          Math.max(0, countLiveUploads(session) - TOLERATED_LIVE_FACTOR * meanLiveCount);
      loads.put(
          session,
          new Load(
              session.countBacklogUploads() + (long) (LIVE_UPLOAD_WEIGHT * excessCount),
              session.getExecutionDelayMicros(),
              slowMembers.getNames().contains(session.getMemberName())));
    }
    return loads;
  }

  private static Load getLoad(Map<MemberSession, Load> loads, MemberSession session) {
    return Objects.requireNonNull(loads.get(session));
  }

  private static long countLiveUploads(MemberSession session) {
    return session.getUploadCount() - session.countBacklogUploads();
  }
}
