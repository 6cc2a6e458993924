package io.oxbow.engine;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded {@code _system} partition: sites, procedure versions and revocations. Immutable and
 * thread-safe. Its records are {@code site/NAME}, {@code procedure/NAME/VERSION}, {@code
 * revocation/credential/ID} and {@code revocation/principal/NAME}.
 */
public final class Catalog {
  public static final String SYSTEM_PARTITION = "_system";

  /** The site and replica set of the commit nodes. It has no record and may use any partition. */
  public static final String HEADQUARTERS = "hq";

  static final String SITE_PREFIX = "site/";
  static final String PROCEDURE_PREFIX = "procedure/";
  static final String REVOKED_CREDENTIAL_PREFIX = "revocation/credential/";
  static final String REVOKED_PRINCIPAL_PREFIX = "revocation/principal/";

  private static final RecordKey SYSTEM_PREFIX = RecordKey.of(SYSTEM_PARTITION, "");

  public static final Catalog EMPTY = new Catalog(new Builder());

  private final Builder records;
  private final List<SiteRecord> sites;
  private final NameIndex<SiteRecord> sitesByName;
  private final NameIndex<NavigableMap<Integer, ProcedureRecord>> procedureVersions;
  private final NameIndex<Boolean> revokedCredentials;
  private final NameIndex<Boolean> revokedPrincipals;

  private Catalog(Builder records) {
    this.records = records;
    sites = List.copyOf(records.sites.values());
    sitesByName = new NameIndex<>(records.sites);
    Map<String, NavigableMap<Integer, ProcedureRecord>> versions = new TreeMap<>();
    for (ProcedureRecord procedure : records.procedures.values()) {
      versions
          .computeIfAbsent(procedure.name(), name -> new TreeMap<>())
          .put(procedure.version(), procedure);
    }
    procedureVersions = new NameIndex<>(versions);
    revokedCredentials = new NameIndex<>(records.revokedCredentials);
    revokedPrincipals = new NameIndex<>(records.revokedPrincipals);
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
    return builder.build();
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
    return sites.stream().filter(site -> site.replicaSet().equals(replicaSet)).toList();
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

  /** Returns one version, the latest for {@link WriteRequest#LATEST_VERSION}, or null. */
  public @Nullable ProcedureRecord getProcedure(String name, int version) {
    NavigableMap<Integer, ProcedureRecord> versions = procedureVersions.get(name);
    if (versions == null) {
      return null;
    }
    return versions.get(version == WriteRequest.LATEST_VERSION ? versions.lastKey() : version);
  }

  @Nullable ProcedureRecord getProcedure(Write write) {
    NavigableMap<Integer, ProcedureRecord> versions =
        procedureVersions.get(write.getBuffer(), write.procedureStart, write.procedureEnd);
    return versions == null ? null : versions.get(write.getProcedureVersion());
  }

  public boolean isRevoked(Caller caller) {
    return records.revokedCredentials.containsKey(caller.credentialId())
        || records.revokedPrincipals.containsKey(caller.principal());
  }

  /** Returns whether the credential or the principal of {@code write} is revoked. */
  public boolean isRevoked(Write write) {
    byte[] buffer = write.getBuffer();
    return revokedCredentials.get(buffer, write.credentialStart, write.credentialEnd) != null
        || revokedPrincipals.get(buffer, write.principalStart, write.principalEnd) != null;
  }

  /** Returns the site that accepted {@code write}, like {@link #getSite} but with no allocation. */
  public @Nullable SiteRecord getAcceptingSite(Write write) {
    return sitesByName.get(write.getBuffer(), write.siteStart, write.siteEnd);
  }

  /** Collects {@code _system} records in any order. Owned by one thread. */
  public static final class Builder {
    private final Map<String, SiteRecord> sites = new TreeMap<>();
    private final Map<String, ProcedureRecord> procedures = new TreeMap<>();
    private final Map<String, Boolean> revokedCredentials = new TreeMap<>();
    private final Map<String, Boolean> revokedPrincipals = new TreeMap<>();

    private Builder() {}

    /** Adds, replaces or (if {@code value} is null) deletes a record. Ignores other partitions. */
    public void applyRecord(RecordKey key, long version, byte @Nullable [] value) {
      if (!isSystemKey(key)) {
        return;
      }
      String name = key.getKey();
      if (name.startsWith(SITE_PREFIX)) {
        update(sites, name, SITE_PREFIX, value == null ? null : SiteRecord.decode(value, version));
      } else if (name.startsWith(PROCEDURE_PREFIX)) {
        update(
            procedures,
            name,
            PROCEDURE_PREFIX,
            value == null ? null : ProcedureRecord.decode(value));
      } else if (name.startsWith(REVOKED_CREDENTIAL_PREFIX)) {
        update(revokedCredentials, name, REVOKED_CREDENTIAL_PREFIX, value == null ? null : true);
      } else if (name.startsWith(REVOKED_PRINCIPAL_PREFIX)) {
        update(revokedPrincipals, name, REVOKED_PRINCIPAL_PREFIX, value == null ? null : true);
      }
    }

    public Catalog build() {
      return new Catalog(copy());
    }

    private Builder copy() {
      Builder copy = new Builder();
      copy.sites.putAll(sites);
      copy.procedures.putAll(procedures);
      copy.revokedCredentials.putAll(revokedCredentials);
      copy.revokedPrincipals.putAll(revokedPrincipals);
      return copy;
    }

    private static <V> void update(
        Map<String, V> map, String key, String prefix, @Nullable V value) {
      map.compute(key.substring(prefix.length()), (name, previous) -> value);
    }
  }
}
