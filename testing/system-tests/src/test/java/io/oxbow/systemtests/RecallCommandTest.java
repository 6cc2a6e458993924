package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code oxbow recall} on a cluster whose site owns its partition. */
final class RecallCommandTest {
  private static final String SITE = "site-001";
  private static final String PARTITION = "depot";

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        ClassArchive.startCluster(
            TestClusters.createOptions(directory.resolve("cluster"), 1)
                .addOwnedPartition(SITE, PARTITION));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void listsACutSiteAndItsEarlierClaim() throws Exception {
    run("index register lots pallet/ value.attributes.lot");
    write("create_pallet pallet_id=A location=x attributes={\"lot\":\"L1\"}");
    write("create_pallet pallet_id=B location=x attributes={\"lot\":\"L1\"}");
    cluster.cut(SITE);
    try {
      JsonNode recall =
          run("recall place lot-1 --index lots --equals [\"L1\"] --reason mould --wait 0s");
      assertThat(recall.at("/pending_sites/0/site").asText()).isEqualTo(SITE);
      assertThat(recall.at("/pending_sites/0/has_learned").asBoolean(true)).isFalse();
      assertThat(getStatusExitCode("lot-1")).isEqualTo(1);
      assertThat(write("claim_pallet pallet_id=A holder=x").path("outcome").asText())
          .isEqualTo("applied");
    } finally {
      cluster.heal(SITE);
    }
    waitUntil("the site confirms", () -> getStatusExitCode("lot-1") == 0);

    JsonNode exceptions = run("exceptions list --site " + SITE);
    assertThat(exceptions.findValues("causes"))
        .singleElement()
        .asString()
        .contains("pallet_quarantined", "pallet/A");
    assertThat(predictClaim("B")).contains("pallet_quarantined", "mould");
    assertThat(fetchBody("/v1/records/*/pallet/B")).contains("\"names\":[\"lot-1\"]");
    assertThat(fetchBody("/v1/records/depot/pallet/B")).contains("\"names\":[\"lot-1\"]");
    for (String partition : List.of(PARTITION, "*")) {
      String command = "get " + partition + " pallet/B --view latest";
      assertThat(run(command).findPath("restriction").path("reason").asText()).isEqualTo("mould");
      assertThat(runCommand(command + " --dir %s", cluster.getDirectory()).toString())
          .contains("restricted by lot-1: mould");
    }
    run("recall lift lot-1");
    waitUntil("the site learns of the lifting", () -> predictClaim("B").contains("applied"));
  }

  @Test
  void dividesALongListOfIdsAndRepeatsWithoutChange() throws IOException {
    write("create_pallet pallet_id=id-29999 location=x");
    Path file = directory.resolve("ids.txt");
    Files.write(file, IntStream.range(0, 30_000).mapToObj(index -> "id-" + index).toList());
    String command = "recall place ids --pallets-file " + file + " --reason dented --wait 2m";

    JsonNode first = run(command);

    assertThat(first.path("selections")).hasSize(2);
    assertThat(first.path("complete").asBoolean()).isTrue();
    assertThat(run(command).path("selections")).isEqualTo(first.path("selections"));
    assertThat(predictClaim("id-29999")).contains("pallet_quarantined");
  }

  /** The commands ask hq-1 first. */
  @Test
  void commandsDoNotReportTheStateOfACutMember() throws IOException {
    Path export = directory.resolve("export.jsonl");
    cluster.cut("hq-1");
    try {
      run("recall place unseen --pallet U --reason dented --wait 0s");
      write("create_pallet pallet_id=unseen location=x");
      waitUntil("the site confirms", () -> getStatusExitCode("unseen") == 0);

      assertThat(run("recall status").toString()).contains("unseen");
      run("export " + PARTITION + " --output " + export);
      assertThat(Files.readString(export)).contains("pallet/unseen");
    } finally {
      cluster.heal("hq-1");
    }
    waitUntil(
        "hq-1 is ready", () -> cluster.getStatus().stream().allMatch(status -> status.ready()));
  }

