package io.oxbow.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.StatusReply;
import io.oxbow.cli.TextTable;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.compiler.ProcedureCompiler;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A recall, and how far the sites have learned of it, from a commit node's status.
 *
 * @param selections the status's {@code restrictions} that have this name
 * @param csn that of the last selection
 * @param pendingSites the sites that are not sealed past {@code csn}
 */
record RecallProgress(
    String name,
    List<JsonNode> selections,
    long csn,
    int siteCount,
    List<PendingSite> pendingSites) {

  /** If {@code hasLearned}, the node with the uplink knows of the recall, but others may not. */
  record PendingSite(
      String site, boolean hasLearned, boolean connected, List<String> blockingNodes) {}

  static List<RecallProgress> listRecalls(StatusReply status) {
    JsonNode sites = status.details().path("sites");
    return status
        .details()
        .path("restrictions")
        .valueStream()
        .collect(Collectors.groupingBy(selection -> selection.path("name").asText()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .map(entry -> create(entry.getKey(), entry.getValue(), sites))
        .toList();
  }

  private static RecallProgress create(String name, List<JsonNode> selections, JsonNode sites) {
    long csn = selections.stream().mapToLong(each -> each.path("csn").asLong()).max().orElseThrow();
    List<PendingSite> pendingSites = new ArrayList<>();
    for (JsonNode site : sites) {
      JsonNode seal = site.path("pending_seal");
      if (seal.isObject() && seal.path("sealed_csn").asLong() < csn) {
        pendingSites.add(
            new PendingSite(
                site.path("name").asText(),
                site.path("csn").asLong() >= csn,
                site.path("connected").asBoolean(),
                seal.path("blocking_nodes").valueStream().map(JsonNode::asText).toList()));
      }
    }
    return new RecallProgress(name, selections, csn, sites.size(), pendingSites);
  }

  /**
   * Compiles the index {@code indexName} of the newest selection that has it, since only an admin
   * may read the catalog. Returns null if the status is of release 0.7.0, which omits its fields.
   */
  @Nullable IndexRecord findIndex(String indexName) {
    JsonNode selection =
        selections.stream()
            .filter(each -> each.path("index").asText().equals(indexName) && each.has("fields"))
            .max(Comparator.comparingLong(each -> each.path("csn").asLong()))
            .orElse(null);
    if (selection == null) {
      return null;
    }
    List<String> fields = selection.path("fields").valueStream().map(JsonNode::asText).toList();
    byte[] program =
        ProcedureCompiler.compileIndex(ValueNode.decode("fields", Values.fromJava(fields)));
    return IndexRecord.decode(
        IndexRecord.encodeRegistration(indexName, /* prefix= */ "", fields, program),
        /* version= */ 0);
  }

  /** Returns the ids by which a pallet can retain one of the selections. */
  List<String> listSelectionIds() {
    return selections.stream()
        .filter(each -> each.has("id"))
        .map(each -> each.path("id").asText())
        .toList();
  }

  boolean isComplete() {
    return pendingSites.isEmpty();
  }

  JsonNode toJson() {
    ObjectNode json = ApiJson.MAPPER.valueToTree(this);
    return json.put("complete", isComplete());
  }

  String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add("Recall %s, at CSN %d".formatted(name, csn));
    selections.stream()
        .map(each -> "  Reason: " + each.path("reason").asText())
        .distinct()
        .forEach(lines::add);
    long idCount = selections.stream().mapToLong(each -> each.path("key_count").asLong()).sum();
    if (idCount > 0) {
      lines.add("  Pallet ids: %,d".formatted(idCount));
    }
    selections.stream()
        .filter(each -> each.has("index"))
        .map(each -> "  Index: %s = %s".formatted(each.path("index").asText(), each.path("equals")))
        .forEach(lines::add);
    lines.replaceAll(TextTable::escapeControls);
    lines.add(
        "%d of %d sites have confirmed it.".formatted(siteCount - pendingSites.size(), siteCount));
    if (!isComplete()) {
      TextTable table = new TextTable("SITE", "LEARNED", "UPLINK", "WAITING FOR");
      for (PendingSite site : pendingSites) {
        table.addRow(
            site.site(),
            site.hasLearned() ? "yes" : "not yet",
            site.connected() ? "connected" : "cut",
            String.join(", ", site.blockingNodes()));
      }
      lines.add(table.toString());
    }
    return String.join("\n", lines);
  }
}
