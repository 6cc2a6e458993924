package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.GapEnd;
import io.oxbow.engine.catalog.Guard;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.catalog.Restrictions;
import io.oxbow.engine.catalog.Revocation;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.expression.BodyRequiredException;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.RecordLayout;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the executions at a site that may differ between two catalogs of one history. It exempts
 * only the calls of stored procedures, and only from the kinds of record that it knows. {@code
 * ArchitectureTest} lists the methods of {@link Catalog} that it accounts for. Owned by one thread.
 */
public final class CatalogImpact implements ExecutionFilter {
  private final Catalog before;
  private final Catalog after;
  private final Set<String> changedProcedures = new HashSet<>();
  private final Set<String> changedRestrictionIds = new HashSet<>();

  /** The prefixes of the indexes that only one of the catalogs maintains. */
  private final List<String> changedIndexPrefixes;

  /** The guards of both catalogs that may decide differently in the other. */
  private final List<Guard> changedGuards;

  /** The keys that the changed restrictions name. */
  private final Set<String> changedRestrictionKeys = new HashSet<>();

  // A matcher caches the selectors of one catalog.
  private final RestrictionMatcher matcherBefore = new RestrictionMatcher();
  private final RestrictionMatcher matcherAfter = new RestrictionMatcher();

  private final boolean hasChangedFieldNames;
  private final boolean hasChangedRules;
  private final boolean mayAffectCalls;
  private boolean hasChangedValueRestriction;
  private boolean hasChangedSites;
  private boolean hasChangedIndexes;
  private boolean hasChangedFeatureVersion;
  private boolean hasChangedAcceptanceKey;
  private boolean affectsAllWrites;

  public CatalogImpact(Catalog before, Catalog after) {
    this.before = before;
    this.after = after;
    before.listChangedRecords(after).forEach(this::addChangedRecord);
    Set<List<?>> indexesBefore = describeIndexes(before);
    Set<List<?>> indexesAfter = describeIndexes(after);
    changedIndexPrefixes =
        Stream.concat(indexesBefore.stream(), indexesAfter.stream())
            .filter(index -> !indexesBefore.contains(index) || !indexesAfter.contains(index))
            .map(index -> (String) index.getFirst())
            .toList();
    hasChangedFieldNames =
        (hasChangedIndexes || !changedProcedures.isEmpty())
            && !collectFieldNames(before).equals(collectFieldNames(after));
    hasChangedRules =
        Stream.concat(before.getLatestProcedures().stream(), after.getLatestProcedures().stream())
            .anyMatch(record -> record.procedure().getRule() != null && isChanged(record));
    // The feature version decides only which rows a restriction selects.
    boolean hasChangedSelection = hasChangedFeatureVersion && !after.getRestrictions().isEmpty();
    changedGuards =
        Stream.concat(before.getGuards().stream(), after.getGuards().stream())
            .filter(guard -> hasChangedSelection || isChanged(guard.getRecord()))
            .toList();
    mayAffectCalls =
        !changedProcedures.isEmpty()
            || hasChangedSites
            || hasChangedAcceptanceKey
            || !before.hasSameRevocations(after);
    Stream.concat(
            before.getRestrictions().getAll().stream(), after.getRestrictions().getAll().stream())
        .filter(restriction -> changedRestrictionIds.contains(restriction.id()))
        .forEach(this::addChangedRestriction);
  }

  private void addChangedRestriction(Restriction restriction) {
    changedRestrictionKeys.addAll(restriction.keys());
    hasChangedValueRestriction |= restriction.index() != null;
  }

  /** Returns true if the filter must not be used, because it does not know what changed. */
  public boolean affectsAllWrites() {
    return affectsAllWrites;
  }

  private void addChangedRecord(String name) {
    int slash = name.indexOf('/');
    String rest = name.substring(slash + 1);
    switch (slash < 0 ? name : name.substring(0, slash + 1)) {
      case Catalog.TOPOLOGY_KEY, Catalog.SITE_PREFIX, Catalog.RETIRED_SITE_PREFIX ->
          hasChangedSites = true;
      case Catalog.PROCEDURE_PREFIX, Catalog.VERSION_STATE_PREFIX ->
          changedProcedures.add(rest.substring(0, rest.lastIndexOf('/')));
      case IndexRecord.KEY_PREFIX -> hasChangedIndexes = true;
      case Restrictions.PLACED_PREFIX, Restrictions.LIFTED_PREFIX ->
          changedRestrictionIds.add(rest);
      case FeatureVersion.KEY -> hasChangedFeatureVersion = true;
      case AcceptanceKey.RECORD_NAME -> hasChangedAcceptanceKey = true;
      case GapEnd.RECORD_NAME -> {}
      default -> affectsAllWrites = true;
    }
  }

  private boolean isChanged(ProcedureRecord record) {
    return changedProcedures.contains(record.name());
  }

  /** Returns what the entries of each maintained index depend on, starting with its prefix. */
  private static Set<List<?>> describeIndexes(Catalog catalog) {
    return catalog.getMaintainedIndexes().stream()
        .map(index -> List.of(index.prefix(), index.name(), index.id(), index.fields()))
        .collect(Collectors.toSet());
  }

