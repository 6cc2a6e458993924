package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createMap;
import static io.oxbow.checker.model.Fields.createRejection;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pallet procedures. */
final class PalletModel {
  static final String PALLET_PREFIX = "pallet/";
  static final String MARKER_PREFIX = "moved_pallet/";

  private final ModelState state;
  private final HolderModel holders;
  private final HandoverModel handovers;
  private final QuarantineModel quarantines;

  PalletModel(
      ModelState state, HolderModel holders, HandoverModel handovers, QuarantineModel quarantines) {
    this.quarantines = quarantines;
    this.handovers = handovers;
    this.state = state;
    this.holders = holders;
  }

  ModelResult createPallet(Fields arguments, Map<String, Object> details) {
    String partition = arguments.getText("partition");
    String palletId = arguments.getText("pallet_id");
    String key = PALLET_PREFIX + palletId;
    if (findPallet(partition, key) != null || hasMarker(partition, palletId)) {
      return createRejection("already_exists", partition, key);
    }
    Set<String> titlePartitions = handovers.listTitles(palletId).keySet();
    // The prediction of a partition's owner stands, and a history does not name the owners.
    if (!titlePartitions.isEmpty()
        && (holders.isHeadquartersWrite() || holders.isSiteRejection("already_exists"))) {
      String reported = holders.getReportedFields().findText("partition");
      return createRejection(
          "already_exists",
          reported != null && titlePartitions.contains(reported)
              ? reported
              : titlePartitions.iterator().next(),
          key);
    }
    Map<String, Object> fields = new HashMap<>(arguments.copyMap());
    fields.putAll(details);
    putPallet(partition, key, new Fields(fields), arguments.getText("location"), null, List.of());
    return ModelResult.createApplied(Map.of("pallet_id", palletId));
  }

