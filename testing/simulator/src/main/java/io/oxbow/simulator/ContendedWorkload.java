package io.oxbow.simulator;

import io.oxbow.checker.history.Operation;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws freight operations on so few records that most of them conflict with others. */
final class ContendedWorkload {
  private static final int RESERVATION_COUNT = 12;
  private static final int HOT_RESERVATION_COUNT = 1000;
  private static final String HOT_SKU = "sku-hot";
  private static final String HANDOVER_SKU = "handover";
  private static final Instant FIRST_SLOT = Instant.parse("2027-03-01T22:00:00Z");

  private final RandomGenerator random;
  private final String session;

  ContendedWorkload(RandomGenerator random, String session) {
    this.random = random;
    this.session = session;
  }

  /** Returns the prefix of the stock records that only this session writes. */
  String getExclusivePrefix() {
    return "stock/own-" + session + "-";
  }

  /** Returns an operation on this session's own stock. Each prefix of them leaves another state. */
  Operation drawExclusiveOperation(String partition) {
    String sku = "own-" + session + "-";
    if (random.nextBoolean()) {
      return create(
          "receive_stock", partition, "sku", sku + random.nextInt(2), "quantity", drawQuantity(9));
    }
    // Two lines, so that a view with half of the write matches no prefix.
    return create(
        "reserve_order",
        partition,
        "reservation_id",
        sku + random.nextLong(1_000_000),
        "lines",
        List.of(
            Map.of("sku", sku + 0, "quantity", drawQuantity(3)),
            Map.of("sku", sku + 1, "quantity", drawQuantity(3))));
  }

  /**
   * Returns an operation on the stock of the hot SKU. Receipts about match reservations, so the
   * counter is sometimes far above the requested quantities, and sometimes crosses them.
   */
  Operation drawHotKeyOperation() {
    String partition = SimulatedCluster.SHARED_PARTITION;
    int choice = random.nextInt(100);
    if (choice == 0) {
      return create("count_stock", partition, "sku", HOT_SKU, "counted", drawQuantity(200));
    }
    if (choice < 40) {
      return create("receive_stock", partition, "sku", HOT_SKU, "quantity", drawQuantity(12));
    }
    if (choice < 45) {
      return create(
          "transfer_stock",
          partition,
          "sku",
          HOT_SKU,
          "quantity",
          drawQuantity(3),
          "to_partition",
          SimulatedCluster.OPTIONAL_PARTITION);
    }
    // An id in use is a conflict, and a release returns the stock of a reservation.
    String reservation = drawName("hot", HOT_RESERVATION_COUNT);
    if (choice < 50) {
      return create("release_stock", partition, "reservation_id", reservation);
    }
    return create(
        "reserve_stock",
        partition,
        "sku",
        HOT_SKU,
        "reservation_id",
        reservation,
        "quantity",
        1 + drawQuantity(12),
        "min_quantity",
        drawQuantity(2));
  }

  /** Returns a reservation that replaces another under its id, or any operation. */
  List<Operation> drawSupervisorOperations() {
    String partition = SimulatedCluster.SHARED_PARTITION;
    if (random.nextBoolean()) {
      return List.of(
          drawSharedOperation(partition, SimulatedCluster.OPTIONAL_PARTITION),
          drawSharedOperation(SimulatedCluster.OPTIONAL_PARTITION, partition));
    }
    String id = drawName("r", RESERVATION_COUNT);
    Operation reservation =
        create(
            "reserve_stock",
            partition,
            "reservation_id",
            id,
            "sku",
            drawName("sku", 3),
            "quantity",
            drawQuantity(3));
    if (random.nextInt(4) == 0) {
      reservation.arguments().put("for_site", drawSite());
    }
    return List.of(create("release_stock", partition, "reservation_id", id), reservation);
  }

