package io.oxbow.bench.load;

import io.oxbow.api.VerdictsReply;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Result;
import io.oxbow.client.http.HttpCodec;
import java.time.Duration;
import java.util.List;

/**
 * Reads the verdicts of one session's bulk writes, which are in no outbox. Owned by the site's
 * loop.
 */
final class BulkVerdicts {
  private static final Duration PAGE_WAIT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_MICROS = 100_000;

  private final SiteContext site;
  private final NodePool pool;
  private final SessionRecorder recorder;
  private boolean isEnabled;
  private boolean isFetching;

  BulkVerdicts(SiteContext site, NodePool pool, SessionRecorder recorder) {
    this.site = site;
    this.pool = pool;
    this.recorder = recorder;
  }

  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    fetchNextPage();
  }

  void fetchNextPage() {
    long sequence = recorder.getFirstBulkSequence();
    if (isEnabled && !isFetching && isAwaited(sequence)) {
      isFetching = true;
      pool.sendRequest(
          HttpCodec.createVerdictsCall(recorder.getSession(), sequence - 1).withWait(PAGE_WAIT),
          this::handlePage);
    }
  }

  private boolean isAwaited(long sequence) {
    return sequence > 0
        && sequence == recorder.getFirstBulkSequence()
        && sequence <= recorder.getAcknowledgedSequence();
  }

  private void handlePage(Result<VerdictsReply> page) {
    long previousCount = recorder.getVerdictCount();
    for (WriteReply verdict :
        page.value() == null ? List.<WriteReply>of() : page.value().verdicts()) {
      site.recordIfVerdict(verdict, /* isRetryResponse= */ false);
      if (isAwaited(verdict.sequence())) {
        recorder.acceptVerdict(verdict);
      }
    }
    site.worker()
        .runAfterMicros(
            recorder.getVerdictCount() > previousCount ? 0 : RETRY_DELAY_MICROS,
            () -> {
              isFetching = false;
              fetchNextPage();
            });
  }
}
