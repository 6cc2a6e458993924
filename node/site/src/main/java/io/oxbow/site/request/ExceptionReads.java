package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.state.Effect;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.site.replica.CommittedPrefix;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Scans the replica set's exceptions, with the tentative resolutions. All scans together run one
 * slice at a time, between other requests. Owned by the main loop.
 */
public final class ExceptionReads {
  private static final int SLICE_ENTRY_COUNT = 40;

  private record PendingScan(
      SessionToken token,
      ExceptionScan scan,
      ListEpoch startEpoch,
      Responder<ExceptionScan> responder) {}

  /** Within an epoch, each new exception has a higher CSN than all others. */
  private record ListEpoch(long historyId, long backdatedVersion) {}

  private final RequestSupport support;
  private final Queue<PendingScan> pendingScans = new ArrayDeque<>();

  /** In {@link #deletedEpoch}, all exceptions through this CSN are deleted. */
  private long deletedCsn;

  private @Nullable ListEpoch deletedEpoch;

  public ExceptionReads(RequestSupport support) {
    this.support = support;
  }

  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    String replicaSet = support.published().getPrefix().getSetRecords().getReplicaSet();
    if (!scan.getReplicaSets().equals(List.of(replicaSet))) {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "this node has only the exceptions of " + replicaSet + "; ask a commit node"));
      return;
    }
    pendingScans.add(new PendingScan(token, scan, readEpoch(), responder));
    if (pendingScans.size() == 1) {
      runSlice();
    }
  }

  private void runSlice() {
    PendingScan pending = pendingScans.remove();
    ExceptionScan scan = pending.scan();
    CommittedPrefix prefix = support.published().getPrefix();
    ListEpoch epoch = readEpoch();
    if (!epoch.equals(deletedEpoch)) {
      deletedEpoch = epoch;
      deletedCsn = 0;
    }
    scan.skipThrough(deletedCsn);
    boolean isComplete =
        scan.runStep(prefix.getState(), this::findTentativeEffect, SLICE_ENTRY_COUNT);
    if (scan.getAfterCsn() <= deletedCsn && pending.startEpoch().equals(epoch)) {
      deletedCsn = Math.max(deletedCsn, scan.getDeletedThroughCsn());
    }
    if (!isComplete) {
      pendingScans.add(pending);
    }
    if (!pendingScans.isEmpty()) {
      support.environment().getMainLoop().schedule(0, this::runSlice);
    }
    if (isComplete) {
      boolean isTentative = scan.hasTentativeEntry();
      support.respondWhenDurable(
          scan,
          support.guarantees().issueReadToken(pending.token(), isTentative),
          isTentative,
          pending.responder());
    }
  }

  private ListEpoch readEpoch() {
    CommittedPrefix prefix = support.published().getPrefix();
    Effect marker = prefix.getState().get(prefix.getSetRecords().createBackdatedExceptionKey());
    return new ListEpoch(
        prefix.getPosition().getHistoryId(), marker == null ? 0 : marker.version());
  }

  private @Nullable Effect findTentativeEffect(RecordKey key) {
    TentativeValue tentative = support.published().findTentativeValue(key);
    return tentative == null ? null : new Effect(key, 0, tentative.value());
  }
}
