package io.oxbow.cli.bulk;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How rows become records.
 *
 * @param key null for the layout that {@code export} writes, with {@code key} and {@code value}
 * @param types the declared types of CSV columns
 */
record ImportLayout(
    KeyTemplate partition,
    @Nullable KeyTemplate key,
    Map<String, ColumnType> types,
    Charset encoding) {
  static final KeyTemplate EXPORTED_KEY = new KeyTemplate("{key}");
  static final String EXPORTED_VALUE = "value";

  KeyTemplate getKeyTemplate() {
    return key == null ? EXPORTED_KEY : key;
  }

  /** Returns the fields that make up the partition and the key. */
  List<String> listAddressFields() {
    List<String> fields = new ArrayList<>(partition.getFieldNames());
    fields.addAll(getKeyTemplate().getFieldNames());
    return fields;
  }

  /** The decoder writes U+FFFD for each byte that is not valid in the encoding. */
  void checkDecoded(long lineNumber, String text) {
    if (text.indexOf('\uFFFD') >= 0 || text.indexOf(0) >= 0) {
      throw new InputException(
          lineNumber,
          "the text is not valid %s; save the file as UTF-8, or pass an encoding such as --encoding windows-1252"
              .formatted(encoding));
    }
  }
}
