package io.oxbow.engine.catalog;

import io.oxbow.engine.procedure.Footprint;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.NameIndex;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded {@code _system} partition. Immutable and thread-safe. Its records are:
 *
 * <ul>
 *   <li>{@code topology}: a {@link TopologyRecord}.
 *   <li>{@code feature_version}: the {@link FeatureVersion}.
 *   <li>{@code acceptance_key}: the {@link AcceptanceKey}.
 *   <li>{@code site/NAME} and {@code retired_site/NAME}: a {@link SiteRecord}.
 *   <li>{@code procedure/NAME/VERSION}: a {@link ProcedureRecord}.
 *   <li>{@code procedure_state/NAME/VERSION}: the {@link VersionState} of a superseded or closed
 *       version.
 *   <li>{@code index/NAME}: an {@link IndexRecord}.
 *   <li>{@code revocation/credential/ID} and {@code revocation/principal/NAME}: a {@link
 *       Revocation}.
 *   <li>{@code node_revocation/REPLICA_SET}: the last {@link Revocation} of a node of that set.
 *   <li>{@code restriction/ID} and {@code lifted_restriction/ID}: the {@link Restrictions}.
 * </ul>
 */
public final class Catalog {
  public static final String SYSTEM_PARTITION = "_system";

  /** The site and replica set of the commit nodes. It has no record and may use any partition. */
  public static final String HEADQUARTERS = "hq";

  /** A node's principal is this prefix and its name. */
  public static final String NODE_PRINCIPAL_PREFIX = "node:";

  /** The code of the refusal, the rejection and the exception cause for a closed version. */
  public static final String VERSION_CLOSED = "version_closed";

  /** In a record's value, the CSN of the write that stored it, which that write cannot know. */
  public static final long OWN_CSN = -1;

  public static final String TOPOLOGY_KEY = "topology";
  public static final String SITE_PREFIX = "site/";
  public static final String RETIRED_SITE_PREFIX = "retired_site/";
  public static final String VERSION_STATE_PREFIX = "procedure_state/";
  public static final String PROCEDURE_PREFIX = "procedure/";
  public static final String REVOKED_CREDENTIAL_PREFIX = "revocation/credential/";
  public static final String REVOKED_PRINCIPAL_PREFIX = "revocation/principal/";
  public static final String NODE_REVOCATION_PREFIX = "node_revocation/";

  private static final RecordKey SYSTEM_PREFIX = RecordKey.of(SYSTEM_PARTITION, "");

  public static final Catalog EMPTY = new Catalog(new Builder());

  private final Builder records;
  private final List<SiteRecord> sites;
  private final Owners owners;
  private final NameIndex<SiteRecord> sitesByName;

  /** Newest first. */
  private final NameIndex<ProcedureRecord[]> procedureVersions;

  private final List<ProcedureRecord> latestProcedures;
  private final List<IndexRecord> maintainedIndexes;
  private final List<Guard> guards = new ArrayList<>();
  private final Restrictions restrictions;
  private final NameIndex<VersionState[]> versionStates;
  private final Map<String, List<SiteRecord>> sitesByReplicaSet;
  private final Map<String, String> sitesByNode = new HashMap<>();
  private final Set<String> partitions = new HashSet<>();

  /** The last CSN that revoked a credential, closed a version or changed a restriction, or 0. */
  private final long fleetCutoffCsn;

  private final String versionTag;
  private final Object identity = new Object();

