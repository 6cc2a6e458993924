package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.fleet.NodeDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code oxbow admin export-site-copy} and {@code install-site-copy}, on real processes. */
@Timeout(300)
class SiteCopyCommandTest {
  private static final String RECEIVE =
      "write receive_stock partition=site-001 sku=%s quantity=5 --node hq-1 --wait 60s --dir %s";
  private static final String INSTALL =
      "admin install-site-copy %s --topology %s --data %s --node %s";

  @Test
  void siteStartsFromACarriedCopyAndHasTheLaterChanges(@TempDir Path files) throws Exception {
    Path cluster = files.resolve("cluster");
    Path topology = cluster.resolve("topology.json");
    Path backup = files.resolve("backup");
    Path copy = files.resolve("copy");
    runForJson(
        "cluster start --dir %s --jvm-option hq=%s --jvm-option sites=%s --sites 1 --no-witnesses --base-port 0",
        cluster, TestClusters.QUICK_START_OPTION, TestClusters.QUICK_START_OPTION);
    try {
      runForJson(RECEIVE, "EARLY", cluster);
      runForJson("admin backup %s --node hq-1 --dir %s", backup, cluster);
      runForJson(RECEIVE, "LATE", cluster);
      assertThat(runForError("admin export-site-copy %s site-002 %s", backup, copy))
          .contains("no site site-002");
      assertThat(runForError("admin export-site-copy %s site-001 %s", backup, backup))
          .contains("is not empty");

      assertThat(
              runForJson("admin export-site-copy %s site-001 %s", backup, copy)
                  .path("record_count")
                  .asLong())
          .isPositive();

      runForJson("fault kill site-001 --dir %s", cluster);
      assertThat(runForError(INSTALL, copy, topology, cluster, "site-001-a")).contains("not empty");
      for (String node : List.of("site-001-a", "site-001-b", "site-001-c")) {
        NodeDirectory.deleteRecursively(new NodeDirectory(cluster, node).getDataDirectory());
        runForJson(INSTALL, copy, topology, cluster, node);
      }
      runForJson("fault restart site-001 --dir %s", cluster);
      for (String sku : List.of("EARLY", "LATE")) {
        assertThat(
                runForJson(
                        "get site-001 stock/%s --site site-001 --timeout 120s --dir %s",
                        sku, cluster)
                    .at("/value/available")
                    .asLong())
            .isEqualTo(5);
      }
    } finally {
      runForJson("cluster stop --dir %s", cluster);
    }
  }
}