  ModelResult movePallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = PALLET_PREFIX + arguments.getText("pallet_id");
    Fields pallet = findPallet(partition, key);
    String location = pallet == null ? null : pallet.getText("location");
    if (pallet == null || !arguments.getText("from").equals(location)) {
      return createRejection("wrong_location", partition, key, "location", location);
    }
    String holder = pallet.findText("holder");
    if (holder != null && !holder.equals(arguments.findText("holder"))) {
      return rejectUnavailable(partition, key);
    }
    ModelResult rejection = holder == null ? null : holders.findRejection(partition, key);
    if (rejection != null) {
      return rejection;
    }
    String targetPartition = arguments.getText("to_partition", partition);
    if (!targetPartition.equals(partition)) {
      if (findPallet(targetPartition, key) != null) {
        return createRejection("already_exists", targetPartition, key);
      }
      Fields titled = handovers.findTitledPallet(partition, key, pallet);
      if (titled == null) {
        return HandoverModel.rejectProvisional(partition, key, pallet);
      }
      rejection = quarantines.findRejection(partition, key, titled);
      if (rejection != null) {
        return rejection;
      }
      handovers.deleteTitle(partition, key, pallet);
      pallet = titled;
      state.putValue(partition, key, null);
      state.setHolderSite(targetPartition, key, state.getHolderSite(partition, key));
      state.setHolderSite(partition, key, null);
      String markerKey = MARKER_PREFIX + arguments.getText("pallet_id");
      state.putValue(partition, markerKey, Map.of("to_partition", targetPartition));
      state.putValue(targetPartition, markerKey, null);
    }
    putPallet(
        targetPartition,
        key,
        pallet,
        arguments.getText("to"),
        holder,
        pallet.getList("claim_candidates"));
    return ModelResult.createApplied(Map.of("location", arguments.getText("to")));
  }

  ModelResult claimPallet(Fields arguments) {
    String partition = arguments.getText("partition");
    List<Object> candidates = listCandidates(arguments);
    for (Object palletId : candidates) {
      String key = PALLET_PREFIX + palletId;
      Fields pallet = findPallet(partition, key);
      Fields titled = pallet == null ? null : handovers.findTitledPallet(partition, key, pallet);
      if (pallet != null
          && titled != null
          && pallet.findText("holder") == null
          && !quarantines.isSkipped(key, titled)) {
        handovers.deleteTitle(partition, key, pallet);
        putPallet(
            partition,
            key,
            titled,
            pallet.getText("location"),
            arguments.getText("holder"),
            candidates);
        holders.addHolding(arguments, key);
        return createGrant(candidates, palletId);
      }
    }
    String key = PALLET_PREFIX + candidates.getFirst();
    Fields pallet = findPallet(partition, key);
    if (pallet == null || pallet.findText("holder") != null) {
      return rejectUnavailable(partition, key);
    }
    Fields titled = handovers.findTitledPallet(partition, key, pallet);
    ModelResult rejection =
        quarantines.findRejection(partition, key, titled == null ? pallet : titled);
    if (rejection != null) {
      return rejection;
    }
    // Only a verdict that the model cannot explain skips a titled pallet without this rejection.
    return titled == null
        ? HandoverModel.rejectProvisional(partition, key, pallet)
        : createGrant(candidates, candidates.getFirst());
  }

  /**
   * A history does not have the accepting node's clock, so it must give each {@code received_at}.
   */
  ModelResult reserveOldestPallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String sku = arguments.getText("sku");
    Map<String, Instant> receiptTimes = new TreeMap<>();
    state.scanRecords(
        partition,
        PALLET_PREFIX,
        (key, value) -> {
          Fields titled = handovers.findTitledPallet(partition, key, new Fields(value));
          if (titled != null && sku.equals(titled.findText("sku")) && value.get("holder") == null) {
            receiptTimes.put(key, Instant.parse(titled.getText("received_at")));
          }
        });
    String key = findChosenKey();
    if (key == null) {
      removeQuarantined(partition, receiptTimes);
    }
    if (key == null && receiptTimes.isEmpty()) {
      return createRejection("no_free_pallet", partition, PALLET_PREFIX, "sku", sku);
    }
    if (key == null) {
      key = Collections.min(receiptTimes.entrySet(), Map.Entry.comparingByValue()).getKey();
    } else if (!receiptTimes.containsKey(key)) {
      Fields pallet = findPallet(partition, key);
      return pallet != null && pallet.findText("holder") == null
          ? createRejection("choice_unavailable", partition, key)
          : rejectUnavailable(partition, key);
    }
    Map<String, Object> claim = arguments.copyMap();
    claim.put("pallet_id", key.substring(PALLET_PREFIX.length()));
    return claimPallet(new Fields(claim));
  }

  /** If all of {@code pallets} are quarantined, the confirmed ones stay, and reject the write. */
  private void removeQuarantined(String partition, Map<String, Instant> pallets) {
    List<String> skippedKeys = new ArrayList<>();
    List<String> provisionalKeys = new ArrayList<>();
    for (String key : pallets.keySet()) {
      Fields pallet = Objects.requireNonNull(findPallet(partition, key));
      Fields titled = Objects.requireNonNull(handovers.findTitledPallet(partition, key, pallet));
      if (quarantines.isSkipped(key, titled)) {
        skippedKeys.add(key);
      }
      if (!titled.equals(pallet)) {
        provisionalKeys.add(key);
      }
    }
    (skippedKeys.size() < pallets.size() ? skippedKeys : provisionalKeys).forEach(pallets::remove);
  }

  private @Nullable String findChosenKey() {
    Fields choice =
        holders.findChoice(
            "pallet_held", "unknown_pallet", "choice_unavailable", QuarantineModel.CODE);
    if (choice == null) {
      return null;
    }
    String palletId = choice.findText("pallet_id");
    return palletId == null ? choice.findText("key") : PALLET_PREFIX + palletId;
  }

  ModelResult shipPallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = PALLET_PREFIX + arguments.getText("pallet_id");
    Fields pallet = findPallet(partition, key);
    return pallet != null && pallet.findText("holder") == null
        ? handovers.shipPallet(arguments, pallet)
        : rejectUnavailable(partition, key);
  }

  ModelResult releasePallet(Fields arguments) {
    String partition = arguments.getText("partition");
    List<Object> candidates = listCandidates(arguments);
    String requestedKey = PALLET_PREFIX + candidates.getFirst();
    Map<Object, Fields> held = new HashMap<>();
    for (Object palletId : candidates) {
      Fields pallet = findPallet(partition, PALLET_PREFIX + palletId);
      if (pallet != null && arguments.getText("holder").equals(pallet.findText("holder"))) {
        held.put(palletId, pallet);
      }
    }
    if (held.isEmpty()) {
      return rejectUnavailable(partition, requestedKey);
    }
    List<?> matches = findMatches(partition, candidates, held);
    Fields pallet = Objects.requireNonNull(held.get(matches.getFirst()));
    boolean isOtherClaim =
        candidates.size() > 1 && !pallet.getList("claim_candidates").equals(candidates);
    // The claim that the site observed may have ended, which these rejections report.
    boolean mayHaveObservedClaim =
        holders.isSiteRejection("holding_changed") || holders.isSiteRejection("not_holder");
    if (matches.stream().distinct().count() > 1 || (isOtherClaim && !mayHaveObservedClaim)) {
      return createRejection("ambiguous_release", partition, requestedKey, "pallet_ids", matches);
    }
    String key = PALLET_PREFIX + matches.getFirst();
    ModelResult rejection = holders.findRejection(partition, key);
    if (rejection != null) {
      return rejection;
    }
    putPallet(partition, key, pallet, pallet.getText("location"), null, List.of());
    state.setHolderSite(partition, key, null);
    return createGrant(candidates, matches.getFirst());
  }

  /** Returns the ids of those {@code held} pallets that a release can mean. */
  private List<?> findMatches(String partition, List<Object> candidates, Map<Object, Fields> held) {
    Fields verdict = holders.getSiteVerdict();
    for (Object palletId : held.keySet()) {
      // The site may have seen only this claim.
      if (!holders.isSiteRejection("ambiguous_release")
          && (palletId.equals(verdict.findText("pallet_id"))
              || (PALLET_PREFIX + palletId).equals(verdict.findText("key")))) {
        return List.of(palletId);
      }
    }
    List<?> ambiguousIds = verdict.getList("pallet_ids");
    if (!ambiguousIds.isEmpty()
        && held.keySet().containsAll(ambiguousIds)
        && held.keySet().stream()
            .anyMatch(id -> holders.isUncertain(partition, PALLET_PREFIX + id))) {
      return ambiguousIds;
    }
    List<Object> matches = candidates.stream().filter(held::containsKey).toList();
    matches = preferMatching(matches, id -> holders.isUsable(partition, PALLET_PREFIX + id));
    return preferMatching(
        matches,
        id -> Objects.requireNonNull(held.get(id)).getList("claim_candidates").equals(candidates));
  }

  private static List<Object> preferMatching(List<Object> palletIds, Predicate<Object> predicate) {
    List<Object> matching = palletIds.stream().filter(predicate).toList();
    return matching.isEmpty() ? palletIds : matching;
  }

  private static List<Object> listCandidates(Fields arguments) {
    List<Object> palletIds = new ArrayList<>(arguments.getList("alternatives"));
    palletIds.addFirst(arguments.getText("pallet_id"));
    return palletIds;
  }

  private static ModelResult createGrant(List<Object> candidates, Object palletId) {
    return ModelResult.createGranted(
        palletId.equals(candidates.getFirst()), Map.of("pallet_id", palletId));
  }

  private ModelResult rejectUnavailable(String partition, String key) {
    Fields pallet = findPallet(partition, key);
    if (pallet == null) {
      return createRejection("unknown_pallet", partition, key);
    }
    String holder = pallet.findText("holder");
    return holder == null
        ? createRejection("pallet_not_held", partition, key)
        : createRejection(
            "pallet_held",
            partition,
            key,
            "holder",
            holder,
            "site",
            holders.getWinningSite(partition, key));
  }

  private boolean hasMarker(String partition, String palletId) {
    return state.getValue(partition, MARKER_PREFIX + palletId) != null;
  }

  private @Nullable Fields findPallet(String partition, String key) {
    Map<String, Object> value = state.getValue(partition, key);
    return value == null ? null : new Fields(value);
  }

  private void putPallet(
      String partition,
      String key,
      Fields previous,
      String location,
      @Nullable String holder,
      List<?> candidates) {
    Map<String, Object> value = createMap("location", location, "holder", holder);
    if (previous.map().containsKey(FreightModel.DETAILS_MARKER)) {
      value.put(FreightModel.DETAILS_MARKER, true);
    }
    for (String name : List.of("sku", "received_at", "attributes", QuarantineModel.FIELD)) {
      value.compute(name, (_, _) -> previous.map().get(name));
    }
    HandoverModel.copyReceipt(previous, value);
    if (candidates.size() > 1) {
      value.put("claim_candidates", candidates);
    }
    state.putValue(partition, key, value);
  }
}
