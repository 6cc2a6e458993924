package io.oxbow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ApiJson;
import io.oxbow.cli.admin.UpgradeProgress.PendingNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeProgressTest {
  @Test
  void listsOldUnreportedAndUnregisteredNodes() throws IOException {
    Catalog.Builder catalog = Catalog.EMPTY.toBuilder();
    addSite(catalog, "cut", List.of("cut-a"));
    addSite(catalog, "done", List.of("done-a"));
    addSite(catalog, "mixed", List.of("mixed-a", "mixed-b", "mixed-c"));
    addSite(catalog, "unnamed", List.of());
    String reports =
        """
        [{"name": "done", "connected": true, "nodes": [{"name": "done-a", "feature_version": 3}]},
         {"name": "mixed", "connected": true, "nodes": [
           {"name": "mixed-a", "feature_version": 3},
           {"name": "mixed-b", "feature_version": 1, "software_version": "0.6.0"}]}]
        """;

    assertThat(UpgradeProgress.listPendingNodes(catalog.build(), ApiJson.MAPPER.readTree(reports)))
        .containsExactly(
            new PendingNode("cut", "cut-a", "unknown", false),
            new PendingNode("mixed", "mixed-b", "0.6.0", true),
            new PendingNode("mixed", "mixed-c", "unknown", true),
            new PendingNode("unnamed", "unknown", "unknown", false));
  }

  private static void addSite(Catalog.Builder catalog, String name, List<String> nodes) {
    Map<String, ?> site =
        Map.of(
            "site",
            name,
            "subscriptions",
            List.of(),
            "writable_partitions",
            List.of(),
            "nodes",
            nodes);
    catalog.applyRecord(
        RecordKey.of(Catalog.SYSTEM_PARTITION, "site/" + name), 1, Values.fromJava(site));
  }
}
