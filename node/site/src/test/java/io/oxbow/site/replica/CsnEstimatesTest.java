package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Role;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.testkit.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CsnEstimatesTest {
  private static final long MAX_CSN = 200;
  private static final long BACKLOG_ORIGIN_ID = 3;

  @Test
  void earlierCommitOfAPeerKeepsTheOrderOfTwoSites() {
    assertThat(estimateFirstWrite(120)).isLessThan(estimateSecondWrite());
  }

  @Test
  void lateCommitOfAPeerKeepsTheOrderOfTwoSites() {
    long firstCsn = estimateFirstWrite(140);
    long secondCsn = estimateSecondWrite();

    ExpectedFailure.expectFailure(
        "late-commit-delays-expired-write", () -> assertThat(firstCsn).isLessThan(secondCsn));
  }

  /**
   * Scans the log of the node with the backlog: its own write, which committed at {@code
   * backlogCsn}, and then its peer's expired write, which has a later stamp and committed at 130.
   */
  private static long estimateFirstWrite(long backlogCsn) {
    CsnEstimates estimates = new CsnEstimates(MAX_CSN);
    estimates.addCommit(new Stamp(40, BACKLOG_ORIGIN_ID, 0), backlogCsn);
    return estimates.estimateCsn(new Stamp(55, 1, 0), createWrite("site-001", 129), null);
  }

  /** The other site accepted its expired write after it had seen the commit at 130. */
  private static long estimateSecondWrite() {
    return new CsnEstimates(MAX_CSN)
        .estimateCsn(new Stamp(1, 4, 0), createWrite("site-002", 130), null);
  }

  private static Write createWrite(String site, long acceptedCsn) {
    WriteRequest request = WriteRequest.createCall(site, 1, "noop", Map.of());
    return Write.create(
        request.withCsns(acceptedCsn, 0),
        new Caller("scanner", "scanner-1", Role.SCANNER, "a"),
        site,
        1);
  }
}