  /** Returns an operation in {@code partition}, which may also reach into {@code other}. */
  Operation drawSharedOperation(String partition, String other) {
    String sku = drawName("sku", 3);
    String reservation = drawName("r", RESERVATION_COUNT);
    // Only one partition creates a pallet with its own name, so that one can move to another.
    String pallet = random.nextInt(3) == 0 ? "p-" + partition : drawName("p", 4);
    String booking = drawName("b", 6);
    String holder = drawName("holder", 2);
    return switch (random.nextInt(19)) {
      case 18 ->
          createSetAttributes(
              partition,
              List.of(
                      "stock/" + sku,
                      "reservation/" + reservation,
                      "pallet/" + pallet,
                      "booking/" + booking)
                  .get(random.nextInt(4)));
      case 16, 17 -> drawSearchOperation(partition, holder, booking);
      case 0 -> create("receive_stock", partition, "sku", sku, "quantity", drawQuantity(12));
      case 1, 2 ->
          create(
              "reserve_stock",
              partition,
              "sku",
              sku,
              "reservation_id",
              reservation,
              "quantity",
              1 + drawQuantity(6),
              "min_quantity",
              drawQuantity(2));
      case 3 ->
          create(
              "reserve_order",
              partition,
              "reservation_id",
              reservation,
              "lines",
              List.of(
                  Map.of("sku", sku, "quantity", drawQuantity(3)),
                  Map.of("partition", other, "sku", drawName("sku", 3), "quantity", 1L)));
      case 4 -> create("release_stock", partition, "reservation_id", reservation);
      case 5 -> create("pick_stock", partition, "reservation_id", reservation);
      case 6 -> create("create_pallet", partition, "pallet_id", pallet, "location", "bay-0");
      case 7 ->
          create(
              "move_pallet",
              partition,
              "pallet_id",
              pallet,
              "from",
              drawName("bay", 2),
              "to",
              drawName("bay", 2),
              "holder",
              holder,
              "to_partition",
              random.nextInt(4) == 0 ? other : partition);
      case 8, 9 ->
          create(
              random.nextBoolean() ? "claim_pallet" : "release_pallet",
              partition,
              "pallet_id",
              pallet,
              "holder",
              holder,
              "alternatives",
              random.nextInt(3) == 0
                  ? List.of()
                  : List.of(random.nextBoolean() ? drawName("p", 4) : "p-" + drawSite()));
      case 10 -> create("cancel_booking", partition, "booking_id", booking);
      case 11 ->
          create(
              "pick_stock", partition, "reservation_id", reservation, "quantity", drawQuantity(3));
      case 12 -> create("count_stock", partition, "sku", sku, "counted", drawQuantity(20) - 1);
      case 13 ->
          other.equals(partition)
              ? create("receive_stock", partition, "sku", sku, "quantity", 1L)
              : create(
                  "transfer_stock", partition, "sku", sku, "quantity", 1L, "to_partition", other);
      default -> {
        Map<String, Object> arguments = new HashMap<>(drawSlot());
        arguments.put("partition", partition);
        arguments.put("booking_id", booking);
        arguments.put("alternatives", List.of(drawSlot()));
        yield new Operation(random.nextInt(3) == 0 ? "reschedule_booking" : "book_dock", arguments);
      }
    };
  }

