package io.oxbow.checker.model;

import io.oxbow.checker.history.Operation;
import java.util.Map;

/** Runs valid calls of the freight procedures, one at a time, as docs/freight.md specifies them. */
public final class FreightModel {
  private final ModelState state;
  private final StockModel stock;
  private final PalletModel pallets;
  private final DockModel docks;

  public FreightModel(ModelState state) {
    this.state = state;
    this.stock = new StockModel(state);
    this.pallets = new PalletModel(state);
    this.docks = new DockModel(state);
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

  /** Executes a write, and gives the records that it changes the version {@code csn}. */
  public ModelResult executeOperation(Operation operation, long csn) {
    state.beginWrite(csn);
    Fields arguments = new Fields(operation.arguments());
    return switch (operation.procedure()) {
      case "noop" -> ModelResult.createApplied(Map.of());
      case "receive_stock" -> stock.receiveStock(arguments);
      case "reserve_stock" -> stock.reserveStock(arguments);
      case "reserve_order" -> stock.reserveOrder(arguments);
      case "release_stock" -> stock.closeReservation(arguments, true);
      case "pick_stock" -> stock.closeReservation(arguments, false);
      case "transfer_stock" -> stock.transferStock(arguments);
      case "create_pallet" -> pallets.createPallet(arguments);
      case "move_pallet" -> pallets.movePallet(arguments);
      case "claim_pallet" -> pallets.changeHolder(arguments, null, arguments.getText("holder"));
      case "release_pallet" -> pallets.changeHolder(arguments, arguments.getText("holder"), null);
      case "book_dock" -> docks.bookDock(arguments);
      case "cancel_booking" -> docks.cancelBooking(arguments);
      case "reschedule_booking" -> docks.rescheduleBooking(arguments);
      default ->
          throw new IllegalArgumentException("the model has no procedure " + operation.procedure());
    };
  }
}
