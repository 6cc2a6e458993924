package io.oxbow.engine.catalog;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Compares the records of a forked node's {@link Catalog} with those of the restored one. */
public final class LostCatalogChanges {
  private static final String REVOKED_NODE_PREFIX =
      Catalog.REVOKED_PRINCIPAL_PREFIX + Catalog.NODE_PRINCIPAL_PREFIX;

  /** What an admin has yet to do about a lost change. */
  public enum Status {
    REPEATED,
    /** The sites' writes may depend on the change, so it precedes their resubmission. */
    MISSING,
    /** A procedure version has the lost one's number, but another definition. */
    DIFFERENT,
    /** The change would exclude a node that may have writes to resubmit. */
    REPEAT_AFTERWARDS;

    public boolean blocksResubmission() {
      return this == MISSING || this == DIFFERENT;
    }
  }

  /** A lost change, with the record's name and {@link #computeDigest digest}. */
  public record Change(String name, long csn, long digest) {}

  private LostCatalogChanges() {}

  /**
   * Returns the lost liftings whose records a later change of the restrictions has deleted. Their
   * evidence is a restriction that is in force in {@code catalog}, and that a forked node lacks.
   * Each gets the CSN of the node's first lost record of a restriction.
   *
   * @param restores those that relate the node's CSNs to the history
   * @param csnsByName the CSN of each record of the node's catalog
   */
  public static List<Change> listDeletedLiftings(
      Catalog catalog, Restores restores, Map<String, Long> csnsByName) {
    long firstLostCsn =
        csnsByName.entrySet().stream()
            .filter(record -> Restrictions.isRecordName(record.getKey()))
            .mapToLong(Map.Entry::getValue)
            .filter(csn -> !restores.containsCsn(csn))
            .min()
            .orElse(0);
    RestoreRecord fork = restores.findFork(firstLostCsn);
    // A generation that the history lacks may have started before a restriction was placed.
    if (fork == null
        || Histories.getGeneration(fork.forkCsn()) != Histories.getGeneration(firstLostCsn)) {
      return List.of();
    }
    long digest = computeHash(Restrictions.encodeLifting()).orElseThrow();
    return catalog.getRestrictions().listActive().stream()
        .filter(each -> each.placedCsn() <= fork.forkCsn())
        .filter(each -> !csnsByName.containsKey(Restrictions.PLACED_PREFIX + each.id()))
        .map(each -> new Change(Restrictions.LIFTED_PREFIX + each.id(), firstLostCsn, digest))
        .toList();
  }

  /**
   * Hashes what a repetition of the change must reproduce, which excludes its CSNs. Returns nothing
   * for a record that no admin's command writes by itself.
   */
  public static OptionalLong computeDigest(String name, byte[] value) {
    if (name.startsWith(Catalog.PROCEDURE_PREFIX)) {
      return computeHash(Objects.requireNonNull(MapValues.splitMap(value).get("definition")));
    }
    if (name.startsWith(Catalog.SITE_PREFIX)) {
      return computeHash(SiteRecord.decode(value, 0).encode());
    }
    if (name.startsWith(IndexRecord.KEY_PREFIX)) {
      IndexRecord index = IndexRecord.decode(value, 0);
      return index.state() == IndexRecord.State.DROPPING
          ? OptionalLong.empty()
          : computeHash(Values.fromJava(List.of(index.prefix(), index.fields())));
    }
    if (name.startsWith(Catalog.VERSION_STATE_PREFIX)
        || Restrictions.isRecordName(name)
        || name.equals(FeatureVersion.KEY)) {
      return computeHash(value);
    }
    if (isRevocation(name)) {
      return OptionalLong.of(getFirstRejectedMillis(value));
    }
    return name.startsWith(Catalog.RETIRED_SITE_PREFIX) ? OptionalLong.of(0) : OptionalLong.empty();
  }

  /**
   * Compares the lost record {@code name} with the restored history's.
   *
   * @param value the history's value, or null
   * @param isRewritten whether the history wrote that value after the restore that lost the change
   */
  public static Status getStatus(
      Catalog catalog, String name, long digest, byte @Nullable [] value, boolean isRewritten) {
    if (value != null && computeDigest(name, value).equals(OptionalLong.of(digest))) {
      return Status.REPEATED;
    }
    if (value != null && isRevocation(name)) {
      return getFirstRejectedMillis(value) < digest
          ? Status.REPEATED
          : getOpenStatus(catalog, name);
    }
    if (value != null && name.startsWith(Catalog.PROCEDURE_PREFIX)) {
      return Status.DIFFERENT;
    }
    String site = name.substring(name.indexOf('/') + 1);
    // An index that is being dropped has no digest, and its registration is still to come.
    if ((value != null && isRewritten && computeDigest(name, value).isPresent())
        || (name.startsWith(Catalog.SITE_PREFIX) && catalog.getRetiredSite(site) != null)) {
      return Status.REPEATED;
    }
    return getOpenStatus(catalog, name);
  }

  private static Status getOpenStatus(Catalog catalog, String name) {
    String site = name.substring(name.indexOf('/') + 1);
    return name.startsWith(REVOKED_NODE_PREFIX)
            || (name.startsWith(Catalog.RETIRED_SITE_PREFIX) && catalog.getSite(site) != null)
        ? Status.REPEAT_AFTERWARDS
        : Status.MISSING;
  }

  /** If record {@code name} is that of a registered site, returns the name of its retirement. */
  public static @Nullable String findRetirementKey(Catalog catalog, String name) {
    String site = name.substring(name.indexOf('/') + 1);
    return name.startsWith(Catalog.SITE_PREFIX) && catalog.getSite(site) != null
        ? Catalog.RETIRED_SITE_PREFIX + site
        : null;
  }

  private static boolean isRevocation(String name) {
    return name.startsWith(Catalog.REVOKED_CREDENTIAL_PREFIX)
        || name.startsWith(Catalog.REVOKED_PRINCIPAL_PREFIX);
  }

  /** Returns the accept time from which a revocation rejects pending writes. */
  private static long getFirstRejectedMillis(byte[] value) {
    Revocation revocation = Revocation.decode(value, /* version= */ 1);
    return revocation.cutoffCsn() == 0 ? 0 : revocation.sinceMillis();
  }

  private static OptionalLong computeHash(byte[] bytes) {
    return OptionalLong.of(ByteHashing.computeHash(bytes, 0, bytes.length));
  }
}
