package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Role;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.testkit.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RequiredCsnsTest {
  private static final Caller SCANNER = new Caller("ana", "key", Role.SCANNER, Caller.ANY_SITE);
  private static final int WRITE_COUNT = 10_000;
  private static final long FIRST_CSN = 100;
  private static final long LATER_CSN = 10;

  private final RequiredCsns csns = new RequiredCsns();

  @Test
  void heapEntriesDoNotGrowWithTheResentWrites() {
    addResentWrites();

    assertThat(csns.getCsn(createCopy(1, FIRST_CSN), false)).isEqualTo(LATER_CSN);
    ExpectedFailure.expectFailure(
        "resent-writes-grow-heap",
        () -> assertThat(csns.getReductionCount()).isLessThan(WRITE_COUNT));
  }

  @Test
  void entriesAreDroppedAtTheCsnOfTheFirstCopy() {
    addResentWrites();
    VersionVector held = VersionVector.EMPTY.advance(1, WRITE_COUNT);

    csns.retainWaiting(FIRST_CSN - 1, held, VersionVector.EMPTY);
    assertThat(csns.getCsn(createCopy(1, FIRST_CSN), false)).isEqualTo(LATER_CSN);
    csns.retainWaiting(FIRST_CSN, held, VersionVector.EMPTY);
    assertThat(csns.getReductionCount()).isZero();
  }

  private void addResentWrites() {
    for (int sequence = 1; sequence <= WRITE_COUNT; sequence++) {
      Write first = createCopy(sequence, FIRST_CSN);
      csns.addCopy(new Stamp(sequence, 1, 0), first, createCopy(sequence, LATER_CSN), LATER_CSN);
    }
    csns.finishRebase();
  }

  private static Write createCopy(long sequence, long acceptedCsn) {
    WriteRequest request = WriteRequest.createCall("s", sequence, "noop", Map.of());
    return Write.create(request.withCsns(acceptedCsn, 0), SCANNER, Catalog.HEADQUARTERS, 0)
        .withFollowedReads();
  }
}
