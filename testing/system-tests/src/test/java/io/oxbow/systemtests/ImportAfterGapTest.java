package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.TIMEOUT;
import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
final class ImportAfterGapTest {
  /** The restore needs a majority of the sites, so there are three. */
  @Test
  void importRepeatsNoCallThatALateSiteResubmits(@TempDir Path files) throws Exception {
    Path directory = files.resolve("cluster");
    Path backup = files.resolve("backup");
    Path first = Files.writeString(files.resolve("first.csv"), "sku,quantity\nboth,1\nlast,1\n");
    Path second = Files.writeString(files.resolve("second.csv"), "sku,quantity\nboth,1\n");
    String load =
        "import %s --procedure receive_stock --partition site-001 --timeout 120s --dir %s";
    String get = "get site-001 stock/%s --view latest --timeout 120s --dir %s";
    try (LocalCluster cluster =
        LocalCluster.start(TestClusters.createOptions(directory, 3).setWitnesses(false))) {
      runForJson("admin backup %s --node hq-2 --dir %s", backup, directory);
      runForJson(load + " --site site-001", first, directory);
      cluster.cut("site-001");
      cluster.kill("hq");
      cluster.wipe("hq");
      runForJson(
          "admin restore %s --accept-gap --topology %s --data %s --node hq-1",
          backup, cluster.getTopologyFile(), directory);
      cluster.restart("hq");
      cluster.waitUntilReady("hq", TIMEOUT);
      runForJson("admin confirm-gap --wait-seconds 3 --timeout 120s --dir %s", directory);

      Commands.Result result = runCommand(load, second, directory);

      cluster.heal("site-001");
      Commands.waitUntil(
          "site-001 has resubmitted its calls",
          () -> runCommand(get, "last", directory).exitCode() == 0);
      int available = runForJson(get, "both", directory).at("/value/available").asInt();
      assertThat(available).as("%s", result).isOne();
      assertThat(result.errors()).contains("have not resubmitted them");
      Commands.waitUntil(
          "the ledger has the resubmitted calls",
          () -> runCommand(load, second, directory).errors().contains("on the lines 2."));
      Files.writeString(second, "sku,quantity\nnew,1\n");
      runForJson(load + " --site site-001", second, directory);

      Commands.waitUntil(
          "site-001 has the record of the gap's end",
          () ->
              runCommand("get _system gap_end --site site-001 --dir %s", directory).exitCode()
                  == 0);
      runForJson(
          "write put_site --args %s --wait 60s --timeout 120s --dir %s",
          "{\"site\":\"new-site\",\"subscriptions\":[\"global\"],\"writable_partitions\":[]}",
          directory);
      Files.writeString(second, "sku,quantity\nlater,1\n");
      Commands.Result later = runCommand(load, second, directory);
      assertThat(later.exitCode()).as("%s", later).isZero();

      // An import at a site no longer reads the gap report.
      Files.writeString(second, "sku,quantity\nat-site,1\n");
      runForJson(load + " --site site-001", second, directory);
    }
  }
}
