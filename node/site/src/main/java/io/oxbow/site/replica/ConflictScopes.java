package io.oxbow.site.replica;

import io.oxbow.engine.analysis.ArgumentPartitions;
import io.oxbow.engine.builtin.RevertMarks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.procedure.Footprint;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a prediction has <em>site scope</em>: whether it depends only on partitions that
 * the replica set owns, so that no other site can change it.
 *
 * <p>Any other write has fleet scope. It may commit differently, so it <em>taints</em> every owned
 * record that it could write, whatever it wrote in this view. A write that uses a tainted record,
 * or one that has {@link RevertMarks}, or requires anything but a pending write of site scope, has
 * fleet scope too. Scopes and taints are {@link VirtualRecords}, so a taint ends when its write
 * leaves the tail. An instance judges one execution.
 */
final class ConflictScopes {
  private final Catalog catalog;
  private final Write write;
  private final RecordReader reader;
  private final PartitionSet owned;
  private final String replicaSet;
  private final @Nullable Footprint footprint;

  /** The key prefixes whose records are all tainted. Null if no record at all is tainted. */
  private final @Nullable List<?> taintedPrefixes;

  ConflictScopes(Catalog catalog, Write write, RecordReader reader, PartitionSet owned) {
    this.catalog = catalog;
    this.write = write;
    this.reader = reader;
    this.owned = owned;
    replicaSet = Objects.requireNonNull(catalog.getAcceptingSite(write)).replicaSet();
    footprint = catalog.findFootprint(write);
    byte[] prefixes = reader.read(VirtualRecords.TAINTED_PREFIXES_KEY);
    taintedPrefixes = prefixes == null ? null : (List<?>) Values.toJava(prefixes);
  }

  /** Returns the partitions that the replica set of {@code write} owns. */
  static PartitionSet getOwnedPartitions(Catalog catalog, Write write) {
    SiteRecord site =
        catalog.getOwners().getAllPartitions().isEmpty() ? null : catalog.getAcceptingSite(write);
    return site == null ? PartitionSet.EMPTY : catalog.getOwners().getPartitions(site.replicaSet());
  }

  /** Returns whether both catalogs give every write the same scope and the same taints. */
  static boolean haveSameRules(Catalog first, Catalog second) {
    return first.equals(second)
        || (first.getOwners().equals(second.getOwners())
            && (first.getOwners().getAllPartitions().isEmpty()
                || first.getLatestProcedures().equals(second.getLatestProcedures())));
  }

  /** Returns {@code execution} with the write's scope and taints. */
  Execution addEffects(Execution execution, List<RecordKey> usedKeys) {
    // A binding conflict never runs again, so its first execution must not count either.
    boolean isBindingConflict =
        write.getPredictedOutcome() == null
            ? write.isRejectOnPredictedConflict() && execution.getOutcome() == Outcome.CONFLICT
            : write.getBindingReason() != null;
    if (isBindingConflict || write.isRefusedCall()) {
      return isOwnedDefaultConflict(execution) ? addSiteScope(execution) : execution;
    }
    return execution.getOutcome() != Outcome.DEFERRED
            && hasSiteScope(usedKeys)
            && !execution.lacksIndex()
        ? addSiteScope(execution)
        : addTaints(execution);
  }

  private Execution addSiteScope(Execution execution) {
    return execution.withEffectIfAbsent(
        VirtualRecords.createSiteScopeKey(write.getSessionKey(), write.getSequence()),
        VirtualRecords.PRESENT);
  }

  /** A conflict that binds reads no record, so the partitions of its arguments give its scope. */
  private boolean isOwnedDefaultConflict(Execution execution) {
    if (execution.getOutcome() != Outcome.CONFLICT
        || write.isRejectOnPredictedConflict()
        || write.isRefusedCall()) {
      return false;
    }
    List<String> partitions = ArgumentPartitions.listPartitions(catalog, write);
    return partitions != null && partitions.stream().allMatch(owned::contains);
  }

  private boolean hasSiteScope(List<RecordKey> usedKeys) {
    // The view may lack what such a write follows or requires.
    if (footprint == null
        || write.getAwaitedCsn() != 0
        || write.getPromotion() != Promotion.NONE
        || !write.getRequiredIds().isEmpty()) {
      return false;
    }
    // Headquarters can resolve the exception, or place a restriction that the write cannot waive.
    if (write.getRetry() != null || write.isPredictionWithheld()) {
      return false;
    }
    for (long required : write.getRequires()) {
      // A decided write does not count: if its verdict has expired here, a rejection is unknown.
      if (reader.read(VirtualRecords.createSiteScopeKey(write.getSessionKey(), required)) == null) {
        return false;
      }
    }
    return usedKeys.stream().allMatch(owned::containsPartitionOf)
        && !usesTaintedKey(usedKeys)
        && !RevertMarks.isAnyAwaited(reader, replicaSet, usedKeys);
  }

  private boolean usesTaintedKey(List<RecordKey> usedKeys) {
    List<?> prefixes = taintedPrefixes;
    if (prefixes == null) {
      return false;
    }
    List<String> keys = usedKeys.stream().map(RecordKey::getKey).toList();
    return keys.stream()
            .anyMatch(
                key ->
                    key.isEmpty()
                        || prefixes.stream().anyMatch(prefix -> key.startsWith((String) prefix)))
        || keys.stream()
            .map(VirtualRecords::createTaintKey)
            .distinct()
            .anyMatch(key -> reader.read(key) != null);
  }

  private Execution addTaints(Execution execution) {
    Execution tainting = execution;
    Set<String> prefixes = new TreeSet<>();
    if (footprint != null) {
      Map<String, ?> arguments = decodeArguments();
      for (Footprint.Target target : footprint.getTargets()) {
        String partition = target.partition().resolve(arguments);
        if (partition != null && !owned.contains(partition)) {
          continue;
        }
        String key = target.key().resolve(arguments);
        if (key == null) {
          prefixes.add(target.key().prefix());
        } else {
          tainting =
              tainting.withEffectIfAbsent(
                  VirtualRecords.createTaintKey(key), VirtualRecords.PRESENT);
        }
      }
    } else if (write.mayChangeRecords()) {
      prefixes.add("");
    }
    if (taintedPrefixes == null
        ? prefixes.isEmpty() && tainting.getEffectCount() == execution.getEffectCount()
        : taintedPrefixes.containsAll(prefixes)) {
      return tainting;
    }
    if (taintedPrefixes != null) {
      taintedPrefixes.forEach(prefix -> prefixes.add((String) prefix));
    }
    return tainting.withEffectIfAbsent(
        VirtualRecords.TAINTED_PREFIXES_KEY, Values.fromJava(List.copyOf(prefixes)));
  }

  /** Returns no arguments if they are malformed, since the write is then rejected. */
  private Map<String, ?> decodeArguments() {
    byte[] arguments = write.getArgs();
    try {
      Values.validate(arguments);
    } catch (MalformedDataException e) {
      return Map.of();
    }
    return arguments[0] == Encoding.MAP ? Values.toJavaMap(arguments) : Map.of();
  }
}
