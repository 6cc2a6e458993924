package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.checker.history.GoodsCounter;
import io.oxbow.checker.history.HistoryEvent.PredictedSuccess;
import io.oxbow.checker.history.HistoryEvent.Resend;
import io.oxbow.checker.history.HistoryEvent.Restore;
import io.oxbow.checker.history.HistoryEvent.Submission;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.InitialRecords;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GoodsCheckTest {
  private static final Map<String, Object> STOCK =
      Map.of("partition", "p", "sku", "A", "reservation_id", "r");
  private static final Map<String, Object> PALLET = Map.of("partition", "p", "pallet_id", "P");
  private static final Map<String, Object> TWO_UNITS = Map.of("quantity", 2L);

  private final CheckResult result = new CheckResult();
  private final RestoreCheck restoreCheck = new RestoreCheck(result);
  private final GoodsCheck check = new GoodsCheck(result, restoreCheck, InitialRecords.NONE);
  private long sequence;

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1", "3, 1"})
  void comparesAvailableAndReservedUnitsWithReceiptsAndPicks(long available, int violationCount) {
    addVerdict("receive_stock", Map.of("partition", "p", "sku", "A", "quantity", 5L), Map.of());
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    addVerdict("pick_stock", STOCK, TWO_UNITS);
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    GoodsCounter goods = new GoodsCounter();
    goods.addRecord("stock/A", Map.of("available", available));
    goods.addRecord("reservation/r", Map.of("sku", "A", "quantity", 2L));
    check.addFinalGoods(goods.createEvent("p"));
    check.checkConservation();
    assertThat(result.getViolationCount()).isEqualTo(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"19, 1, 0", "21, 1, 1", "21, 2, 0"})
  void pickThatWasSentOnceCannotConsumeALaterReservation(
      long reservationMicros, int sendCount, int violationCount) {
    check.addSubmission(new Submission("s", 1, reservationMicros));
    for (int index = 0; index < sendCount; index++) {
      check.addSubmission(new Submission("s", 2, 10));
    }
    check.addPrediction(new PredictedSuccess("s", 2, 20));
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    addVerdict("pick_stock", STOCK, TWO_UNITS);
    assertThat(result.getViolationCount()).isEqualTo(violationCount);
  }

  @Test
  void secondCreationInOnePartitionAllowsNoSecondHolder() {
    for (int index = 0; index < 2; index++) {
      addVerdict("create_pallet", PALLET, PALLET);
      addVerdict("claim_pallet", PALLET, PALLET);
      assertThat(result.getViolationCount()).isEqualTo(index);
    }
  }

  @Test
  void idThatWasUsedOnceCannotHaveChangedItsHolding() {
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    addVerdict("release_stock", STOCK, Map.of("code", "holding_changed"));
    assertThat(result.getViolationCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void afterARestoreAWriteThatNeverRanCountsAsAUseOfItsId(int issuedCount, int violationCount) {
    restoreCheck.addRestore(new Restore(0, 0));
    for (int index = 0; index < issuedCount; index++) {
      check.addWrite(
          new Write("s" + index, 1, new Operation("reserve_stock", STOCK), List.of(), false));
    }
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    addVerdict("release_stock", STOCK, Map.of("code", "holding_changed"));
    assertThat(result.getViolationCount()).isEqualTo(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"2, true, 0", "2, false, 1", "1, true, 1"})
  void resentWriteMayHaveObservedAHoldingThatRunsLater(
      int issuedCount, boolean hasObservations, int violationCount) {
    for (int index = 0; index < issuedCount; index++) {
      check.addWrite(
          new Write("s" + index, 1, new Operation("reserve_stock", STOCK), List.of(), false));
    }
    check.addSubmission(new Submission("s", 2, 10));
    check.addSubmission(new Submission("s", 2, 20));
    check.addResend(new Resend("s", 2, hasObservations, /* followsConflict= */ false));
    addVerdict("reserve_stock", STOCK, TWO_UNITS);
    addVerdict("release_stock", STOCK, Map.of("code", "holding_changed"));
    assertThat(result.getViolationCount()).isEqualTo(violationCount);
  }

  private void addVerdict(
      String procedure, Map<String, Object> arguments, Map<String, Object> detail) {
    sequence++;
    boolean isCommitted = !detail.containsKey("code");
    check.visitVerdict(
        new Write("s", sequence, new Operation(procedure, arguments), List.of(), false),
        new Verdict(
            "s",
            sequence,
            sequence,
            isCommitted,
            isCommitted ? RecordedOutcome.APPLIED : RecordedOutcome.CONFLICT,
            detail,
            false));
  }
}
