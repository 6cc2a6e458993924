package io.oxbow.bench.reads;

import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sends calls to the commit group at a fixed rate, and counts those that commit. */
final class WriteLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 10;
  private static final int BATCHES_PER_SECOND = 100;

  private final AtomicLong committedCount = new AtomicLong();
  private final long startMicros = WallClock.getMicros();
  private final BackgroundLoop loop;

  WriteLoad(
      LocalCluster cluster,
      int writesPerSecond,
      SplittableRandom random,
      Function<RandomGenerator, ProcedureCall> drawCall) {
    int batchSize = Math.clamp(writesPerSecond / BATCHES_PER_SECOND, 1, 1000);
    loop =
        new BackgroundLoop(
            THREAD_COUNT,
            WallClock.MICROS_PER_SECOND * THREAD_COUNT * batchSize / writesPerSecond,
            () -> {
              Sender sender = new Sender(cluster.createAdminClient());
              SplittableRandom ownRandom = random.split();
              return () ->
                  sender.sendBatch(
                      Stream.generate(() -> drawCall.apply(ownRandom)).limit(batchSize).toList());
            });
  }

  /** Throws if nothing has committed, since every total would then be right. */
  double getWritesPerSecond() {
    if (committedCount.get() == 0) {
      throw new LoadException("no write of the load has committed");
    }
    return committedCount.get() / WallClock.toSeconds(WallClock.getMicros() - startMicros);
  }

  @Override
  public void close() {
    loop.close();
  }

  /** Starts a new session after a failure, whose writes may or may not have committed. */
  private final class Sender {
    private final OxbowClient client;
    private String session = UUID.randomUUID().toString();
    private long lastSequence;

    Sender(OxbowClient client) {
      this.client = client;
    }

    void sendBatch(List<ProcedureCall> calls) {
      long acknowledgedSequence = lastSequence;
      List<WriteBody> bodies = new ArrayList<>();
      calls.forEach(call -> bodies.add(call.toBody(session, ++lastSequence, acknowledgedSequence)));
      long count;
      try {
        count =
            client.sendBatch(bodies, Duration.ofSeconds(5)).results().stream()
                .filter(
                    result ->
                        result.write() != null
                            && result.write().status() == WriteReply.Status.COMMITTED)
                .count();
      } catch (OxbowException e) {
        count = 0;
      }
      committedCount.addAndGet(count);
      if (count < calls.size()) {
        session = UUID.randomUUID().toString();
        lastSequence = 0;
      }
    }
  }
}
