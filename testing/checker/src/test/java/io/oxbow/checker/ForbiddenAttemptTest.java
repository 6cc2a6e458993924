package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ForbiddenAttemptTest {
  @ParameterizedTest
  @CsvSource({"1, forbidden, 0", "2, forbidden, 1", "1, insufficient_stock, 1"})
  void reasonForbiddenNeedsAnAttemptWithoutTheRight(
      long attemptedSequence, String code, int violationCount) {
    Operation receipt =
        new Operation("receive_stock", Map.of("partition", "p", "sku", "bolt", "quantity", 1L));
    try (HistoryChecker checker = new HistoryChecker()) {
      checker.accept(new HistoryEvent.Write("s", 1, receipt, List.of(), false));
      checker.accept(new HistoryEvent.ForbiddenAttempt("s", attemptedSequence));
      checker.accept(
          new HistoryEvent.Verdict(
              "s", 1, 1, false, RecordedOutcome.CONFLICT, Map.of("code", code), false));

      assertThat(checker.finishCheck().getMessages()).hasSize(violationCount);
    }
  }
}
