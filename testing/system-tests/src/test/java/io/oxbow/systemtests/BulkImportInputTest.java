package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code import --bulk} accepts and refuses the files that an ordinary import does. */
class BulkImportInputTest {
  private static final String LOAD = "import --bulk %s --allow-unknown-partition";
  private static final String DRY_RUN = "import %s --partition global --dry-run";

  @TempDir private Path directory;

  @Test
  void rowOfAnotherPartitionIsRefused() throws IOException {
    String row = "{\"partition\":\"%s\",\"key\":\"%s\",\"value\":{}}\n";
    Path input =
        writeFile("global.jsonl", row.formatted("global", "a") + row.formatted("leeds", "b"));
    assertThat(runForError(LOAD, input)).contains("global.jsonl line 2: partition is \"leeds\"");
    Files.delete(input.resolve("global.jsonl"));

    writeFile("global.csv", "Partition,id\nglobal,a\n,b\nleeds,c\n");

    assertThat(runForError(LOAD + " --key item/{id}", input))
        .contains("global.csv line 4: partition is \"leeds\"");
  }

  @Test
  void optionThatMatchesNothingIsRefused() throws IOException {
    Path input = writeFile("global.csv", "id,buyer_email\na,buyer@example.com\n");

    assertThat(runForError(LOAD + " --key item/{id} --type buyer_mail=skip", input))
        .contains("--type names the columns buyer_mail");
    assertThat(runForError(LOAD + " --key item/{id} --file-key globl.csv=buyer/{id}", input))
        .contains("--file-key names globl.csv");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,owner,Cases\nBOLT,AB,40\nNUT,ID,36\n",
        "Sorted by,ID\n\nid;owner;cases\n501;AB;40\n502;CD;36\n"
      })
  void bothImportersFindTheSameRows(String content) throws IOException {
    String options = " --key item/{id} --type Cases=integer";
    writeFile("leeds.csv", "id,owner\n" + "\n".repeat(49) + "503,ID\n");
    Path input = writeFile("global.csv", content);

    assertThat(
            runForJson(DRY_RUN + options, input.resolve("global.csv")).path("record_count").asInt())
        .isEqualTo(2);
    assertThat(runForJson(LOAD + options, input).path("record_count").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"address", "address1", "2027"})
  void headerBelowATitleIsNeverImportedAsData(String columnName) throws IOException {
    Path input = writeFile("global.csv", "Sorted by,SKU\nsku," + columnName + "\nBOLT,A-01\n");
    String expectedMessage = "line 2: this row and line 1 both have the column names sku";

    assertThat(runForError(LOAD + " --key item/{sku}", input)).contains(expectedMessage);
    assertThat(runForError(DRY_RUN + " --key item/{sku}", input.resolve("global.csv")))
        .contains(expectedMessage);
  }

  @Test
  void cellThatEqualsTheKeyColumnNameIsData() throws IOException {
    Path file = writeFile("global.csv", "id,owner\nBOLT,AB\nNUT,ID\n").resolve("global.csv");
    String command = DRY_RUN + " --key item/{id}";
    assertThat(runForJson(command + " --type owner=text", file).path("record_count").asInt())
        .isEqualTo(2);

    assertThat(runForJson(command, file).path("record_count").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void rowWithTheKeyColumnNameBelowATableIsData(int rowCount) throws IOException {
    Path input = writeFile("global.csv", "id,owner\n" + formatRows(rowCount) + "NUT,ID\nPIN,AB\n");
    String options = " --key item/{id}";

    assertThat(
            runForJson(DRY_RUN + options, input.resolve("global.csv")).path("record_count").asInt())
        .isEqualTo(rowCount + 2);
    assertThat(runForJson(LOAD + options, input).path("record_count").asInt())
        .isEqualTo(rowCount + 2);
  }

  /**
   * {@code ROWS} stands for as many lines as a table has. Each title also runs in normalized form.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sorted by,SKU\nsku,name\n",
        "Sorted by,SKU\nSite,Leeds\nsku,name\nBOLT,Bolt\n",
        "Sorted by,SKU\nSite,Leeds\n\nsku,name\n",
        "Sorted by,SKU\nROWS\nsku,name\nBOLT,Bolt\n",
        "Sorted by,SKU\nROWS,\nsku,name\nBOLT,Bolt\n",
        "Sorted by,SKU\nROWSsku,name,bay\nBOLT,Bolt,1\n",
        "Sorted by,SKU,\nROWSsku,name,bay\nBOLT,Bolt,1\n"
      })
  void headerBelowALongTitleIsNeverImportedAsData(String content) throws IOException {
    assertSecondHeaderIsRefused(content);
    assertSecondHeaderIsRefused(content.replace("Sorted by,SKU", "sorted_by,sku"));
  }

  /** Only the spelling of the first line shows that it may be a title. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sorted by,SKU\nSite,Leeds\nsku,name\n",
        "Sorted by,SKU\nROWSsku,name\nBOLT,Bolt\n"
      })
  void titleWithTheFormOfATableIsNotImported(String content) throws IOException {
    assertSecondHeaderIsRefused(content);
  }

  private void assertSecondHeaderIsRefused(String content) throws IOException {
    Path input = writeFile("global.csv", content.replace("ROWS", formatRows(12)));
    String expectedMessage = "this row and line 1 both have the column names sku";

    assertThat(runForError(LOAD + " --key item/{sku}", input)).contains(expectedMessage);
    assertThat(runForError(DRY_RUN + " --key item/{sku}", input.resolve("global.csv")))
        .contains(expectedMessage);
  }

  @Test
  void ambiguousHeaderIsRefusedUntilASecondColumnIsNamed() throws IOException {
    Path file = writeFile("global.csv", "id,owner\nNUT,ID\nBOLT,AB\n").resolve("global.csv");
    String command = DRY_RUN + " --key item/{id}";
    assertThat(runForJson(command + " --type owner=text", file).path("record_count").asInt())
        .isEqualTo(2);

    assertThat(runForError(command, file)).contains("both have the column names id", "--type");
  }

  private static String formatRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> "A%d,B%d\n".formatted(index, index))
        .collect(Collectors.joining());
  }

  /** Returns the input directory. */
  private Path writeFile(String name, String content) throws IOException {
    Path input = Files.createDirectories(directory.resolve("input"));
    Files.writeString(input.resolve(name), content);
    return input;
  }
}
