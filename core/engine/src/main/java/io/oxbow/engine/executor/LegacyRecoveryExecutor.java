package io.oxbow.engine.executor;

import io.oxbow.engine.analysis.ArgumentPartitions;
import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.VersionState;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes the recovery steps that releases 0.2.0 to 0.6.0 logged. It runs a write that committed
 * before a restore under the catalog of that time. An admin repeats the lost catalog changes before
 * the recovery, so the current catalog also has those that followed the write. Owned by the thread
 * of its command.
 */
public final class LegacyRecoveryExecutor {

  /**
   * With {@code SITE/PARTITION}, these name the removal of a right, which has no record of its own.
   */
  private static final String WRITE_RIGHT_PREFIX = "write_right/";

  private static final String SUBSCRIPTION_PREFIX = "subscription/";

  /** Precedes the name of a repeated change. The record's version is the change's position. */
  private static final String POSITION_PREFIX = "position/";

  /**
   * What is known of a write's order with its revocation and its version's closing. The CSN of a
   * write that a late round ran follows them, although the write may have preceded them.
   */
  public enum CutoffOrder {
    /** Only the CSN decides, as in release 0.3.0. */
    BY_CSN,
    /** The write has committed, so they do not reject it. */
    NOT_REJECTED,
    PRECEDES,
    /** As {@link #NOT_REJECTED}, but the CSN is an estimate, so the version counts as open. */
    ESTIMATED
  }

  private record Grant(Catalog catalog, String site, Set<String> partitions) {}

  private record Removal(Catalog catalog, List<RecordKey> keys) {}

  private record Opening(Catalog catalog, RecordKey versionStateKey) {}

  private final Map<String, Long> changeCsnsByKey;
  private final NavigableSet<Long> changeCsns;
  private final boolean opensVersions;
  private final boolean grantsScheduledRights;
  private final Map<Long, Catalog> catalogsByNextChangeCsn = new HashMap<>();
  private final Map<Grant, Catalog> catalogsByGrant = new HashMap<>();
  private final Map<Removal, Catalog> catalogsByRemoval = new HashMap<>();
  private final Map<Opening, Catalog> catalogsByOpening = new HashMap<>();
  private final Map<Catalog, Catalog> ownerlessCatalogs = new HashMap<>();
  private Catalog currentCatalog = Catalog.EMPTY;

  /**
   * {@code changeCsnsByKey} has the CSNs that the catalog changes had in the lost history. Both
   * flags are false for a step that release 0.5.0 or earlier logged.
   */
  public LegacyRecoveryExecutor(
      Map<String, Long> changeCsnsByKey, boolean opensVersions, boolean grantsScheduledRights) {
    this.grantsScheduledRights = grantsScheduledRights;
    this.opensVersions = opensVersions;
    this.changeCsnsByKey = changeCsnsByKey;
    changeCsns = new TreeSet<>(changeCsnsByKey.values());
  }

  public static boolean isProcedureChange(String change) {
    return change.startsWith(Catalog.PROCEDURE_PREFIX);
  }

  /**
   * Returns the effect that records the position of a repeated change among the recovered writes.
   * Its own CSN precedes them all, which would mislead the next recovery.
   */
  public static Execution markPosition(String change) {
    return Execution.createApplied(null, createPositionKey(change), Values.fromJava(Map.of()));
  }

  public static RecordKey createPositionKey(String change) {
    return Catalog.createKey(POSITION_PREFIX + change);
  }

  public static boolean isRegistration(Write write) {
    return write.getProcedure().equals(BuiltInProcedure.REGISTER_PROCEDURE);
  }

  /**
   * Returns the catalog record that keeps the version number of an undone registration from being
   * used again, since writes name versions by number. Returns null for any other write.
   *
   * @param result that of the write's former commit
   */
  public static @Nullable Execution reserveUndoneVersion(
      Catalog catalog, Write write, byte @Nullable [] result) {
    if (result == null || !isRegistration(write)) {
      return null;
    }
    ValueNode fields = ValueNode.decode("result", result);
    String name = fields.getField("name").getString();
    int version = (int) fields.getField("version").getLong(1, Integer.MAX_VALUE);
    return catalog.getProcedure(name, version) != null
        ? null
        : Execution.createApplied(
            null, VersionState.createKey(name, version), VersionState.encode(/* isOpen= */ false));
  }

