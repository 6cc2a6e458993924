package io.oxbow.engine.builtin;

import io.oxbow.engine.builtin.CatalogProcedures.CatalogProcedure;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.TopologyPlan;
import io.oxbow.engine.catalog.TopologyRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The built-in procedures that change the {@link Catalog}'s sites. */
final class TopologyProcedures {
  private static final String SITE_PARAMETERS =
      """
      {"site": %1$s, "replica_set": {"type": "partition", "access": "none", "optional": true},
       "subscriptions": {"type": "list", "max": 4096, "items": %1$s},
       "writable_partitions": {"type": "list", "max": 4096, "items": %1$s},
       "owned_partitions": {"type": "list", "max": 4096, "items": %1$s, "optional": true},
       "nodes": {"type": "list", "max": 64, "items": "name", "optional": true}}
      """
          .formatted("{\"type\": \"partition\", \"access\": \"none\"}");

  private TopologyProcedures() {}

  private static void checkReservedNames(ValueNode site) {
    for (String field : List.of("site", "replica_set")) {
      if (Catalog.HEADQUARTERS.equals(site.getField(field).value())) {
        throw site.getField(field).createError("must not be the reserved name 'hq'");
      }
    }
  }

  /** Applies a topology file atomically, if it was edited from the catalog's revision. */
  static final class ApplyTopology extends CatalogProcedure {
    ApplyTopology() {
      super(
          "apply_topology",
          """
          {"revision": {"type": "int", "min": 0, "max": 1000000000}, "hosts": "object",
           "sites": {"type": "list", "items": {"type": "object", "fields": %s}}}
          """
              .formatted(SITE_PARAMETERS));
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      ValueNode arguments = decodeArguments(write);
      var _ = TopologyRecord.decode(arguments);
      arguments.getField("sites").getElements().forEach(TopologyProcedures::checkReservedNames);
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return TopologyPlan.planTopology(catalog, write.getArgs()).createExecution();
    }
  }

  /** Adds or changes one site, whatever the catalog's revision. */
  static final class PutSite extends CatalogProcedure {
    PutSite() {
      super("put_site", SITE_PARAMETERS);
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      checkReservedNames(decodeArguments(write));
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      TopologyPlan plan = TopologyPlan.planSite(catalog, SiteRecord.decode(write.getArgs(), 0));
      return isVersion1(write) ? plan.createVersion1Execution() : plan.createExecution();
    }
  }

  /** Retires a site permanently. Its writes that commit afterwards are rejected as forbidden. */
  static final class RemoveSite extends CatalogProcedure {
    RemoveSite() {
      super("remove_site", "{\"site\": \"name\"}");
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      String name = decodeArguments(write).getField("site").getString();
      SiteRecord site = catalog.getSite(name);
      if (site == null) {
        return Execution.createConflict(
            "unknown_site", "site '" + name + "' is not registered", Map.of("site", name));
      }
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      effects.put(Catalog.createKey(Catalog.SITE_PREFIX + name), null);
      if (!isVersion1(write)) {
        effects.put(
            Catalog.createKey(Catalog.RETIRED_SITE_PREFIX + name),
            site.encodeRecord(site.history()));
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }
}
