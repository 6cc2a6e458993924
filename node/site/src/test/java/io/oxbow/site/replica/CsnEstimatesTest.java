package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Histories;
import io.oxbow.engine.Role;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CsnEstimatesTest {
  private static final long BACKLOG_ORIGIN_ID = 3;
  private static final long OWN_ORIGIN_ID = 1;
  private static final Stamp BACKLOG_STAMP = new Stamp(40, BACKLOG_ORIGIN_ID, 0);
  private static final long BACKLOG_CSN = 140;
  private static final long ACCEPTED_CSN = 129;

  private final CsnEstimates estimates = new CsnEstimates(200);

  @Test
  void peersCopyDoesNotDelayAWriteOfTheOwnLog() {
    estimates.addCommit(BACKLOG_STAMP, BACKLOG_CSN, /* isCopy= */ true);

    assertThat(estimateCsn(OWN_ORIGIN_ID, /* isCopy= */ false)).isEqualTo(ACCEPTED_CSN);
  }

  @Test
  void writeFollowsAnEarlierEntryOfTheOwnLog() {
    estimates.addCommit(BACKLOG_STAMP, BACKLOG_CSN, /* isCopy= */ true);
    estimates.addCommit(BACKLOG_STAMP, BACKLOG_CSN, /* isCopy= */ false);

    assertThat(estimateCsn(OWN_ORIGIN_ID, /* isCopy= */ false)).isEqualTo(BACKLOG_CSN);
  }

  /** The own log lacks the origin's earlier entry, which had committed before it could arrive. */
  @Test
  void writeFollowsACopiedEntryOfItsOrigin() {
    estimates.addCommit(BACKLOG_STAMP, BACKLOG_CSN, /* isCopy= */ true);

    assertThat(estimateCsn(BACKLOG_ORIGIN_ID, /* isCopy= */ false)).isEqualTo(BACKLOG_CSN);
  }

  @Test
  void copiedWriteFollowsAnEarlierCopiedEntry() {
    estimates.addCommit(BACKLOG_STAMP, BACKLOG_CSN, /* isCopy= */ true);

    assertThat(estimateCsn(2, /* isCopy= */ true)).isEqualTo(BACKLOG_CSN);
  }

  @Test
  void writeFollowsTheCommitsThatPrecededItsArrival() {
    assertThat(estimateCsn(2, 150, /* isCopy= */ false)).isEqualTo(150);
  }

  @Test
  void arrivalInALaterGenerationIsIgnored() {
    long receivedCsn = Histories.getStartCsn(1) + 1;

    assertThat(estimateCsn(2, receivedCsn, /* isCopy= */ false)).isEqualTo(ACCEPTED_CSN);
  }

  private long estimateCsn(long originId, boolean isCopy) {
    return estimateCsn(originId, 0, isCopy);
  }

  private long estimateCsn(long originId, long receivedCsn, boolean isCopy) {
    Write write =
        Write.create(
            WriteRequest.createCall("s", 1, "noop", Map.of()).withCsns(ACCEPTED_CSN, 0),
            new Caller("scanner", "scanner-1", Role.SCANNER, "a"),
            "site-001",
            1);
    return estimates.estimateCsn(new Stamp(55, originId, 0), write, null, receivedCsn, isCopy);
  }
}
