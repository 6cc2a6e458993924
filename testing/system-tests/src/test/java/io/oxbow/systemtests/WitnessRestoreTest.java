package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.commit.BackupDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drill and the restore as an operator runs them, on processes with TLS. */
final class WitnessRestoreTest {
  private static final String SITE = "site-001";

  @TempDir private Path directory;
  private LocalCluster cluster;

  @Test
  void scheduledBackupPassesTheDrillAndRestoresEveryCommit() throws IOException {
    try (LocalCluster started =
        LocalCluster.start(TestClusters.createOptions(directory, 1).setSecure(true))) {
      cluster = started;
      waitUntil("the first backup", () -> !listBackups().isEmpty());
      Path backup = listBackups().getFirst().path();
      OxbowClient scanner =
          new OxbowClient(cluster.createClientOptions(SITE, cluster.issueToken("scanner", SITE)));
      long csn = receiveStock("hq", 1);
      JsonNode drill = runForJson("admin verify-backup %s --dir %s", backup, directory);
      assertThat(drill.path("end_csn").asLong()).isGreaterThanOrEqualTo(csn);

      cluster.cut(SITE);
      assertThat(scanner.sendWrite(createReceipt(2), Duration.ZERO).hasVerdict()).isFalse();
      cluster.kill("witness-2");
      csn = receiveStock("hq", 4);
      cluster.kill("hq");
      cluster.wipe("hq");
      cluster.heal(SITE);
      String command =
          "admin restore %s --topology %s --data %s --node hq-3"
              .formatted(backup, cluster.getTopologyFile(), directory);
      int port = cluster.getTopology().getNode("hq-3").nodePort();
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThat(Commands.runForError(command)).contains(String.valueOf(port));
      }
      JsonNode restore = runForJson(command);
      cluster.restart("hq");
      cluster.waitUntilReady("hq", Commands.TIMEOUT);

      assertThat(restore.path("unused_witnesses")).hasToString("[\"witness-2\"]");
      assertThat(restore.path("fork_csn").asLong())
          .isGreaterThanOrEqualTo(csn)
          .isEqualTo(restore.path("exact_through_csn").asLong());
      assertThat(receiveStock(SITE, 8)).isGreaterThan(1L << 45);
      // The scanner's token names a write that was tentative before the restore.
      assertThat(scanner.getRecord("global", "stock/A", View.TENTATIVE).toString())
          .contains("\"available\":15");
    }
  }

  private List<BackupDirectory.StoredBackup> listBackups() {
    return BackupDirectory.listBackups(cluster.getTopology().backupDirectory());
  }

  private static ProcedureCall createReceipt(int quantity) {
    return ProcedureCall.of(
        "receive_stock", Map.of("partition", "global", "sku", "A", "quantity", quantity));
  }

  private long receiveStock(String site, int quantity) {
    return runForJson(
            "write receive_stock partition=global sku=A quantity=%s --wait 60s --site %s --dir %s",
            quantity, site, directory)
        .path("csn")
        .asLong();
  }
}
