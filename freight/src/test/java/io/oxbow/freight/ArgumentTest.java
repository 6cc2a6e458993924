package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      INVALID   | quantity           | receive_stock  | 'sku':'A','quantity':0
      INVALID   | quantity           | receive_stock  | 'sku':'A','quantity':-1
      INVALID   | quantity           | receive_stock  | 'sku':'A','quantity':1.0
      INVALID   | quantity           | receive_stock  | 'sku':'A','quantity':'1'
      INVALID   | quantity           | receive_stock  | 'sku':'A','quantity':9223372036854775807
      INVALID   | quantity           | receive_stock  | 'sku':'A'
      INVALID   | amount             | receive_stock  | 'sku':'A','amount':1
      INVALID   | sku                | receive_stock  | 'sku':'','quantity':1
      INVALID   | sku                | receive_stock  | 'sku':'a\\nb','quantity':1
      INVALID   | partition          | receive_stock  | 'partition':'_system','sku':'A','quantity':1
      FORBIDDEN | partition          | receive_stock  | 'partition':'other','sku':'A','quantity':1
      INVALID   | min_quantity       | reserve_stock  | 'sku':'A','reservation_id':'r','quantity':1,'min_quantity':2
      INVALID   | for_site           | reserve_stock  | 'sku':'A','reservation_id':'r','quantity':1,'for_site':'second'
      INVALID   | sku                | receive_stock  | 'sku':'A ','quantity':1
      INVALID   | pallet_id          | create_pallet  | 'pallet_id':' P','location':'A'
      INVALID   | lines              | reserve_order  | 'reservation_id':'r','lines':[]
      INVALID   | lines[1].quantity  | reserve_order  | 'reservation_id':'r','lines':[{'sku':'A','quantity':1},{'sku':'A','quantity':0}]
      FORBIDDEN | lines[0].partition | reserve_order  | 'reservation_id':'r','lines':[{'partition':'other','sku':'A','quantity':1}]
      INVALID   | to_partition       | transfer_stock | 'sku':'A','quantity':1,'to_partition':'site'
      INVALID   | alternatives[0]    | claim_pallet   | 'pallet_id':'P','holder':'x','alternatives':[null]
      INVALID   | end                | book_dock      | 'booking_id':'b','dock':'D','start':'2027-03-01T09:00:00Z','end':'2027-03-01T09:30:00+01:00'
      INVALID   | end                | book_dock      | 'booking_id':'b','dock':'D','start':'2027-03-01T09:00:00Z','end':'2027-03-08T09:00:01Z'
      INVALID   | start              | book_dock      | 'booking_id':'b','dock':'D','start':'2027-02-29T09:00:00Z','end':'2027-03-01T10:00:00Z'
      INVALID   | dock               | book_dock      | 'booking_id':'b','dock':'D/1','start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'
      """)
  void badArgumentIsRefusedWithItsField(
      WriteRefusedException.Kind kind, String field, String procedure, String fields) {
    WriteRefusedException refusal =
        catchThrowableOfType(
            WriteRefusedException.class, () -> new FreightStore().execute(procedure, fields));
    assertThat(refusal.getKind()).isEqualTo(kind);
    assertThat(refusal.getField()).isEqualTo("args." + field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      'D1 '        | space
      'D  1'       | space
      D\\u00a01    | U+00A0
      D\\u200b1    | U+200B
      D\\u200d1    | U+200D
      Quai e\\u0301 | NFC
      """)
  void nameThatLooksLikeAnotherIsRefusedWithTheCause(String dock, String cause) {
    assertThatThrownBy(() -> new FreightStore().execute("book_dock", formatBooking(dock)))
        .hasMessageContainingAll("args.dock", cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Quai é", "１番ドック", "بار\u200cانداز"})
  void ordinaryNameOfAnyScriptIsAccepted(String dock) throws Exception {
    new FreightStore().assertApplied("book_dock", formatBooking(dock));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      to_partition | transfer_stock | 'sku':'A','quantity':1,'to_partition':'site-01'
      to_partition | move_pallet    | 'pallet_id':'P','from':'A','to':'B','to_partition':'site-01'
      for_site     | claim_pallet   | 'pallet_id':'P','holder':'x','for_site':'site-01'
      """)
  void headquartersCannotNameAnUnknownDestination(String field, String procedure, String fields) {
    FreightStore headquarters = new FreightStore().connectCaller("hq", Role.ADMIN);
    assertThatThrownBy(() -> headquarters.execute(procedure, fields))
        .isInstanceOf(WriteRefusedException.class)
        .hasMessageStartingWith("args." + field);
  }

  @Test
  void importAtHeadquartersIntoAnUnknownPartitionIsRejected() throws Exception {
    new FreightStore()
        .connectCaller("hq", Role.ADMIN)
        .assertRejected(
            "put_records",
            "'partition':'site-01','records':{'k':{}}",
            "invalid",
            "{'field':'args.partition'}");
  }

  private static String formatBooking(String dock) {
    return "'booking_id':'b','dock':'%s','start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'"
        .formatted(dock);
  }
}
