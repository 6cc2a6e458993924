package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A scanner leaves a site before it has seen its verdicts, and resends the writes at a site that
 * may not write their partition.
 */
final class RoamingResendTest extends SessionTestBase {
  private static final int WRITE_COUNT = 20;

  @BeforeEach
  void acknowledgeWritesAtTheFirstSite() {
    startCluster(ExpiredVerdictsTest.createSettings());
    assertThat(scanner.submitWrites(NODE_A, 0, createReceipts(WRITE_COUNT)))
        .hasOnlyElementsOfType(WriteStatus.class);
    scanner.token = SessionToken.EMPTY;
  }

  @Test
  void oneBatchGetsAllVerdicts() {
    cluster.getSimulation().runFor(2000);

    assertThat(scanner.submitWrites(OTHER_SITE_NODE, 0, createReceipts(WRITE_COUNT)))
        .allMatch(result -> result instanceof WriteStatus status && !status.isTentative());
  }

  @Test
  void oneBatchLearnsOfAllExpiredVerdicts() {
    cluster.getSimulation().runFor(30_000);

    List<WriteResult> results =
        scanner.submitWrites(OTHER_SITE_NODE, 0, createReceipts(WRITE_COUNT + 1));

    results.subList(0, WRITE_COUNT).forEach(result -> assertRefused(result, ErrorCode.EXPIRED));
    assertRefused(results.getLast(), ErrorCode.SEQUENCE_GAP);
  }

  private static WriteRequest[] createReceipts(int writeCount) {
    Map<String, ?> arguments = Map.of("partition", "site-001", "sku", "A", "quantity", 1);
    return LongStream.rangeClosed(1, writeCount)
        .mapToObj(sequence -> WriteRequest.createCall("s", sequence, "receive_stock", arguments))
        .toArray(WriteRequest[]::new);
  }
}
