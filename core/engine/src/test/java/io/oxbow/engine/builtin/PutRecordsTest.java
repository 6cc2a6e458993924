package io.oxbow.engine.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRefusedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PutRecordsTest {
  private static final String ORIGINAL = "{`count`:1,`price`:1.50e0}";
  private static final String CONDITIONAL_PUT =
      "{`partition`:`p`,`records`:{`a`:{},`k`:{`count`:2,`note`:null}},`expected_digests`:{`k`:`"
          + PutRecords.computeDigest(TestStore.encodeJson(ORIGINAL))
          + "`},`keep_other_fields`:true}";

  private final TestStore store = new TestStore();

  @BeforeEach
  void putOriginal() throws WriteRefusedException {
    store.createPartition("p");
    putRecord(ORIGINAL);
  }

  @Test
  void changesOnlyTheGivenFieldsAndCanBeRepeated() throws WriteRefusedException {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(store.commitCall("put_records", CONDITIONAL_PUT).getOutcome())
          .isEqualTo(Outcome.APPLIED);
      assertThat(store.getRecord("p", "k")).isEqualTo("{`count`:2,`price`:1.50e0}");
    }
  }

  @Test
  void rejectsAllRecordsIfOneWasChangedOrDeleted() throws WriteRefusedException {
    for (String concurrentValue : new String[] {"{`count`:7}", "null"}) {
      putRecord(concurrentValue);
      TestStore.assertRejected(store.commitCall("put_records", CONDITIONAL_PUT), "record_changed");
      assertThat(store.getRecord("p", "a")).isNull();
    }
  }

  private void putRecord(String value) throws WriteRefusedException {
    store.commitCall("put_records", "{`partition`:`p`,`records`:{`k`:" + value + "}}");
  }
}
