package io.oxbow.bench.load;

import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.WallClock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Detects when a reconnected site has healed: all its nodes show a verdict for every write of its
 * backlog, and have then reached the CSN that the commit group had at that moment.
 *
 * <p>Sessions commit in order, which the checker verifies, so one look-up per session and node is
 * enough. The backlog's verdicts themselves are fetched only after the measurement.
 */
public final class HealWatcher {
  private static final long LOOKUP_WAIT_MILLIS = 5_000;
  private static final double POLL_SECONDS = 0.02;

  private final LoadDriver driver;
  private final SiteClient client;
  private final Map<String, Long> lastSequences;

  /** Takes the writes that {@code client} has had acknowledged so far as the backlog. */
  public HealWatcher(LoadDriver driver, SiteClient client) {
    this.driver = driver;
    this.client = client;
    this.lastSequences = client.getAcknowledgedSequences();
  }

  /** Returns when the site has healed, or throws at the deadline. */
  public void awaitHealed(long deadlineMicros) {
    FleetObserver observer = driver.getObserver();
    List<Integer> nodeIndexes = IntStream.range(0, client.getNodes().size()).boxed().toList();
    ParallelTasks.runAll(
        nodeIndexes,
        nodeIndex ->
            lastSequences.forEach(
                (session, sequence) ->
                    waitUntil(() -> hasVerdict(nodeIndex, session, sequence), deadlineMicros)));
    AtomicLong commitCsn = new AtomicLong();
    waitUntil(() -> commitCsn.addAndGet(observer.fetchCommitCsn()) > 0, deadlineMicros);
    ParallelTasks.runAll(
        client.getNodes(),
        node ->
            waitUntil(() -> observer.fetchStatus(node).csn() >= commitCsn.get(), deadlineMicros));
  }

  private boolean hasVerdict(int nodeIndex, String session, long sequence) {
    if (sequence == 0) {
      return true;
    }
    String path = "/v1/writes/" + session + "/" + sequence + "?wait_ms=" + LOOKUP_WAIT_MILLIS;
    HttpReply reply = client.fetchPath(nodeIndex, path, 2 * LOOKUP_WAIT_MILLIS);
    WriteReply status = reply.toResponse(WriteReply.class).value();
    return status != null && status.hasVerdict();
  }

  private void waitUntil(BooleanSupplier condition, long deadlineMicros) {
    while (!condition.getAsBoolean()) {
      if (WallClock.getMicros() > deadlineMicros) {
        throw new LoadException(client.getSiteName() + " did not heal within the timeout");
      }
      driver.sleepSeconds(POLL_SECONDS);
    }
  }
}
