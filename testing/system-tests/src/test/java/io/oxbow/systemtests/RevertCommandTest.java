package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code admin revert} on a running cluster. Each test has SKUs of its own. */
final class RevertCommandTest {
  private static final String SITE = "site-001";

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        ClassArchive.startCluster(
            TestClusters.createOptions(directory.resolve("cluster"), 1)
                .putSetting("requests.max_revert_plan_bytes", "8192"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void showsItsPlanRevertsOnceAndKeepsTheIdUsed() {
    commit("receive_stock sku=A quantity=10");
    String mistake = "receive_stock sku=A quantity=500 --session erp --sequence 1";
    long csn = commit(mistake);
    commit("reserve_stock sku=A quantity=4 reservation_id=a");

    assertThat(listStatuses(runRevert(csn + " --dry-run", 0))).containsExactly("ready");
    assertThat(runForError("admin revert " + csn + " --dir %s", cluster.getDirectory()))
        .contains("pass --yes");
    assertThat(readStock("A")).isEqualTo(506);
    assertThat(listStatuses(runRevert(csn + " --yes", 0))).containsExactly("reverted");
    assertThat(listStatuses(runRevert(csn + " --yes", 0))).containsExactly("already_reverted");
    assertThat(commit(mistake)).isEqualTo(csn);
    assertThat(readStock("A")).isEqualTo(6);
  }

  @Test
  void revertsEverythingAfterACsnFromABackupInSeveralPlans() {
    long csn = commit("receive_stock sku=B quantity=10");
    Path backup = directory.resolve("backup");
    runForJson("admin backup %s --node hq-2 --dir %s", backup, cluster.getDirectory());
    commit("reserve_stock sku=B quantity=4 reservation_id=b");
    commit("pick_stock reservation_id=b quantity=1");
    commit(
        "create_pallet pallet_id=B location=x attributes={\"note\":\"" + "n".repeat(3000) + "\"}");
    commit("move_pallet pallet_id=B from=x to=y");
    for (int count = 0; count < 8; count++) {
      commit("receive_stock sku=B quantity=7");
    }

    JsonNode dryRun = runRevert("--after " + csn + " --dry-run --backup " + backup, 0);
    JsonNode report = runRevert("--after " + csn + " --yes --wait 2m --backup " + backup, 0);

    assertThat(listStatuses(dryRun)).containsOnly("ready");
    assertThat(dryRun.path("remaining_through_csn").asLong()).isGreaterThan(csn);
    assertThat(listStatuses(report)).hasSize(12).containsOnly("reverted");
    assertThat(readStock("B")).isEqualTo(10);
    assertThat(runAtSite("scan " + SITE + " --view latest").toString())
        .doesNotContain("reservation/b", "pallet/B");
    assertThat(
            runForError(
                "admin revert " + csn + " --backup %s --dir %s", backup, cluster.getDirectory()))
        .contains("needs a backup from before CSN " + csn);
  }

  @Test
  void waitsForACutSiteAndReportsItsPick() {
    commit("receive_stock sku=C quantity=10");
    long picked = commit("reserve_stock sku=C quantity=4 reservation_id=picked");
    long unused = commit("reserve_stock sku=C quantity=3 reservation_id=unused");
    String csns = picked + "," + unused;
    cluster.cut(SITE);
    runAtSite("write pick_stock partition=" + SITE + " reservation_id=picked quantity=1 --wait 0s");

    assertThat(listStatuses(runRevert(csns + " --yes --wait 1s", 1))).containsOnly("waiting");
    cluster.heal(SITE);
    JsonNode report = runRevert(csns + " --yes --wait 2m", 1);

    assertThat(listStatuses(report)).containsExactly("reverted", "conflict");
    assertThat(report.at("/writes/1/reason/details/key").asText()).isEqualTo("reservation/picked");
    assertThat(readStock("C")).isEqualTo(6);
    waitUntil(
        "the mark is gone",
        () -> !runAtSite("get " + SITE + " reservation/picked").path("value").has("reverting"));
    commit("pick_stock reservation_id=picked");
  }

  @Test
  void refusesACatalogChangeAndKeepsTheWritesAroundIt() throws IOException {
    long mistake = commit("receive_stock sku=D quantity=500");
    Path file = Files.writeString(directory.resolve("note.json"), "{\"name\": \"note\"}");
    runForJson("procedure register %s --dir %s", file, cluster.getDirectory());
    long last = commit("receive_stock sku=D quantity=1");

    JsonNode report = runRevert(mistake + "-" + (last - 1) + " --yes", 1);

    assertThat(listStatuses(report)).containsExactly("refused", "reverted");
    assertThat(readStock("D")).isEqualTo(1);
    assertThat(runForJson("procedure list --dir %s", cluster.getDirectory()).toString())
        .contains("\"note\"");
  }

  @Test
  void keepsLaterWritesThatFollowAnExpiryOrReadANewIndex() {
    commit("receive_stock sku=E quantity=10");
    long mistake = commit("receive_stock sku=F quantity=999");
    runForJson("index register --freight --dir %s", cluster.getDirectory());
    commit("reserve_stock sku=E quantity=10 reservation_id=cart expires_at=" + Instant.now());
    waitUntil("the reservation has expired", () -> readStock("E") == 10);
    commit("reserve_stock sku=E quantity=10 reservation_id=order");
    commit("pick_stock reservation_id=order");
    commit("create_pallet pallet_id=E location=x sku=E");
    waitUntil(
        "the indexes are ready", () -> !runAtSite("index list").toString().contains("building"));
    long claim = commit("reserve_oldest_pallet sku=E holder=ana");
    long last = commit("receive_stock sku=F quantity=1");

    assertThat(listStatuses(runRevert(mistake + "," + last + " --yes", 0)))
        .containsExactly("reverted", "reverted");

    assertThat(readStock("E")).isZero();
    assertThat(runAtSite("get " + SITE + " pallet/E --view latest").path("version").asLong())
        .isEqualTo(claim);
    assertThat(runAtSite("scan " + SITE + " --view latest").toString()).doesNotContain("stock/F");
  }

  @Test
  void moveConflictsWithLaterMovesThatEndAtItsLocation() {
    commit("create_pallet pallet_id=G location=a");
    long first = commit("move_pallet pallet_id=G from=a to=b");
    long second = commit("move_pallet pallet_id=G from=b to=c");
    long third = commit("move_pallet pallet_id=G from=c to=b");

    JsonNode report = runRevert(first + " --yes", 1);

    assertThat(listStatuses(report)).containsExactly("conflict");
    assertThat(report.at("/writes/0/changed_at_csn").asLong()).isEqualTo(third);
    assertThat(listStatuses(runRevert(third + " --yes", 0))).containsExactly("reverted");
    assertThat(listStatuses(runRevert(first + "," + second + " --yes", 0)))
        .containsExactly("reverted", "reverted");
  }

  @Test
  void repeatedCommandChoosesNoNewWrite() {
    long csn = commit("receive_stock sku=H quantity=10");
    commit("receive_stock sku=H quantity=500");
    String command = "--after " + csn + " --yes";
    assertThat(listStatuses(runRevert(command, 0))).containsExactly("reverted");
    long later = commit("receive_stock sku=H quantity=7");

    assertThat(listStatuses(runRevert(command, 0))).containsExactly("already_reverted");
    assertThat(readStock("H")).isEqualTo(17);
    assertThat(listStatuses(runRevert(command + " --through " + later, 0)))
        .containsExactly("reverted", "already_reverted");
  }

  @Test
  void refusesARevert() {
    long csn = commit("receive_stock sku=I quantity=10");
    long revertCsn = runRevert(csn + " --yes", 0).at("/writes/0/revert_csn").asLong();

    assertThat(listStatuses(runRevert(revertCsn + " --yes", 1))).containsExactly("refused");
    assertThat(listStatuses(runRevert("--after " + csn + " --yes", 1))).containsExactly("refused");
  }

  @Test
  void explainsABadSelection() {
    long rejected =
        parseLastLine(
                runCommand(
                    "write pick_stock partition=global reservation_id=none --json --dir %s",
                    cluster.getDirectory()))
            .path("csn")
            .asLong();
    List.of(
            List.of("5-3", "ends before it starts"),
            List.of("1,x", "such as 9120"),
            List.of("99999999", "has not committed"),
            List.of("--after 99999999", "has not committed"),
            List.of("7 --after 1", "either with CSNS or"),
            List.of(String.valueOf(rejected), "no write has committed a change"))
        .forEach(
            each ->
                assertThat(
                        runForError(
                            "admin revert " + each.getFirst() + " --yes --dir %s",
                            cluster.getDirectory()))
                    .contains(each.getLast()));
  }

  private static long commit(String call) {
    JsonNode verdict = runAtSite("write " + call + " partition=" + SITE + " --wait 60s");
    assertThat(verdict.path("status").asText()).isEqualTo("committed");
    return verdict.path("csn").asLong();
  }

  private static long readStock(String sku) {
    return runAtSite("get " + SITE + " stock/" + sku + " --view latest")
        .at("/value/available")
        .asLong();
  }

  private static JsonNode runAtSite(String command) {
    return runForJson(
        command + " --site " + SITE + " --timeout 2m --dir %s", cluster.getDirectory());
  }

  private static JsonNode runRevert(String arguments, int expectedExitCode) {
    Commands.Result result =
        runCommand("admin revert " + arguments + " --json --dir %s", cluster.getDirectory());
    assertThat(result.exitCode()).as(result::toString).isEqualTo(expectedExitCode);
    return parseLastLine(result);
  }

  private static JsonNode parseLastLine(Commands.Result result) {
    try {
      return ApiJson.MAPPER.readTree(result.output().lines().toList().getLast());
    } catch (IOException e) {
      throw new AssertionError(result.toString(), e);
    }
  }

  private static List<String> listStatuses(JsonNode report) {
    return report.path("writes").findValuesAsText("status");
  }
}
