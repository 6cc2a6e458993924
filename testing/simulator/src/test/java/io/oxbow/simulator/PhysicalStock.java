package io.oxbow.simulator;

import static io.oxbow.simulator.CutFleet.SHARED_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.simulator.CutFleet.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The units of one SKU that are really on the shelf. A clerk records one movement that did not
 * happen. A count at the site and a revert at headquarters may then both try to correct it.
 */
final class PhysicalStock {
  private final CutFleet fleet;
  private final RandomGenerator random;
  private final String sku;
  private final List<String> mistakeCsns = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private long shelfUnits;

  /** The argument of a {@code revert --after} that has run, and that an admin repeats; else 0. */
  private long revertedAfterCsn;

  private boolean hasMistake;
  private boolean hasTriedRevert;
  private boolean isCorrected;

  PhysicalStock(CutFleet fleet, RandomGenerator random, String sku) {
    this.fleet = fleet;
    this.random = random;
    this.sku = sku;
    receiveUnits(100);
  }

  void runStep() {
    int action = random.nextInt(4);
    if (action == 0) {
      receiveUnits(random.nextInt(1, 10));
    } else if (!hasMistake) {
      makeMistake();
    } else if (action == 1) {
      long counted =
          shelfUnits - getUnits(fleet.readAtSite(SHARED_SITE, "reservation/" + sku), "quantity");
      submitCall(
          "count_stock",
          Map.of("sku", sku, "counted", counted),
          commit -> isCorrected |= commit.isSuccess());
    } else if (hasTriedRevert) {
      receiveUnits(1);
    } else if (revertedAfterCsn != 0) {
      hasTriedRevert = true;
      revertWrites(Map.of("after", revertedAfterCsn));
    } else if (!mistakeCsns.isEmpty()) {
      hasTriedRevert = true;
      revertWrites(Map.of("csns", String.join(",", mistakeCsns)));
    }
    if (!fleet.isCut(SHARED_SITE)) {
      // A later count would hide a difference.
      checkRecords();
    }
  }

  /** Its site is connected. Returns whether the units were checked. */
  boolean checkRecords() {
    if (hasMistake && !isCorrected) {
      return false;
    }
    long available = getUnits(fleet.readCommitted(SHARED_SITE, "stock/" + sku), "available");
    long reserved = getUnits(fleet.readCommitted(SHARED_SITE, "reservation/" + sku), "quantity");
    assertThat(available + reserved).as("units after %s", log).isEqualTo(shelfUnits);
    return true;
  }

  private void makeMistake() {
    hasMistake = true;
    int kind = random.nextInt(5);
    if (kind == 0) {
      Map<String, ?> arguments = Map.of("partition", SHARED_SITE, "sku", sku, "quantity", 40);
      revertedAfterCsn = fleet.commitAtHeadquarters("receive_stock", arguments).csn() - 1;
      revertWrites(Map.of("after", revertedAfterCsn));
    } else if (kind < 3) {
      submitCall("receive_stock", Map.of("sku", sku, "quantity", 40), this::recordMistake);
    } else {
      submitCall(
          "reserve_stock",
          Map.of("sku", sku, "reservation_id", sku, "quantity", 30),
          this::recordMistake);
      submitCall("pick_stock", Map.of("reservation_id", sku), this::recordMistake);
    }
  }

  private void recordMistake(Commit commit) {
    mistakeCsns.add(Long.toString(commit.verdict().csn()));
  }

  private void revertWrites(Map<String, ?> selection) {
    boolean isReverted = fleet.revertWrites(selection, () -> {});
    log.add("revert " + selection + ": " + isReverted);
    isCorrected |= isReverted;
  }

  private void receiveUnits(int quantity) {
    shelfUnits += quantity;
    submitCall("receive_stock", Map.of("sku", sku, "quantity", quantity), _ -> {});
  }

  private void submitCall(String procedure, Map<String, ?> fields, Consumer<Commit> onVerdict) {
    Map<String, Object> arguments = new HashMap<>(fields);
    arguments.put("partition", SHARED_SITE);
    boolean isAccepted =
        fleet.submitCall(
            SHARED_SITE,
            procedure,
            arguments,
            commit -> {
              log.add(procedure + fields + ": " + commit);
              onVerdict.accept(commit);
            });
    assertThat(isAccepted).as("%s after %s", procedure, log).isTrue();
  }

  private static long getUnits(Map<String, Object> record, String field) {
    return (Long) record.getOrDefault(field, 0L);
  }
}
