package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.FleetReply;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.FleetReader;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RefusedException;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The reads across partitions through HTTP, the Java client and the command. */
@Timeout(600)
class FleetReadCommandsTest {
  @TempDir private Path directory;

  @Test
  void readsCoverTheReadablePartitionsUntilTheirMemberDies() throws IOException {
    Path data = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(TestClusters.createOptions(data, 1).setWitnesses(false))) {
      OxbowClient admin = cluster.createAdminClient();
      for (String partition : List.of("archive", "global", "site-001")) {
        Map<String, ?> records = Map.of("item/1", Map.of("n", 1), "item/2", Map.of("n", 2));
        admin.sendWrite(
            ProcedureCall.of(
                "put_records",
                Map.of(
                    "partition", partition, "records", records, "allow_unknown_partition", true)),
            Duration.ofSeconds(30));
      }
      runForJson("index register by_n item/ value.n --dir %s", data);

      checkCommands(data);
      checkExport(data);

      FleetQuery query = FleetQuery.ofPrefix("item/").withLatestView();
      FleetReply first = createReader(cluster, "hq-3").readPage(query, null, 1);
      FleetReader reader = admin.getFleetReader();
      // This client asks two other members first.
      assertThat(reader.readPage(query, first.next(), 10).records()).hasSize(5);
      admin.sendWrite(new Freight("global").receiveStock("A", 3), Duration.ofSeconds(30));
      assertThat(reader.getChanges(first.csn(), null, Duration.ofSeconds(10)).changes())
          .map(change -> change.partition() + "/" + change.key())
          .containsExactly("global/stock/A");

      String next = createReader(cluster, "hq-3").readPage(query, null, 1).next();
      cluster.kill("hq-3");
      assertThatThrownBy(() -> reader.readPage(query, next, 10))
          .isInstanceOfSatisfying(
              RefusedException.class,
              refusal -> assertThat(refusal.hasCode(ErrorCode.EXPIRED)).isTrue());
      assertThatThrownBy(() -> admin.getRecord("*", "item/1", View.COMMITTED))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private static void checkCommands(Path data) {
    assertThat(runForJson("partitions --dir %s", data).findValuesAsText("name"))
        .containsExactly("archive", "global", "region-01", "site-001");
    assertThat(
            runForJson("get * item/2 --view latest --dir %s", data).findValuesAsText("partition"))
        .containsExactly("archive", "global", "site-001");
    assertThat(
            runForJson("get * item/2 --view latest --site site-001 --dir %s", data)
                .findValuesAsText("partition"))
        .containsExactly("global", "site-001");
    assertThat(
            runForJson("lookup * by_n --from 2 --view latest --dir %s", data)
                .findValuesAsText("key"))
        .containsExactly("item/2", "item/2", "item/2");
    assertThat(
            runForJson("lookup global by_n --to 2 --view latest --dir %s", data)
                .findValuesAsText("key"))
        .containsExactly("item/1");
    JsonNode page = runForJson("scan * --prefix item/ --limit 5 --view latest --dir %s", data);
    assertThat(
            runForJson(
                    "scan * --prefix item/ --after %s --dir %s", page.path("next").asText(), data)
                .findValuesAsText("key"))
        .containsExactly("item/2");
    assertThat(runForError("get * absent --dir %s", data)).contains("no partition has");
    assertThat(runForError("scan * --after item/1 --dir %s", data))
        .contains("after is not the next");
    assertThat(runForError("lookup * by_n --from A --dir %s", data))
        .contains("--from must be a JSON value");
  }

  private void checkExport(Path data) throws IOException {
    Path output = directory.resolve("export");
    JsonNode summary =
        runForJson(
            "export --all-partitions --prefix item/ --format csv --output %s --dir %s",
            output, data);
    assertThat(summary.path("record_count").asLong()).isEqualTo(6);
    assertThat(output.toFile().list())
        .containsExactlyInAnyOrder("archive.csv", "global.csv", "site-001.csv");
    Path single = directory.resolve("global.csv");
    runForJson("export global --prefix item/ --output %s --dir %s", single, data);
    assertThat(output.resolve("global.csv")).hasSameBinaryContentAs(single);
    assertThat(runForError("export --all-partitions --output %s --dir %s", output, data))
        .contains("exists");
    assertThat(runForError("export --dir %s", data)).contains("--all-partitions");
  }

  private static FleetReader createReader(LocalCluster cluster, String node) {
    return new OxbowClient(cluster.createClientOptions(node, cluster.getAdminToken()))
        .getFleetReader();
  }
}
