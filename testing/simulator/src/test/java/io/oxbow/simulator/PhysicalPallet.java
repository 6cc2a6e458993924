package io.oxbow.simulator;

import static io.oxbow.simulator.CutFleet.SHARED_SITE;
import static io.oxbow.simulator.CutFleet.SITES;
import static io.oxbow.simulator.CutFleet.TRANSIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.WriteStatus;
import io.oxbow.simulator.CutFleet.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Where one pallet really is, and what workers do with it. They act on the answers that they get,
 * and make mistakes. The checks use only those facts, the verdicts and the final records.
 */
final class PhysicalPallet {
  private static final String DANGER = "glass";

  private record DeliveryNote(String shipmentId, String destination) {
    String getBay() {
      return "bay-" + shipmentId;
    }
  }

  private final CutFleet fleet;
  private final RandomGenerator random;
  private final String id;
  private final Set<String> recalledLots;
  private final List<DeliveryNote> scannedNotes = new ArrayList<>();
  private final List<String> log = new ArrayList<>();
  private final Set<String> causeCodes = new HashSet<>();

  /** The committed shipments that followed a recall or a quarantine, and that no cause names. */
  private final Set<Object> unlistedShipmentIds = new HashSet<>();

  /** The lots that were recalled when each shipment committed before the pallet's creation did. */
  private final Map<String, Set<String>> recalledLotsByEarlyShipment = new HashMap<>();

  /** Null on a truck. */
  private String site;

  private DeliveryNote currentNote;
  private DeliveryNote mistypedNote;
  private int shipmentCount;

  /** The granted writes that have no verdict yet. */
  private int pendingCount;

  private boolean isHeld;
  private boolean hasMistake;

  /** Whether a write that its worker was promised has been rejected, which lists it. */
  private boolean hasRejection;

  /** Those of the last committed write that set any; null before the creation commits. */
  private Map<?, ?> committedAttributes;

  private boolean isRestricted;

  /**
   * Whether a correction has committed before its title, and so counted as a pallet. That is
   * listed.
   */
  private boolean hasEarlyCorrection;

  PhysicalPallet(CutFleet fleet, RandomGenerator random, String id, Set<String> recalledLots) {
    this.fleet = fleet;
    this.random = random;
    this.id = id;
    this.recalledLots = recalledLots;
    site = SITES.get(random.nextInt(SITES.size()));
    String lot = drawLot(random);
    submitCall(
        site,
        "create_pallet",
        Map.of("location", "bay", "attributes", Map.of("lot", lot)),
        _ -> recordCreation(lot));
  }

  static String drawLot(RandomGenerator random) {
    return "L" + random.nextInt(4);
  }

  void noteRecalls() {
    isRestricted |=
        committedAttributes != null && recalledLots.contains(committedAttributes.get("lot"));
  }

  void runStep() {
    int action = random.nextInt(20);
    if (action < 3) {
      scanOldNote();
    } else if (site == null) {
      arriveAtDestination();
    } else if (action < 12) {
      shipOrRelease();
    } else if (action < 14) {
      isHeld |= submitCall(site, "claim_pallet", Map.of("holder", "x"), this::checkClaim);
    } else if (action < 17) {
      changeAttributes();
    } else {
      changeQuarantine();
    }
  }

  /** Tries to ship the pallet, which shows whether its restrictions are still in force. */
  void attemptShipment() {
    if (site == null) {
      arriveAtDestination();
    }
    if (isHeld) {
      shipOrRelease();
    }
    if (isRestricted) {
      shipOrRelease();
    }
  }

