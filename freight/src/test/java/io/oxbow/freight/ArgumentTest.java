package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.oxbow.engine.WriteRefusedException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
