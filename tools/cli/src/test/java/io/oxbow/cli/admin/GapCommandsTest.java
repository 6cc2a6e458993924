package io.oxbow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.admin.MockNode.Reply;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GapCommandsTest {
  private static final String BLOCKED =
      """
      {"catalog_changes": [{"key": "revocation/principal/ana", "csn": 7, "status": "missing", "blocking": true}]}
      """;
  private static final String MERGING = "{\"missing_nodes\": [\"site-001-c\"]}";
  private static final String SERVING = "{\"serves_sites\": true}";

  @TempDir private Path directory;

  /** The replies to {@code gap-status}. The last one is repeated. */
  private final Queue<String> statuses = new ConcurrentLinkedQueue<>();

  private final StringWriter output = new StringWriter();

  private final AtomicInteger confirmationCount = new AtomicInteger();

  @Test
  void waitsUntilTheSitesAreServed() throws IOException {
    assertThat(runConfirmGap("--wait-seconds=120", MERGING, SERVING)).as("%s", output).isZero();
    assertThat(output.toString()).contains("site-001-c", "No node is missing");
  }

  @Test
  void failsOnALostCatalogChange() throws IOException {
    assertThat(runConfirmGap("--wait-seconds=120", BLOCKED, SERVING)).isOne();
    assertThat(output.toString()).contains("revocation/principal/ana of CSN 7");
    assertThat(confirmationCount).hasValue(1);
  }

  @Test
  void confirmsAgainToIgnoreAChangeThatArrivedLater() throws IOException {
    assertThat(runConfirmGap("--ignore-catalog-changes", BLOCKED, SERVING)).isZero();
    assertThat(confirmationCount).hasValue(2);
  }

  private int runConfirmGap(String option, String... statusReplies) throws IOException {
    statuses.addAll(List.of(statusReplies));
    return MockNode.runCommand(
        this::answerRequest, directory, output, output, "admin", "confirm-gap", option);
  }

  private Reply answerRequest(String path, JsonNode request) {
    if (path.startsWith("/v1/writes")) {
      confirmationCount.incrementAndGet();
      return Reply.createCommit(request, 1);
    } else if (path.endsWith("gap-status")) {
      return Reply.createSuccess(statuses.size() > 1 ? statuses.remove() : statuses.element());
    }
    return Reply.createSuccess("{}");
  }
}
