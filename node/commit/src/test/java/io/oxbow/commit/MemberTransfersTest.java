package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Progress;
import io.oxbow.testkit.Simulation;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A transfer that could send 1,000 MiB a second, beside reads whose delay depends on its rate. */
final class MemberTransfersTest {
  private static final int CHUNK_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final Environment environment = simulation.addNode("hq-1", "hq").start();
  private final MemberTransfers transfers =
      new MemberTransfers(
          environment.getClock(), environment.getMainLoop(), this::startRead, this::hasQuorum);
  private LongUnaryOperator getDelayMillis = _ -> 2;
  private boolean hasQuorum = true;
  private long chunkCount;
  private long probedChunkCount;

  @Test
  void longRoundTripAloneDoesNotSlowATransfer() {
    getDelayMillis = _ -> 60;

    assertThat(measureChunksPerSecond()).isGreaterThan(900);
  }

  @Test
  void rateStaysBelowThatWhichDelaysReads() {
    getDelayMillis = chunksPerSecond -> chunksPerSecond > 400 ? 90 : 2;

    assertThat(measureChunksPerSecond()).isBetween(250L, 400L);
  }

  @Test
  void overloadLeavesTheMinimumRate() {
    getDelayMillis = _ -> 3000;

    assertThat(measureChunksPerSecond()).isBetween(95L, 105L);
  }

  @Test
  void transferDoesNotYieldWithoutAQuorum() {
    getDelayMillis = _ -> 3000;
    hasQuorum = false;

    assertThat(measureChunksPerSecond()).isGreaterThan(900);
  }

  @Test
  void estimateOfAResumedOperationCountsOnlyItsOwnWork() {
    chunkCount = 500;
    Progress progress =
        new Progress(
            "rebuild", "bytes", 1000, () -> chunkCount, environment.getClock()::getMonotonicNanos);
    transfers.addProgress(progress);
    simulation.runFor(100_000);
    chunkCount = 600;

    assertThat(transfers.describeOperations().getFirst())
        .containsEntry("summary", "rebuild: 60% of 1,000 bytes, at 1 a second; about 7 min left");
    transfers.removeProgress(progress);
    assertThat(transfers.describeOperations()).isEmpty();
  }

  private void startRead(Runnable onEnd) {
    long delayMillis = getDelayMillis.applyAsLong(10 * (chunkCount - probedChunkCount));
    probedChunkCount = chunkCount;
    environment.getMainLoop().schedule(delayMillis, onEnd);
  }

  private boolean hasQuorum() {
    return hasQuorum;
  }

  private long measureChunksPerSecond() {
    environment.getMainLoop().execute(this::sendChunk);
    simulation.runFor(5000);
    long startCount = chunkCount;
    simulation.runFor(20_000);
    return (chunkCount - startCount) / 20;
  }

  private void sendChunk() {
    chunkCount++;
    environment
        .getMainLoop()
        .schedule(Math.max(1, transfers.reserveDelayMillis(CHUNK_BYTES)), this::sendChunk);
  }
}
