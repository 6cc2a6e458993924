package io.oxbow.checker.model;

import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Operation;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs valid calls of the freight procedures, one at a time, as docs/reference/freight.md specifies
 * them.
 */
public final class FreightModel {
  /**
   * Stands for the further fields of a pallet from the benchmarks' {@code create_detailed_pallet},
   * which a client has compared.
   */
  public static final String DETAILS_MARKER = "has_intact_details";

  /** An index on {@code value.attributes.carrier}, by which a recall may select pallets. */
  public static final String CARRIER_INDEX = "pallets_by_carrier";

  private final ModelState state;
  private final HolderModel holders;
  private final StockModel stock;
  private final PalletModel pallets;
  private final HandoverModel handovers;
  private final DockModel docks;
  private final QuarantineModel quarantines;

  public FreightModel(ModelState state) {
    this.state = state;
    this.holders = new HolderModel(state);
    this.stock = new StockModel(state, holders);
    this.quarantines = new QuarantineModel(state, holders);
    this.handovers = new HandoverModel(state, quarantines);
    this.pallets = new PalletModel(state, holders, handovers, quarantines);
    this.docks = new DockModel(state, holders);
  }

  /** Returns whether any procedure can remove the record with this key. */
  public static boolean isDeletable(String key) {
    return !key.startsWith(StockModel.STOCK_PREFIX);
  }

  /** Returns false if the record has negative stock or overlapping bookings. */
  public static boolean isValidRecord(String key, Map<String, Object> value) {
    if (key.startsWith(StockModel.STOCK_PREFIX)) {
      return new Fields(value).getInteger("available", -1) >= 0;
    }
    return !key.startsWith(DockModel.DOCK_PREFIX) || !DockModel.hasOverlap(new Fields(value));
  }

  /**
   * Executes a write of the only site, which has seen all earlier ones. The records that it changes
   * get the version {@code csn}.
   */
  public ModelResult executeOperation(Operation operation, long csn) {
    holders.beginWrite(null, null);
    quarantines.beginWrite(null, 0);
    return runProcedure(operation, csn);
  }

  /** Like the next method, for a write whose accepting nodes may have applied no commit. */
  public ModelResult executeOperation(
      Operation operation, @Nullable SessionSite session, Verdict verdict) {
    return executeOperation(operation, session, verdict, /* appliedCsn= */ 0);
  }

  /**
   * Executes a write that the store gave {@code verdict}, which {@link HolderModel} may consult.
   *
   * @param session null if any site but headquarters may have accepted the write
   * @param appliedCsn a CSN that every node had applied when it accepted the write, or 0
   */
  public ModelResult executeOperation(
      Operation operation, @Nullable SessionSite session, Verdict verdict, long appliedCsn) {
    holders.beginWrite(session, verdict);
    quarantines.beginWrite(verdict, appliedCsn);
    return runProcedure(operation, verdict.csn());
  }

  private ModelResult runProcedure(Operation operation, long csn) {
    state.beginWrite(csn);
    Fields arguments = new Fields(operation.arguments());
    return switch (operation.procedure()) {
      case "noop" -> ModelResult.createApplied(Map.of());
      case "receive_stock" -> stock.receiveStock(arguments);
      case "reserve_stock" -> stock.reserveStock(arguments);
      case "reserve_order" -> stock.reserveOrder(arguments);
      case "release_stock" -> stock.closeReservation(arguments, true);
      case "pick_stock" -> stock.closeReservation(arguments, false);
      case "count_stock" -> stock.countStock(arguments);
      case "transfer_stock" -> stock.transferStock(arguments);
      case "create_pallet" -> pallets.createPallet(arguments, Map.of());
      case "create_detailed_pallet" ->
          pallets.createPallet(arguments, Map.of(DETAILS_MARKER, true));
      case "move_pallet" -> pallets.movePallet(arguments);
      case "claim_pallet" -> pallets.claimPallet(arguments);
      case "release_pallet" -> pallets.releasePallet(arguments);
      case "ship_pallet" -> pallets.shipPallet(arguments);
      case "receive_pallet" -> handovers.receivePallet(arguments);
      case "redirect_shipment" -> handovers.redirectShipment(arguments);
      case "set_attributes" -> setAttributes(arguments);
      case "place_quarantine" -> quarantines.changeField(arguments, handovers, true);
      case "lift_quarantine" -> quarantines.changeField(arguments, handovers, false);
      case "place_restriction" -> quarantines.placeRecall(arguments, csn);
      case "lift_restriction" -> quarantines.liftRecall(arguments, csn);
      case "set_docks" -> docks.setDocks(arguments);
      case "reserve_oldest_pallet" -> pallets.reserveOldestPallet(arguments);
      case "book_next_slot" -> docks.bookNextSlot(arguments);
      case "book_dock" -> docks.bookDock(arguments);
      case "cancel_booking" -> docks.cancelBooking(arguments);
      case "reschedule_booking" -> docks.rescheduleBooking(arguments);
      default ->
          throw new IllegalArgumentException("the model has no procedure " + operation.procedure());
    };
  }

  private ModelResult setAttributes(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = arguments.getText("key");
    Map<String, Object> value = state.getValue(partition, key);
    if (value == null) {
      return Fields.createRejection("unknown_record", partition, key);
    }
    ModelResult rejection = holders.findRejection(partition, key);
    if (rejection != null) {
      return rejection;
    }
    Fields record = new Fields(value);
    Fields titled = handovers.findTitledPallet(partition, key, record);
    if (titled == null) {
      return HandoverModel.rejectProvisional(partition, key, record);
    }
    if (holders.isSiteRejection("attributes_changed")
        && !arguments.getObject("attributes").map().equals(titled.map().get("attributes"))) {
      return Fields.createRejection("attributes_changed", partition, key);
    }
    Map<String, Object> changed = titled.copyMap();
    changed.put("attributes", arguments.getObject("attributes").copyMap());
    rejection = quarantines.findEscapeRejection(partition, key, titled, new Fields(changed));
    if (rejection != null) {
      return rejection;
    }
    quarantines.retainRecalls(key, titled, new Fields(changed));
    handovers.deleteTitle(partition, key, record);
    state.putValue(partition, key, changed);
    return ModelResult.createApplied(Map.of());
  }
}
