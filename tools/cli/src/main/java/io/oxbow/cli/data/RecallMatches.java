package io.oxbow.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.FleetRecord;
import io.oxbow.cli.TextTable;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.transaction.IndexFields;
import io.oxbow.engine.transaction.RestrictionMatcher;
import io.oxbow.engine.value.Values;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the pallets that a recall by value selects, and names those that it may have missed. The
 * index has neither pallets in transit nor every value, so this evaluates its fields on each
 * record.
 */
final class RecallMatches {
  /** The keys of the records that can hold a pallet's fields. */
  static final List<String> KEY_PREFIXES = List.of("pallet/", "handover/", "title/");

  private static final int MAX_NAMED_COUNT = 100;
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?(e[+-]?\\d{1,4})?");
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{N}]");

  private static final class PalletList {
    final List<String> names = new ArrayList<>();
    long count;

    void addPallet(String name) {
      if (count++ < MAX_NAMED_COUNT) {
        names.add(TextTable.escapeControls(name));
      }
    }

    String formatWarning(String description) {
      return count == 0
          ? ""
          : "\nWarning: %,d pallets %s, and are not recalled: %s%s"
              .formatted(
                  count,
                  description,
                  String.join(", ", names),
                  count > names.size() ? ", ..." : "");
    }
  }

  private final IndexFields fields;
  private final List<?> values;
  private final List<String> selectionIds;
  private final Set<String> partitions = new HashSet<>();
  private final PalletList similarPallets = new PalletList();
  private final PalletList unindexedPallets = new PalletList();
  private long storedCount;
  private long transitCount;

  /** A pallet that retains one of {@code selectionIds} is recalled, whatever its values are. */
  RecallMatches(IndexRecord index, List<?> values, List<String> selectionIds) {
    this.selectionIds = selectionIds;
    fields = new IndexFields(index);
    this.values = values;
  }

  /** Adds a record under one of {@link #KEY_PREFIXES}. */
  void addRecord(FleetRecord record) {
    JsonNode value = record.value();
    String id = record.key().substring(record.key().indexOf('/') + 1);
    if (record.key().startsWith("handover/")) {
      for (JsonNode shipment : value.path("shipments")) {
        transitCount += matchPallet(id + " in transit", shipment.path("pallet")) ? 1 : 0;
      }
    } else if (record.key().startsWith("title/")) {
      addStoredPallet(
          value.path("partition").asText(), value.path("pallet_id").asText(), value.path("pallet"));
    } else if (!value.has("provisional_receipt")) {
      addStoredPallet(record.partition(), id, value);
    }
  }

  String formatText() {
    String count =
        storedCount + transitCount == 0
            ? "Warning: no partition has such a pallet now, and none is on its way. Check --equals."
            : "It selects %,d pallets in %d partitions and %,d in transit now, and any that arrive later."
                .formatted(storedCount, partitions.size(), transitCount);
    return count
        + similarPallets.formatWarning("have the value in another spelling or type")
        + unindexedPallets.formatWarning("have no value that the index can hold");
  }

  private void addStoredPallet(String partition, String id, JsonNode pallet) {
    if (matchPallet(id + " in " + partition, pallet)) {
      storedCount++;
      partitions.add(partition);
    }
  }

  /** Returns whether the recall selects {@code pallet}, and notes it if it may have been meant. */
  private boolean matchPallet(String name, JsonNode pallet) {
    if (!pallet.isObject()) {
      return false;
    }
    if (pallet
        .path(RestrictionMatcher.RETAINED_FIELD)
        .valueStream()
        .anyMatch(id -> selectionIds.contains(id.asText()))) {
      return true;
    }
    byte[] record = Values.fromJson(pallet.toString());
    List<?> actual = fields.evaluateValues(record);
    boolean isIndexed = actual != null && fields.hasEntry(record);
    if (actual != null && isIndexed && actual.subList(0, values.size()).equals(values)) {
      return true;
    }
    if (actual != null
        && IntStream.range(0, values.size())
            .allMatch(index -> isSimilar(actual.get(index), values.get(index)))) {
      similarPallets.addPallet(name);
    } else if (!isIndexed) {
      unindexedPallets.addPallet(name);
    }
    return false;
  }

  private static boolean isSimilar(@Nullable Object actual, @Nullable Object expected) {
    return actual instanceof List<?> elements
        ? elements.stream().anyMatch(element -> isSimilar(element, expected))
        : normalizeValue(actual).equals(normalizeValue(expected));
  }

  /** Ignores the type, the case, separators, and the format of a number. */
  private static String normalizeValue(@Nullable Object value) {
    String text =
        Normalizer.normalize(Objects.toString(value), Normalizer.Form.NFKC)
            .strip()
            .toLowerCase(Locale.ROOT);
    return SEPARATORS
        .matcher(
            NUMBER.matcher(text).matches()
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text)
        .replaceAll("");
  }
}
