package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row of an export is edited and imported twice, with the digest of the exported record. */
class EditedExportTest {
  private final FreightStore store = new FreightStore();
  private final FreightStore admin = store.connectCaller("site", Role.ADMIN);
  private boolean keepsOtherFields;
  private long sequence;

  @BeforeEach
  void createRecords() throws Exception {
    store.assertApplied("count_stock", "'sku':'A','counted':5");
    store.assertApplied("receive_stock", "'sku':'A','quantity':5");
    store.assertApplied(
        "reserve_stock",
        "'sku':'A','reservation_id':'r','quantity':4,'expires_at':'2030-01-01T00:00:00Z'");
    store.assertApplied("create_pallet", "'pallet_id':'free','location':'A'");
    store.assertApplied("create_pallet", "'pallet_id':'held','location':'A'");
    store.assertApplied("claim_pallet", "'pallet_id':'held','holder':'x','alternatives':['free']");
    store.assertApplied(
        "book_dock",
        "'booking_id':'b','dock':'D','start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "stock/A|{'available':7}|",
        "stock/A|{'bin':'x'}|count_id",
        "reservation/r|{'quantity':3}|",
        "reservation/r|{'quantity':3}|expires_at",
        "pallet/free|{'holder':'y'}|",
        "pallet/held|{'holder':'y'}|",
        "pallet/held|{'holder':null}|",
        "pallet/held|{'location':'B'}|holder_site",
        "booking/b|{'carrier':'x'}|holding_id"
      })
  void committedRowIsSkipped(String key, String changes, String omittedField) throws Exception {
    Map<String, Object> exported = store.getRecord("site", key);
    Map<String, Object> row = editRecord(exported, changes);
    row.remove(omittedField);
    assertThat(importRow(key, exported, row).getEffectCount()).isPositive();

    Execution repetition = importRow(key, exported, row);

    assertThat(FreightStore.formatVerdict(repetition)).isEqualTo("APPLIED");
    assertThat(repetition.getEffectCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "stock/A|{'available':7}|receive_stock|'sku':'A','quantity':1",
        "stock/A|{'available':7}|count_stock|'sku':'A','counted':8",
        "stock/A|{'available':7}|set_attributes|'key':'stock/A','attributes':{}",
        "stock/A|{'available':7}|put_records|'records':{'stock/A':null}",
        "reservation/r|{'quantity':3}|pick_stock|'reservation_id':'r','quantity':1",
        "pallet/held|{'holder':'y'}|release_pallet|'pallet_id':'held','holder':'y'",
        "pallet/held|{'holder':null}|claim_pallet|'pallet_id':'held','holder':'z'"
      })
  void rowStopsAtALaterChange(String key, String changes, String procedure, String arguments)
      throws Exception {
    Map<String, Object> exported = store.getRecord("site", key);
    Map<String, Object> row = editRecord(exported, changes);
    assertThat(importRow(key, exported, row).getEffectCount()).isPositive();
    admin.assertApplied(procedure, arguments);

    assertThat(FreightStore.formatVerdict(importRow(key, exported, row)))
        .isEqualTo("record_changed");
  }

  @Test
  void secondEditOfAGeneratedFieldIsNotSkipped() throws Exception {
    Map<String, Object> pallet = store.getRecord("site", "pallet/held");
    importRow("pallet/held", pallet, editRecord(pallet, "{'holder_principal':'anna'}"));

    Execution second =
        importRow("pallet/held", pallet, editRecord(pallet, "{'holder_principal':'ben'}"));
    assertThat(FreightStore.formatVerdict(second)).isEqualTo("record_changed");
  }

  @Test
  void rowWithSomeFieldsIsSkippedOnlyIfItsEditIsStored() throws Exception {
    keepsOtherFields = true;
    Map<String, Object> stock = store.getRecord("site", "stock/A");
    Map<String, Object> count = Map.of("available", 7, "count_id", stock.get("count_id"));
    assertThat(importRow("stock/A", stock, count).getEffectCount()).isPositive();
    assertThat(FreightStore.formatVerdict(importRow("stock/A", stock, count))).isEqualTo("APPLIED");

    Map<String, Object> pallet = store.getRecord("site", "pallet/held");
    store.assertApplied("move_pallet", "'pallet_id':'held','from':'A','to':'B','holder':'x'");
    assertThat(
            FreightStore.formatVerdict(
                importRow("pallet/held", pallet, Map.of("holder_principal", "ben"))))
        .isEqualTo("record_changed");
  }

  private static Map<String, Object> editRecord(Map<String, Object> record, String changes) {
    Map<String, Object> row = new HashMap<>(record);
    row.putAll(Values.toJavaMap(Values.fromJava(FreightStore.parseJson(changes))));
    return row;
  }

  private Execution importRow(String key, Map<String, Object> exported, Map<String, Object> row)
      throws Exception {
    return admin.executeRequest(
        WriteRequest.createCall(
            "import",
            ++sequence,
            "put_records",
            Map.of(
                "partition",
                "site",
                "records",
                Map.of(key, row),
                "keep_other_fields",
                keepsOtherFields,
                "expected_digests",
                Map.of(key, PutRecords.computeDigest(Values.fromJava(exported))))));
  }
}