  private Catalog(Builder records) {
    this.records = records;
    sites = List.copyOf(records.sites.values());
    owners = new Owners(sites);
    sitesByName = new NameIndex<>(records.sites);
    Map<String, NavigableMap<Integer, ProcedureRecord>> versions = new TreeMap<>();
    for (ProcedureRecord procedure : records.procedures.values()) {
      versions
          .computeIfAbsent(procedure.name(), name -> new TreeMap<>())
          .put(procedure.version(), procedure);
    }
    Map<String, ProcedureRecord[]> newestFirst = new TreeMap<>();
    versions.forEach(
        (name, each) ->
            newestFirst.put(name, each.descendingMap().values().toArray(ProcedureRecord[]::new)));
    procedureVersions = new NameIndex<>(newestFirst);
    latestProcedures = versions.values().stream().map(each -> each.lastEntry().getValue()).toList();
    for (ProcedureRecord record : latestProcedures) {
      RuleScope scope = record.procedure().getRule();
      if (scope != null && scope.guard() != null) {
        guards.add(new Guard(record, scope, scope.guard()));
      }
    }
    restrictions = records.restrictions.build();
    maintainedIndexes =
        records.indexes.values().stream()
            .filter(index -> index.state() != IndexRecord.State.DROPPING)
            .toList();
    Map<String, VersionState[]> states = records.collectVersionStates(versions);
    versionStates = new NameIndex<>(states);
    fleetCutoffCsn =
        LongStream.concat(
                states.values().stream()
                    .flatMap(Arrays::stream)
                    .filter(state -> !state.isOpen())
                    .mapToLong(VersionState::cutoffCsn),
                LongStream.of(
                    records.revokedCredentials.maxCutoffCsn(),
                    records.revokedPrincipals.maxCutoffCsn()))
            .reduce(restrictions.computeCutoffCsn(), Math::max);
    sitesByReplicaSet =
        sites.stream()
            .collect(
                Collectors.groupingBy(SiteRecord::replicaSet, Collectors.toUnmodifiableList()));
    for (SiteRecord site : sites) {
      indexNodes(site);
      partitions.addAll(site.subscriptions().getNames());
      partitions.addAll(site.writablePartitions().getNames());
    }
    records.retiredSites.values().forEach(this::indexNodes);
    // A later catalog either has a newer record, or has only lost records.
    versionTag =
        records.recordVersions.values().stream().max(Long::compare).orElse(0L)
            + "."
            + records.recordVersions.size();
  }

  private void indexNodes(SiteRecord site) {
    site.nodes().forEach(node -> sitesByNode.put(node, site.name()));
    site.history().removedNodes().forEach(node -> sitesByNode.put(node, site.name()));
  }

  public static RecordKey createKey(String name) {
    return RecordKey.of(SYSTEM_PARTITION, name);
  }

  /** Reads a CSN from the value of a record that was written at {@code version}. */
  static long decodeCsn(ValueNode field, long version) {
    long csn = field.getLong(OWN_CSN, Long.MAX_VALUE);
    return csn == OWN_CSN ? version : csn;
  }

  /** Returns the name of the internal partition that {@code replicaSet} holds. */
  public static String getSetPartition(String replicaSet) {
    return "_set." + replicaSet;
  }

  public static boolean isSystemKey(RecordKey key) {
    return key.isInternal() && key.hasSamePartition(SYSTEM_PREFIX);
  }

  /** Returns a builder that starts from this catalog. Use {@link #EMPTY} to start from a scan. */
  public Builder toBuilder() {
    return records.copy();
  }

