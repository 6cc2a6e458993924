package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierImportsTest implements ImportPlan {
  /** The expected ids are those of the sessions that each release's command opened. */
  @Test
  void idsAreThoseOfTheEarlierReleases(@TempDir Path directory) throws Exception {
    StringBuilder rows = new StringBuilder("site,sku,available,note\n");
    for (int index = 0; index < 3300; index++) {
      rows.append(
          index % 3 == 0
              ? "global,S%1$d,%1$d,=\"7\"\n".formatted(index)
              : "site-001,S%1$d,%1$d,%2$s\n".formatted(index, "x".repeat(index % 300)));
    }
    TextFile file = new TextFile(Files.writeString(directory.resolve("stock.csv"), rows), UTF_8);
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate("{site}"),
            new KeyTemplate("stock/{sku}"),
            Map.of("available", ColumnType.INTEGER),
            Set.of());

    assertThat(
            EarlierImports.computeIdsByRelease(
                new CsvSource(file, layout.toLegacy(), null), /* hasJsonInput= */ false, this, ""))
        .isEqualTo(
            Map.of("0.1.0", "2794e0c4685b1e3e9cc515d9", "0.2.0", "354c7651a392073ca91bb8a9"));
  }

  @Test
  void firstReleaseReformattedJsonCells(@TempDir Path directory) throws Exception {
    String rows = "sku,extra\nA,\"[1.50,1e3]\"\nB,\"{\"\"a\"\": 1}\"\n";
    TextFile file = new TextFile(Files.writeString(directory.resolve("json.csv"), rows), UTF_8);
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate("global"),
            new KeyTemplate("stock/{sku}"),
            Map.of("extra", ColumnType.JSON),
            Set.of());

    assertThat(
            EarlierImports.computeIdsByRelease(
                new CsvSource(file, layout.toLegacy(), null), /* hasJsonInput= */ true, this, ""))
        .containsEntry("0.1.0", "001613496624b50bae0786ab");
  }

  @Override
  public String getProcedure() {
    return Chunker.PROCEDURE;
  }

  @Override
  public boolean isCallPerRow() {
    return false;
  }

  @Override
  public long createChunks(RecordSource source, Consumer<Chunk> sink) throws IOException {
    Chunker chunker = new Chunker(sink, /* allowsUnknownPartition= */ false);
    long rowCount = InputCheck.checkRecords(source, (record, _) -> chunker.addRecord(record, null));
    chunker.flushChunks();
    return rowCount;
  }
}
