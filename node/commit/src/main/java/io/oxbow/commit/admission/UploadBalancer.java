package io.oxbow.commit.admission;

import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.runtime.Metrics;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spreads backlog uploads evenly over the members, since the member that terminates an upload does
 * most of its work. A live upload is never moved, because reconnecting would delay its verdicts.
 * Owned by the main loop.
 */
final class UploadBalancer {
  /** A backlog below this multiple of the live lane's limit ends too soon to repay a move. */
  private static final long MIN_BACKLOG_FACTOR = 10;

  private final long minBacklogWriteCount;
  private final Metrics.Counter movedUploads;

  /** A node is moved once in a drain, since it may be unable to reach the other member. */
  private final Set<String> movedNodeNames = new HashSet<>();

  UploadBalancer(AdmissionSettings settings, Metrics metrics) {
    minBacklogWriteCount = MIN_BACKLOG_FACTOR * settings.liveMaxUnsentWrites();
    movedUploads =
        metrics.getCounter("commit_moved_uploads", "Backlog uploads redirected to another member");
  }

  /** Moves at most one upload, from the member with the most backlogs to that with the fewest. */
  void moveUpload(Stream<MemberSession> readySessions) {
    List<MemberSession> sessions =
        readySessions.sorted(Comparator.comparingLong(MemberSession::countBacklogUploads)).toList();
    long maxBacklogCount = sessions.isEmpty() ? 0 : sessions.getLast().countBacklogUploads();
    if (maxBacklogCount == 0) {
      movedNodeNames.clear();
    } else if (maxBacklogCount > sessions.getFirst().countBacklogUploads() + 1) {
      for (MemberSession.Upload upload : sessions.getLast().listUploads()) {
        if (upload.getBacklogWriteCount() > minBacklogWriteCount
            && movedNodeNames.add(upload.getNodeName())) {
          upload.closeLink(sessions.getFirst().getMemberName());
          movedUploads.increment();
          return;
        }
      }
    }
  }
}
