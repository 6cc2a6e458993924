package io.oxbow.engine.catalog;

import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * When a {@link SiteRecord} changed, as far as pending writes and feeds depend on it.
 *
 * @param registrationCsn the CSN that added the site, or 0 if release 0.1.0 did
 * @param subscriptionVersion a CSN since which the subscriptions have not changed
 * @param removedSubscriptions the CSN that removed each former subscription
 * @param removedWritablePartitions the CSN that removed each former write right
 * @param removedNodes the site's former nodes, which may still hold tentative writes
 */
public record SiteHistory(
    long registrationCsn,
    long subscriptionVersion,
    Map<String, Long> removedSubscriptions,
    Map<String, Long> removedWritablePartitions,
    List<String> removedNodes) {

  /** Returns the removed nodes that can still upload, because they are not revoked. */
  public List<String> listUploadingRemovedNodes(Catalog catalog) {
    return removedNodes.stream()
        .filter(node -> !catalog.isPrincipalRevoked(Catalog.NODE_PRINCIPAL_PREFIX + node))
        .toList();
  }

  /** Returns the last CSN that removed a subscription which the site still lacks, or 0. */
  public long getLastUnsubscriptionCsn() {
    return findMaximum(removedSubscriptions);
  }

  /** Returns the last CSN that took a right away, or 0. */
  public long getCutoffCsn() {
    return Math.max(getLastUnsubscriptionCsn(), findMaximum(removedWritablePartitions));
  }

  /**
   * Returns whether {@code write} is of an earlier site with this name, which release 0.1.0 removed
   * without a trace. After a restore, it can instead be of a site that the backup lacked.
   */
  public boolean isOfEarlierSite(Write write) {
    return !write.hasFeature(WriteFeature.CUTOFFS)
        && registrationCsn > 0
        && Histories.getGeneration(registrationCsn) == 0;
  }

  /** Returns the history after the current write has changed {@code before} to {@code after}. */
  SiteHistory withChange(SiteRecord before, SiteRecord after, long newSubscriptionVersion) {
    Set<String> formerNodes = new TreeSet<>(removedNodes);
    formerNodes.addAll(before.nodes());
    after.nodes().forEach(formerNodes::remove);
    return new SiteHistory(
        registrationCsn,
        newSubscriptionVersion,
        recordRemovals(removedSubscriptions, before.subscriptions(), after.subscriptions()),
        recordRemovals(
            removedWritablePartitions, before.writablePartitions(), after.writablePartitions()),
        List.copyOf(formerNodes));
  }

  Map<String, Object> describeFields() {
    return Map.of(
        "registration_csn", registrationCsn,
        "subscription_version", subscriptionVersion,
        "removed_subscriptions", removedSubscriptions,
        "removed_writable_partitions", removedWritablePartitions,
        "removed_nodes", removedNodes);
  }

  /** Reads the fields of a site record, all of which a record of release 0.1.0 lacks. */
  static SiteHistory decode(ValueNode fields, long version) {
    return new SiteHistory(
        Catalog.decodeCsn(fields.getField("registration_csn").withDefault(0L), version),
        Catalog.decodeCsn(fields.getField("subscription_version").withDefault(version), version),
        decodeRemovals(fields.getField("removed_subscriptions"), version),
        decodeRemovals(fields.getField("removed_writable_partitions"), version),
        SiteRecord.decodeNames(fields.getField("removed_nodes")));
  }

  private static Map<String, Long> decodeRemovals(ValueNode removals, long version) {
    Map<String, Long> removalCsns = new TreeMap<>();
    removals
        .getFields()
        .forEach((partition, csn) -> removalCsns.put(partition, Catalog.decodeCsn(csn, version)));
    return removalCsns;
  }

  private static Map<String, Long> recordRemovals(
      Map<String, Long> removalCsns, PartitionSet before, PartitionSet after) {
    Map<String, Long> updated = new TreeMap<>(removalCsns);
    before.getNames().forEach(partition -> updated.put(partition, Catalog.OWN_CSN));
    after.getNames().forEach(updated::remove);
    return updated;
  }

  private static long findMaximum(Map<String, Long> removalCsns) {
    return removalCsns.isEmpty() ? 0 : Collections.max(removalCsns.values());
  }
}
