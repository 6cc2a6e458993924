package io.oxbow.client;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Typed calls of the freight procedures on one partition. */
public final class Freight {
  private final String partition;

  /** A line of an order. A null {@code partition} means the order's own. */
  public record OrderLine(@Nullable String partition, String sku, long quantity) {}

  /** A dock from {@code start} up to, but not including, {@code end}. */
  public record DockSlot(String dock, Instant start, Instant end) {
    private Map<String, String> toArguments() {
      return Map.of("dock", dock, "start", start.toString(), "end", end.toString());
    }
  }

  public Freight(String partition) {
    this.partition = partition;
  }

  public ProcedureCall receiveStock(String sku, long quantity) {
    return createCall("receive_stock", Map.of("sku", sku, "quantity", quantity));
  }

  public ProcedureCall reserveStock(String sku, String reservationId, long quantity) {
    return createCall(
        "reserve_stock", Map.of("sku", sku, "reservation_id", reservationId, "quantity", quantity));
  }

  /** Falls back to all available stock, if that is at least {@code minQuantity}. */
  public ProcedureCall reserveStock(
      String sku, String reservationId, long quantity, long minQuantity) {
    return reserveStock(sku, reservationId, quantity).withArgument("min_quantity", minQuantity);
  }

  /** Reserves all {@code lines}, or none. */
  public ProcedureCall reserveOrder(String reservationId, List<OrderLine> lines) {
    return createCall("reserve_order", Map.of("reservation_id", reservationId, "lines", lines));
  }

  /** Makes a reservation or an order expire after {@code time}, unless its site has picked it. */
  public static ProcedureCall withExpiry(ProcedureCall reservation, Instant time) {
    return reservation.withArgument("expires_at", time.toString());
  }

  public ProcedureCall releaseStock(String reservationId) {
    return createCall("release_stock", Map.of("reservation_id", reservationId));
  }

  public ProcedureCall pickStock(String reservationId) {
    return createCall("pick_stock", Map.of("reservation_id", reservationId));
  }

  /** Picks a part of a reservation, which keeps the rest. */
  public ProcedureCall pickStock(String reservationId, long quantity) {
    return pickStock(reservationId).withArgument("quantity", quantity);
  }

  /** Records a count of the unreserved units. */
  public ProcedureCall countStock(String sku, long counted) {
    return createCall("count_stock", Map.of("sku", sku, "counted", counted));
  }

  public ProcedureCall transferStock(String sku, long quantity, String toPartition) {
    return createCall(
        "transfer_stock", Map.of("sku", sku, "quantity", quantity, "to_partition", toPartition));
  }

  public ProcedureCall createPallet(String palletId, String location) {
    return createCall("create_pallet", Map.of("pallet_id", palletId, "location", location));
  }

  /** Creates a pallet that {@link #reserveOldestPallet} can find. */
  public ProcedureCall createPallet(String palletId, String location, String sku) {
    return createPallet(palletId, location).withArgument("sku", sku);
  }

  /** Claims the free pallet of {@code sku} that was received first. Needs the freight index. */
  public ProcedureCall reserveOldestPallet(String sku, String holder) {
    return createCall("reserve_oldest_pallet", Map.of("sku", sku, "holder", holder));
  }

  /** Replaces the application's own attributes of the record with {@code key}. */
  public ProcedureCall setAttributes(String key, Map<String, ?> attributes) {
    return createCall("set_attributes", Map.of("key", key, "attributes", attributes));
  }

  /** Needs a supervisor. No write can then claim or ship the pallet. */
  public ProcedureCall placeQuarantine(String palletId, String reason) {
    return createCall("place_quarantine", Map.of("pallet_id", palletId, "reason", reason));
  }

  /** Needs a supervisor. */
  public ProcedureCall liftQuarantine(String palletId) {
    return createCall("lift_quarantine", Map.of("pallet_id", palletId));
  }

  public ProcedureCall movePallet(String palletId, String from, String to) {
    return createCall("move_pallet", Map.of("pallet_id", palletId, "from", from, "to", to));
  }

  /** Moves a pallet that {@code holder} has claimed. */
  public ProcedureCall movePallet(String palletId, String from, String to, String holder) {
    return movePallet(palletId, from, to).withArgument("holder", holder);
  }

