package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createRejection;
import static io.oxbow.checker.model.ModelState.UNKNOWN_SITE;

import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who may change a holding. A history does not say what a site had seen when it accepted a write,
 * nor which site accepted a roaming client's. Where the rules depend on that, and only there, the
 * model follows the store's verdict if it is a possible one.
 */
final class HolderModel {
  private static final String HEADQUARTERS = "hq";

  private final ModelState state;
  private String site = UNKNOWN_SITE;
  private boolean isSupervisor;
  private Map<String, Object> reported = Map.of();

  HolderModel(ModelState state) {
    this.state = state;
  }

  void beginWrite(@Nullable SessionSite session, @Nullable Verdict verdict) {
    site = session == null ? UNKNOWN_SITE : session.site();
    isSupervisor = session != null && session.isSupervisor();
    reported = verdict == null ? Map.of() : verdict.detail();
  }

  boolean isHeadquartersWrite() {
    return site.equals(HEADQUARTERS);
  }

  /** Returns whether the store gave this rejection to a write that can have seen an older state. */
  boolean isSiteRejection(String code) {
    return !site.equals(HEADQUARTERS) && code.equals(reported.get("code"));
  }

  /** Returns the result or the reason's details of a write that can have seen an older state. */
  Fields getSiteVerdict() {
    return site.equals(HEADQUARTERS) ? new Fields(Map.of()) : getReportedFields();
  }

  /**
   * Returns the result that the write's site predicted, as far as its verdict shows: the result
   * itself, or the details of a rejection with one of {@code lossCodes}. Returns null if the write
   * has chosen in its turn.
   */
  @Nullable Fields findChoice(String... lossCodes) {
    boolean isResult = !reported.isEmpty() && !reported.containsKey("code");
    return !site.equals(HEADQUARTERS)
            && (isResult || Arrays.stream(lossCodes).anyMatch(this::isSiteRejection))
        ? getReportedFields()
        : null;
  }

  void addHolding(Fields arguments, String key) {
    state.setHolderSite(arguments.getText("partition"), key, arguments.getText("for_site", site));
  }

  /** Returns the {@code site} of a rejection that the holding under {@code key} causes. */
  @Nullable String getWinningSite(String partition, String key) {
    String holderSite = state.getHolderSite(partition, key);
    return UNKNOWN_SITE.equals(holderSite) ? getReportedFields().findText("site") : holderSite;
  }

  /** Returns whether the history leaves open if the holding is of the write's site. */
  boolean isUncertain(String partition, String key) {
    String holderSite = state.getHolderSite(partition, key);
    return !site.equals(HEADQUARTERS)
        && !HEADQUARTERS.equals(holderSite)
        && (site.equals(UNKNOWN_SITE) || UNKNOWN_SITE.equals(holderSite));
  }

  /** Returns whether the write's site may change the holding without an override. */
  boolean isUsable(String partition, String key) {
    String holderSite = state.getHolderSite(partition, key);
    return site.equals(holderSite) || HEADQUARTERS.equals(holderSite);
  }

  /** Returns why the write may not change the holding under {@code key}, or null if it may. */
  @Nullable ModelResult findRejection(String partition, String key) {
    String winningSite = getWinningSite(partition, key);
    boolean isForeign =
        state.getHolderSite(partition, key) != null
            && (isUncertain(partition, key)
                ? isSiteRejection("not_holder") && !site.equals(winningSite)
                : !isUsable(partition, key));
    if (isForeign && !(site.equals(HEADQUARTERS) && isSupervisor)) {
      return createRejection("not_holder", partition, key, "site", winningSite);
    }
    return isSiteRejection("holding_changed")
        ? createRejection("holding_changed", partition, key, "site", winningSite)
        : null;
  }

  ModelResult rejectExisting(String partition, String key) {
    return createRejection(
        "already_exists", partition, key, "site", getWinningSite(partition, key));
  }

  /** Returns the result or the reason's details of the store's verdict. */
  Fields getReportedFields() {
    return new Fields(reported.get("details") instanceof Map<?, ?> details ? details : reported);
  }
}
