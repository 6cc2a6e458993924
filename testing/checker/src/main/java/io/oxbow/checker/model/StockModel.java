package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createRejection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The stock procedures. It assumes that no total exceeds 63 bits. */
final class StockModel {
  static final String STOCK_PREFIX = "stock/";

  private static final String ADDITION_COUNT_FIELD = "addition_count";

  private final ModelState state;
  private final HolderModel holders;

  StockModel(ModelState state, HolderModel holders) {
    this.state = state;
    this.holders = holders;
  }

  ModelResult receiveStock(Fields arguments) {
    long quantity = arguments.getInteger("quantity");
    if (quantity < 1) {
      return ModelResult.createRejection("invalid");
    }
    addStock(arguments.getText("partition"), arguments.getText("sku"), quantity);
    return ModelResult.createApplied(Map.of("quantity", quantity));
  }

  ModelResult reserveStock(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = getReservationKey(arguments);
    if (state.getValue(partition, key) != null) {
      return holders.rejectExisting(partition, key);
    }
    String sku = arguments.getText("sku");
    long requested = arguments.getInteger("quantity");
    long available = getAvailable(partition, sku);
    if (available < arguments.getInteger("min_quantity", requested)) {
      return rejectShortage(partition, sku, available, requested);
    }
    long granted = Math.min(requested, available);
    addStock(partition, sku, -granted);
    state.putValue(partition, key, Map.of("sku", sku, "quantity", granted));
    holders.addHolding(arguments, key);
    return ModelResult.createGranted(granted == requested, Map.of("quantity", granted));
  }

  ModelResult reserveOrder(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = getReservationKey(arguments);
    if (state.getValue(partition, key) != null) {
      return holders.rejectExisting(partition, key);
    }
    Map<List<String>, Long> takenByStock = new HashMap<>();
    List<Map<String, Object>> lines = new ArrayList<>();
    for (Fields line : arguments.getObjects("lines")) {
      String linePartition = line.getText("partition", partition);
      String sku = line.getText("sku");
      long quantity = line.getInteger("quantity");
      long taken = takenByStock.merge(List.of(linePartition, sku), quantity, Long::sum) - quantity;
      long available = getAvailable(linePartition, sku) - taken;
      if (available < quantity) {
        return rejectShortage(linePartition, sku, available, quantity);
      }
      lines.add(Map.of("partition", linePartition, "sku", sku, "quantity", quantity));
    }
    takenByStock.forEach((stock, taken) -> addStock(stock.get(0), stock.get(1), -taken));
    state.putValue(partition, key, Map.of("lines", lines));
    holders.addHolding(arguments, key);
    return ModelResult.createApplied(Map.of("lines", lines));
  }

  ModelResult closeReservation(Fields arguments, boolean isStockReturned) {
    String partition = arguments.getText("partition");
    String key = getReservationKey(arguments);
    Map<String, Object> value = state.getValue(partition, key);
    if (value == null) {
      return createRejection("unknown_reservation", partition, key);
    }
    ModelResult rejection = holders.findRejection(partition, key);
    if (rejection != null) {
      return rejection;
    }
    Fields reservation = new Fields(value);
    boolean isOrder = value.containsKey("lines");
    long requested = arguments.getInteger("quantity", 0);
    if (requested > 0) {
      if (isOrder) {
        return createRejection("partial_order_pick", partition, key);
      }
      long reserved = reservation.getInteger("quantity");
      if (requested > reserved) {
        return createRejection(
            "insufficient_reservation",
            partition,
            key,
            "reserved",
            reserved,
            "requested",
            requested);
      }
      if (requested < reserved) {
        state.putField(partition, key, "quantity", reserved - requested);
        return ModelResult.createApplied(Map.of("quantity", requested));
      }
    }
    state.putValue(partition, key, null);
    state.setHolderSite(partition, key, null);
    if (isStockReturned) {
      for (Fields line : isOrder ? reservation.getObjects("lines") : List.of(reservation)) {
        addStock(
            line.getText("partition", partition), line.getText("sku"), line.getInteger("quantity"));
      }
    }
    return ModelResult.createApplied(
        isOrder
            ? Map.of("lines", reservation.getList("lines"))
            : Map.of("quantity", reservation.getInteger("quantity")));
  }

  ModelResult countStock(Fields arguments) {
    String partition = arguments.getText("partition");
    String sku = arguments.getText("sku");
    for (String code : List.of("count_superseded", "count_unobserved")) {
      if (holders.isSiteRejection(code)) {
        return createRejection(code, partition, STOCK_PREFIX + sku);
      }
    }
    long counted = arguments.getInteger("counted");
    long available = getAvailable(partition, sku);
    long difference =
        Math.clamp(
            holders.getSiteVerdict().getInteger("difference", counted - available),
            -available,
            counted);
    Map<String, Object> stock = copyStock(partition, sku);
    stock.put("available", available + difference);
    stock.remove(ADDITION_COUNT_FIELD);
    state.putValue(partition, STOCK_PREFIX + sku, stock);
    return ModelResult.createApplied(Map.of("counted", counted, "difference", difference));
  }

  ModelResult transferStock(Fields arguments) {
    String partition = arguments.getText("partition");
    String sku = arguments.getText("sku");
    long quantity = arguments.getInteger("quantity");
    long available = getAvailable(partition, sku);
    if (available < quantity) {
      return rejectShortage(partition, sku, available, quantity);
    }
    addStock(partition, sku, -quantity);
    addStock(arguments.getText("to_partition"), sku, quantity);
    return ModelResult.createApplied(Map.of("quantity", quantity));
  }

  private long getAvailable(String partition, String sku) {
    Map<String, Object> value = state.getValue(partition, STOCK_PREFIX + sku);
    return value == null ? 0 : new Fields(value).getInteger("available");
  }

  private void addStock(String partition, String sku, long delta) {
    Map<String, Object> stock = copyStock(partition, sku);
    stock.put("available", Math.addExact(getAvailable(partition, sku), delta));
    if (delta > 0) {
      stock.put(ADDITION_COUNT_FIELD, new Fields(stock).getInteger(ADDITION_COUNT_FIELD, 0) + 1);
    }
    state.putValue(partition, STOCK_PREFIX + sku, stock);
  }

  private Map<String, Object> copyStock(String partition, String sku) {
    Map<String, Object> value = state.getValue(partition, STOCK_PREFIX + sku);
    return value == null ? new HashMap<>() : new HashMap<>(value);
  }

  static String getReservationKey(Fields arguments) {
    return "reservation/" + arguments.getText("reservation_id");
  }

  private static ModelResult rejectShortage(
      String partition, String sku, long available, long requested) {
    return createRejection(
        "insufficient_stock",
        partition,
        STOCK_PREFIX + sku,
        "sku",
        sku,
        "available",
        available,
        "requested",
        requested);
  }
}