  /** Every site has been healed. Returns whether the pallet's location was checked. */
  boolean checkRecords() {
    List<String> titles = new ArrayList<>();
    List<String> records = new ArrayList<>();
    for (String partition : SITES) {
      Map<String, Object> record = fleet.readCommitted(partition, "pallet/" + id);
      boolean hasTitle =
          !record.containsKey("provisional_receipt")
              || !fleet.readCommitted(TRANSIT, "title/" + partition + "/pallet/" + id).isEmpty();
      if (!record.isEmpty()) {
        (hasTitle ? titles : records).add(partition);
      }
    }
    Map<String, Object> handover = fleet.readCommitted(TRANSIT, "handover/" + id);
    for (Object leg : (List<?>) handover.getOrDefault("shipments", List.of())) {
      if (((Map<?, ?>) leg).get("pallet") != null) {
        titles.add(TRANSIT);
      }
    }
    if (causeCodes.contains("duplicate_pallet")) {
      return false;
    }
    assertThat(titles).as("titles after %s", log).hasSize(1);
    if (hasRejection) {
      return false;
    }
    if (mistypedNote != null) {
      assertThat(titles).as("titles after %s", log).containsExactly(TRANSIT);
      return false;
    }
    assertThat(unlistedShipmentIds).as("unlisted shipments after %s", log).isEmpty();
    assertThat(titles).as("titles after %s", log).containsExactly(site == null ? TRANSIT : site);
    if (!hasEarlyCorrection) {
      assertThat(records).as("records without a title after %s", log).isEmpty();
    }
    return true;
  }

  private void shipOrRelease() {
    if (isHeld) {
      isHeld = !submitCall(site, "release_pallet", Map.of("holder", "x"), _ -> {});
      return;
    }
    String destination = SITES.get((SITES.indexOf(site) + 1 + random.nextInt(2)) % SITES.size());
    DeliveryNote note = new DeliveryNote("T" + ++shipmentCount, destination);
    Map<String, ?> arguments =
        Map.of(
            "shipment_id",
            note.shipmentId(),
            "to_partition",
            destination,
            "transit_partition",
            TRANSIT);
    if (shipmentCount < 12
        && submitCall(site, "ship_pallet", arguments, commit -> checkShipment(note, commit))) {
      site = null;
      currentNote = note;
    }
  }

  /** The truck is unloaded whatever the scanner answers. */
  private void arriveAtDestination() {
    site = currentNote.destination();
    int mistake = hasMistake ? -1 : random.nextInt(6);
    hasMistake |= mistake == 0 || mistake == 1;
    if (mistake == 0 && submitCall(site, "create_pallet", Map.of("location", "bay"), _ -> {})) {
      return;
    }
    boolean isReceived =
        scanNote(mistake == 1 ? "mistyped" : currentNote.shipmentId(), currentNote);
    hasRejection |= !isReceived;
    if (mistake == 1) {
      mistypedNote = currentNote;
    } else {
      scannedNotes.add(currentNote);
    }
  }

  /** Corrects the mistyped receipt, or else repeats one whose pallet has left. */
  private void scanOldNote() {
    if (mistypedNote != null) {
      if (scanNote(mistypedNote.shipmentId(), mistypedNote)) {
        mistypedNote = null;
        checkBay();
      }
    } else if (!scannedNotes.isEmpty()) {
      DeliveryNote note = scannedNotes.get(random.nextInt(scannedNotes.size()));
      if (!note.destination().equals(site)) {
        scanNote(note.shipmentId(), note);
      }
    }
  }

  /** A correction names the bay of an earlier visit, in which the pallet no longer is. */
  private void checkBay() {
    if (site != null && pendingCount == 0 && !hasRejection && !hasEarlyCorrection) {
      assertThat(fleet.readCommitted(site, "pallet/" + id))
          .as("the pallet after %s", log)
          .containsEntry("location", currentNote.getBay());
    }
  }

  private boolean scanNote(String shipmentId, DeliveryNote note) {
    return submitCall(
        note.destination(),
        "receive_pallet",
        Map.of("shipment_id", shipmentId, "location", note.getBay(), "transit_partition", TRANSIT),
        _ -> {});
  }

  private void changeAttributes() {
    String key = "pallet/" + id;
    if (random.nextBoolean()) {
      Map<String, ?> corrected = Map.of("lot", drawLot(random));
      WriteStatus verdict =
          fleet.commitAtHeadquarters(
              "set_attributes",
              Map.of("partition", SHARED_SITE, "key", key, "attributes", corrected));
      if (!verdict.isRejected()) {
        log.add("hq sets " + corrected);
        recordAttributes(corrected);
      }
    } else if (fleet.readAtSite(site, key).get("attributes") instanceof Map<?, ?> seen) {
      Map<Object, Object> changed = new HashMap<>(random.nextBoolean() ? Map.of() : seen);
      changed.put("carrier", "carrier-" + log.size());
      submitCall(
          site,
          "set_attributes",
          Map.of("key", key, "attributes", changed),
          _ -> {
            if (!causeCodes.contains("duplicate_pallet")) {
              assertThat(seen)
                  .as("overwritten attributes after %s", log)
                  .isEqualTo(committedAttributes);
            }
            recordAttributes(changed);
          });
    }
  }

