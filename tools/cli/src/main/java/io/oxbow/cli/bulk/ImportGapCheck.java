package io.oxbow.cli.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.GapEnd;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A restore with a gap rolls the fleet's ledger back with the calls. So the ledger is incomplete
 * until every site node has resubmitted what the gap lost.
 */
final class ImportGapCheck {
  private ImportGapCheck() {}

  /** Throws {@link CommandException} unless no node can still resubmit an import's calls. */
  static void checkNoNodeMissing(Connection connection, CallValidator validator) {
    if (!GapEnd.hasOpenGap(validator.getCatalog())) {
      return;
    }
    JsonNode status;
    try {
      OxbowClient client =
          validator.getSite().equals(Catalog.HEADQUARTERS)
              ? connection.createClient()
              : new OxbowClient(connection.createOptions(Catalog.HEADQUARTERS));
      status = client.runAdminCommand("gap-status", Map.of());
    } catch (CommandException | OxbowException e) {
      throw createError("the gap report is unavailable (" + e.getMessage() + ")");
    }
    List<String> nodeNames =
        Stream.of("missing_nodes", "forked_nodes", "unconfirmed_nodes")
            .flatMap(field -> status.path(field).valueStream())
            .map(JsonNode::asText)
            .distinct()
            .toList();
    if (!nodeNames.isEmpty()) {
      throw createError(
          "%d nodes, such as %s, have not resubmitted them"
              .formatted(nodeNames.size(), nodeNames.getFirst()));
    }
  }

  private static CommandException createError(String cause) {
    return new CommandException(
        "a restore has lost commits, and "
            + cause
            + ". Nothing was sent, since a site may hold calls of this file. Wait until `oxbow admin"
            + " gap-report` misses no node, or pass --allow-missing-nodes");
  }
}
