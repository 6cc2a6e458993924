package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createMap;
import static io.oxbow.checker.model.Fields.createRejection;
import static io.oxbow.checker.model.PalletModel.MARKER_PREFIX;
import static io.oxbow.checker.model.PalletModel.PALLET_PREFIX;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Shipments, receipts and the titles of provisional pallets. */
final class HandoverModel {
  private static final String PENDING_PREFIX = "pending_receipt/";
  private static final String RECEIVED_PREFIX = "received_pallet/";
  private static final int MAX_RECEIVED_ID_COUNT = 16;
  private static final String RECEIPT_FIELD = "provisional_receipt";
  private static final String REPLACED_FIELD = "replaced_ids";
  private static final String TRANSIT_KEY = "config/transit_partitions";
  private static final int MAX_UNMATCHED_COUNT = 16;

  private final ModelState state;
  private final QuarantineModel quarantines;

  HandoverModel(ModelState state, QuarantineModel quarantines) {
    this.quarantines = quarantines;
    this.state = state;
  }

  /** Ships a pallet that exists and is free. */
  ModelResult shipPallet(Fields arguments, Fields pallet) {
    String partition = arguments.getText("partition");
    String palletId = arguments.getText("pallet_id");
    String key = PALLET_PREFIX + palletId;
    Handover handover = new Handover(arguments.getText("transit_partition"), palletId);
    Fields receipt = findReceipt(pallet);
    Fields titled = findTitledPallet(partition, key, pallet);
    if (titled == null && !handover.holdsReceipt(receipt)) {
      return rejectProvisional(partition, key, pallet);
    }
    if (!handover.listShipments(arguments.getText("shipment_id"), partition).isEmpty()) {
      return handover.reject("already_exists");
    }
    Map<String, Object> pending = state.getValue(partition, PENDING_PREFIX + palletId);
    if (pending != null
        && titled != null
        && partition.equals(arguments.getText("to_partition"))
        && pending.equals(createPendingReceipt(arguments, pending.get("location")))) {
      deleteTitle(partition, key, pallet);
      Map<String, Object> moved = titled.copyMap();
      moved.put("location", pending.get("location"));
      state.putValue(partition, key, moved);
      state.putValue(partition, PENDING_PREFIX + palletId, null);
      storeReceivedId(arguments, listReceivedIds(arguments));
      return ModelResult.createApplied(Map.of("pallet_id", palletId));
    }
    Map<String, Object> shipment = createEntry(arguments);
    shipment.put("to_partition", arguments.getText("to_partition"));
    shipment.put(
        "parent_id",
        titled == null ? Objects.requireNonNull(receipt).getText("shipment_id") : null);
    shipment.put("pallet", titled == null ? null : titled.map());
    List<Fields> otherTitles = titled == null ? handover.listTitles() : List.of();
    handover.shipments.add(shipment);
    ModelResult rejection = handover.settle();
    if (rejection == null) {
      rejection = quarantines.findRejection(partition, key, titled == null ? pallet : titled);
    }
    if (rejection == null && titled == null) {
      rejection =
          quarantines.findTitleRejection(
              partition, key, otherTitles, listTitles(palletId).values());
    }
    if (rejection != null) {
      return rejection;
    }
    if (titled != null) {
      deleteTitle(partition, key, pallet);
    }
    handover.store();
    state.putValue(partition, key, null);
    state.putValue(partition, PENDING_PREFIX + palletId, null);
    state.putValue(
        partition,
        MARKER_PREFIX + palletId,
        Map.of("to_partition", arguments.getText("to_partition")));
    return ModelResult.createApplied(Map.of("pallet_id", palletId));
  }

