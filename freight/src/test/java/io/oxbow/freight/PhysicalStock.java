package io.oxbow.freight;

import static io.oxbow.freight.CutFleet.SHARED_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.analysis.RevertPlanner.NotRevertibleException;
import io.oxbow.freight.CutFleet.Commit;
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
  private final List<Commit> mistakes = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private long shelfUnits;
  private boolean hasMistake;
  private boolean isCorrected;

  PhysicalStock(CutFleet fleet, RandomGenerator random, String sku) {
    this.fleet = fleet;
    this.random = random;
    this.sku = sku;
    receiveUnits(100);
  }

  void runStep() throws NotRevertibleException {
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
          commit -> isCorrected |= commit.execution().isSuccess());
    } else {
      for (Commit mistake : mistakes.reversed()) {
        boolean isReverted = fleet.revertWrite(mistake);
        log.add("revert of " + mistake.write().getProcedure() + ": " + isReverted);
        isCorrected |= isReverted;
      }
    }
  }

  /** Every site has been healed. Returns whether the units were checked. */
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
    if (random.nextBoolean()) {
      submitCall("receive_stock", Map.of("sku", sku, "quantity", 900), mistakes::add);
    } else {
      submitCall(
          "reserve_stock",
          Map.of("sku", sku, "reservation_id", sku, "quantity", 30),
          mistakes::add);
      submitCall("pick_stock", Map.of("reservation_id", sku), mistakes::add);
    }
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
              log.add(
                  procedure + fields + ": " + FreightStore.formatWithCauses(commit.execution()));
              onVerdict.accept(commit);
            });
    assertThat(isAccepted).as("%s after %s", procedure, log).isTrue();
  }

  private static long getUnits(Map<String, Object> record, String field) {
    return (Long) record.getOrDefault(field, 0L);
  }
}
