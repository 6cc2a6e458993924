package io.oxbow.bench.load;

import io.oxbow.api.BatchReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.HeadquartersWorkload;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.fleet.CatalogAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Sends headquarters' writes to the commit group at their rate, on a thread of its own. Writes that
 * fall due during a request share the next one, which is repeated until each has its verdict.
 */
public final class HeadquartersLoad implements AutoCloseable {
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_MICROS = 100_000;
  private static final long STOP_TIMEOUT_SECONDS = 120;

  private final OxbowClient client;
  private CompletableFuture<?> completion = CompletableFuture.completedFuture(0L);
  private volatile boolean stopped;
  private volatile boolean closed;

  /** Registers the warehouse workload's own procedure with the commit group of {@code fleet}. */
  public HeadquartersLoad(Fleet fleet) {
    ClientOptions options =
        new ClientOptions(
            fleet.getCommitNodes().stream().map(Fleet.Node::url).toList(), fleet.adminToken());
    try {
      client =
          new OxbowClient(
              options.setHttpClient(ClientOptions.createHttpClient(fleet.caCertificateFile())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var _ =
        new CatalogAdmin(client)
            .commitCall("register_procedure", PalletDetails.getRegistrationArguments());
  }

  /** Starts the writes. {@code onVerdict} gets each once, in order, on the load's thread. */
  public void start(HeadquartersWorkload workload, BiConsumer<WorkloadWrite, Verdict> onVerdict) {
    completion = ParallelTasks.startTask(() -> sendWrites(workload, onVerdict));
  }

  /** Returns when the last write has its verdict. */
  public void stop() {
    stopped = true;
    CompletableFuture.delayedExecutor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () ->
                completion.completeExceptionally(
                    new LoadException(
                        "a write of headquarters has no verdict after "
                            + STOP_TIMEOUT_SECONDS
                            + " s")));
    var _ = ParallelTasks.awaitResult(completion);
  }

  @Override
  public void close() {
    stopped = true;
    closed = true;
  }

  private long sendWrites(
      HeadquartersWorkload workload, BiConsumer<WorkloadWrite, Verdict> onVerdict) {
    long intervalMicros = WallClock.MICROS_PER_SECOND / workload.getWritesPerSecond();
    long decidedSequence = 0;
    for (long dueMicros = WallClock.getMicros(); !stopped; WallClock.sleepUntil(dueMicros)) {
      List<WorkloadWrite> writes = new ArrayList<>();
      List<WriteBody> bodies = new ArrayList<>();
      do {
        writes.add(workload.nextWrite());
        bodies.add(
            ApiMessages.toBody(writes.getLast(), workload.getSessionName(), decidedSequence));
        dueMicros += intervalMicros;
      } while (dueMicros <= WallClock.getMicros() && writes.size() < SiteClient.MAX_BATCH_WRITES);
      List<WriteReply> replies = fetchVerdicts(bodies);
      for (int index = 0; index < replies.size(); index++) {
        onVerdict.accept(writes.get(index), ApiMessages.toVerdict(replies.get(index), false));
      }
      decidedSequence += replies.size();
    }
    return decidedSequence;
  }

  /** Returns no verdict if the load is closed first. */
  private List<WriteReply> fetchVerdicts(List<WriteBody> bodies) {
    while (!closed) {
      try {
        List<WriteReply> verdicts = new ArrayList<>();
        for (BatchReply.Result result : client.sendBatch(bodies, VERDICT_WAIT).results()) {
          if (result.error() != null && !result.error().retrySafe()) {
            throw new LoadException("a write of headquarters was refused with " + result.error());
          }
          if (result.write() == null || !result.write().hasVerdict()) {
            break;
          }
          verdicts.add(result.write());
        }
        if (verdicts.size() == bodies.size()) {
          return verdicts;
        }
      } catch (OxbowException e) {
        ProgressLog.printMessage("repeating a request of headquarters: " + e.getMessage());
      }
      WallClock.sleepUntil(WallClock.getMicros() + RETRY_DELAY_MICROS);
    }
    return List.of();
  }
}