  /** A site's supervisor lifts any quarantine that does not show the danger. */
  private void changeQuarantine() {
    Object seen = fleet.readAtSite(site, "pallet/" + id).get("quarantine");
    if (random.nextInt(3) == 0) {
      Map<String, ?> arguments =
          Map.of("partition", SHARED_SITE, "pallet_id", id, "reason", DANGER);
      if (!fleet.commitAtHeadquarters("place_quarantine", arguments).isRejected()) {
        log.add("hq quarantines");
        isRestricted = true;
      }
    } else if (seen == null) {
      submitCall(site, "place_quarantine", Map.of("reason", "torn wrap"), _ -> {});
    } else if (!seen.toString().contains(DANGER)) {
      submitCall(site, "lift_quarantine", Map.of(), _ -> {});
    }
  }

  private void recordCreation(String lot) {
    recordAttributes(Map.of("lot", lot));
    recalledLotsByEarlyShipment.forEach(
        (shipmentId, lots) -> {
          if (lots.contains(lot)) {
            unlistedShipmentIds.add(shipmentId);
          }
        });
  }

  private void recordAttributes(Map<?, ?> attributes) {
    committedAttributes = new HashMap<>(attributes);
    noteRecalls();
  }

  private void checkShipment(DeliveryNote note, Commit commit) {
    if (committedAttributes == null) {
      recalledLotsByEarlyShipment.put(note.shipmentId(), Set.copyOf(recalledLots));
    } else {
      checkClaim(commit);
    }
  }

  private void checkClaim(Commit commit) {
    if (isRestricted && !causeCodes.contains("duplicate_pallet")) {
      assertThat(commit.toString())
          .as("the verdict of a restricted pallet after %s", log)
          .contains("pallet_quarantined");
    }
  }

  private boolean submitCall(
      String caller, String procedure, Map<String, ?> fields, Consumer<Commit> onCommit) {
    Map<String, Object> arguments = new HashMap<>(fields);
    arguments.put("partition", caller);
    if (!fields.containsKey("key")) {
      arguments.put("pallet_id", id);
    }
    boolean mustBeRefused =
        List.of("ship_pallet", "claim_pallet").contains(procedure) && isKnownRestricted(caller);
    boolean isGranted =
        fleet.submitCall(
            caller,
            procedure,
            arguments,
            commit -> {
              pendingCount--;
              log.add("%n%s %s %s: %s".formatted(caller, procedure, fields, commit));
              hasRejection |= !commit.isSuccess();
              commit.listCauses().forEach(cause -> recordCause(cause, procedure, fields));
              if (commit.isSuccess()) {
                onCommit.accept(commit);
              }
            });
    pendingCount += isGranted ? 1 : 0;
    assertThat(isGranted && mustBeRefused)
        .as(
            "a granted %s of a pallet that its site knew to be restricted, after %s",
            procedure, log)
        .isFalse();
    return isGranted;
  }

  /** An exception excuses only a site that could not know, so this one must answer no. */
  private boolean isKnownRestricted(String caller) {
    return isRestricted
        && !fleet.isCut(caller)
        && pendingCount == 0
        && !hasRejection
        && !causeCodes.contains("duplicate_pallet");
  }

  private void recordCause(Map<String, Object> cause, String procedure, Map<String, ?> fields) {
    causeCodes.add((String) cause.get("code"));
    Object shipmentId = ((Map<?, ?>) cause.get("details")).get("shipment_id");
    if (cause.get("code").equals("receipt_corrected")) {
      hasEarlyCorrection |=
          !procedure.equals("receive_pallet") || !shipmentId.equals(fields.get("shipment_id"));
    }
    if (cause.get("code").equals("pallet_quarantined")) {
      unlistedShipmentIds.remove(shipmentId);
    }
  }
}
