package io.oxbow.bench.workload;

import static io.oxbow.bench.workload.SessionSet.createMap;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Receipts, and reservations with their releases and picks.
 *
 * <p>A site receives more than it picks. Shared stock is received slightly slower than it is
 * picked, so sites compete for it. Each session also has a kit of two SKUs that only its own orders
 * touch; a scan of the kit shows whether a view contains half of an order.
 */
final class StockWorkload {
  private static final long INITIAL_OWN_QUANTITY = 500;
  private static final long INITIAL_SHARED_QUANTITY = 40;
  private static final long INITIAL_KIT_QUANTITY = 100_000_000;
  private static final double ORDER_RATIO = 0.05;
  private static final List<String> KIT_PARTS = List.of("a", "b");

  private record Reservation(int sessionIndex, String partition, String id, boolean isExclusive) {}

  private final RandomGenerator random;
  private final SessionSet sessions;
  private final Inventory own;
  private final FollowUpPool<Reservation> ownReservations = new FollowUpPool<>(200);
  private final FollowUpPool<Reservation> sharedReservations = new FollowUpPool<>(10);
  private int lastOrderSessionIndex;

  StockWorkload(RandomGenerator random, SessionSet sessions, Inventory own) {
    this.random = random;
    this.sessions = sessions;
    this.own = own;
  }

  void createStock(Inventory inventory, Consumer<WorkloadWrite> output) {
    long quantity = inventory == own ? INITIAL_OWN_QUANTITY : INITIAL_SHARED_QUANTITY;
    for (int rank = 0; rank < inventory.getSkuCount(); rank++) {
      int sessionIndex = rank % sessions.getCount();
      output.accept(
          createReceipt(sessionIndex, inventory, inventory.getSku(rank), quantity, false));
    }
  }

  void createKits(Consumer<WorkloadWrite> output) {
    for (int sessionIndex = 0; sessionIndex < sessions.getCount(); sessionIndex++) {
      for (String part : KIT_PARTS) {
        String sku = getKitPrefix(sessionIndex) + part;
        output.accept(createReceipt(sessionIndex, own, sku, INITIAL_KIT_QUANTITY, true));
      }
    }
  }

  WorkloadWrite nextReceipt(Inventory inventory) {
    long quantity = random.nextLong(1, inventory == own ? 10 : 5);
    int sessionIndex = random.nextInt(sessions.getCount());
    return createReceipt(sessionIndex, inventory, inventory.nextSku(random), quantity, false);
  }

  /** Returns a reservation, or the release or pick of an earlier one. */
  WorkloadWrite nextReservation(Inventory inventory) {
    FollowUpPool<Reservation> pool = inventory == own ? ownReservations : sharedReservations;
    Reservation open = pool.pollItem(random);
    if (open != null) {
      return sessions.createWrite(
          open.sessionIndex(),
          random.nextBoolean() ? "pick_stock" : "release_stock",
          createMap("partition", open.partition(), "reservation_id", open.id()),
          open.isExclusive());
    }
    int sessionIndex = random.nextInt(sessions.getCount());
    boolean isOrder = inventory == own && random.nextDouble() < ORDER_RATIO;
    String id = sessions.nextId('R');
    pool.addItem(new Reservation(sessionIndex, inventory.getPartition(), id, isOrder));
    Map<String, Object> arguments =
        createMap("partition", inventory.getPartition(), "reservation_id", id);
    long quantity = random.nextLong(1, 6);
    if (isOrder) {
      lastOrderSessionIndex = sessionIndex;
      String kitPrefix = getKitPrefix(sessionIndex);
      arguments.put(
          "lines",
          KIT_PARTS.stream()
              .map(part -> createMap("sku", kitPrefix + part, "quantity", quantity))
              .toList());
      return sessions.createWrite(sessionIndex, "reserve_order", arguments, true);
    }
    arguments.put("sku", inventory.nextSku(random));
    arguments.put("quantity", quantity);
    if (quantity > 2 && random.nextBoolean()) {
      arguments.put("min_quantity", 1L);
    }
    return sessions.createWrite(sessionIndex, "reserve_stock", arguments, false);
  }

  WorkloadRead nextRead(Inventory inventory, RandomGenerator readRandom) {
    if (inventory == own && readRandom.nextInt(8) == 0) {
      String prefix = "stock/" + getKitPrefix(lastOrderSessionIndex);
      return new WorkloadRead(lastOrderSessionIndex, own.getPartition(), prefix, true, true);
    }
    int sessionIndex = readRandom.nextInt(sessions.getCount());
    String key = "stock/" + inventory.nextSku(readRandom);
    return new WorkloadRead(sessionIndex, inventory.getPartition(), key, false, false);
  }

  private WorkloadWrite createReceipt(
      int sessionIndex, Inventory inventory, String sku, long quantity, boolean isExclusive) {
    return sessions.createWrite(
        sessionIndex,
        "receive_stock",
        createMap("partition", inventory.getPartition(), "sku", sku, "quantity", quantity),
        isExclusive);
  }

  private String getKitPrefix(int sessionIndex) {
    return "K" + sessions.getName(sessionIndex) + "-";
  }
}