  /**
   * Runs {@code write}, which committed at {@code csn}. The catalog does not show a right that was
   * both granted and removed after the backup, so the verdict is the evidence of it, and the write
   * is listed.
   *
   * @param result that of the verdict
   * @param partitions those of the verdict
   */
  public Execution repeatCommit(
      WriteExecutor executor,
      Catalog catalog,
      Write write,
      long csn,
      byte @Nullable [] result,
      @Nullable List<String> partitions,
      CutoffOrder cutoffOrder,
      RecordReader reader) {
    Catalog former = getCatalogAt(catalog, csn);
    if (write.getProcedureVersion() != 0 && former.getProcedure(write) == null) {
      // The position of a write whose verdict has expired is inexact.
      former = catalog;
    }
    if (cutoffOrder == CutoffOrder.ESTIMATED && write.getProcedureVersion() != 0) {
      RecordKey key = VersionState.createKey(write.getProcedure(), write.getProcedureVersion());
      former =
          catalogsByOpening.computeIfAbsent(
              new Opening(former, key), LegacyRecoveryExecutor::openVersion);
    }
    if (mustHideCutoff(cutoffOrder, former, write, Execution.FORBIDDEN, reader)) {
      former = removeRecords(former, listRevocationKeys(former, write));
    }
    if (mustHideCutoff(cutoffOrder, former, write, Catalog.VERSION_CLOSED, reader)) {
      former = removeRecords(former, listLaterVersionKeys(former, write));
    }
    boolean wasPermittedCall =
        ScheduledCalls.isScheduledRun(write)
            && result != null
            && !ScheduledCalls.isForbiddenCall(result);
    if (wasPermittedCall) {
      // The catalog does not show when a partition got its owner, but no owner stopped this call.
      former = ownerlessCatalogs.computeIfAbsent(former, LegacyRecoveryExecutor::removeOwners);
    }
    Execution execution = executor.execute(former, write, reader);
    Write forbidden = execution.isForbidden() ? write : null;
    if (grantsScheduledRights && wasPermittedCall && forbidden == null) {
      forbidden = findForbiddenCall(former, write, execution);
    }
    SiteRecord site = forbidden == null ? null : former.getAcceptingOrRetiredSite(forbidden);
    if (forbidden == null || site == null) {
      return execution;
    }
    Set<String> used = new TreeSet<>(Objects.requireNonNullElse(partitions, List.of()));
    used.addAll(
        Objects.requireNonNullElse(
            ArgumentPartitions.listPartitions(former, forbidden), List.of()));
    used.removeIf(partition -> partition.startsWith("_"));
    Catalog granting =
        catalogsByGrant.computeIfAbsent(
            new Grant(former, site.name(), used), grant -> addRights(grant, site));
    Execution granted = executor.execute(granting, write, reader);
    if (granted.getOutcome() == Outcome.CONFLICT
        || findForbiddenCall(granting, write, granted) != null) {
      return granted;
    }
    ExceptionCause cause =
        ExceptionCause.create(
            "right_removed",
            "a recovery ran the write, because it had committed with a right that site '"
                + site.name()
                + "' lacks in the restored catalog",
            Map.of("accepted_csn", write.getAcceptedCsn()));
    boolean isListedAtSite =
        ScheduledCalls.isScheduledRun(write) && currentCatalog.getSite(site.name()) != null;
    return granted.withCause(isListedAtSite ? cause.withReplicaSet(site.replicaSet()) : cause);
  }

  /**
   * Returns the scheduled call of {@code run}, as a write of the call's site, if {@code execution}
   * has rejected it as forbidden. The run itself applies even then.
   */
  private static @Nullable Write findForbiddenCall(
      Catalog catalog, Write run, Execution execution) {
    byte[] result = execution.getDetail();
    if (!ScheduledCalls.isScheduledRun(run)
        || result == null
        || !ScheduledCalls.isForbiddenCall(result)) {
      return null;
    }
    ValueNode call = ValueNode.decode("result", result);
    return NestedCall.createWrite(
        catalog,
        run,
        NestedCall.getId(run),
        new Caller(
            call.getField("principal").getString(),
            run.getCredentialId(),
            run.getRole(),
            call.getField("site").getString()),
        call.getField("procedure").getString(),
        Objects.requireNonNull(MapValues.splitMap(result).get("args")));
  }

  /** {@code code} is that of the rejection which the cutoff causes. */
  private static boolean mustHideCutoff(
      CutoffOrder order, Catalog catalog, Write write, String code, RecordReader reader) {
    if (order == CutoffOrder.BY_CSN || order == CutoffOrder.PRECEDES) {
      return order == CutoffOrder.PRECEDES;
    }
    CutoffRule rule =
        CutoffRule.findRule(catalog, write, catalog.getAcceptingOrRetiredSite(write), reader);
    Execution rejection = rule == null ? null : rule.findRejection();
    return rejection != null
        && code.equals(Values.toJavaMap(Objects.requireNonNull(rejection.getDetail())).get("code"));
  }

  private static List<RecordKey> listRevocationKeys(Catalog catalog, Write write) {
    List<RecordKey> keys = new ArrayList<>();
    if (catalog.findCredentialRevocation(write) != null) {
      keys.add(Catalog.createKey(Catalog.REVOKED_CREDENTIAL_PREFIX + write.getCredentialId()));
    }
    if (catalog.findPrincipalRevocation(write) != null) {
      keys.add(
          Catalog.createKey(
              Catalog.REVOKED_PRINCIPAL_PREFIX + write.getSessionKey().getPrincipal()));
    }
    return keys;
  }

