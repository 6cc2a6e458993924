package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.Change;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PredictionCheckTest {
  /** A site predicts P1 while P0, P1 and P2 are free, and the verdict grants {@code granted}. */
  @ParameterizedTest
  @CsvSource({
    "P1,  , 1, ''",
    "P1, P1, 1, CHANGE_IS_REPORTED",
    "P2, P1, 1, CHOICE_IS_KEPT",
    "P2,  , 1, CHOICE_IS_KEPT CHANGE_IS_REPORTED",
    "P2, P0, 1, CHOICE_IS_KEPT CHANGE_IS_REPORTED",
    "P2, P0, 2, ''",
    "P2, P2, 2, CHANGE_IS_REPORTED"
  })
  void verdictIsComparedWithThePrediction(
      String granted, String reportedPrediction, int sendCount, String violatedChecks) {
    try (HistoryChecker checker = new HistoryChecker()) {
      for (int index = 0; index < 3; index++) {
        addCall(
            checker,
            index + 1,
            "create_pallet",
            Map.of(
                "pallet_id", "P" + index, "location", "x", "received_at", "2027-01-01T00:00:00Z"),
            "P" + index,
            Change.NONE);
      }
      addCall(
          checker,
          4,
          "reserve_oldest_pallet",
          Map.of("holder", "ana"),
          granted,
          reportedPrediction == null
              ? Change.NONE
              : new Change(RecordedOutcome.APPLIED, Map.of("pallet_id", reportedPrediction)));
      for (int index = 0; index < sendCount; index++) {
        checker.accept(new HistoryEvent.Submission("s", 4, index));
      }
      checker.accept(
          new HistoryEvent.Prediction("s", 4, RecordedOutcome.APPLIED, Map.of("pallet_id", "P1")));

      assertThat(checker.finishCheck().getViolationCounts().keySet().stream().map(Check::name))
          .containsExactly(violatedChecks.isEmpty() ? new String[0] : violatedChecks.split(" "));
    }
  }

  private static void addCall(
      HistoryChecker checker,
      long sequence,
      String procedure,
      Map<String, Object> fields,
      String palletId,
      Change change) {
    Map<String, Object> arguments = new HashMap<>(fields);
    arguments.putAll(Map.of("partition", "p", "sku", "A"));
    checker.accept(
        new HistoryEvent.Write(
            "s", sequence, new Operation(procedure, arguments), List.of(), false));
    checker.accept(
        new HistoryEvent.Verdict(
            "s",
            sequence,
            sequence,
            true,
            RecordedOutcome.APPLIED,
            Map.of("pallet_id", palletId),
            false,
            change));
  }
}
