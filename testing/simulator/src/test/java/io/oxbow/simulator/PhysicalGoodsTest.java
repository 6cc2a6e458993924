package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the store with a model of the goods themselves, under cuts, mistyped and repeated scans,
 * recalls and reverts. Unlike the checker's model, it has none of the procedures' rules.
 */
final class PhysicalGoodsTest {
  private static final int SEED_COUNT = Integer.getInteger("oxbow.seeds", 100);
  private static final int STEP_COUNT = 150;
  private static final int PALLET_COUNT = 5;
  private static final int SKU_COUNT = 3;

  private final AtomicInteger locatedPalletCount = new AtomicInteger();
  private final AtomicInteger checkedSkuCount = new AtomicInteger();
  private final AtomicInteger checkedBayCount = new AtomicInteger();

  @Test
  void everyPalletAndUnitIsAccountedForOnceOrListed() {
    IntStream.rangeClosed(1, SEED_COUNT).parallel().forEach(this::runSeed);

    // An exception excuses a difference, so most goods must have none.
    assertThat(locatedPalletCount).hasValueGreaterThan(SEED_COUNT * PALLET_COUNT / 2);
    assertThat(checkedSkuCount).hasValueGreaterThan(SEED_COUNT * SKU_COUNT / 2);
    assertThat(checkedBayCount).hasValueGreaterThan(SEED_COUNT / 2);
  }

  void runSeed(int seed) {
    try (CutFleet fleet = new CutFleet(seed)) {
      runSteps(fleet, new SplittableRandom(seed));
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private void runSteps(CutFleet fleet, SplittableRandom random) {
    PhysicalLocation location = new PhysicalLocation(fleet, random, "moved");
    Set<String> recalledLots = new HashSet<>();
    List<PhysicalPallet> pallets = new ArrayList<>();
    List<PhysicalStock> stocks = new ArrayList<>();
    for (int index = 0; index < SKU_COUNT; index++) {
      stocks.add(new PhysicalStock(fleet, random, "S" + index));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      String site = CutFleet.SITES.get(random.nextInt(CutFleet.SITES.size()));
      int palletIndex = random.nextInt(PALLET_COUNT);
      int action = random.nextInt(100);
      if (action < 8) {
        fleet.cutSite(site);
      } else if (action < 16) {
        fleet.healSite(site);
      } else if (action == 16) {
        String lot = PhysicalPallet.drawLot(random);
        Map<String, ?> recall =
            Map.of(
                "name",
                "lot-" + lot.substring(1),
                "reason",
                "r",
                "index",
                "lots",
                "equals",
                List.of(lot));
        assertThat(fleet.commitAtHeadquarters("place_restriction", recall).isRejected()).isFalse();
        recalledLots.add(lot);
        pallets.forEach(PhysicalPallet::noteRecalls);
      } else if (action < 30) {
        stocks.get(random.nextInt(SKU_COUNT)).runStep();
      } else if (action < 33) {
        location.runStep();
      } else if (palletIndex < pallets.size()) {
        pallets.get(palletIndex).runStep();
      } else {
        pallets.add(new PhysicalPallet(fleet, random, "P" + pallets.size(), recalledLots));
      }
    }
    CutFleet.SITES.forEach(fleet::healSite);
    pallets.forEach(PhysicalPallet::attemptShipment);
    pallets.forEach(pallet -> locatedPalletCount.addAndGet(pallet.checkRecords() ? 1 : 0));
    stocks.forEach(stock -> checkedSkuCount.addAndGet(stock.checkRecords() ? 1 : 0));
    checkedBayCount.addAndGet(location.checkRecords() ? 1 : 0);
  }
}
