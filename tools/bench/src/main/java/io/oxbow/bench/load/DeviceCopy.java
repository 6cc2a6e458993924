package io.oxbow.bench.load;

import io.oxbow.api.Problem;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.client.core.CopyFollower;
import io.oxbow.client.core.CopyRecord;
import io.oxbow.client.core.CopyState;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.MemoryLog;
import io.oxbow.client.core.Worker;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FaultyDevice}'s local copy of all devices' stock. The checker compares each state of its
 * committed layer with the model. Owned by one loop.
 */
final class DeviceCopy implements CopyFollower.Observer {
  private static final String PREFIX = "stock/device-";

  private final String name;
  private final SiteContext site;
  private final CopyState state;
  private final CopyFollower follower;
  private long shownCsn;

  DeviceCopy(String name, SiteContext site, MemoryLog<CopyRecord> log) throws IOException {
    this.name = name;
    this.site = site;
    state = new CopyState(log);
    List<CopyRecord> stored = log.readRecords();
    boolean isReader =
        !stored.isEmpty() && stored.getLast().checkpoint().principal().equals(site.principal());
    if (isReader != (findSnapshot() != null)) {
      throw new LoadException(
          "LocalCopy: %s is its last reader: %s, but %s shows the opposite"
              .formatted(site.principal(), isReader, name));
    }
    if (isReader) {
      recordState();
    }
    shownCsn = stored.isEmpty() ? 0 : stored.getLast().checkpoint().csn();
    // A pool of its own has no session token, so only the cursor keeps the copy from going back.
    follower =
        new CopyFollower(
            new ScannerTransport(site, new ScannerTransport.Recorder() {}).createPool(),
            WorkloadShape.GLOBAL_PARTITION,
            PREFIX,
            state,
            Worker.DIRECT,
            this);
  }

  void stop() {
    follower.stop();
  }

  @Override
  public void onCurrent(boolean isChanged, long refreshCount) {
    if (isChanged) {
      recordState();
    }
  }

  @Override
  public void onError(Failure failure) {
    Problem problem = failure.problem();
    if (failure.cause() != null || (problem != null && !problem.retrySafe())) {
      throw new LoadException("LocalCopy: " + name + " got " + failure.message());
    }
  }

  private void recordState() {
    CopyState.Snapshot snapshot = Objects.requireNonNull(findSnapshot());
    long csn = snapshot.checkpoint().csn();
    if (csn < shownCsn) {
      throw new LoadException(
          "LocalCopy: %s went from CSN %d to %d".formatted(name, shownCsn, csn));
    }
    shownCsn = csn;
    site.recordEvent(
        new HistoryEvent.Read(
            "the copy of " + name,
            /* isTentativeView= */ false,
            WorkloadShape.GLOBAL_PARTITION,
            PREFIX,
            HistoryEvent.Extent.PREFIX,
            csn,
            snapshot.records().stream().map(ApiMessages::toRecord).toList(),
            HistoryEvent.SessionContext.NONE));
    site.worker().incrementCount(LoadCounter.COPY_READS);
  }

  private CopyState.@Nullable Snapshot findSnapshot() {
    return state.scanRecords(
        site.principal(), PREFIX, null, Integer.MAX_VALUE, /* isTentativeView= */ false);
  }
}
