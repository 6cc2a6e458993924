package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent.FinalGoods;
import io.oxbow.checker.history.HistoryEvent.PredictedSuccess;
import io.oxbow.checker.history.HistoryEvent.Resend;
import io.oxbow.checker.history.HistoryEvent.Submission;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.model.InitialRecords;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks the goods themselves, from what clients were told and from the final records. It does not
 * use the model, so it finds a fault that the model shares with the procedures.
 *
 * <ul>
 *   <li>Each SKU's units are conserved: only receipts, counts and picks change their total.
 *   <li>A pick or a release consumes a reservation that its site can have seen.
 *   <li>A pallet that one partition created exists once, and has at most one holder.
 *   <li>Only an id that several writes used can be rejected with {@code holding_changed}.
 * </ul>
 */
final class GoodsCheck {
  /** A collision can only hide a violation. */
  private static final int ID_FILTER_BITS = 1 << 24;

  private static final Set<String> CREATING_PROCEDURES =
      Set.of("reserve_stock", "reserve_order", "book_dock", "book_next_slot");
  private static final Set<String> OBSERVING_PROCEDURES =
      Set.of("release_stock", "pick_stock", "cancel_booking", "reschedule_booking");

  private record Reservation(WriteId creator, String sku) {}

  /** The ids of reservations and bookings that more than one write tried to create. */
  private static final class ReusedIds {
    private final BitSet usedIds = new BitSet();
    private final BitSet reusedIds = new BitSet();

    void addWrite(Write write) {
      if (CREATING_PROCEDURES.contains(write.operation().procedure())) {
        int index = getFilterIndex(write);
        (usedIds.get(index) ? reusedIds : usedIds).set(index);
      }
    }

    boolean containsIdOf(Write write) {
      return reusedIds.get(getFilterIndex(write));
    }

    private static int getFilterIndex(Write write) {
      String name = getHoldingName(write.operation().arguments());
      return Math.floorMod(name.hashCode(), ID_FILTER_BITS);
    }
  }

  private final CheckResult result;
  private final Map<WriteId, List<Long>> submissionMicros = new HashMap<>();
  private final Set<WriteId> idsResentWithObservations = new HashSet<>();
  private final Map<WriteId, Long> predictionMicros = new HashMap<>();
  private final Map<String, Map<String, Object>> finalGoods = new HashMap<>();
  private final Set<String> usedPartitions = new HashSet<>();
  private final Map<String, Long> expectedGoods = new HashMap<>();
  private final Map<String, Reservation> reservations = new HashMap<>();
  private final Set<String> createdPallets = new HashSet<>();
  private final Map<String, Long> holderCounts = new HashMap<>();
  private final ReusedIds issuedIds = new ReusedIds();
  private final ReusedIds executedIds = new ReusedIds();

  private final RestoreCheck restoreCheck;

  private final InitialRecords initialRecords;

  GoodsCheck(CheckResult result, RestoreCheck restoreCheck, InitialRecords initialRecords) {
    this.initialRecords = initialRecords;
    this.restoreCheck = restoreCheck;
    this.result = result;
  }

  void addWrite(Write write) {
    issuedIds.addWrite(write);
  }

  void addSubmission(Submission event) {
    submissionMicros
        .computeIfAbsent(new WriteId(event.session(), event.sequence()), _ -> new ArrayList<>())
        .add(event.micros());
  }

  void addResend(Resend event) {
    if (event.hasObservations()) {
      idsResentWithObservations.add(new WriteId(event.session(), event.sequence()));
    }
  }

  void addPrediction(PredictedSuccess event) {
    predictionMicros.put(new WriteId(event.session(), event.sequence()), event.micros());
  }

  void addFinalGoods(FinalGoods event) {
    finalGoods.put(event.partition(), event.counts());
  }

  /** Takes the verdicts in CSN order. */
  void visitVerdict(Write write, Verdict verdict) {
    checkIdReuse(write, verdict);
    Map<String, Object> arguments = write.operation().arguments();
    Object partition = arguments.get("partition");
    if (!verdict.isCommitted() || partition == null) {
      return;
    }
    usedPartitions.add(partition.toString());
    for (String name : List.of("to_partition", "transit_partition")) {
      usedPartitions.add(Objects.requireNonNullElse(arguments.get(name), partition).toString());
    }
    Map<String, Object> granted = verdict.detail();
    switch (write.operation().procedure()) {
      case "receive_stock" ->
          addGoods("stock/" + arguments.get("sku"), getLong(arguments, "quantity"));
      case "count_stock" ->
          addGoods("stock/" + arguments.get("sku"), getLong(granted, "difference"));
      case "reserve_stock", "reserve_order" ->
          reservations.put(
              getHoldingName(arguments),
              new Reservation(
                  new WriteId(write.session(), write.sequence()),
                  String.valueOf(arguments.get("sku"))));
      case "release_stock", "pick_stock" -> consumeReservation(write, verdict);
      case "create_pallet", "create_detailed_pallet" -> {
        if (createdPallets.add(partition + "/" + arguments.get("pallet_id"))) {
          addGoods("pallet/" + arguments.get("pallet_id"), 1);
        }
      }
      case "claim_pallet", "reserve_oldest_pallet" -> addHolders(partition.toString(), verdict, 1);
      case "release_pallet" -> addHolders(partition.toString(), verdict, -1);
      default -> {}
    }
  }