  /**
   * Returns a step in the handover of one of two pallets at {@code partition}, which is among
   * {@code sitePartitions}. Shipment ids name their destination, so receipts match in either order.
   */
  Operation drawHandoverOperation(String partition, List<String> sitePartitions) {
    String transit = SimulatedCluster.SHARED_PARTITION;
    String pallet = "h-" + sitePartitions.get(random.nextInt(2));
    String destination = sitePartitions.get(random.nextInt(sitePartitions.size()));
    if (random.nextInt(6) == 0) {
      return random.nextBoolean()
          ? createSetAttributes(partition, "pallet/" + pallet)
          : create("reserve_oldest_pallet", partition, "sku", HANDOVER_SKU, "holder", "holder-0");
    }
    Operation operation =
        switch (random.nextInt(8)) {
          case 0, 1, 2 ->
              create(
                  "ship_pallet",
                  partition,
                  "shipment_id",
                  drawName(destination, 2),
                  "to_partition",
                  destination,
                  "transit_partition",
                  transit);
          case 3, 4, 5 ->
              create(
                  "receive_pallet",
                  partition,
                  "shipment_id",
                  drawName(random.nextInt(4) == 0 ? destination : partition, 2),
                  "location",
                  "bay-0",
                  "transit_partition",
                  transit);
          default ->
              pallet.equals("h-" + partition) && random.nextBoolean()
                  ? create(
                      "create_pallet",
                      partition,
                      "location",
                      "bay-0",
                      "sku",
                      HANDOVER_SKU,
                      "received_at",
                      FIRST_SLOT.plusSeconds(random.nextInt(2)).toString())
                  : create(
                      random.nextBoolean() ? "claim_pallet" : "release_pallet",
                      partition,
                      "holder",
                      "holder-0");
        };
    operation.arguments().put("pallet_id", pallet);
    return operation;
  }

  /** Returns a supervisor's redirection of a shipment of {@link #drawHandoverOperation}. */
  Operation drawRedirection(List<String> sitePartitions) {
    return create(
        "redirect_shipment",
        SimulatedCluster.SHARED_PARTITION,
        "pallet_id",
        "h-" + sitePartitions.get(random.nextInt(2)),
        "shipment_id",
        drawName(sitePartitions.get(random.nextInt(sitePartitions.size())), 2),
        "to_partition",
        sitePartitions.get(random.nextInt(sitePartitions.size())));
  }

  private Operation createSetAttributes(String partition, String key) {
    return create(
        "set_attributes", partition, "key", key, "attributes", Map.of("carrier", drawName("c", 9)));
  }

  /** Returns an operation that searches for what it grants, or one that changes what it finds. */
  private Operation drawSearchOperation(String partition, String holder, String booking) {
    String pallet = drawName("s-" + partition, 6);
    Instant time = FIRST_SLOT.plusSeconds(1800L * random.nextInt(4));
    return switch (random.nextInt(7)) {
      case 0, 1 ->
          create(
              "create_pallet",
              partition,
              "pallet_id",
              pallet,
              "location",
              "bay-0",
              "sku",
              drawName("sku", 2),
              "received_at",
              time.toString(),
              "attributes",
              Map.of("carrier", holder));
      case 2, 3 -> create("release_pallet", partition, "pallet_id", pallet, "holder", holder);
      case 4, 5 ->
          create("reserve_oldest_pallet", partition, "sku", drawName("sku", 2), "holder", holder);
      default ->
          create(
              "book_next_slot",
              partition,
              "booking_id",
              booking,
              "earliest_start",
              time.toString(),
              "latest_end",
              time.plusSeconds(3 * 3600).toString(),
              "minutes",
              30 * drawQuantity(3),
              "docks",
              List.of("dock-0", "dock-1"));
    };
  }

  private Map<String, Object> drawSlot() {
    Instant start = FIRST_SLOT.plusSeconds(1800L * random.nextInt(6));
    Instant end = start.plusSeconds(1800 * drawQuantity(3));
    return Map.of("dock", drawName("dock", 2), "start", start.toString(), "end", end.toString());
  }

  private String drawSite() {
    return SimulatedCluster.SITES.get(random.nextInt(SimulatedCluster.SITES.size()));
  }

  private String drawName(String prefix, int count) {
    return prefix + "-" + random.nextInt(count);
  }

  private long drawQuantity(int maximum) {
    return 1 + random.nextLong(maximum);
  }

  static Operation create(String procedure, String partition, Object... namesAndValues) {
    Map<String, Object> arguments = new HashMap<>();
    arguments.put("partition", partition);
    for (int index = 0; index < namesAndValues.length; index += 2) {
      arguments.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return new Operation(procedure, arguments);
  }
}