  @Test
  void siteExportsItsOwnStateWhileTheGroupWaitsForWitnesses() {
    Path export = directory.resolve("site-export.jsonl");
    write("create_pallet pallet_id=exported location=x --wait 60s");
    cluster.cut("witness");
    try {
      waitUntil("the group waits", () -> fetchProtectionState().equals("waiting"));
      Commands.Result result =
          runCommand(
              "export %s --site %s --output %s --dir %s",
              PARTITION, SITE, export, cluster.getDirectory());

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(export).content().contains("pallet/exported");
      assertThat(result.errors()).contains("its own state");
      assertThat(runForFailure("export " + PARTITION)).doesNotContain("its own state");
    } finally {
      cluster.heal("witness");
    }
    waitUntil("the group is protected", () -> fetchProtectionState().equals("protected"));
  }

  @Test
  void countsPalletsInTransitAndNamesThoseThatItMayHaveMissed() {
    run("index register batches pallet/ value.attributes.batch");
    write("create_pallet pallet_id=stored location=x attributes={\"batch\":\"4711\"}");
    write("create_pallet pallet_id=shipped location=x attributes={\"batch\":\"4711\"}");
    write("create_pallet pallet_id=number location=x attributes={\"batch\":4711}");
    write("create_pallet pallet_id=mixed location=x attributes={\"batch\":[\"7\",\"4711\"]}");
    write("create_pallet pallet_id=other location=x attributes={\"batch\":\"4712\"}");
    write("create_pallet pallet_id=unlabelled location=x");
    write(
        "ship_pallet pallet_id=shipped shipment_id=T to_partition=global transit_partition=global --wait 60s");

    String output =
        runCommand(
                "recall place batch --index batches --equals [\"4711\"] --reason r --wait 0s --dir %s",
                cluster.getDirectory())
            .toString();

    assertThat(output)
        .contains("1 pallets in 1 partitions and 1 in transit")
        .contains("or type, and are not recalled: mixed in depot, number in depot")
        .containsPattern("index can hold, and are not recalled: .*unlabelled in depot")
        .doesNotContain("other in depot");
    assertThat(run("admin audit-pallets").path("record_count").asLong()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void findsAWriteByItsSecondCause() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("load.json"),
            """
            {"name": "load", "parameters": {"partition": "partition", "key": "string"},
             "update": [{"exception": {"code": "too_warm"}},
                        {"delete": {"partition": "partition", "key": "key"}}]}
            """);
    run("procedure register " + file);
    write("create_pallet pallet_id=warm location=x --wait 60s");
    cluster.cut(SITE);
    try {
      run("recall place warm --pallet warm --reason r --wait 0s");
      write("load key=pallet/warm");
    } finally {
      cluster.heal(SITE);
    }
    waitUntil("the site confirms", () -> getStatusExitCode("warm") == 0);

    JsonNode entry =
        run("exceptions list --fleet --code pallet_quarantined --procedure load")
            .at("/exceptions/0");
    assertThat(entry.toString()).contains("too_warm");
    run("exceptions resolve " + entry.path("csn") + " --site " + SITE);
  }

  @Test
  void explainsMistakes() {
    assertThat(runForFailure("recall lift absent")).contains("no restriction named 'absent'");
    assertThat(runForFailure("recall place a --index lots --equals L1 --reason r"))
        .contains("--equals must be a JSON list");
    assertThat(runForFailure("recall place a --pallet P --reason r --site " + SITE))
        .contains("place_quarantine");
  }

  private static JsonNode run(String command) {
    return runForJson(command + " --dir %s", cluster.getDirectory());
  }

  private static String runForFailure(String command) {
    return runForError(command + " --dir %s", cluster.getDirectory());
  }

  private static JsonNode write(String call) {
    return run("write " + call + " partition=" + PARTITION + " --site " + SITE);
  }

  private static String predictClaim(String palletId) {
    return runCommand(
            "write claim_pallet partition=%s pallet_id=%s holder=x --dry-run --site %s --dir %s",
            PARTITION, palletId, SITE, cluster.getDirectory())
        .toString();
  }

  private static String fetchProtectionState() {
    return run("admin status").at("/details/protection/state").asText();
  }

  private static int getStatusExitCode(String name) {
    return runCommand("recall status %s --dir %s", name, cluster.getDirectory()).exitCode();
  }

  private static String fetchBody(String path) throws IOException, InterruptedException {
    URI url = cluster.getNodes("hq-1").getFirst().url().resolve(path + "?view=latest");
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Authorization", "Bearer " + cluster.getAdminToken())
            .build();
    return cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
