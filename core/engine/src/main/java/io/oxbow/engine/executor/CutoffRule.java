package io.oxbow.engine.executor;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Revocation;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.VersionState;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Write;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for every catalog change that takes a permission away: a revocation, the closing of
 * a procedure version, and the removal of a subscription or a write right.
 *
 * <p>A change at CSN c rejects a write if the accepting node had applied c, or if the write's
 * replica set is {@linkplain Seal sealed} past c. Otherwise the node could not have known, so the
 * write runs and is listed as an exception. An instance judges one execution of one write, and
 * exists only if such a change concerns it.
 */
public final class CutoffRule {
  private final Catalog catalog;
  private final Write write;
  private final @Nullable SiteRecord site;

  /** The changes through this CSN apply to the write. */
  private final long effectiveCsn;

  private CutoffRule(Catalog catalog, Write write, @Nullable SiteRecord site, long effectiveCsn) {
    this.catalog = catalog;
    this.write = write;
    this.site = site;
    this.effectiveCsn = effectiveCsn;
  }

  /**
   * Returns the rule for {@code write}, or null if no change concerns it.
   *
   * @param site the accepting site, or null for headquarters, which has no tail to seal
   * @param sealReader null at a site: its tail follows its seal only after a disk's rollback
   */
  static @Nullable CutoffRule findRule(
      Catalog catalog, Write write, @Nullable SiteRecord site, @Nullable RecordReader sealReader) {
    long csn = write.getAcceptedCsn();
    if (findRevocation(catalog, write) == null
        && catalog.getVersionState(write).isOpen()
        && (site == null || site.history().getCutoffCsn() <= csn)
        && findNodeRevocationCsn(catalog, write, site) == 0) {
      return null;
    }
    if (site != null && sealReader != null) {
      csn = Math.max(csn, Seal.readFrom(sealReader, site.replicaSet()).sealedCsn());
    }
    return new CutoffRule(catalog, write, site, csn);
  }

  /** Returns the rejection of a revoked caller or a closed version, or null if the write runs. */
  @Nullable Execution findRejection() {
    if (isRejectedBy(catalog.findCredentialRevocation(write))
        || isRejectedBy(catalog.findPrincipalRevocation(write))
        || isRejectedBy(catalog.findSubmitterRevocation(write))) {
      return Execution.createConflict(
          Execution.FORBIDDEN, "the write's credential or principal is revoked", Map.of());
    }
    if (catalog.getVersionState(write).cutoffCsn() <= effectiveCsn) {
      return Execution.createConflict(
          Catalog.VERSION_CLOSED,
          describeClosedVersion(write.getProcedure(), write.getProcedureVersion()),
          Map.of("version", write.getProcedureVersion()));
    }
    return null;
  }

  /** Returns the site with the removed rights that the write may still use, or null if none. */
  @Nullable SiteRecord findFormerRights() {
    return site == null || site.history().getCutoffCsn() <= effectiveCsn
        ? null
        : site.withRightsRemovedAfter(effectiveCsn);
  }

  /** Adds a cause for each change in spite of which {@code execution} takes effect. */
  Execution addCauses(Execution execution, boolean usesFormerRight) {
    if (execution.getOutcome() == Outcome.CONFLICT) {
      return execution;
    }
    Execution listed = execution;
    Revocation revocation = findRevocation(catalog, write);
    if (revocation != null) {
      String change = "its credential or principal is revoked";
      listed = listed.withCause(createCause("credential_revoked", change, revocation.cutoffCsn()));
    }
    long nodeRevocationCsn = findNodeRevocationCsn(catalog, write, site);
    if (nodeRevocationCsn != 0) {
      String change = "a node of its replica set, which may have made the write, is revoked";
      listed = listed.withCause(createCause("node_revoked", change, nodeRevocationCsn));
    }
    VersionState version = catalog.getVersionState(write);
    if (version.listsLateWrites()) {
      String change = describeClosedVersion(write.getProcedure(), write.getProcedureVersion());
      listed = listed.withCause(createCause(Catalog.VERSION_CLOSED, change, version.cutoffCsn()));
    }
    if (usesFormerRight && site != null) {
      String change = "site '" + site.name() + "' lost a partition right that the write uses";
      listed =
          listed.withCause(createCause("right_removed", change, site.history().getCutoffCsn()));
    }
    return listed;
  }

  public static String describeClosedVersion(String procedure, int version) {
    return "version " + version + " of procedure '" + procedure + "' is closed";
  }

  private static @Nullable Revocation findRevocation(Catalog catalog, Write write) {
    Revocation revocation = catalog.findCredentialRevocation(write);
    revocation = revocation != null ? revocation : catalog.findPrincipalRevocation(write);
    return revocation != null ? revocation : catalog.findSubmitterRevocation(write);
  }

  /**
   * Returns the CSN that revoked a node of the write's replica set after its acceptance, or 0. A
   * node relays its peers' writes and can give its own any origin, so each may be that node's.
   */
  private static long findNodeRevocationCsn(
      Catalog catalog, Write write, @Nullable SiteRecord site) {
    long csn = site == null ? 0 : catalog.getNodeRevocationCsn(site.replicaSet());
    return csn > write.getAcceptedCsn() && write.mayChangeRecords() ? csn : 0;
  }

  /**
   * Headquarters acknowledges nothing before its verdict, so a revocation applies there at once.
   */
  private boolean isRejectedBy(@Nullable Revocation revocation) {
    return revocation != null
        && (site == null
            || revocation.cutoffCsn() <= effectiveCsn
            || revocation.sinceMillis()
                <= AcceptanceKey.getFirstAcceptTimeMillis(catalog.getAcceptanceKey(), write));
  }

  private ExceptionCause createCause(String code, String change, long cutoffCsn) {
    return ExceptionCause.create(
        code,
        "the write ran, because its node accepted it before learning that " + change,
        Map.of("accepted_csn", write.getAcceptedCsn(), "cutoff_csn", cutoffCsn));
  }
}
