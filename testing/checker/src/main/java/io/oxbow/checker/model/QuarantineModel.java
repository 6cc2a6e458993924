package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createRejection;
import static io.oxbow.checker.model.PalletModel.PALLET_PREFIX;

import io.oxbow.checker.history.HistoryEvent.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Quarantines and recalls. They bind a write of headquarters exactly. A site's write may have been
 * accepted before its node learned of a recall or of its lifting. The model then follows the
 * store's verdict, but only for a change that the node is not known to have applied.
 */
final class QuarantineModel {
  static final String FIELD = "quarantine";
  static final String CODE = "pallet_quarantined";

  private static final long NOT_LIFTED = Long.MAX_VALUE;

  /** One call of {@code place_restriction}. */
  private static final class Recall {
    final Fields arguments;
    final long placedCsn;
    long liftedCsn = NOT_LIFTED;

    /** The pallets whose value a write changed before its site knew of the recall. */
    final Set<String> retainingKeys = new HashSet<>();

    Recall(Fields arguments, long placedCsn) {
      this.arguments = arguments;
      this.placedCsn = placedCsn;
    }

    String getName() {
      return arguments.getText("name");
    }

    boolean selectsPallet(String key, Fields pallet) {
      Object value =
          switch (arguments.getText("index", "")) {
            case "" -> null;
            case "pallets_by_sku" -> pallet.findText("sku");
            case FreightModel.CARRIER_INDEX ->
                pallet.map().get("attributes") instanceof Map<?, ?> map ? map.get("carrier") : null;
            default ->
                throw new IllegalArgumentException("the model lacks the index of " + arguments);
          };
      return arguments.getList("keys").contains(key)
          || retainingKeys.contains(key)
          || (value != null
              && key.startsWith(PALLET_PREFIX)
              && arguments.getList("equals").equals(List.of(value)));
    }
  }

  private final ModelState state;
  private final HolderModel holders;
  private final List<Recall> recalls = new ArrayList<>();
  private boolean isCommitted;
  private long knownCsn;

  QuarantineModel(ModelState state, HolderModel holders) {
    this.state = state;
    this.holders = holders;
  }

  /** Every node that accepted the write had applied {@code appliedCsn}. */
  void beginWrite(@Nullable Verdict verdict, long appliedCsn) {
    isCommitted = verdict != null && verdict.isCommitted();
    knownCsn = verdict == null || holders.isHeadquartersWrite() ? NOT_LIFTED - 1 : appliedCsn;
  }

  ModelResult placeRecall(Fields arguments, long csn) {
    if (recalls.stream()
        .noneMatch(each -> each.liftedCsn == NOT_LIFTED && each.arguments.equals(arguments))) {
      recalls.add(new Recall(arguments, csn));
    }
    return ModelResult.createApplied(Map.of());
  }

  ModelResult liftRecall(Fields arguments, long csn) {
    String name = arguments.getText("name");
    List<Recall> lifted =
        recalls.stream()
            .filter(each -> each.liftedCsn == NOT_LIFTED && each.getName().equals(name))
            .toList();
    lifted.forEach(each -> each.liftedCsn = csn);
    return lifted.isEmpty()
        ? ModelResult.createRejection("unknown_restriction", Map.of("name", name))
        : ModelResult.createApplied(Map.of());
  }

  /** Runs {@code place_quarantine}, or else {@code lift_quarantine}. */
  ModelResult changeField(Fields arguments, HandoverModel handovers, boolean isPlacing) {
    String partition = arguments.getText("partition");
    String key = PALLET_PREFIX + arguments.getText("pallet_id");
    Map<String, Object> value = state.getValue(partition, key);
    if (value == null) {
      return createRejection("unknown_pallet", partition, key);
    }
    Fields pallet = new Fields(value);
    Fields titled = handovers.findTitledPallet(partition, key, pallet);
    if (!isPlacing && (titled == null || !titled.map().containsKey(FIELD))) {
      return createRejection("pallet_not_quarantined", partition, key);
    }
    if (!isPlacing && holders.isSiteRejection("quarantine_changed")) {
      return createRejection("quarantine_changed", partition, key);
    }
    if (titled == null) {
      return HandoverModel.rejectProvisional(partition, key, pallet);
    }
    handovers.deleteTitle(partition, key, pallet);
    Map<String, Object> changed = titled.copyMap();
    if (isPlacing) {
      changed.putIfAbsent(FIELD, Map.of("reason", arguments.getText("reason")));
    } else {
      changed.remove(FIELD);
    }
    state.putValue(partition, key, changed);
    return ModelResult.createApplied(Map.of("pallet_id", arguments.getText("pallet_id")));
  }

