package io.oxbow.fleet.load;

import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.OfflineCalls;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.server.config.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The procedures and indexes under which records are loaded. One thread builds it. */
public final class LoadCatalog {
  static final Caller CALLER = new Caller("import", "import", Role.ADMIN, Caller.ANY_SITE);

  private final NavigableMap<RecordKey, Effect> records = new TreeMap<>();
  private final RecordReader reader =
      key -> records.containsKey(key) ? records.get(key).value() : null;
  private Catalog catalog = Catalog.EMPTY;
  private long csn;

  public LoadCatalog() {
    commitCall(
        "the feature version",
        FeatureVersion.FINALIZE_PROCEDURE,
        Values.fromJava(Map.of("feature_version", FeatureVersion.CURRENT)));
  }

  /** Runs an admin's call, or throws a {@link ClusterException} that names {@code source}. */
  public void commitCall(String source, String procedure, byte[] arguments) {
    applyEffects(executeCall(source, procedure, arguments));
    for (IndexRecord index : catalog.getIndexes()) {
      if (index.state() == IndexRecord.State.BUILDING) {
        byte[] cursor = IndexStep.readCursor(reader, index);
        applyEffects(
            new IndexStep(index.id(), false, cursor, List.of(), new byte[0])
                .execute(catalog, reader));
      }
    }
  }

  /** Returns the catalog that is stored, which has no sites. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns it with the sites of {@code topology}. They own no partition before they exist. */
  public Catalog addSites(Topology topology) {
    Map<String, Object> arguments =
        new HashMap<>(CatalogAdmin.describeTopology(topology.withRevision(0)));
    arguments.put(
        "sites",
        topology.sites().stream()
            .map(
                site -> {
                  Map<String, Object> fields =
                      new HashMap<>(
                          CatalogAdmin.describeSite(site, topology.listNodeNames(site.name())));
                  fields.put("owned_partitions", List.of());
                  return fields;
                })
            .toList());
    return catalog.withEffects(
        executeCall("the topology", "apply_topology", Values.fromJava(arguments)), csn + 1);
  }

  List<Effect> listRecords() {
    return records.values().stream().filter(record -> !record.isDeletion()).toList();
  }

  long getCsn() {
    return csn;
  }

  String computeDigest() {
    ByteWriter output = new ByteWriter(1 << 16);
    for (Effect record : listRecords()) {
      output.writeBytes(record.key().getEncoded());
      output.writeBytes(record.getLiveValue());
    }
    return PutRecords.computeDigest(output.toByteArray());
  }

  /** The time is constant, so that a resumed load has the same catalog. */
  private Execution executeCall(String source, String procedure, byte[] arguments) {
    WriteRequest request =
        WriteRequest.createCall("catalog", csn + 1, procedure, arguments).withCsns(csn, 0);
    return OfflineCalls.executeCall(catalog, reader, CALLER, request, source);
  }

  private void applyEffects(Execution execution) {
    catalog = catalog.withEffects(execution, ++csn);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      records.put(key, new Effect(key, csn, execution.getEffectValue(index)));
    }
  }
}
