package io.oxbow.cli.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How rows become records or calls.
 *
 * @param key null for the layout that {@code export} writes, with {@code key} and {@code value}
 * @param types the declared types of CSV columns
 * @param optionalColumns the keys of {@code types} that a file may lack
 * @param isLegacy whether to read the file as release 0.2.0 did, for {@link EarlierImports}
 */
record ImportLayout(
    KeyTemplate partition,
    @Nullable KeyTemplate key,
    Map<String, ColumnType> types,
    Set<String> optionalColumns,
    boolean isLegacy) {
  static final KeyTemplate EXPORTED_KEY = new KeyTemplate("{key}");
  static final List<String> EXPORTED_ADDRESS = List.of("partition", "key");
  static final String EXPORTED_VALUE = "value";

  ImportLayout(
      KeyTemplate partition,
      @Nullable KeyTemplate key,
      Map<String, ColumnType> types,
      Set<String> optionalColumns) {
    this(partition, key, types, optionalColumns, /* isLegacy= */ false);
  }

  ImportLayout toLegacy() {
    return new ImportLayout(partition, key, types, optionalColumns, /* isLegacy= */ true);
  }

  /** Returns whether the rows that {@code export} wrote are read exactly. */
  boolean readsExports() {
    return !hasCalls() && !isLegacy;
  }

  /** Returns whether rows become calls, which have no key. */
  boolean hasCalls() {
    return getKeyTemplate().getFieldNames().isEmpty();
  }

  KeyTemplate getKeyTemplate() {
    return key == null ? EXPORTED_KEY : key;
  }

  /** Returns the fields that make up the partition and the key. */
  List<String> listAddressFields() {
    List<String> fields = new ArrayList<>(partition.getFieldNames());
    fields.addAll(getKeyTemplate().getFieldNames());
    return fields;
  }
}
