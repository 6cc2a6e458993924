package io.oxbow.engine.catalog;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Compares the records of a forked node's {@link Catalog} with those of the restored one. */
public final class LostCatalogChanges {
  private static final String REVOKED_NODE_PREFIX =
      Catalog.REVOKED_PRINCIPAL_PREFIX + Catalog.NODE_PRINCIPAL_PREFIX;

  /** The digest of a {@link Change} that has deleted its record. */
  public static final long DELETION_DIGEST = -1;

  /** The prefixes of the records that an admin's command deletes. */
  public static final List<String> DELETABLE_PREFIXES =
      List.of(
          Catalog.REVOKED_CREDENTIAL_PREFIX,
          Catalog.REVOKED_PRINCIPAL_PREFIX,
          IndexRecord.KEY_PREFIX);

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
   * The catalog of a forked node.
   *
   * @param restores the restores that led to the node's history
   * @param csnsByName the CSN of each record that has a {@link #computeDigest digest}
   */
  public record NodeCatalog(long csn, Restores restores, Map<String, Long> csnsByName) {
    /** A node of release 0.7.0 names no restores, so only its own generation is known. */
    private boolean sharesCsn(long sharedCsn, RestoreRecord fork) {
      return sharedCsn <= fork.forkCsn()
          && (restores.findLatest() == null
              ? Histories.getGeneration(fork.forkCsn()) == Histories.getGeneration(csn)
              : restores.containsCsn(sharedCsn));
    }
  }

  /**
   * Returns the lost changes that have left no record: liftings, reinstatements and dropped
   * indexes. Their evidence is a record that {@code node} has had, and lacks. Their CSNs are
   * unknown, so each gets the node's, and a lifting that of the node's first lost record of a
   * restriction, which it must precede.
   *
   * @param fork the restore that has lost the node's CSN
   * @param versionsByName the history's records with one of {@link #DELETABLE_PREFIXES}
   */
  public static List<Change> listDeletions(
      Catalog catalog, RestoreRecord fork, Map<String, Long> versionsByName, NodeCatalog node) {
    List<Change> changes = new ArrayList<>();
    long liftingDigest = computeHash(Restrictions.encodeLifting()).orElseThrow();
    long liftingCsn =
        node.csnsByName().entrySet().stream()
            .filter(record -> Restrictions.isRecordName(record.getKey()))
            .mapToLong(Map.Entry::getValue)
            .filter(csn -> csn > fork.forkCsn())
            .min()
            .orElse(node.csn());
    for (Restriction active : catalog.getRestrictions().listActive()) {
      if (node.sharesCsn(active.placedCsn(), fork)
          && !node.csnsByName().containsKey(Restrictions.PLACED_PREFIX + active.id())) {
        changes.add(
            new Change(Restrictions.LIFTED_PREFIX + active.id(), liftingCsn, liftingDigest));
      }
    }
    versionsByName.forEach(
        (name, version) -> {
          IndexRecord index = findIndex(catalog, name);
          // The build of an index rewrites its record.
          if (node.sharesCsn(index == null ? version : index.id(), fork)
              && (index == null || index.state() != IndexRecord.State.DROPPING)
              && !node.csnsByName().containsKey(name)) {
            changes.add(new Change(name, node.csn(), DELETION_DIGEST));
          }
        });
    return changes;
  }

  private static @Nullable IndexRecord findIndex(Catalog catalog, String recordName) {
    return catalog.getIndexes().stream()
        .filter(index -> recordName.equals(IndexRecord.KEY_PREFIX + index.name()))
        .findFirst()
        .orElse(null);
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
   * Compares the record of {@code change} with the restored history's.
   *
   * @param value the history's value, or null
   * @param isRewritten whether the history wrote that value after the restore that lost the change
   */
  public static Status getStatus(
      Catalog catalog, Change change, byte @Nullable [] value, boolean isRewritten) {
    String name = change.name();
    long digest = change.digest();
    if (digest == DELETION_DIGEST) {
      return getDeletionStatus(catalog, change, value == null || isRewritten);
    }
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

  /** The sites' pending writes may need a reinstatement, and may still read an index. */
  private static Status getDeletionStatus(Catalog catalog, Change change, boolean isReplaced) {
    IndexRecord index = findIndex(catalog, change.name());
    if (index == null) {
      return isReplaced ? Status.REPEATED : Status.MISSING;
    }
    return index.id() > change.csn() || index.state() == IndexRecord.State.DROPPING
        ? Status.REPEATED
        : Status.REPEAT_AFTERWARDS;
  }

  /**
   * Compares a lost revocation, of which only an admin's machine knows, with {@code catalog}.
   *
   * @param firstRejectedMillis the accept time from which it rejected pending writes
   */
  public static Status getRevocationStatus(Catalog catalog, String name, long firstRejectedMillis) {
    Revocation current = catalog.findRevocation(name);
    return current != null && getFirstRejectedMillis(current) <= firstRejectedMillis
        ? Status.REPEATED
        : getOpenStatus(catalog, name);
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
    return getFirstRejectedMillis(Revocation.decode(value, /* version= */ 1));
  }

  private static long getFirstRejectedMillis(Revocation revocation) {
    return revocation.cutoffCsn() == 0 ? 0 : revocation.sinceMillis();
  }

  private static OptionalLong computeHash(byte[] bytes) {
    return OptionalLong.of(ByteHashing.computeHash(bytes, 0, bytes.length));
  }
}