  /** Returns whether a search passes over {@code pallet}, which it could otherwise claim. */
  boolean isSkipped(String key, Fields pallet) {
    return isBoundByField(key, pallet)
        || recalls.stream().anyMatch(each -> isBoundByRecall(each, key, pallet));
  }

  /** Returns why the write may not claim or remove {@code pallet}, or null if it may. */
  @Nullable ModelResult findRejection(String partition, String key, Fields pallet) {
    return isBoundByField(key, pallet)
        ? createRejection(
            CODE,
            partition,
            key,
            "recall",
            null,
            "reason",
            pallet.getObject(FIELD).getText("reason"))
        : findRecallRejection(partition, key, pallet, _ -> true);
  }

  /**
   * Returns why a pallet without its title may not be shipped, or null if it may.
   *
   * @param legTitles the titles in its handover record, which its site can read
   * @param fleetTitles all of its titles, which reject only a write that no site has acknowledged
   */
  @Nullable ModelResult findTitleRejection(
      String partition, String key, List<Fields> legTitles, Collection<Fields> fleetTitles) {
    boolean mayLackPrediction = holders.isHeadquartersWrite() || holders.isSiteRejection(CODE);
    return Stream.concat(legTitles.stream(), fleetTitles.stream().filter(_ -> mayLackPrediction))
        .map(title -> findRejection(partition, key, title))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Keeps a pallet in the recalls that a committed change would have taken it out of. */
  void retainRecalls(String key, Fields pallet, Fields changed) {
    recalls.stream()
        .filter(each -> each.placedCsn > knownCsn)
        .filter(each -> each.selectsPallet(key, pallet) && !each.selectsPallet(key, changed))
        .forEach(each -> each.retainingKeys.add(key));
  }

  /** Returns the rejection of a change that would take {@code pallet} out of a recall, or null. */
  @Nullable ModelResult findEscapeRejection(
      String partition, String key, Fields pallet, Fields changed) {
    return findRecallRejection(
        partition,
        key,
        pallet,
        recall ->
            recalls.stream()
                .noneMatch(
                    each ->
                        each.getName().equals(recall.getName())
                            && each.liftedCsn == recall.liftedCsn
                            && each.selectsPallet(key, changed)));
  }

  /** The reason may name any recall that binds the write, not only a violated one. */
  private @Nullable ModelResult findRecallRejection(
      String partition, String key, Fields pallet, Predicate<Recall> isViolated) {
    List<Recall> binding =
        recalls.stream()
            .filter(each -> isBoundByRecall(each, key, pallet))
            .filter(each -> each.liftedCsn == NOT_LIFTED || holders.isSiteRejection(CODE))
            .toList();
    if (binding.stream().noneMatch(isViolated)) {
      return null;
    }
    Fields reported = holders.getReportedFields();
    Recall named =
        binding.stream()
            .filter(each -> each.getName().equals(reported.findText("recall")))
            .findFirst()
            .orElse(binding.getFirst());
    return createRejection(
        CODE,
        partition,
        key,
        "recall",
        named.getName(),
        "reason",
        named.arguments.getText("reason"));
  }

  private boolean isBoundByField(String key, Fields pallet) {
    return pallet.map().containsKey(FIELD) && !isGrantedToSite(key);
  }

  private boolean isBoundByRecall(Recall recall, String key, Fields pallet) {
    boolean isKnown = recall.liftedCsn == NOT_LIFTED && recall.placedCsn <= knownCsn;
    return recall.liftedCsn > knownCsn
        && recall.selectsPallet(key, pallet)
        && (isKnown || !isGrantedToSite(key));
  }

  /** Returns whether a site's write committed with a result that names no other pallet. */
  private boolean isGrantedToSite(String key) {
    String grantedId = holders.getReportedFields().findText("pallet_id");
    return isCommitted
        && !holders.isHeadquartersWrite()
        && (grantedId == null || key.equals(PALLET_PREFIX + grantedId));
  }
}
