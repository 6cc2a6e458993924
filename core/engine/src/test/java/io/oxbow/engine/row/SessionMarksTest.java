package io.oxbow.engine.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.record.RecordKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionMarksTest {
  /** Site b could accept a second copy of a write to "written", and subscribe to it afterwards. */
  @ParameterizedTest
  @CsvSource({"own, false", "remote, false", "held, true", "written, true"})
  void changeNeedsAMarkIfAnotherSetHoldsOrWritesItsPartition(String partition, boolean expected)
      throws Exception {
    TestStore store = new TestStore();
    store.commitCall(
        "put_site",
        "{`site`:`a`,`subscriptions`:[`own`,`held`],"
            + "`writable_partitions`:[`own`,`remote`,`held`,`written`]}");
    store.commitCall(
        "put_site", "{`site`:`b`,`subscriptions`:[`held`],`writable_partitions`:[`written`]}");

    assertThat(new SessionMarks(store.catalog).needsMark(RecordKey.of(partition, "k"), "a"))
        .isEqualTo(expected);
  }
}
