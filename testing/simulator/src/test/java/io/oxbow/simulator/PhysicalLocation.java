package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.WriteStatus;
import io.oxbow.simulator.CutFleet.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The bay in which a pallet really is. It stays at one site, and moves between three bays. A clerk
 * records one move that did not happen. Real moves and a revert may then both correct it.
 */
final class PhysicalLocation {
  private static final List<String> BAYS = List.of("north", "south", "west");

  private final CutFleet fleet;
  private final RandomGenerator random;
  private final String id;
  private final String site;
  private final List<String> log = new ArrayList<>();
  private String bay = BAYS.getFirst();
  private boolean hasMistake;

  /** 0 until the mistake commits. */
  private long mistakeCsn;

  private boolean hasTriedRevert;
  private boolean isCorrected;
  private boolean hasRejection;

  PhysicalLocation(CutFleet fleet, RandomGenerator random, String id) {
    this.fleet = fleet;
    this.random = random;
    this.id = id;
    site = CutFleet.SITES.get(random.nextInt(CutFleet.SITES.size()));
    submitCall("create_pallet", Map.of("location", bay), _ -> {});
  }

  void runStep() {
    if (!hasMistake) {
      hasMistake = true;
      submitMove(BAYS.get(1), commit -> mistakeCsn = commit.verdict().csn());
    } else if (mistakeCsn == 0 || hasTriedRevert || random.nextInt(3) == 0) {
      movePallet();
    } else {
      hasTriedRevert = true;
      boolean isReverted =
          fleet.revertWrites(Map.of("csns", Long.toString(mistakeCsn)), this::moveDuringRevert);
      log.add("revert: " + isReverted);
      isCorrected |= isReverted;
    }
    if (!fleet.isCut(site)) {
      // A later move would hide a difference.
      checkRecords();
    }
  }

  /** Its site is connected. Returns whether the bay was checked. */
  boolean checkRecords() {
    if (hasRejection || (hasMistake && !isCorrected)) {
      return false;
    }
    assertThat(fleet.readCommitted(site, "pallet/" + id))
        .as("the pallet after %s", log)
        .containsEntry("location", bay);
    return true;
  }

  private void moveDuringRevert() {
    if (site.equals(CutFleet.SHARED_SITE) && !fleet.isCut(site)) {
      startRoundTrip();
    } else if (random.nextBoolean()) {
      movePallet();
    }
  }

  /** A worker whose scanner uses the commit node moves the pallet out and back. */
  private void startRoundTrip() {
    String start = readRecordedBay();
    String other = BAYS.get((BAYS.indexOf(start) + 1) % BAYS.size());
    fleet.startAtHeadquarters(
        "move_pallet",
        List.of(
            Map.of("partition", site, "pallet_id", id, "from", start, "to", other),
            Map.of("partition", site, "pallet_id", id, "from", other, "to", start)),
        results -> {
          List<Boolean> answers =
              results.stream().map(result -> !((WriteStatus) result).isRejected()).toList();
          log.add("hq moves from " + start + " and back: " + answers);
          bay = answers.getLast() ? start : answers.getFirst() ? other : bay;
          isCorrected |= answers.contains(true);
        });
  }

  /** Half of the moves end at the recorded bay again, so that the record does not show them. */
  private void movePallet() {
    int startIndex = BAYS.indexOf(readRecordedBay());
    moveToBay((startIndex + 1 + random.nextInt(2)) % BAYS.size());
    if (random.nextBoolean()) {
      moveToBay(startIndex);
    }
  }

  private void moveToBay(int index) {
    bay = BAYS.get(index);
    submitMove(bay, _ -> isCorrected = true);
  }

  private void submitMove(String destination, Consumer<Commit> onCommit) {
    submitCall("move_pallet", Map.of("from", readRecordedBay(), "to", destination), onCommit);
  }

  private String readRecordedBay() {
    return (String) fleet.readAtSite(site, "pallet/" + id).get("location");
  }

  private void submitCall(String procedure, Map<String, ?> fields, Consumer<Commit> onCommit) {
    Map<String, Object> arguments = new HashMap<>(fields);
    arguments.putAll(Map.of("partition", site, "pallet_id", id));
    boolean isGranted =
        fleet.submitCall(
            site,
            procedure,
            arguments,
            commit -> {
              log.add(site + " " + procedure + fields + ": " + commit);
              hasRejection |= !commit.isSuccess();
              if (commit.isSuccess()) {
                onCommit.accept(commit);
              }
            });
    assertThat(isGranted).as("%s after %s", procedure, log).isTrue();
  }
}
