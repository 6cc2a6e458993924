package io.oxbow.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import org.junit.jupiter.api.Test;

final class RecordArgumentsTest {
  private static final String IMPORT_ARGS =
      """
      {"partition": "p", "records": {"a": {"n": 1.50}, "b": null},
       "expected_digests": {"a": "1", "b": "2"}, "keep_other_fields": true}
      """;

  private static final String SELECTED_IMPORT_ARGS =
      """
      {"partition": "p", "records": {"a": {"n": 1.50}},
       "expected_digests": {"a": "1"}, "keep_other_fields": true}
      """;

  @Test
  void importKeepsOneRecordAndItsOptions() {
    assertSelection("put_records", IMPORT_ARGS, SELECTED_IMPORT_ARGS);
  }

  @Test
  void importIntoAnotherPartitionKeepsNoRecord() {
    assertSelection(
        "put_records",
        "{\"partition\": \"q\", \"records\": {\"a\": {}}}",
        "{\"partition\": \"q\", \"records\": {}}");
  }

  @Test
  void overrideReducesItsNestedCall() {
    String template = "{\"procedure\": \"put_records\", \"args\": %s}";
    assertSelection(
        "override_owner",
        template.formatted(IMPORT_ARGS),
        template.formatted(SELECTED_IMPORT_ARGS));
  }

  @Test
  void revertKeepsTheChangeOfOneRecord() {
    assertSelection(
        "_revert",
        """
        {"csn": 7, "marks": [{"partition": "q", "key": "a"}],
         "changes": [{"partition": "p", "key": "a"}, {"partition": "p", "key": "b"}]}
        """,
        "{\"csn\": 7, \"marks\": [], \"changes\": [{\"partition\": \"p\", \"key\": \"a\"}]}");
  }

  @Test
  void storedProcedureKeepsAllArguments() {
    assertSelection("load", IMPORT_ARGS, IMPORT_ARGS);
  }

  private static void assertSelection(String procedure, String args, String expectedArgs) {
    byte[] selected =
        RecordArguments.selectArgs(procedure, Values.fromJson(args), RecordKey.of("p", "a"));
    assertThat(Values.toJson(selected)).isEqualTo(Values.toJson(Values.fromJson(expectedArgs)));
  }
}
