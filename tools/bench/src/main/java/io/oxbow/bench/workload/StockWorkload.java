package io.oxbow.bench.workload;

import static io.oxbow.bench.workload.SessionSet.createMap;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Receipts, and reservations with their releases and picks.
 *
 * <p>A site receives more than it picks. Shared stock is received slightly slower than it is
 * picked, so sites compete for it. Each session also has a kit of two SKUs that only its own orders
 * touch; a scan of the kit shows whether a view contains half of an order.
 */
final class StockWorkload {
  static final long INITIAL_OWN_QUANTITY = 500;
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
  private final FollowUpPool<Reservation> spanningOrders = new FollowUpPool<>(10);
  private int lastOrderSessionIndex;

  StockWorkload(RandomGenerator random, SessionSet sessions, Inventory own) {
    this.random = random;
    this.sessions = sessions;
    this.own = own;
  }

  Stream<WorkloadWrite> createStock(Inventory inventory) {
    long quantity = inventory == own ? INITIAL_OWN_QUANTITY : INITIAL_SHARED_QUANTITY;
    return IntStream.range(0, inventory.getSkuCount())
        .mapToObj(
            rank ->
                createReceipt(
                    rank % sessions.getCount(),
                    inventory,
                    inventory.getSku(rank),
                    quantity,
                    false));
  }

  Stream<WorkloadWrite> createKits() {
    return IntStream.range(0, sessions.getCount() * KIT_PARTS.size())
        .mapToObj(
            index -> {
              int sessionIndex = index / KIT_PARTS.size();
              String sku = getKitPrefix(sessionIndex) + KIT_PARTS.get(index % KIT_PARTS.size());
              return createReceipt(sessionIndex, own, sku, INITIAL_KIT_QUANTITY, true);
            });
  }

  /** Returns a transfer. Two thirds go to {@code shared}, in place of its receipts. */
  WorkloadWrite nextTransfer(Inventory shared) {
    boolean isInbound = random.nextInt(3) == 0;
    Map<String, Object> arguments =
        createMap("sku", shared.nextSku(random), "quantity", random.nextLong(1, 10));
    arguments.put("partition", (isInbound ? shared : own).getPartition());
    arguments.put("to_partition", (isInbound ? own : shared).getPartition());
    return sessions.createWrite(
        random.nextInt(sessions.getCount()), "transfer_stock", arguments, false);
  }

  /** Returns an order of the site's stock and that of {@code shared}, or its release or pick. */
  WorkloadWrite nextSpanningOrder(Inventory shared) {
    Reservation open = spanningOrders.pollItem(random);
    if (open != null) {
      return closeReservation(open);
    }
    int sessionIndex = random.nextInt(sessions.getCount());
    String id = sessions.nextId('R');
    spanningOrders.addItem(new Reservation(sessionIndex, own.getPartition(), id, false));
    Map<String, Object> arguments =
        createMap("partition", own.getPartition(), "reservation_id", id);
    arguments.put("lines", List.of(nextLine(own), nextLine(shared)));
    return sessions.createWrite(sessionIndex, "reserve_order", arguments, false);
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
      return closeReservation(open);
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

  private Map<String, Object> nextLine(Inventory inventory) {
    Map<String, Object> line =
        createMap("partition", inventory.getPartition(), "sku", inventory.nextSku(random));
    line.put("quantity", random.nextLong(1, 6));
    return line;
  }

  private WorkloadWrite closeReservation(Reservation open) {
    return sessions.createWrite(
        open.sessionIndex(),
        random.nextBoolean() ? "pick_stock" : "release_stock",
        createMap("partition", open.partition(), "reservation_id", open.id()),
        open.isExclusive());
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