  ModelResult receivePallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String palletId = arguments.getText("pallet_id");
    String shipmentId = arguments.getText("shipment_id");
    String key = PALLET_PREFIX + palletId;
    Handover handover = new Handover(arguments.getText("transit_partition"), palletId);
    Map<String, Object> previous = state.getValue(partition, key);
    boolean hasTitle = false;
    boolean keepsReceipt = false;
    Handover previousHandover = null;
    if (previous != null) {
      Fields receipt = findReceipt(new Fields(previous));
      hasTitle = findTitledPallet(partition, key, new Fields(previous)) != null;
      if (receipt == null
          || (hasTitle
              && !(handover.holdsReceipt(receipt)
                  && receipt.getText("shipment_id").equals(shipmentId)))) {
        if ((arguments.getText("location").equals(previous.get("location"))
                && listReceivedIds(arguments).contains(shipmentId))
            || !handover.listShipments(shipmentId, null).isEmpty()) {
          return createRejection("already_exists", partition, key);
        }
        state.putValue(
            partition,
            PENDING_PREFIX + palletId,
            createPendingReceipt(arguments, arguments.getText("location")));
        return ModelResult.createGranted(/* isAsRequested= */ false, Map.of("pallet_id", palletId));
      }
      boolean isSameReceipt =
          handover.holdsReceipt(receipt) && receipt.getText("shipment_id").equals(shipmentId);
      keepsReceipt = !isSameReceipt && handover.isCorrection(partition, shipmentId);
      if (!keepsReceipt) {
        previousHandover =
            handover.holdsReceipt(receipt)
                ? handover
                : new Handover(receipt.getText("transit_partition"), palletId);
        previousHandover.receipts.remove(createEntry(partition, receipt.getText("shipment_id")));
        if (!isSameReceipt) {
          previousHandover.addReplacedId(partition, receipt.getText("shipment_id"));
        }
      }
    }
    List<Object> receivedIds = listReceivedIds(arguments);
    boolean isRepeated =
        receivedIds.contains(shipmentId)
            && (previous == null
                ? getFields(partition, MARKER_PREFIX + palletId).findText("to_partition") != null
                : !shipmentId.equals(
                    new Fields(previous).getObject(RECEIPT_FIELD).getText("shipment_id")))
            && handover.listShipments(shipmentId, null).stream()
                .noneMatch(each -> partition.equals(each.get("to_partition")));
    if (isRepeated || handover.receipts.contains(createEntry(arguments))) {
      return handover.reject("already_received");
    }
    if (!hasTitle) {
      handover.receipts.add(createEntry(arguments));
      ModelResult rejection = handover.settle();
      if (rejection != null) {
        return rejection;
      }
      handover.store();
      if (previousHandover != null && !previousHandover.partition.equals(handover.partition)) {
        previousHandover.store();
      }
    }
    if (previous != null && !hasTitle && !keepsReceipt) {
      receivedIds.remove(new Fields(previous).getObject(RECEIPT_FIELD).getText("shipment_id"));
    }
    storeReceivedId(arguments, receivedIds);
    if (keepsReceipt) {
      return ModelResult.createApplied(Map.of("pallet_id", palletId));
    }
    Fields pallet =
        new Fields(
            createMap(
                "location",
                arguments.getText("location"),
                "holder",
                null,
                RECEIPT_FIELD,
                Map.of("shipment_id", shipmentId, "transit_partition", handover.partition)));
    Fields titled = findTitledPallet(partition, key, pallet);
    if (titled != null) {
      deleteTitle(partition, key, pallet);
    } else if (previous == null && !handover.receipts.contains(createEntry(arguments))) {
      // The receipt has corrected one whose pallet was shipped onward.
      return ModelResult.createApplied(Map.of("pallet_id", palletId));
    } else {
      addTransitPartition(partition, handover.partition);
    }
    state.putValue(partition, key, (titled == null ? pallet : titled).copyMap());
    state.putValue(partition, MARKER_PREFIX + palletId, null);
    return ModelResult.createApplied(Map.of("pallet_id", palletId));
  }

  /** Returns the pallet of each title of {@code palletId}, by the partition that has the title. */
  Map<String, Fields> listTitles(String palletId) {
    Map<String, Fields> titles = new TreeMap<>();
    String key = PALLET_PREFIX + palletId;
    for (String partition : state.listPartitions()) {
      Map<String, Object> value = state.getValue(partition, key);
      titles.compute(
          partition,
          (_, _) -> value == null ? null : findTitledPallet(partition, key, new Fields(value)));
      new Handover(partition, palletId)
          .listTitles()
          .forEach(title -> titles.putIfAbsent(partition, title));
    }
    return titles;
  }

  private List<Object> listReceivedIds(Fields arguments) {
    String key = RECEIVED_PREFIX + arguments.getText("pallet_id");
    return new ArrayList<>(getFields(arguments.getText("partition"), key).getList("shipment_ids"));
  }

  private void storeReceivedId(Fields arguments, List<Object> earlierIds) {
    earlierIds.remove(arguments.getText("shipment_id"));
    state.putValue(
        arguments.getText("partition"),
        RECEIVED_PREFIX + arguments.getText("pallet_id"),
        Map.of("shipment_ids", appendId(earlierIds, arguments.getText("shipment_id"))));
  }

  private static List<Object> appendId(List<?> earlierIds, String id) {
    List<Object> ids = new ArrayList<>(earlierIds);
    if (ids.size() == MAX_RECEIVED_ID_COUNT) {
      ids.removeFirst();
    }
    ids.add(id);
    return ids;
  }

  private Fields getFields(String partition, String key) {
    return new Fields(Objects.requireNonNullElse(state.getValue(partition, key), Map.of()));
  }

  private static Map<String, Object> createPendingReceipt(
      Fields arguments, @Nullable Object location) {
    return createMap(
        "shipment_id", arguments.getText("shipment_id"),
        "transit_partition", arguments.getText("transit_partition"),
        "location", location);
  }

  private void addTransitPartition(String partition, String transitPartition) {
    Map<String, Object> stored = state.getValue(partition, TRANSIT_KEY);
    List<Object> partitions =
        new ArrayList<>(new Fields(stored == null ? Map.of() : stored).getList("partitions"));
    if (!partitions.contains(transitPartition)) {
      partitions.add(transitPartition);
      state.putValue(partition, TRANSIT_KEY, Map.of("partitions", partitions));
    }
  }

  ModelResult redirectShipment(Fields arguments) {
    Handover handover =
        new Handover(arguments.getText("partition"), arguments.getText("pallet_id"));
    List<Map<String, Object>> selected =
        handover.listShipments(
            arguments.getText("shipment_id"), arguments.findText("from_partition"));
    if (selected.size() != 1) {
      return handover.reject(selected.isEmpty() ? "unknown_shipment" : "ambiguous_shipment");
    }
    selected.getFirst().put("to_partition", arguments.getText("to_partition"));
    ModelResult rejection = handover.settle();
    if (rejection != null) {
      return rejection;
    }
    handover.store();
    return ModelResult.createApplied(Map.of("pallet_id", handover.palletId));
  }

  /** Returns {@code pallet} as it is once confirmed, or null if it has no title. */
  @Nullable Fields findTitledPallet(String partition, String key, Fields pallet) {
    Fields receipt = findReceipt(pallet);
    if (receipt == null) {
      return pallet;
    }
    Map<String, Object> title =
        state.getValue(receipt.getText("transit_partition"), getTitleKey(partition, key));
    if (title == null) {
      return null;
    }
    Map<String, Object> confirmed = new Fields(title).getObject("pallet").copyMap();
    confirmed.put("location", pallet.getText("location"));
    return new Fields(confirmed);
  }

  /** Deletes the title record of {@code pallet}, if that is provisional. */
  void deleteTitle(String partition, String key, Fields pallet) {
    Fields receipt = findReceipt(pallet);
    if (receipt != null) {
      state.putValue(receipt.getText("transit_partition"), getTitleKey(partition, key), null);
    }
  }

  static ModelResult rejectProvisional(String partition, String key, Fields pallet) {
    String shipmentId = pallet.getObject(RECEIPT_FIELD).getText("shipment_id");
    return createRejection("pallet_provisional", partition, key, "shipment_id", shipmentId);
  }

  static void copyReceipt(Fields pallet, Map<String, Object> value) {
    value.compute(RECEIPT_FIELD, (_, _) -> pallet.map().get(RECEIPT_FIELD));
  }

  private static @Nullable Fields findReceipt(Fields pallet) {
    return pallet.map().containsKey(RECEIPT_FIELD) ? pallet.getObject(RECEIPT_FIELD) : null;
  }

  private static String getTitleKey(String partition, String key) {
    return "title/" + partition + "/" + key;
  }

  private static Map<String, Object> createEntry(Fields arguments) {
    return createEntry(arguments.getText("partition"), arguments.getText("shipment_id"));
  }

  private static Map<String, Object> createEntry(String partition, String shipmentId) {
    return createMap("partition", partition, "shipment_id", shipmentId);
  }

  /** A mutable copy of one pallet's unmatched shipments and receipts. */
  private final class Handover {
    final String partition;
    final String palletId;
    final List<Map<String, Object>> shipments = new ArrayList<>();
    final List<Map<String, Object>> receipts = new ArrayList<>();
    private final Map<String, Map<String, Object>> newTitles = new HashMap<>();

    Handover(String partition, String palletId) {
      this.partition = partition;
      this.palletId = palletId;
      Map<String, Object> value = state.getValue(partition, getKey());
      Fields stored = new Fields(value == null ? Map.of() : value);
      stored.getObjects("shipments").forEach(each -> shipments.add(each.copyMap()));
      stored.getObjects("receipts").forEach(each -> receipts.add(each.copyMap()));
    }

    boolean holdsReceipt(@Nullable Fields receipt) {
      return receipt != null && receipt.getText("transit_partition").equals(partition);
    }

    List<Map<String, Object>> listShipments(String shipmentId, @Nullable String source) {
      return shipments.stream()
          .filter(each -> shipmentId.equals(each.get("shipment_id")))
          .filter(each -> source == null || source.equals(each.get("partition")))
          .toList();
    }

    List<Fields> listTitles() {
      return shipments.stream()
          .filter(each -> each.get("pallet") != null)
          .map(each -> new Fields(each).getObject("pallet"))
          .toList();
    }

    void addReplacedId(String source, String shipmentId) {
      for (Map<String, Object> leg : shipments) {
        List<?> ids = new Fields(leg).getList(REPLACED_FIELD);
        if (source.equals(leg.get("partition"))
            && leg.get("parent_id") != null
            && !ids.contains(shipmentId)) {
          leg.put(REPLACED_FIELD, appendId(ids, shipmentId));
        }
      }
    }

    /** Returns whether this receipt would pass a title to a shipment with a mistyped receipt. */
    boolean isCorrection(String destination, String shipmentId) {
      return listShipments(shipmentId, null).stream()
              .anyMatch(
                  leg -> leg.get("pallet") != null && destination.equals(leg.get("to_partition")))
          && shipments.stream().anyMatch(leg -> hasMistypedParent(leg, destination));
    }

    private boolean hasReplacedReceipt(Fields shipment) {
      return shipments.stream()
          .filter(leg -> hasMistypedParent(leg, shipment.getText("to_partition")))
          .anyMatch(
              leg ->
                  new Fields(leg)
                      .getList(REPLACED_FIELD)
                      .contains(shipment.getText("shipment_id")));
    }

    private boolean hasMistypedParent(Map<String, Object> leg, String source) {
      return source.equals(leg.get("partition"))
          && leg.get("parent_id") instanceof String parentId
          && listShipments(parentId, null).stream()
              .noneMatch(each -> source.equals(each.get("to_partition")));
    }

    /** Passes the titles on, and returns the rejection if too much remains unmatched. */
    @Nullable ModelResult settle() {
      for (Map<String, Object> each : shipments) {
        Fields shipment = new Fields(each);
        Map<String, Object> receipt =
            createEntry(shipment.getText("to_partition"), shipment.getText("shipment_id"));
        if (each.get("pallet") != null
            && (receipts.contains(receipt) || hasReplacedReceipt(shipment))) {
          passTitle(shipment, receipts.remove(receipt));
          shipments.remove(each);
          return settle();
        }
      }
      return Math.max(shipments.size(), receipts.size()) > MAX_UNMATCHED_COUNT
          ? reject("handover_full")
          : null;
    }

    void store() {
      state.putValue(
          partition,
          getKey(),
          shipments.isEmpty() && receipts.isEmpty()
              ? null
              : Map.of("shipments", shipments, "receipts", receipts));
      newTitles.forEach((key, title) -> state.putValue(partition, key, title));
    }

    ModelResult reject(String code) {
      return createRejection(code, partition, getKey());
    }

    private void passTitle(Fields shipment, boolean hadReceipt) {
      String destination = shipment.getText("to_partition");
      Map<?, ?> pallet = shipment.getObject("pallet").map();
      for (Map<String, Object> onward : shipments) {
        if (onward.containsKey(REPLACED_FIELD) && hasMistypedParent(onward, destination)) {
          break;
        }
        if (destination.equals(onward.get("partition"))
            && shipment.getText("shipment_id").equals(onward.get("parent_id"))) {
          onward.remove(REPLACED_FIELD);
          onward.putAll(createMap("parent_id", null, "pallet", pallet));
          return;
        }
      }
      for (Map<String, Object> onward : shipments) {
        if (hasMistypedParent(onward, destination)) {
          receipts.remove(createEntry(destination, new Fields(onward).getText("parent_id")));
          List<Object> displacedIds = new ArrayList<>(new Fields(onward).getList(REPLACED_FIELD));
          displacedIds.remove(shipment.getText("shipment_id"));
          if (hadReceipt && !displacedIds.isEmpty()) {
            Map<String, Object> restored =
                createEntry(destination, (String) displacedIds.getLast());
            if (!receipts.contains(restored)) {
              receipts.add(restored);
            }
          }
          onward.remove(REPLACED_FIELD);
          onward.putAll(createMap("parent_id", null, "pallet", pallet));
          return;
        }
      }
      newTitles.put(
          getTitleKey(destination, PALLET_PREFIX + palletId),
          Map.of("partition", destination, "pallet_id", palletId, "pallet", pallet));
    }

    private String getKey() {
      return "handover/" + palletId;
    }
  }
}
