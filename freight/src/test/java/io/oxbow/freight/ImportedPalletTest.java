package io.oxbow.freight;

import io.oxbow.engine.write.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fields of an imported pallet that the procedures compare with their arguments. */
class ImportedPalletTest {
  private final FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'sku':'A','received_at':'2026-03-01T08:00:00+01:00'|APPLIED",
        "'sku':'A','received_at':null,'location':null|APPLIED",
        "'received_at':'2026-03-01'|APPLIED",
        "'sku':4711|APPLIED",
        "'sku':'A','received_at':'2026-03-01'|evaluation_error",
        "'sku':'A','received_at':'2026-03-02 08:00:00'|evaluation_error",
        "'sku':'A','received_at':'2026-01-01T08:00:00'|evaluation_error",
        "'sku':'A','received_at':46082|evaluation_error",
        "'sku':4711,'received_at':'2026-03-01T08:00:00Z'|invalid_record",
        "'holder':'7'|APPLIED",
        "'holder':null|APPLIED",
        "'holder':''|invalid_record",
        "'holder':7|invalid_record",
        "'holder':false|invalid_record",
        "'location':12|invalid_record",
        "'location':1.5|invalid_record"
      })
  void unusableFieldIsRejectedUnlessItIsAlreadyStored(String fields, String expected)
      throws Exception {
    admin.assertVerdict("put_records", "'records':{'pallet/P':{" + fields + "}}", expected);

    admin.putRecord("site", "pallet/P", "{" + fields + "}");
    admin.assertApplied("put_records", "'records':{'pallet/P':{'weight':5," + fields + "}}");
  }
}