  /** Returns the catalog after a write that committed at {@code csn}; usually {@code this}. */
  public Catalog withEffects(Execution execution, long csn) {
    // A write changes either the catalog or other partitions, never both.
    if (execution.getEffectCount() == 0 || !isSystemKey(execution.getEffectKey(0))) {
      return this;
    }
    Builder builder = toBuilder();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      builder.applyRecord(execution.getEffectKey(index), csn, execution.getEffectValue(index));
    }
    return new Catalog(builder);
  }

  /** Returns all sites, ordered by name. */
  public List<SiteRecord> getSites() {
    return sites;
  }

  /** Returns null for an unknown site and for {@link #HEADQUARTERS}. */
  public @Nullable SiteRecord getSite(String name) {
    return records.sites.get(name);
  }

  /** Returns the sites of {@code replicaSet}, ordered by name. */
  public List<SiteRecord> getReplicaSetMembers(String replicaSet) {
    return sitesByReplicaSet.getOrDefault(replicaSet, List.of());
  }

  /** Returns the last entry of a site that was retired, and otherwise null. */
  public @Nullable SiteRecord getRetiredSite(String name) {
    return records.retiredSites.get(name);
  }

  /** Returns the replica sets of all sites, retired ones included, in order of their names. */
  public List<String> listReplicaSets() {
    return Stream.concat(getSites().stream(), records.retiredSites.values().stream())
        .map(SiteRecord::replicaSet)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether {@code replicaSet} has at most one site, counting retired ones. */
  public boolean hasAlwaysHadOneSite(String replicaSet) {
    return getReplicaSetMembers(replicaSet).size()
            + records.retiredSites.values().stream()
                .filter(site -> site.replicaSet().equals(replicaSet))
                .count()
        <= 1;
  }

  /** Returns whether {@code replicaSet} had sites, and all of them were retired. */
  public boolean isReplicaSetRetired(String replicaSet) {
    return getReplicaSetMembers(replicaSet).isEmpty()
        && records.retiredSites.values().stream()
            .anyMatch(site -> site.replicaSet().equals(replicaSet));
  }

  /** Returns the site, retired or not, that has or had the node {@code nodeName}, or null. */
  public @Nullable String findSiteOfNode(String nodeName) {
    return sitesByNode.get(nodeName);
  }

  /** Returns whether some site subscribes to {@code partition} or may write it. */
  public boolean hasPartition(String partition) {
    return partitions.contains(partition);
  }

  /** Returns the partitions of {@link #hasPartition}, in no order. */
  public Set<String> getPartitions() {
    return Collections.unmodifiableSet(partitions);
  }

  /** Returns whether {@code partition} is no site's, in a fleet that has sites to compare with. */
  public boolean lacksPartition(String partition) {
    return !partitions.isEmpty() && !partitions.contains(partition);
  }

  /** Returns the version of the {@link GapEnd} record, or 0 without one. */
  public long getGapEndCsn() {
    return records.recordVersions.getOrDefault(GapEnd.RECORD_NAME, 0L);
  }

  /** Returns the revision from which a topology file must have been edited; 0 before the first. */
  public long getTopologyRevision() {
    return records.topology.revision();
  }

  /** Returns a text that differs between catalogs, unless they differ only in revocations. */
  public String getVersionTag() {
    return versionTag;
  }

  /** Returns an object that stands for this instance, and does not keep its records on the heap. */
  public Object getIdentity() {
    return identity;
  }

  public int getFeatureVersion() {
    return records.featureVersion;
  }

  /** Returns whether every node can read the formats of the feature version {@code version}. */
  public boolean hasFeatureVersion(int version) {
    return records.featureVersion >= version;
  }

  /** Returns whether the fleet has this build's feature version. It must not decide a verdict. */
  public boolean isUpgradeFinalized() {
    return hasFeatureVersion(FeatureVersion.CURRENT);
  }

  /** Returns the newest format version of a {@link Write} that every node can read. */
  public int getWriteFormatVersion() {
    // Each feature version so far has added one format version.
    return Write.PREVIOUS_FORMAT_VERSION + records.featureVersion - FeatureVersion.RELEASE_0_6;
  }

  /**
   * Returns a secret for {@code purpose} that all nodes share, or null before the upgrade's end.
   */
  public byte @Nullable [] deriveSharedKey(String purpose) {
    AcceptanceKey key = getAcceptanceKey();
    return key == null ? null : key.deriveKey(purpose);
  }

  /** Returns null until the fleet is finalized. */
  public @Nullable AcceptanceKey getAcceptanceKey() {
    return records.acceptanceKey;
  }

  public Owners getOwners() {
    return owners;
  }

  public Restrictions getRestrictions() {
    return restrictions;
  }

  /** Returns the guards, ordered by name. The caller must not modify the list. */
  public List<Guard> getGuards() {
    return guards;
  }

  public Restores getRestores() {
    return records.restores;
  }

  /** Returns the latest version of each procedure, ordered by name. */
  public List<ProcedureRecord> getLatestProcedures() {
    return latestProcedures;
  }

  public Collection<ProcedureRecord> listProcedureVersions() {
    return records.procedures.values();
  }

  /** Returns the indexes in every state, ordered by name. */
  public List<IndexRecord> getIndexes() {
    return List.copyOf(records.indexes.values());
  }

  /** Returns whether an index is being built or dropped. */
  public boolean hasUnreadyIndex() {
    return records.indexes.values().stream()
        .anyMatch(index -> index.state() != IndexRecord.State.READY);
  }

  public @Nullable IndexRecord getIndex(String name) {
    return records.indexes.get(name);
  }

  /** Returns the indexes whose entries writes keep current. */
  public List<IndexRecord> getMaintainedIndexes() {
    return maintainedIndexes;
  }

  /** Returns whether {@code other}, a catalog of the same history, has the same records. */
  public boolean hasSameRecords(Catalog other) {
    return equals(other)
        || (records.recordVersions.equals(other.records.recordVersions)
            && hasSameRevocations(other));
  }

  /** Does the same as {@link #hasSameRecords} for the revocations alone. */
  public boolean hasSameRevocations(Catalog other) {
    return records
            .revokedCredentials
            .byName()
            .hasSameEntries(other.records.revokedCredentials.byName())
        && records
            .revokedPrincipals
            .byName()
            .hasSameEntries(other.records.revokedPrincipals.byName());
  }

  /**
   * Returns the names of the records, other than revocations, that differ in {@code other}, a
   * catalog of the same history.
   */
  public List<String> listChangedRecords(Catalog other) {
    Map<String, Long> otherVersions = other.records.recordVersions;
    return Stream.concat(records.recordVersions.keySet().stream(), otherVersions.keySet().stream())
        .filter(name -> !Objects.equals(records.recordVersions.get(name), otherVersions.get(name)))
        .distinct()
        .toList();
  }

  /** Returns the field names that the latest procedures and the maintained indexes use. */
  public Stream<String> streamUsedFieldNames() {
    return Stream.concat(
            latestProcedures.stream().map(ProcedureRecord::procedure),
            maintainedIndexes.stream().map(IndexRecord::program))
        .flatMap(procedure -> procedure.getFieldNames().stream());
  }

  TopologyRecord getTopology() {
    return records.topology;
  }

  /** Returns a CSN since which the subscriptions of {@code replicaSet} have not changed. */
  public long getSubscriptionVersion(String replicaSet) {
    long version = Long.MAX_VALUE;
    for (SiteRecord site : getReplicaSetMembers(replicaSet)) {
      version = Math.min(version, site.history().subscriptionVersion());
    }
    return version;
  }

  /**
   * Returns the CSN past which {@code replicaSet} has to be {@linkplain
   * io.oxbow.engine.schedule.Seal sealed}: the last that took a permission away from one of its
   * sites. It is 0 if none did.
   */
  public long getRequestedSealCsn(String replicaSet) {
    long requestedCsn = fleetCutoffCsn;
    for (SiteRecord site : getReplicaSetMembers(replicaSet)) {
      requestedCsn = Math.max(requestedCsn, site.history().getCutoffCsn());
    }
    return requestedCsn;
  }

  /** Returns {@link SiteRecord#getHeldPartitions}, or an empty list for an unknown site. */
  public List<String> getHeldPartitions(String site) {
    SiteRecord record = getSite(site);
    return record == null ? List.of() : record.getHeldPartitions();
  }

  /** Returns whether clients at {@code site} may read {@code partition}, never an internal one. */
  public boolean canRead(String site, String partition) {
    if (site.equals(HEADQUARTERS)) {
      return !partition.startsWith("_");
    }
    SiteRecord record = getSite(site);
    return record != null && record.canRead(partition);
  }

  /** Returns whether {@code caller} is valid at a site of {@code replicaSet} or at headquarters. */
  public boolean canReadReplicaSet(Caller caller, String replicaSet) {
    return caller.isValidAt(HEADQUARTERS)
        || getReplicaSetMembers(replicaSet).stream()
            .anyMatch(site -> caller.isValidAt(site.name()));
  }

  /** Returns whether one of the sites of {@code caller} may read {@code partition}. */
  public boolean canReadPartition(Caller caller, String partition) {
    return caller.isValidAt(HEADQUARTERS)
        || caller.sites().stream().anyMatch(site -> canRead(site, partition));
  }

  /** Returns a CSN since which {@link #canReadPartition} has not changed for {@code caller}. */
  public long getReadRightsCsn(Caller caller) {
    return caller.isValidAt(HEADQUARTERS)
        ? 0
        : caller.sites().stream()
            .mapToLong(site -> records.recordVersions.getOrDefault(SITE_PREFIX + site, 0L))
            .max()
            .orElse(0);
  }

  /** Returns one version, the latest for {@link WriteRequest#LATEST_VERSION}, or null. */
  public @Nullable ProcedureRecord getProcedure(String name, int version) {
    ProcedureRecord[] versions = procedureVersions.get(name);
    return versions != null && version == WriteRequest.LATEST_VERSION
        ? versions[0]
        : findVersion(versions, version);
  }

  public @Nullable ProcedureRecord getProcedure(Write write) {
    return findVersion(getVersions(write), write.getProcedureVersion());
  }

  private ProcedureRecord @Nullable [] getVersions(Write write) {
    return procedureVersions.get(
        write.getBuffer(), write.getProcedureStart(), write.getProcedureEnd());
  }

  private static @Nullable ProcedureRecord findVersion(
      ProcedureRecord @Nullable [] versions, int version) {
    for (int index = 0; versions != null && index < versions.length; index++) {
      if (versions[index].version() == version) {
        return versions[index];
      }
    }
    return null;
  }

  /**
   * Returns the footprint of the procedure that {@code write} calls, or null if that does not
   * describe the write: for an inline or built-in one, and wherever record rules run.
   */
  public @Nullable Footprint findFootprint(Write write) {
    ProcedureRecord record = getProcedure(write);
    return record == null || isSuperseded(write) ? null : record.procedure().getFootprint();
  }

  /** Returns whether a later version is registered. An undo can leave gaps in the numbers. */
  public boolean isSuperseded(String name, int version) {
    ProcedureRecord[] versions = procedureVersions.get(name);
    return versions != null && versions[0].version() > version;
  }

  public boolean isSuperseded(Write write) {
    ProcedureRecord[] versions = getVersions(write);
    return versions != null && versions[0].version() > write.getProcedureVersion();
  }

  /**
   * Returns whether {@code version}, which is above the latest, was that of an undone registration.
   */
  public boolean isVersionReserved(String name, int version) {
    return records.versionStates.containsKey(name + "/" + version);
  }

  /** Returns whether nodes accept new writes for a registered version of a procedure. */
  public boolean isVersionOpen(String name, int version) {
    return getVersionState(name, version).isOpen();
  }

  public VersionState getVersionState(String name, int version) {
    return selectState(versionStates.get(name), version);
  }

  public VersionState getVersionState(Write write) {
    return selectState(
        versionStates.get(write.getBuffer(), write.getProcedureStart(), write.getProcedureEnd()),
        write.getProcedureVersion());
  }

  private static VersionState selectState(VersionState @Nullable [] states, int version) {
    return states == null || version < 1 || version > states.length
        ? VersionState.OPEN
        : states[version - 1];
  }

  public boolean isRevoked(Caller caller) {
    return isCredentialRevoked(caller.credentialId()) || isPrincipalRevoked(caller.principal());
  }

  public boolean isCredentialRevoked(String credentialId) {
    return records.revokedCredentials.byName().get(credentialId) != null;
  }

  public boolean isPrincipalRevoked(String principal) {
    return records.revokedPrincipals.byName().get(principal) != null;
  }

  public @Nullable Revocation findCredentialRevocation(Write write) {
    return records
        .revokedCredentials
        .byName()
        .get(write.getBuffer(), write.getCredentialStart(), write.getCredentialEnd());
  }

  public @Nullable Revocation findSubmitterRevocation(Write write) {
    byte[] id = write.findExtension(WriteExtension.SUBMITTER);
    return id == null ? null : records.revokedCredentials.byName().get(id, 0, id.length);
  }

  public @Nullable Revocation findPrincipalRevocation(Write write) {
    return records
        .revokedPrincipals
        .byName()
        .get(write.getBuffer(), write.getPrincipalStart(), write.getPrincipalEnd());
  }

  /** Returns the CSN of the last revocation of a node that was in {@code replicaSet}, or 0. */
  public long getNodeRevocationCsn(String replicaSet) {
    return records.nodeRevocationCsns.getOrDefault(replicaSet, 0L);
  }

  public @Nullable Revocation findRevocation(String recordName) {
    return recordName.startsWith(REVOKED_PRINCIPAL_PREFIX)
        ? records
            .revokedPrincipals
            .byName()
            .get(recordName.substring(REVOKED_PRINCIPAL_PREFIX.length()))
        : records
            .revokedCredentials
            .byName()
            .get(recordName.substring(REVOKED_CREDENTIAL_PREFIX.length()));
  }

  /** Returns the site that accepted {@code write}, like {@link #getSite} but with no allocation. */
  public @Nullable SiteRecord getAcceptingSite(Write write) {
    return sitesByName.get(write.getBuffer(), write.getSiteStart(), write.getSiteEnd());
  }

  /** Like {@link #getAcceptingSite}, but also returns a site that was retired. */
  public @Nullable SiteRecord getAcceptingOrRetiredSite(Write write) {
    SiteRecord site = getAcceptingSite(write);
    return site != null || records.retiredSites.isEmpty() ? site : getRetiredSite(write.getSite());
  }

  /** Collects {@code _system} records in any order. Owned by one thread. */
  public static final class Builder {
    private final Map<String, SiteRecord> sites = new TreeMap<>();
    private final Map<String, ProcedureRecord> procedures = new TreeMap<>();
    private final Map<String, SiteRecord> retiredSites = new TreeMap<>();
    private final Map<String, Long> procedureCsns = new TreeMap<>();
    private final Map<String, VersionState> versionStates = new TreeMap<>();
    private Revocations revokedCredentials = Revocations.NONE;
    private Revocations revokedPrincipals = Revocations.NONE;
    private final Map<String, Long> nodeRevocationCsns = new TreeMap<>();
    private final Map<String, IndexRecord> indexes = new TreeMap<>();
    private final Map<String, Long> recordVersions = new TreeMap<>();
    private final Restrictions.Builder restrictions = new Restrictions.Builder();
    private TopologyRecord topology = TopologyRecord.EMPTY;
    private Restores restores = Restores.NONE;
    private int featureVersion = FeatureVersion.RELEASE_0_6;
    private @Nullable AcceptanceKey acceptanceKey;

    private Builder() {}

    /** Adds, replaces or (if {@code value} is null) deletes a record. Ignores other partitions. */
    public void applyRecord(RecordKey key, long version, byte @Nullable [] value) {
      if (!isSystemKey(key)) {
        return;
      }
      String name = key.getKey();
      if (!name.startsWith(REVOKED_CREDENTIAL_PREFIX)
          && !name.startsWith(REVOKED_PRINCIPAL_PREFIX)) {
        update(recordVersions, name, "", value == null ? null : version);
      }
      if (name.startsWith(SITE_PREFIX)) {
        update(sites, name, SITE_PREFIX, value == null ? null : SiteRecord.decode(value, version));
      } else if (name.startsWith(PROCEDURE_PREFIX)) {
        update(
            procedures,
            name,
            PROCEDURE_PREFIX,
            value == null ? null : ProcedureRecord.decode(value));
        update(procedureCsns, name, PROCEDURE_PREFIX, value == null ? null : version);
      } else if (name.startsWith(VERSION_STATE_PREFIX)) {
        update(
            versionStates,
            name,
            VERSION_STATE_PREFIX,
            value == null ? null : VersionState.decode(value, version));
      } else if (name.startsWith(IndexRecord.KEY_PREFIX)) {
        update(
            indexes,
            name,
            IndexRecord.KEY_PREFIX,
            value == null ? null : IndexRecord.decode(value, version));
      } else if (name.startsWith(RETIRED_SITE_PREFIX)) {
        update(
            retiredSites,
            name,
            RETIRED_SITE_PREFIX,
            value == null ? null : SiteRecord.decode(value, version));
      } else if (RestoreRecord.isKeyName(name) && value != null) {
        restores = restores.withRecord(value);
      } else if (Restrictions.isRecordName(name)) {
        restrictions.applyRecord(name, version, value);
      } else if (name.equals(FeatureVersion.KEY)) {
        featureVersion = FeatureVersion.checkSupported(FeatureVersion.decode(value));
      } else if (name.equals(AcceptanceKey.RECORD_NAME)) {
        acceptanceKey = value == null ? null : AcceptanceKey.decodeRecord(value, version);
      } else if (name.equals(TOPOLOGY_KEY)) {
        topology =
            value == null
                ? TopologyRecord.EMPTY
                : TopologyRecord.decode(ValueNode.decode(TOPOLOGY_KEY, value));
      } else if (name.startsWith(NODE_REVOCATION_PREFIX)) {
        update(
            nodeRevocationCsns,
            name,
            NODE_REVOCATION_PREFIX,
            value == null ? null : Revocation.decode(value, version).cutoffCsn());
      } else if (name.startsWith(REVOKED_CREDENTIAL_PREFIX)) {
        revokedCredentials =
            revokedCredentials.withRevocation(
                name.substring(REVOKED_CREDENTIAL_PREFIX.length()),
                value == null ? null : Revocation.decode(value, version));
      } else if (name.startsWith(REVOKED_PRINCIPAL_PREFIX)) {
        revokedPrincipals =
            revokedPrincipals.withRevocation(
                name.substring(REVOKED_PRINCIPAL_PREFIX.length()),
                value == null ? null : Revocation.decode(value, version));
      }
    }

    public Catalog build() {
      return new Catalog(copy());
    }

    /** Returns the states of each procedure's versions from 1. A latest one may be left out. */
    private Map<String, VersionState[]> collectVersionStates(
        Map<String, NavigableMap<Integer, ProcedureRecord>> versionsByName) {
      Map<String, VersionState[]> statesByName = new TreeMap<>();
      versionsByName.forEach(
          (name, versions) -> {
            int latest = versions.lastKey();
            VersionState[] states =
                new VersionState[getStoredState(name, latest).wasLatest() ? latest : latest - 1];
            Arrays.setAll(states, index -> getStoredState(name, index + 1));
            if (states.length > 0) {
              statesByName.put(name, states);
            }
          });
      return statesByName;
    }

    /** A version that release 0.1.0 superseded has no record, and its successor closed it. */
    private VersionState getStoredState(String name, int version) {
      long successorCsn = procedureCsns.getOrDefault(name + "/" + (version + 1), 0L);
      return versionStates.getOrDefault(
          name + "/" + version, new VersionState(successorCsn, false, false));
    }

    private Builder copy() {
      Builder copy = new Builder();
      copy.sites.putAll(sites);
      copy.procedures.putAll(procedures);
      copy.retiredSites.putAll(retiredSites);
      copy.procedureCsns.putAll(procedureCsns);
      copy.versionStates.putAll(versionStates);
      copy.nodeRevocationCsns.putAll(nodeRevocationCsns);
      copy.indexes.putAll(indexes);
      copy.recordVersions.putAll(recordVersions);
      copy.restrictions.copyFrom(restrictions);
      copy.topology = topology;
      copy.restores = restores;
      copy.featureVersion = featureVersion;
      copy.acceptanceKey = acceptanceKey;
      copy.revokedCredentials = revokedCredentials;
      copy.revokedPrincipals = revokedPrincipals;
      return copy;
    }

    private static <V> void update(
        Map<String, V> map, String key, String prefix, @Nullable V value) {
      map.compute(key.substring(prefix.length()), (name, previous) -> value);
    }
  }
}
