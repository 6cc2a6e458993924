package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvSourceTest {
  private static final ImportLayout STOCK =
      new ImportLayout(
          new KeyTemplate("p"),
          new KeyTemplate("stock/{sku}"),
          Map.of("available", ColumnType.INTEGER, "price", ColumnType.DECIMAL),
          Set.of("price"));
  private static final List<String> EXPECTED =
      List.of(
          "p stock/007 {\"available\":5,\"item_name\":\"Café, large\"}",
          "p stock/B2 {\"available\":0,\"item_name\":null}");

  @TempDir private Path directory;
  private Locale locale;

  @ParameterizedTest
  @org.junit.jupiter.params.provider.CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ; |       | 1,234,567  | 12,5      | 1234567 | 12.5
          ; |       | 1.234.567  | 1.234,50  | 1234567 | 1234.50
          ; |       | -1 234 567 | 0,125     | -1234567 | 0.125
          ; |       | 1'234      | 0.125     | 1234    | 0.125
          ; |       | 1,20E+02   | 1,5E-01   | 120     | 0.15
          ; | de-DE | 1.200      | 1,200     | 1200    | 1.200
          ; | en-US | 1,200      | 1,200     | 1200    | 1200
          ; |       | -1234      | 1234,75   | -1234   | 1234.75
          ; |       | 1234.0     | 1234      | 1234    | 1234
          ; | de-DE | 1234,00    | -1234,75  | 1234    | -1234.75
          , | en-US | -12345     | 1234.75   | -12345  | 1234.75
          , |       | +5         | 1.200     | 5       | 1.200
          , |       | 9,007,199,254,740,993 | 12,345,678,901,234,567.89 | 9007199254740993 | 12345678901234567.89
          """)
  void readsLocalizedNumbers(
      String delimiter,
      String localeTag,
      String available,
      String price,
      String expectedAvailable,
      String expectedPrice)
      throws IOException {
    locale = localeTag == null ? null : Locale.forLanguageTag(localeTag);
    String content =
        "sku#available#price\nA#\"%s\"#\"%s\"".formatted(available, price).replace("#", delimiter);
    assertThat(readRecords(content, UTF_8, STOCK))
        .containsExactly(
            "p stock/A {\"available\":%s,\"price\":%s}"
                .formatted(expectedAvailable, expectedPrice));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1234567890123456789012",
        "\"\\ud800\"",
        "[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[[1]]]]]]]]]]]]]]]]]]]]]]]]]]]]]]]]]"
      })
  void refusesJsonLineThatTheServerWouldRefuse(String value) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.jsonl"),
            "{\"sku\":\"A\"}\n{\"sku\":\"B\",\"code\":" + value + "}");
    JsonLinesSource source = new JsonLinesSource(new TextFile(file, UTF_8), STOCK);
    assertThatThrownBy(() -> InputCheck.checkRecords(source, (_, _) -> {}))
        .isInstanceOf(InputException.class)
        .hasMessageStartingWith("line 2: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sku,available,item_name\n007,5,\"Café, large\"\nB2,0,\n",
        "sku,available,item_name\n=\"007\",5,\"Café, large\"\n\"=\"\"B2\"\"\",0,\n",
        "\uFEFFsku,available,item_name\r\n007,5,\"Café, large\"\r\nB2,0,",
        "sku,available,item_name\n007,5,\"Café, large\"\n\uFEFFSKU,Available,Item Name\nB2,0,",
        "sep=;\nSKU;Available; Item Name\n007; 5,00 ;Café, large\n;;\n\nB2\u00A0;0;\n",
        "Stock, March\t\t\t\n\nsku\tavailable\titem_name\t\n'007\t5\tCafé, large\t\nB2\t0\t\t\n"
      })
  void readsSpreadsheetVariantsAlike(String content) throws IOException {
    assertThat(readRecords(content, UTF_8, STOCK)).isEqualTo(EXPECTED);
  }

  @Test
  void readsUnicodeTextWithByteOrderMark() throws IOException {
    String content = "\uFEFFsku\tavailable\titem_name\r\n007\t5\tCafé, large\r\nB2\t0\t\r\n";
    assertThat(readRecords(content, UTF_16LE, STOCK)).isEqualTo(EXPECTED);
  }

  static List<Arguments> listRefusals() {
    return List.of(
        arguments("sku,available\nA,1\nB,\"1,200\"", "line 3: available is \"1,200\""),
        arguments("sku,available\nA,1.200", "line 2: available is \"1.200\""),
        arguments("sku,available\nA,1\nTotal,1", "line 3: sku is Total"),
        arguments("sku,available\nA,1\nTotal:,1", "line 3: sku is Total:"),
        arguments("sku,available\nTOTAL-5W30,1\nGrand total (1 item),1", "line 3: sku is Grand"),
        arguments("sku,available,count\nA,1,n/a\nB,1,7", "line 3: column count holds numbers"),
        arguments("sku,available,barcode\nA,1,3.76104E+17", "line 2: barcode is 3.76104E+17"),
        arguments("sku,available,price\nA,1,3.76104E+17", "line 2: price is 3.76104E+17"),
        arguments(
            "sku;available;price\nA;1;1.200",
            "line 2: price is \"1.200\", which may mean 1.200 or 1200; pass"),
        arguments("sku;available\nA;1,23,4", "line 2: available is \"1,23,4\", expected"),
        arguments("sku;available\nA;12,5", "line 2: available is \"12,5\", expected an integer"),
        arguments("sku,available\nA,5.000", "line 2: available is"),
        arguments("sku,available\nA,", "line 2: available is \"\""),
        arguments("sku,available\nA,9223372036854775808", "line 2: available is"),
        arguments("sku,available\nA,1,200", "line 2: field 3 has no column"),
        arguments("sku,available\nA", "line 2: the row has 1 fields"),
        arguments("sku,available\n,1", "line 2: sku is empty"),
        arguments("sku,available\nA,1\nB,2\nA,3", "line 4: key p/stock/A is also on line 2"),
        arguments("sku,available\n4.00638E+12,1", "line 2: sku is 4.00638E+12"),
        arguments("sku,available\n4.00638E+012,1", "line 2: sku is 4.00638E+012"),
        arguments("sku,available\n3.7610425002123456e+17,1", "line 2: sku is 3.76"),
        arguments(
            "Sorted by,SKU,Available\n\nsku,available,name\nA,1,x", "line 3: this row and line 1"),
        arguments("sku,available\nCafé,1", "line 2: the text is not valid UTF-8"),
        arguments("sku,available,weight\nA,1,20", "line 2: column weight holds numbers"),
        arguments("sku,available,SKU\nA,1,B", "line 1: column sku appears twice"),
        arguments("sku,available,name\nA,1,\"open\nB,2,x\n", "line 2: "),
        arguments("item,available\nA,1", "line 1: no header row has the columns sku, available"),
        arguments("", "line 1: no header row"));
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void refusesWithLineAndCause(String content, String expectedMessage) {
    assertThatThrownBy(() -> readRecords(content, ISO_8859_1, STOCK))
        .isInstanceOf(InputException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+1",
        "+1",
        "-1",
        "@SUM(A1)",
        " =1",
        "007",
        "1e5",
        "3/4",
        "'x",
        "TRUE",
        "=\uFFFD"
      })
  void exportProtectsTextAndImportRestoresIt(String key) throws IOException {
    Path file = directory.resolve("export.csv");
    try (Writer writer = Files.newBufferedWriter(file)) {
      new RecordWriter(writer, FileFormat.CSV, "cluster", "p", List.of())
          .accept(
              new PartitionSnapshot.Entry(
                  key, JsonNodeFactory.instance.objectNode().put("a", key)));
    }
    String content = Files.readString(file);
    assertThat(content).contains("\r\np,'" + key + ",");
    ImportLayout exported =
        new ImportLayout(new KeyTemplate("{partition}"), null, Map.of(), Set.of());
    assertThat(readRecords(content, UTF_8, exported))
        .containsExactly("p " + key + " {\"a\":\"" + key + "\"}");
  }

  private List<String> readRecords(String content, Charset encoding, ImportLayout layout)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), content, encoding);
    CsvSource source = new CsvSource(new TextFile(file, UTF_8), layout, locale);

    List<String> records = new ArrayList<>();
    InputCheck.checkRecords(
        source,
        (record, _) ->
            records.add(
                record.partition() + " " + record.key() + " " + new String(record.value(), UTF_8)));
    return records;
  }
}
