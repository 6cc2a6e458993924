package io.oxbow.cli.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How rows become records or calls.
 *
 * @param key null for the layout that {@code export} writes, with {@code key} and {@code value}
 * @param types the declared types of CSV columns
 * @param optionalColumns the keys of {@code types} that a file may lack
 * @param checksPartition whether {@code partition} is the name of the file. A row's field {@code
 *     partition} then is part of its address, and must have that name
 * @param isLegacy whether to read the file as release 0.2.0 did, for {@link EarlierImports}
 */
record ImportLayout(
    KeyTemplate partition,
    @Nullable KeyTemplate key,
    Map<String, ColumnType> types,
    Set<String> optionalColumns,
    boolean checksPartition,
    boolean isLegacy) {
  static final String PARTITION_FIELD = "partition";
  static final KeyTemplate EXPORTED_KEY = new KeyTemplate("{key}");
  static final List<String> EXPORTED_ADDRESS = List.of(PARTITION_FIELD, "key");
  static final String EXPORTED_VALUE = "value";

  ImportLayout(
      KeyTemplate partition,
      @Nullable KeyTemplate key,
      Map<String, ColumnType> types,
      Set<String> optionalColumns) {
    this(
        partition,
        key,
        types,
        optionalColumns,
        /* checksPartition= */ false,
        /* isLegacy= */ false);
  }

  /** Returns the layout for one of a bulk load's files, which share the {@code types}. */
  ImportLayout toBulk() {
    return new ImportLayout(
        partition, key, types, types.keySet(), /* checksPartition= */ true, isLegacy);
  }

  ImportLayout toLegacy() {
    return new ImportLayout(
        partition, key, types, optionalColumns, checksPartition, /* isLegacy= */ true);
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

  /** {@code fieldValues} returns the text of a field, or an empty string if the row has none. */
  String expandPartition(long lineNumber, UnaryOperator<String> fieldValues) {
    String name = partition.expandFields(lineNumber, fieldValues);
    String rowName = checksPartition ? fieldValues.apply(PARTITION_FIELD) : "";
    if (!rowName.isEmpty() && !rowName.equals(name)) {
      throw new InputException(
          lineNumber,
          "partition is \"%.200s\", but this file loads %s; move the row to the file of its partition, or remove that field"
              .formatted(rowName, name));
    }
    return name;
  }

  /** Returns the fields that make up the partition and the key. */
  List<String> listAddressFields() {
    List<String> fields = new ArrayList<>(partition.getFieldNames());
    fields.addAll(getKeyTemplate().getFieldNames());
    return fields;
  }
}