  /**
   * Sends a free pallet to {@code toPartition}. Both sites must be able to write {@code
   * transitPartition}, which lists the shipment until its receipt has committed.
   */
  public ProcedureCall shipPallet(
      String palletId, String shipmentId, String toPartition, String transitPartition) {
    return createHandoverCall("ship_pallet", palletId, shipmentId)
        .withArgument("to_partition", toPartition)
        .withArgument("transit_partition", transitPartition);
  }

  /** Receives a pallet, which cannot be claimed until its shipment has committed. */
  public ProcedureCall receivePallet(
      String palletId, String shipmentId, String location, String transitPartition) {
    return createHandoverCall("receive_pallet", palletId, shipmentId)
        .withArgument("location", location)
        .withArgument("transit_partition", transitPartition);
  }

  /** Needs a supervisor, and this instance's partition to be the shipment's transit partition. */
  public ProcedureCall redirectShipment(String palletId, String shipmentId, String toPartition) {
    return createHandoverCall("redirect_shipment", palletId, shipmentId)
        .withArgument("to_partition", toPartition);
  }

  /** Falls back to the first free pallet of {@code alternatives}. */
  public ProcedureCall claimPallet(String palletId, String holder, String... alternatives) {
    return createPalletCall("claim_pallet", palletId, holder, List.of(alternatives));
  }

  /** With a claim's arguments, releases whichever pallet that claim was granted. */
  public ProcedureCall releasePallet(String palletId, String holder, String... alternatives) {
    return createPalletCall("release_pallet", palletId, holder, List.of(alternatives));
  }

  /** Falls back to the first free slot of {@code alternatives}. */
  public ProcedureCall bookDock(String bookingId, DockSlot slot, DockSlot... alternatives) {
    return createDockCall("book_dock", bookingId, slot, List.of(alternatives));
  }

  /** Books the earliest free slot on one of {@code docks}, or without any on a listed dock. */
  public ProcedureCall bookNextSlot(
      String bookingId, Instant earliestStart, Instant latestEnd, int minutes, String... docks) {
    ProcedureCall call =
        createCall(
            "book_next_slot",
            Map.of(
                "booking_id",
                bookingId,
                "earliest_start",
                earliestStart.toString(),
                "latest_end",
                latestEnd.toString(),
                "minutes",
                minutes));
    return docks.length == 0 ? call : call.withArgument("docks", List.of(docks));
  }

  public ProcedureCall rescheduleBooking(
      String bookingId, DockSlot slot, DockSlot... alternatives) {
    return createDockCall("reschedule_booking", bookingId, slot, List.of(alternatives));
  }

  public ProcedureCall cancelBooking(String bookingId) {
    return createCall("cancel_booking", Map.of("booking_id", bookingId));
  }

  /** Lists the partition's docks, after which other names are refused. For supervisors. */
  public ProcedureCall setDocks(List<String> docks) {
    return createCall("set_docks", Map.of("docks", docks));
  }

  private ProcedureCall createHandoverCall(String procedure, String palletId, String shipmentId) {
    return createCall(procedure, Map.of("pallet_id", palletId, "shipment_id", shipmentId));
  }

  private ProcedureCall createPalletCall(
      String procedure, String palletId, String holder, List<String> alternatives) {
    ProcedureCall call = createCall(procedure, Map.of("pallet_id", palletId, "holder", holder));
    return alternatives.isEmpty() ? call : call.withArgument("alternatives", alternatives);
  }

  private ProcedureCall createDockCall(
      String procedure, String bookingId, DockSlot slot, List<DockSlot> alternatives) {
    ProcedureCall call =
        createCall(procedure, slot.toArguments()).withArgument("booking_id", bookingId);
    return alternatives.isEmpty()
        ? call
        : call.withArgument(
            "alternatives",
            alternatives.stream().map(DockSlot::toArguments).collect(Collectors.toList()));
  }

  private ProcedureCall createCall(String procedure, Map<String, ?> arguments) {
    Map<String, Object> allArguments = new LinkedHashMap<>(arguments);
    allArguments.put("partition", partition);
    return ProcedureCall.of(procedure, allArguments);
  }
}
