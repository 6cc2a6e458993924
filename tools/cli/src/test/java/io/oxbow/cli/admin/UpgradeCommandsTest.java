package io.oxbow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.admin.MockNode.Reply;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit node whose catalog is not finalized, and whose one site has reported nothing. */
class UpgradeCommandsTest {
  private static final String CATALOG =
      """
      {"csn": 1, "records": [{"key": "site/leeds", "version": 1, "value":
        {"site": "leeds", "replica_set": "leeds", "subscriptions": ["leeds"], "writable_partitions": ["leeds"]}}]}
      """;

  @TempDir private Path directory;

  private final StringWriter output = new StringWriter();
  private final List<String> sentProcedures = new CopyOnWriteArrayList<>();
  private volatile String lostCatalogKey = "revocation/principal/ana";

  @Test
  void finalizationWaitsForTheNodes() throws IOException {
    assertThat(runCommand("admin upgrade finalize")).isOne();
    assertThat(output.toString()).contains("have not reported this release");
    assertThat(sentProcedures).isEmpty();
  }

  @Test
  void groupThatWasNeverRestoredNamesTheNodesToo() throws IOException {
    lostCatalogKey = null;

    assertThat(runCommand("admin upgrade finalize")).isOne();
    assertThat(output.toString()).contains("have not reported this release");
    assertThat(sentProcedures).isEmpty();
  }

  @Test
  void finalizationThatAGapLostDoesNotWaitForThem() throws IOException {
    lostCatalogKey = "feature_version";

    assertThat(runCommand("admin upgrade finalize")).as("%s", output).isZero();
    assertThat(sentProcedures).containsExactly("finalize_upgrade");
  }

  @Test
  void packThatNeedsTheFinalizationRegistersNothing() throws IOException {
    assertThat(runCommand("procedure register --freight")).isOne();
    assertThat(output.toString()).contains("nothing was registered", "upgrade finalize");
    assertThat(sentProcedures).isEmpty();
  }

  private int runCommand(String command) throws IOException {
    return MockNode.runCommand(this::answerRequest, directory, output, output, command.split(" "));
  }

  private Reply answerRequest(String path, JsonNode request) {
    if (path.startsWith("/v1/writes")) {
      sentProcedures.addAll(request.findValuesAsText("procedure"));
      return Reply.createCommit(request, 2);
    } else if (path.endsWith("gap-status") && lostCatalogKey == null) {
      return new Reply(
          409,
          "{\"title\": \"Conflict\", \"status\": 409, \"code\": \"failed_precondition\", \"detail\": \"no gap\"}");
    } else if (path.endsWith("gap-status")) {
      return Reply.createSuccess(
          "{\"catalog_changes\": [{\"key\": \"%s\"}]}".formatted(lostCatalogKey));
    } else if (path.equals("/v1/status")) {
      return Reply.createSuccess("{\"name\": \"hq-1\", \"details\": {\"sites\": []}}");
    }
    return Reply.createSuccess(CATALOG);
  }
}
