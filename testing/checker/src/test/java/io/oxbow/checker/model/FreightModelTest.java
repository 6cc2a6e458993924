package io.oxbow.checker.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Examples from docs/reference/freight.md, chiefly the cases that the standard workload does not
 * reach.
 */
final class FreightModelTest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_LONG_FOR_INTS);

  private final ModelState state = new ModelState();
  private final FreightModel model = new FreightModel(state);

  @Test
  void reservesAllLinesOrNone() throws IOException {
    executeCall("receive_stock", "'sku':'A','quantity':5");
    executeCall("transfer_stock", "'sku':'A','quantity':1,'to_partition':'q'");
    assertThat(
            executeCall(
                "reserve_order",
                "'reservation_id':'r','lines':[{'sku':'A','quantity':3},{'sku':'A','quantity':2}]"))
        .isEqualTo(
            createRejection(
                "insufficient_stock", "'key':'stock/A','sku':'A','available':1,'requested':2"));
    executeCall(
        "reserve_order", "'reservation_id':'r','lines':[{'partition':'q','sku':'A','quantity':1}]");
    assertThat(state.getValue("q", "stock/A"))
        .isEqualTo(Map.of("available", 0L, "addition_count", 1L));
    executeCall("release_stock", "'reservation_id':'r'");
    assertThat(state.getValue("q", "stock/A"))
        .isEqualTo(Map.of("available", 1L, "addition_count", 2L));
    assertThat(
            executeCall(
                "reserve_stock", "'reservation_id':'r','sku':'A','quantity':9,'min_quantity':2"))
        .isEqualTo(new ModelResult(RecordedOutcome.MERGED, Map.of("quantity", 4L)));
  }

  @Test
  void movesHeldPalletOnlyWithItsHolder() throws IOException {
    executeCall("create_pallet", "'pallet_id':'1','location':'a'");
    assertThat(executeCall("claim_pallet", "'pallet_id':'0','holder':'ann','alternatives':['1']"))
        .isEqualTo(new ModelResult(RecordedOutcome.MERGED, Map.of("pallet_id", "1")));
    assertThat(executeCall("move_pallet", "'pallet_id':'1','from':'a','to':'b'"))
        .isEqualTo(createRejection("pallet_held", "'key':'pallet/1','holder':'ann','site':null"));
    executeCall(
        "move_pallet", "'pallet_id':'1','from':'a','to':'b','holder':'ann','to_partition':'q'");
    assertThat(state.getValue("q", "pallet/1"))
        .isEqualTo(Map.of("location", "b", "holder", "ann", "claim_candidates", List.of("0", "1")));
    assertThat(executeCall("move_pallet", "'pallet_id':'1','from':'b','to':'c'"))
        .isEqualTo(createRejection("wrong_location", "'key':'pallet/1','location':null"));
  }

  @Test
  void booksAcrossMidnightAndReschedulesOverOwnSlot() throws IOException {
    executeCall(
        "book_dock",
        "'booking_id':'x','dock':'D','start':'2030-01-02T00:00:00+01:00','end':'2030-01-02T01:00:00Z'");
    assertThat(
            executeCall(
                "book_dock",
                "'booking_id':'y','dock':'D','start':'2030-01-02T00:30:00Z','end':'2030-01-02T02:00:00Z'"))
        .isEqualTo(
            createRejection(
                "dock_unavailable",
                "'key':'dock/D/2030-01-02','dock':'D','holder':'x','site':null,'start':'2030-01-01T23:00:00Z','end':'2030-01-02T01:00:00Z'"));
    String slot = "'dock':'D','start':'2030-01-01T22:00:00Z','end':'2030-01-02T00:00:00Z'";
    assertThat(executeCall("reschedule_booking", "'booking_id':'x'," + slot))
        .isEqualTo(new ModelResult(RecordedOutcome.APPLIED, parseFields(slot)));
    assertThat(state.getValue("p", "dock/D/2030-01-02")).isNull();
    executeCall("cancel_booking", "'booking_id':'x'");
    assertThat(state.getDigest("p").getRecordCount()).isZero();
  }

  @Test
  void aChosenSlotConflictsWithABookingAcrossMidnightOnTheReportedDay() throws IOException {
    String interval = "'dock':'D','start':'2030-01-01T23:30:00Z','end':'2030-01-02T01:00:00Z'";
    executeCall("book_dock", "'booking_id':'x'," + interval);
    Operation call =
        new Operation(
            "book_next_slot",
            parseFields(
                "'partition':'p','booking_id':'y','docks':['D'],'minutes':90,"
                    + "'earliest_start':'2030-01-01T23:30:00Z','latest_end':'2030-01-02T02:30:00Z'"));
    for (String day : List.of("2030-01-01", "2030-01-02")) {
      ModelResult rejection =
          createRejection(
              "dock_unavailable",
              "'key':'dock/D/" + day + "','holder':'x','site':null," + interval);
      Verdict verdict =
          new Verdict("ann", 1, 2, false, RecordedOutcome.CONFLICT, rejection.detail(), false);

      assertThat(model.executeOperation(call, null, verdict)).isEqualTo(rejection);
    }
  }

  private ModelResult executeCall(String procedure, String arguments) throws IOException {
    return model.executeOperation(
        new Operation(procedure, parseFields("'partition':'p'," + arguments)), 1);
  }

  private static ModelResult createRejection(String code, String details) throws IOException {
    return ModelResult.createRejection(code, parseFields("'partition':'p'," + details));
  }

  private static Map<String, Object> parseFields(String fields) throws IOException {
    return MAPPER.readValue("{" + fields.replace('\'', '"') + "}", new TypeReference<>() {});
  }
}