  /** Returns the versions without which that of {@code write} is the latest, if it is closed. */
  private static List<RecordKey> listLaterVersionKeys(Catalog catalog, Write write) {
    if (!catalog.getVersionState(write).listsLateWrites()) {
      return List.of();
    }
    String name = write.getProcedure();
    int latestVersion =
        Objects.requireNonNull(catalog.getProcedure(name, WriteRequest.LATEST_VERSION)).version();
    return IntStream.rangeClosed(write.getProcedureVersion() + 1, latestVersion)
        .mapToObj(version -> ProcedureRecord.createKey(name, version))
        .toList();
  }

  private Catalog removeRecords(Catalog catalog, List<RecordKey> keys) {
    return keys.isEmpty()
        ? catalog
        : catalogsByRemoval.computeIfAbsent(
            new Removal(catalog, keys),
            _ -> {
              Catalog.Builder builder = catalog.toBuilder();
              keys.forEach(key -> builder.applyRecord(key, 0, null));
              return builder.build();
            });
  }

  private Catalog getCatalogAt(Catalog catalog, long csn) {
    if (!catalog.equals(currentCatalog)) {
      currentCatalog = catalog;
      catalogsByNextChangeCsn.clear();
      catalogsByGrant.clear();
      catalogsByRemoval.clear();
      catalogsByOpening.clear();
      ownerlessCatalogs.clear();
    }
    Long nextChangeCsn = changeCsns.higher(csn);
    return nextChangeCsn == null
        ? catalog
        : catalogsByNextChangeCsn.computeIfAbsent(nextChangeCsn, this::revertChanges);
  }

  /** Returns the catalog without the changes from {@code firstCsn} on. New rights remain. */
  private Catalog revertChanges(long firstCsn) {
    Catalog.Builder builder = currentCatalog.toBuilder();
    Map<String, SiteRecord> sites = new TreeMap<>();
    changeCsnsByKey.forEach(
        (key, csn) -> {
          if (csn < firstCsn) {
            return;
          }
          String[] parts = key.split("/", 3);
          boolean isWriteRight = key.startsWith(WRITE_RIGHT_PREFIX);
          if (isWriteRight || key.startsWith(SUBSCRIPTION_PREFIX)) {
            List<String> partition = List.of(parts[2]);
            sites.computeIfAbsent(parts[1], this::findSite);
            sites.computeIfPresent(
                parts[1],
                (_, site) ->
                    isWriteRight
                        ? addWriteRights(site, partition)
                        : site.withSubscriptions(addPartitions(site.subscriptions(), partition)));
            return;
          }
          // A superseded version without a record of its state counts as closed.
          boolean opensVersion = opensVersions && key.startsWith(Catalog.VERSION_STATE_PREFIX);
          builder.applyRecord(
              Catalog.createKey(key),
              0,
              opensVersion ? VersionState.encode(/* isOpen= */ true) : null);
          if (key.startsWith(Catalog.RETIRED_SITE_PREFIX)) {
            sites.computeIfAbsent(parts[1], this::findSite);
          }
        });
    sites.values().forEach(site -> putSite(builder, site));
    return builder.build();
  }

  private @Nullable SiteRecord findSite(String name) {
    SiteRecord site = currentCatalog.getSite(name);
    return site != null ? site : currentCatalog.getRetiredSite(name);
  }

  private static Catalog addRights(Grant grant, SiteRecord site) {
    Catalog.Builder builder = grant.catalog().toBuilder();
    putSite(builder, addWriteRights(site, grant.partitions()));
    return builder.build();
  }

  private static Catalog openVersion(Opening opening) {
    Catalog.Builder builder = opening.catalog().toBuilder();
    builder.applyRecord(opening.versionStateKey(), 0, VersionState.encode(/* isOpen= */ true));
    return builder.build();
  }

  private static Catalog removeOwners(Catalog catalog) {
    Catalog.Builder builder = catalog.toBuilder();
    catalog.getSites().forEach(site -> putSite(builder, site.withoutOwnedPartitions()));
    return builder.build();
  }

  private static SiteRecord addWriteRights(SiteRecord site, Collection<String> partitions) {
    return new SiteRecord(
        site.name(),
        site.replicaSet(),
        site.subscriptions(),
        addPartitions(site.writablePartitions(), partitions),
        site.ownedPartitions(),
        site.nodes(),
        site.history());
  }

  private static PartitionSet addPartitions(PartitionSet partitions, Collection<String> added) {
    Set<String> names = new TreeSet<>(partitions.getNames());
    names.addAll(added);
    return new PartitionSet(names);
  }

  private static void putSite(Catalog.Builder builder, SiteRecord site) {
    builder.applyRecord(
        Catalog.createKey(Catalog.SITE_PREFIX + site.name()), 0, site.encodeRecord(site.history()));
  }
}
