package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReportedConflictTest {
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void reasonConflictReportedNeedsAResendAfterAConflict(
      boolean followsConflict, int violationCount) {
    Operation release =
        new Operation("release_stock", Map.of("partition", "p", "reservation_id", "r"));
    Map<String, Object> reason = Map.of("code", "conflict_reported");
    try (HistoryChecker checker = new HistoryChecker()) {
      checker.accept(new HistoryEvent.Write("s", 1, release, List.of(), false));
      checker.accept(new HistoryEvent.Resend("s", 1, /* hasObservations= */ true, followsConflict));
      checker.accept(
          new HistoryEvent.Verdict("s", 1, 1, false, RecordedOutcome.CONFLICT, reason, false));

      assertThat(checker.finishCheck().getMessages()).hasSize(violationCount);
    }
  }
}