  /** Compares the totals, if the history has the final goods of every partition. */
  void checkConservation() {
    if (!finalGoods.keySet().containsAll(usedPartitions)) {
      return;
    }
    Map<String, Long> storedGoods = new HashMap<>();
    expectedGoods.keySet().forEach(name -> storedGoods.put(name, 0L));
    for (Map<String, Object> counts : finalGoods.values()) {
      counts.forEach((name, count) -> storedGoods.merge(name, (Long) count, Long::sum));
    }
    storedGoods.forEach(
        (name, storedCount) -> {
          result.incrementCount(Counter.GOODS_TOTALS);
          long expectedCount = expectedGoods.getOrDefault(name, 0L);
          if (storedCount != expectedCount) {
            addViolation(
                "all partitions hold %d of %s, expected %d"
                    .formatted(storedCount, name, expectedCount));
          }
        });
  }

  private void consumeReservation(Write write, Verdict verdict) {
    Map<String, Object> arguments = write.operation().arguments();
    String name = getHoldingName(arguments);
    Reservation reservation =
        arguments.get("quantity") == null ? reservations.remove(name) : reservations.get(name);
    if (reservation == null) {
      addViolation(write + " consumed a reservation that nobody held: " + verdict);
      return;
    }
    checkCausality(write, reservation.creator());
    if (write.operation().procedure().equals("pick_stock")) {
      for (Object element :
          (List<?>) verdict.detail().getOrDefault("lines", List.of(verdict.detail()))) {
        Map<?, ?> line = (Map<?, ?>) element;
        addGoods(
            "stock/" + Objects.requireNonNullElse(line.get("sku"), reservation.sku()),
            -getLong(line, "quantity"));
      }
    }
  }

  /** A write that was sent twice may commit as the copy whose prediction nobody received. */
  private void checkCausality(Write write, WriteId creator) {
    WriteId id = new WriteId(write.session(), write.sequence());
    Long seenMicros = predictionMicros.get(id);
    List<Long> creationMicros = submissionMicros.get(creator);
    if (seenMicros == null
        || creationMicros == null
        || submissionMicros.getOrDefault(id, List.of()).size() != 1) {
      return;
    }
    result.incrementCount(Counter.OBSERVED_HOLDINGS);
    if (Collections.min(creationMicros) > seenMicros) {
      addViolation(
          "%s consumed the reservation of %s, which was sent after its site had seen another one"
              .formatted(write.operation(), creator));
    }
  }

  private void addHolders(String partition, Verdict verdict, long change) {
    String pallet = "pallet/" + verdict.detail().get("pallet_id");
    long holderCount = holderCounts.merge(pallet, change, Long::sum);
    long loadedCount = initialRecords.findValue(partition, pallet) == null ? 0 : 1;
    long palletCount = loadedCount + expectedGoods.getOrDefault(pallet, 0L);
    if (holderCount < 0 || holderCount > palletCount) {
      addViolation(
          "%s, which %d partitions created, has %d holders after %s"
              .formatted(pallet, palletCount, holderCount, verdict));
    }
  }

  private void checkIdReuse(Write write, Verdict verdict) {
    executedIds.addWrite(write);
    if (OBSERVING_PROCEDURES.contains(write.operation().procedure())
        && "holding_changed".equals(verdict.detail().get("code"))) {
      result.incrementCount(Counter.CHANGED_HOLDINGS);
      // After a restore, the write that made the observed holding may run later, or never. It may
      // also run later if a resend has carried the observation to a node without that write.
      WriteId id = new WriteId(write.session(), write.sequence());
      boolean wasResent = idsResentWithObservations.contains(id);
      ReusedIds ids =
          wasResent || restoreCheck.followsRestore(verdict.csn()) ? issuedIds : executedIds;
      if (!ids.containsIdOf(write)) {
        addViolation("only one write used the id of " + write + ", which has " + verdict);
      }
    }
  }

  private static String getHoldingName(Map<String, Object> arguments) {
    return arguments.get("partition")
        + "/"
        + arguments.getOrDefault("reservation_id", "")
        + "/"
        + arguments.getOrDefault("booking_id", "");
  }

  private static long getLong(Map<?, ?> fields, String name) {
    return fields.get(name) instanceof Long number ? number : 0;
  }

  private void addGoods(String name, long change) {
    expectedGoods.merge(name, change, Long::sum);
  }

  private void addViolation(String message) {
    result.addViolation(Check.SERIAL_EXECUTION, "goods: " + message);
  }
}
