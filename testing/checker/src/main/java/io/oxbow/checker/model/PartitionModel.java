package io.oxbow.checker.model;

import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The model of one partition, so that partitions can be checked independently.
 *
 * <p>A write that spans partitions runs in the model of each. Each model assumes that the other
 * partitions permit the write, and skips a rejection whose reason names another partition. That
 * partition's model checks exactly those assumptions, so together they check the whole write. A
 * pallet that changes its partition must be free, as in the warehouse workload.
 */
public final class PartitionModel {
  private final String partition;
  private final InitialRecords initialRecords;
  private final ModelState state;
  private final FreightModel model;

  public PartitionModel(String partition) {
    this(partition, InitialRecords.NONE);
  }

  public PartitionModel(String partition, InitialRecords initialRecords) {
    this.partition = partition;
    this.initialRecords = initialRecords;
    state = new ModelState(initialRecords);
    model = new FreightModel(state);
  }

  /** Returns the digest of the records that differ from the initial ones. */
  public RecordDigest getDigest() {
    return state.getDigest(partition);
  }

  /** Adds a final record, or with a null {@code value} its absence, as {@link #getDigest} does. */
  public void addIfChanged(RecordDigest digest, String key, @Nullable Map<String, Object> value) {
    digest.addChange(key, value, initialRecords.findValue(partition, key));
  }

  /** Returns the partitions that {@code operation} uses if it runs next. */
  public Set<String> listPartitions(Operation operation) {
    Fields arguments = new Fields(operation.arguments());
    String first = arguments.getText("partition");
    Fields order = arguments;
    if (operation.procedure().equals("release_stock")
        || operation.procedure().equals("pick_stock")) {
      Map<String, Object> reservation =
          state.getValue(first, StockModel.getReservationKey(arguments));
      order = new Fields(reservation == null ? Map.of() : reservation);
    }
    String target = arguments.getText("to_partition", first);
    if (target.equals(first) && order.getList("lines").isEmpty()) {
      return Set.of(first);
    }
    Set<String> partitions = new HashSet<>(List.of(first, target));
    order.getObjects("lines").forEach(line -> partitions.add(line.getText("partition", first)));
    return partitions;
  }

  /**
   * Returns the expected verdict, or null if another partition's model must justify the rejection.
   */
  public @Nullable ModelResult executeOperation(
      Operation operation, SessionSite session, Verdict verdict) {
    if (!verdict.isCommitted()
        && verdict.detail().get("details") instanceof Map<?, ?> details
        && details.get("partition") instanceof String named
        && !named.equals(partition)
        && listPartitions(operation).contains(named)) {
      return null;
    }
    assumeOtherPartitions(operation);
    return model.executeOperation(operation, session, verdict);
  }

  private void assumeOtherPartitions(Operation operation) {
    Fields arguments = new Fields(operation.arguments());
    String source = arguments.getText("partition");
    switch (operation.procedure()) {
      case "transfer_stock" -> assumeStock(source, arguments);
      case "reserve_order" ->
          arguments
              .getObjects("lines")
              .forEach(line -> assumeStock(line.getText("partition", source), line));
      case "move_pallet" -> assumePallet(source, arguments);
      default -> {}
    }
  }

  private void assumeStock(String source, Fields line) {
    if (!source.equals(partition)) {
      state.putValue(
          source,
          StockModel.STOCK_PREFIX + line.getText("sku"),
          Map.of("available", Long.MAX_VALUE / 2));
    }
  }

  private void assumePallet(String source, Fields move) {
    String target = move.getText("to_partition", source);
    if (source.equals(target)) {
      return;
    }
    String key = PalletModel.PALLET_PREFIX + move.getText("pallet_id");
    if (source.equals(partition)) {
      state.putValue(target, key, null);
    } else {
      Map<String, Object> pallet = new HashMap<>(Map.of("location", move.getText("from")));
      if (initialRecords.hasDetails(move.getText("pallet_id"))) {
        pallet.put(FreightModel.DETAILS_MARKER, true);
      }
      state.putValue(source, key, pallet);
    }
  }
}
