package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Listing must not skip the tombstones of cleared exceptions in one task, or at every poll. */
final class ClearedExceptionsTest extends SessionTestBase {
  private static final int CLEARED_COUNT = 4_000;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final long YIELD_MILLIS = 1_000;

  @Test
  void firstListingYieldsBetweenSlicesAndLaterOnesSkipNothing() {
    startCluster(CommitSettings.DEFAULTS);
    scanner.decideWrite(NODE_A, createPallet("setup", 1, PARTITION));
    isolateNodes(SITE_NODES);
    submitWrites(index -> createMove("mover", index + 1L, "L1", "L1"), CLEARED_COUNT + 1);
    scanner.decideWrite(COMMIT_NODE, createMove("setup", 2, "L1", "L2"));
    healNetwork();
    List<ExceptionRecord> exceptions = listExceptions();
    assertThat(exceptions).hasSize(CLEARED_COUNT + 1);
    submitWrites(
        index ->
            WriteRequest.createCall(
                "supervisor",
                index + 1L,
                "clear_exception",
                Map.of("csn", exceptions.get(index).verdict().csn())),
        CLEARED_COUNT);
    healNetwork();

    cluster.getSimulation().getNode(NODE_A).setYieldMillis(YIELD_MILLIS);
    assertThat(countYieldsOfListing()).isGreaterThanOrEqualTo(3);
    assertThat(countYieldsOfListing()).isZero();
  }

  private long countYieldsOfListing() {
    long startMillis = cluster.getSimulation().getNowMillis();
    assertThat(listExceptions()).hasSize(1);
    return (cluster.getSimulation().getNowMillis() - startMillis) / YIELD_MILLIS;
  }

  private List<ExceptionRecord> listExceptions() {
    return scanner.requestValue(
        NODE_A,
        (service, responder) ->
            service.listExceptions(NodePair.CONTEXT, 0, Integer.MAX_VALUE, responder));
  }

  private void submitWrites(IntFunction<WriteRequest> createWrite, int count) {
    for (int first = 0; first < count; first += BATCH_WRITE_COUNT) {
      List<WriteSubmission> batch =
          IntStream.range(first, Math.min(count, first + BATCH_WRITE_COUNT))
              .mapToObj(createWrite)
              .map(WriteSubmission::new)
              .toList();
      scanner.<List<WriteResult>>requestValue(
          NODE_A,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
    }
  }
}