  private static Set<String> collectFieldNames(Catalog catalog) {
    return catalog.streamUsedFieldNames().collect(Collectors.toSet());
  }

  @Override
  public boolean matchesExecution(
      Supplier<Write> write, int catalogUses, Supplier<List<RowAccess>> accesses) {
    boolean hasChangedRestrictions = !changedRestrictionIds.isEmpty() || !changedGuards.isEmpty();
    if ((catalogUses & CatalogUse.ANY) != 0
        || ((catalogUses & CatalogUse.TOPOLOGY) != 0 && hasChangedSites)
        || ((catalogUses & CatalogUse.RESTRICTIONS) != 0 && hasChangedRestrictions)
        || (mayAffectCalls && affectsCall(write.get()))) {
      return true;
    }
    return (hasChangedIndexes || hasChangedFieldNames || hasChangedRestrictions)
        && affectsAnyRow(accesses.get());
  }

  private boolean affectsAnyRow(List<RowAccess> accesses) {
    for (RowAccess access : accesses) {
      if (affectsRow(access)) {
        return true;
      }
    }
    return false;
  }

  /** Compares what every execution looks up: its procedure, its caller and its site. */
  private boolean affectsCall(Write write) {
    SiteRecord site = before.getAcceptingSite(write);
    return site == null
        || write.getProcedureVersion() == 0
        || write.isInline()
        || (!changedProcedures.isEmpty() && changedProcedures.contains(write.getProcedure()))
        || ((hasChangedRules || hasChangedSites) && before.isSuperseded(write))
        || isRevocationChanged(
            before.findCredentialRevocation(write), after.findCredentialRevocation(write))
        || isRevocationChanged(
            before.findPrincipalRevocation(write), after.findPrincipalRevocation(write))
        || isRevocationChanged(
            before.findSubmitterRevocation(write), after.findSubmitterRevocation(write))
        || (hasChangedSites && !keepsRights(write, site));
  }

  /** The acceptance key gives the time by which a revocation judges a write. */
  private boolean isRevocationChanged(@Nullable Revocation first, @Nullable Revocation second) {
    return !Objects.equals(first, second) || (first != null && hasChangedAcceptanceKey);
  }

  /**
   * An execution that lacked a right has {@link CatalogUse#TOPOLOGY}, so a new one needs no test.
   */
  private boolean keepsRights(Write write, SiteRecord site) {
    SiteRecord changedSite = after.getAcceptingSite(write);
    return changedSite != null
        && site.areRightsKeptBy(changedSite, write.getAcceptedCsn())
        && before
            .getOwners()
            .getPartitions(site.replicaSet())
            .equals(after.getOwners().getPartitions(site.replicaSet()));
  }

  private boolean affectsRow(RowAccess access) {
    RecordKey key = access.getKey();
    if (key.isInternal()) {
      // A look-up reads the record of its index.
      return hasChangedIndexes && Catalog.isSystemKey(key);
    }
    if (SplitRecords.isHiddenKey(key)) {
      return hasChangedFieldNames && SplitRecords.isBodyKey(key);
    }
    return isGuarded(changedGuards, key)
        || (access.isWritten() && (hasChangedIndex(key) || mayChangeLayout(access)))
        || (!changedRestrictionIds.isEmpty()
            && isGuarded(before.getGuards(), key)
            && mayBeSelected(access));
  }

  /** Returns whether a changed restriction selects the row. Only one by value needs its content. */
  private boolean mayBeSelected(RowAccess access) {
    RecordKey key = access.getKey();
    return changedRestrictionKeys.contains(key.getKey())
        || (hasChangedValueRestriction
            && (isRestrictionChanged(key, access.loadInput())
                || isRestrictionChanged(key, access.loadOutput())));
  }

  private boolean hasChangedIndex(RecordKey key) {
    return !changedIndexPrefixes.isEmpty()
        && changedIndexPrefixes.stream().anyMatch(key.getKey()::startsWith);
  }

  /** The used field names decide whether a large record is split. */
  private boolean mayChangeLayout(RowAccess access) {
    byte[] row = hasChangedFieldNames ? access.loadOutput() : null;
    return row != null
        && row.length >= RecordLayout.MIN_BODY_BYTES
        && !SplitRecords.isHead(access.getKey(), row);
  }

  private static boolean isGuarded(List<Guard> guards, RecordKey key) {
    for (Guard guard : guards) {
      if (guard.coversKey(key)) {
        return true;
      }
    }
    return false;
  }

  private boolean isRestrictionChanged(RecordKey key, byte @Nullable [] row) {
    try {
      return row != null
          && (isSelected(matcherBefore, before, key, row)
              || isSelected(matcherAfter, after, key, row));
    } catch (BodyRequiredException _) {
      return true;
    }
  }

  private boolean isSelected(
      RestrictionMatcher matcher, Catalog catalog, RecordKey key, byte[] row) {
    for (Restriction restriction :
        matcher.listSelecting(
            catalog.getRestrictions(), key.getKey(), row, /* includesRetained= */ true)) {
      if (changedRestrictionIds.contains(restriction.id())) {
        return true;
      }
    }
    return false;
  }
}
