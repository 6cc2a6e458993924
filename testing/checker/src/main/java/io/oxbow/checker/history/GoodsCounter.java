package io.oxbow.checker.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the goods in a partition's records: available and reserved units under {@code stock/SKU},
 * and the titles of pallets, in transit too, under {@code pallet/ID}.
 */
public final class GoodsCounter {
  private final Map<String, Long> counts = new HashMap<>();

  public void addRecord(String key, Map<String, Object> value) {
    if (key.startsWith("pallet/")) {
      counts.merge(key, value.containsKey("provisional_receipt") ? 0L : 1L, Long::sum);
    } else if (key.startsWith("title/")) {
      counts.merge(key.split("/", 3)[2], 1L, Long::sum);
    } else if (key.startsWith("handover/")) {
      for (Object shipment : (List<?>) Objects.requireNonNull(value.get("shipments"))) {
        long titleCount = ((Map<?, ?>) shipment).get("pallet") == null ? 0 : 1;
        counts.merge(key.replaceFirst("handover", "pallet"), titleCount, Long::sum);
      }
    } else if (key.startsWith("stock/")) {
      addUnits(key, value, "available");
    } else if (key.startsWith("reservation/")) {
      for (Object element : (List<?>) value.getOrDefault("lines", List.of(value))) {
        Map<?, ?> line = (Map<?, ?>) element;
        addUnits("stock/" + line.get("sku"), line, "quantity");
      }
    }
  }

  /** Counts relative to {@code initial}, the goods that the store was loaded with. */
  public void subtractGoods(GoodsCounter initial) {
    initial.counts.forEach(
        (name, initialCount) ->
            counts.merge(
                name,
                -initialCount,
                (count, change) -> count + change == 0 ? null : count + change));
  }

  public HistoryEvent.FinalGoods createEvent(String partition) {
    return new HistoryEvent.FinalGoods(partition, new HashMap<>(counts));
  }

  private void addUnits(String stockKey, Map<?, ?> fields, String fieldName) {
    counts.merge(stockKey, (Long) Objects.requireNonNull(fields.get(fieldName)), Long::sum);
  }
}
