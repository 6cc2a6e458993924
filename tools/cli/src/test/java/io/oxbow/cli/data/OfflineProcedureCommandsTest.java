package io.oxbow.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cli.main.OxbowCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineProcedureCommandsTest {
  private static final Path EXAMPLES = Path.of("../../examples/procedures");

  @TempDir private Path directory;

  @Test
  void exampleChecksAndPasses() {
    assertThat(runCommand(0, "check", EXAMPLES.resolve("borrow_forklift.json")))
        .contains("1 passed, 0 failed");
    assertThat(runCommand(0, "test", EXAMPLES.resolve("borrow_forklift.test.json")))
        .contains("2 passed, 0 failed");
  }

  @Test
  void checkNamesThePathOfAMistake() throws IOException {
    assertThat(runCommand(1, "check", writeFile("{\"name\": \"p\", \"check\": \"missing > 1\"}")))
        .contains("definition.check", "missing");
  }

  @Test
  void testReportsEachWrongExpectationAndIsolatesTests() throws IOException {
    String suite =
        """
        {"freight": true, "tests": [
          {"name": "record", "records": {"p": {"stock/A": {"available": 1}}},
           "calls": [{"procedure": "receive_stock", "args": {"partition": "p", "sku": "A", "quantity": 2}}],
           "expected_records": {"p": {"stock/A": {"available": 4}}}},
          {"name": "outcome",
           "calls": [{"procedure": "reserve_stock",
                      "args": {"partition": "p", "sku": "A", "reservation_id": "r", "quantity": 1}}]}]}
        """;
    assertThat(runCommand(1, "test", writeFile(suite)))
        .contains("stock/A.available: expected 4, got 3")
        .contains("expect.status: expected \"committed\", got \"rejected\"", "insufficient_stock")
        .contains("0 passed, 2 failed");
  }

  @Test
  void testRefusesAMisspeltField() throws IOException {
    assertThat(
            runCommand(1, "test", writeFile("{\"tests\": [{\"name\": \"t\", \"expected\": {}}]}")))
        .contains("tests[0]", "expected");
  }

  @Test
  void testHasIndexesSitesAndRights() throws IOException {
    String suite =
        """
        {"setup": [
          {"procedure": "put_site", "args": {"site": "s", "subscriptions": ["p"], "writable_partitions": ["p"], "owned_partitions": ["p"]}},
          {"procedure": "register_procedure", "args": {"definition": {
            "name": "list_bin", "parameters": {"partition": "partition"},
            "update": [{"result": {"ids": "lookup(partition, 'by_bin', ['b1'], 9).map(row, row.id)"}}]}}}],
         "tests": [{"name": "lookup", "records": {"p": {"box/1": {"bin": "b1"}, "box/2": {"bin": "b2"}}}, "calls": [
          {"procedure": "register_index", "role": "admin", "args": {"name": "by_bin", "prefix": "box/", "fields": ["value.bin"]}},
          {"procedure": "list_bin", "site": "s", "args": {"partition": "p"}, "expect": {"result": {"ids": ["1"]}}},
          {"procedure": "list_bin", "site": "s", "args": {"partition": "q"}, "expect": {"code": "forbidden"}}]}]}
        """;
    assertThat(runCommand(0, "test", writeFile(suite))).contains("1 passed");
  }

  @Test
  void testOfACutSiteShowsACallThatSelectsAgain() throws IOException {
    String suite =
        """
        {"setup": [{"procedure": "register_procedure", "args": {"definition": {
            "name": "take", "reselect": %s, "let": {"jobs": "scan('p', 'job/', 1)"},
            "update": [{"delete": {"partition": "'p'", "key": "jobs[0].key"}}, {"result": "jobs[0].id"}]}}}],
         "tests": [{"name": "cut", "records": {"p": {"job/1": {}, "job/2": {}, "job/3": {}}}, "calls": [
          {"cut": "s"},
          {"procedure": "take", "site": "s", "expect": {"status": "tentative", "result": "1"},
           "expect_verdict": {"changed": true, "predicted": {"result": "1"}}},
          {"procedure": "take", "site": "s", "expect": {"result": "2"}},
          {"procedure": "take", "expect": {"result": "1"}},
          {"heal": "s"},
          {"procedure": "take", "site": "s", "expect": {"status": "committed", "result": "3"}}]}]}
        """;
    assertThat(runCommand(0, "test", writeFile(suite.formatted(false)))).contains("1 passed");
    assertThat(runCommand(1, "test", writeFile(suite.formatted(true))))
        .contains("calls[2].expect_verdict.changed: expected false, got true");
  }

  private Path writeFile(String json) throws IOException {
    return Files.writeString(directory.resolve("input.json"), json);
  }

  private static String runCommand(int expectedExitCode, String subcommand, Path file) {
    String[] arguments = {"procedure", subcommand, file.toString()};
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        OxbowCommand.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
