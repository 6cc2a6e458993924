package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runCommand;
import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cluster.PortRanges;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.fleet.ProcessGroup;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/operators/install.md on one machine, with TLS. The site has one node, to save time.
 */
@Timeout(900)
class FleetOperationsTest {
  private static final String SITE = "depot";
  private static final String SITE_NODE = "depot-a";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final List<Topology.Node> nodes = new ArrayList<>();
  private int nextPort = PortRanges.findFreeRange(16);
  private List<Topology.Site> sites = List.of();
  private Process machine;

  @AfterEach
  void stopMachine() throws Exception {
    if (machine != null) {
      machine.destroy();
      machine.waitFor();
      assertThat(getProcesses()).isEmpty();
    }
  }

  @Test
  void fleetGoesThroughItsLifeCycle() throws Exception {
    createFleet();
    addSite();
    changeSubscription();
    renewAndRevokeCredentials();
    staleTopologyChangesNothing();
    supervisorRestartsKilledNode();
    replaceMember();
    restoreBackup();
    rotationChecksTheNodesThatItsFileLacks();
    removedNodeBlocksCommandsUntilItIsRevoked();
    retireSite();
  }

  private void createFleet() throws Exception {
    for (int number = 1; number <= 5; number++) {
      addNode("hq-" + number, "hq");
    }
    writeTopology();
    runForJson(
        "admin issue-token operator --role admin --keys %s --output %s",
        getKeys(), directory.resolve("admin.token"));
    String createGroup = "admin create-group --topology %s --data %s --node hq-1";
    runForJson(createGroup, getTopologyFile(), getData());
    assertThat(runForError(createGroup, getTopologyFile(), getData())).contains("is not empty");
    startMachine();
    waitUntilReady("hq");
    runAdmin("procedure register --freight");
  }

  private void addSite() throws Exception {
    addNode(SITE_NODE, SITE);
    sites = List.of(new Topology.Site(SITE, SITE, List.of(SITE), List.of(SITE)));
    writeTopology();
    assertThat(runAdmin("admin apply-topology").path("added")).hasToString("[\"depot\"]");
    waitUntilReady(SITE);
    assertThat(receiveStock(SITE, 1, "60s").path("status").asText()).isEqualTo("committed");
  }

  private void changeSubscription() throws Exception {
    runAdmin(
        "write put_records partition=hq records={\"note\":{}} allow_unknown_partition=true --wait 60s");
    receiveStock("hq", 7, "60s");
    sites = List.of(new Topology.Site(SITE, SITE, List.of(SITE, "hq"), List.of(SITE)));
    writeTopology();
    assertThat(runAdmin("admin apply-topology").path("changed")).hasToString("[\"depot\"]");
    waitUntil(
        "the site has the partition", () -> readStock("hq", SITE).contains("\"available\":7"));
    assertThat(runAdmin("admin apply-topology").path("changed")).isEmpty();
  }

  private void renewAndRevokeCredentials() {
    runForJson(
        "admin renew-certificates %s --topology %s --keys %s",
        SITE_NODE, getTopologyFile(), getKeys());
    Path tokenFile = directory.resolve("scanner.token");
    String credentialId =
        runForJson("admin issue-token ana --site depot --keys %s --output %s", getKeys(), tokenFile)
            .path("credential_id")
            .asText();
    assertThat(runWithToken("get depot/stock/A --site depot", tokenFile).exitCode()).isZero();
    runAdmin("admin revoke --keep-pending-writes --credential-id " + credentialId);
    waitUntil(
        "the site refuses the token",
        () ->
            runWithToken("get depot/stock/A --site depot", tokenFile)
                .errors()
                .contains("unauthorized"));
  }

  private void staleTopologyChangesNothing() throws IOException {
    Map<String, ProcessHandle> processes = getProcesses();
    Topology applied = Topology.read(getTopologyFile());
    new Topology(
            "fleet", nodes, List.of(new Topology.Site(SITE, SITE, List.of(SITE), List.of(SITE))))
        .withRevision(applied.revision() - 1)
        .write(getTopologyFile());
    assertThat(runWithAdminToken("admin apply-topology --dry-run").errors())
        .contains("catalog is at revision " + applied.revision(), "depot: unsubscribe from hq");
    new Topology("fleet", nodes.subList(0, 1), List.of()).write(getTopologyFile());
    waitUntil(
        "the supervisor has read the file",
        () ->
            contentOf(directory.resolve("machine.log").toFile())
                .contains("keeping the entries of [hq-2"));
    assertThat(getProcesses()).isEqualTo(processes);
    applied.write(getTopologyFile());
  }

  private void supervisorRestartsKilledNode() throws IOException {
    Topology applied = Topology.read(getTopologyFile());
    Files.writeString(getTopologyFile(), "{\"format_version\"");
    ProcessGroup.killProcesses(List.of(getProcesses().get(SITE_NODE)));
    String url = applied.getNode(SITE_NODE).formatUrl(/* tls= */ true);
    waitUntil(
        "the node restarts despite the truncated file",
        () -> runWithAdminToken("admin status --url " + url).exitCode() == 0);
    applied.write(getTopologyFile());
    waitUntilReady(SITE);
    assertThat(readStock(SITE, SITE)).contains("\"available\":1");
  }

  private void replaceMember() throws Exception {
    addNode("hq-6", "hq");
    writeTopology();
    waitUntil("hq-6 runs", () -> runWithAdminToken("admin status --node hq-6").exitCode() == 0);
    assertThat(runAdmin("admin replace-member hq-5 hq-6").path("changed")).hasToString("true");
    assertThat(runAdmin("admin replace-member hq-5 hq-6").path("changed")).hasToString("false");
    assertThat(runWithAdminToken("admin replace-member hq5 hq-6").errors())
        .contains("hq5 is not a voter");
    nodes.removeIf(node -> node.name().equals("hq-5"));
    writeTopology();
    ProcessHandle formerMember = getProcesses().get("hq-5");
    runAdmin("admin apply-topology");
    waitUntil("hq-5 stops", () -> !ProcessGroup.isRunning(formerMember));
    waitUntilReady("hq");
    assertThat(readStock(SITE, "hq-6")).contains("\"available\":1");
  }

  /** The write committed after the backup is lost. The site's tentative write survives. */
  private void restoreBackup() throws Exception {
    Path backup = directory.resolve("backup");
    runForJson(
        "admin backup %s --node hq-2 --topology %s --ca-certificate %s --token-file %s",
        backup, getTopologyFile(), getKeys().resolve("ca.crt"), directory.resolve("admin.token"));
    long lostCsn = receiveStock(SITE, 10, "60s").path("csn").asLong();
    stopMachine();
    for (Topology.Node node : nodes) {
      if (node.isCommitNode()) {
        new NodeDirectory(getData(), node.name()).deleteData();
      }
    }
    runForJson(
        "admin restore %s --accept-gap --topology %s --data %s --node hq-1",
        backup, getTopologyFile(), getData());
    startMachine();
    waitUntilReady("hq");
    waitUntilReady(SITE);
    assertThat(readStock(SITE, "hq")).contains("\"available\":1}");
    assertThat(receiveStock(SITE, 100, "1s").path("status").asText()).isEqualTo("tentative");
    assertThat(readStock(SITE, SITE)).contains("\"available\":111}");
    assertThat(runWithAdminToken("admin retire-site depot").errors())
        .contains("1 tentative writes");
    assertThat(runAdmin("admin status --node " + SITE_NODE).at("/details/site_connected"))
        .hasToString("false");
    runAdmin("admin confirm-gap");
    waitUntil(
        "the site's write commits", () -> readStock(SITE, "hq").contains("\"available\":111}"));
    waitUntil(
        "the site follows", () -> readStock(SITE, SITE).contains("\"available\":111}  (version"));

    assertThat(receiveStock("hq", 1, "60s").path("csn").asLong()).isGreaterThan(lostCsn);

    // The tentative log still holds the receipt of 10, which must not run a third time.
    stopMachine();
    startMachine();
    waitUntilReady("hq");
    waitUntilReady(SITE);
    receiveStock(SITE, 1000, "60s");
    assertThat(readStock(SITE, SITE)).contains("\"available\":1111}");
  }

  private void rotationChecksTheNodesThatItsFileLacks() throws IOException {
    Path earlierFile = directory.resolve("earlier.json");
    new Topology("fleet", nodes.subList(0, 4), List.of()).write(earlierFile);
    runAdmin("admin rotate-token-key start");
    assertThat(
            runForError(
                "admin rotate-token-key switch --topology %s --ca-certificate %s --token-file %s",
                earlierFile, getKeys().resolve("ca.crt"), directory.resolve("admin.token")))
        .contains("hq-6 is not in the topology file", "depot-a is not in the topology file");
  }

  /** The machine starts its other nodes although the key of the new one is missing. */
  private void removedNodeBlocksCommandsUntilItIsRevoked() throws Exception {
    stopMachine();
    addNode("depot-b", SITE);
    writeTopology();
    Files.delete(getKeys().resolve("nodes/depot-b.pem"));
    startMachine();
    waitUntilReady("hq");
    runAdmin("admin apply-topology");
    nodes.removeLast();
    writeTopology();
    runAdmin("admin apply-topology");
    waitUntilReady(SITE);

    for (String command : List.of("admin retire-site depot", "admin rotate-token-key switch")) {
      assertThat(runWithAdminToken(command).errors()).contains("depot-b was removed");
    }
    runAdmin("admin revoke --principal node:depot-b");
  }

  private void retireSite() throws Exception {
    runAdmin("admin retire-site depot");
    assertThat(runWithAdminToken("admin retire-site depot").errors()).contains("not registered");
    ProcessHandle siteNode = getProcesses().get(SITE_NODE);
    nodes.removeIf(node -> !node.isCommitNode());
    sites = List.of();
    writeTopology();
    waitUntil("the site's node stops", () -> !ProcessGroup.isRunning(siteNode));
  }

  private void startMachine() throws IOException {
    machine =
        Commands.createProcess(
                directory,
                "machine --topology %s --host 127.0.0.1 --keys %s --data %s"
                    + " --site-jvm-option=%s --commit-jvm-option=%s",
                getTopologyFile(),
                getKeys(),
                getData(),
                TestClusters.QUICK_START_OPTION,
                TestClusters.QUICK_START_OPTION)
            .redirectOutput(Redirect.appendTo(directory.resolve("machine.log").toFile()))
            .start();
  }

  private void addNode(String name, String site) {
    nodes.add(new Topology.Node(name, site, "127.0.0.1", nextPort, nextPort + 1));
    nextPort += 2;
  }

  private void writeTopology() throws IOException {
    long revision =
        Files.exists(getTopologyFile()) ? Topology.read(getTopologyFile()).revision() : 0;
    new Topology("fleet", nodes, sites).withRevision(revision).write(getTopologyFile());
    runForJson("admin create-keys --topology %s --keys %s", getTopologyFile(), getKeys());
  }

  private void waitUntilReady(String site) {
    for (Topology.Node node : nodes) {
      if (node.site().equals(site)) {
        waitUntil(
            node.name() + " is ready",
            () ->
                runWithAdminToken("admin status --json --node " + node.name())
                    .output()
                    .contains("\"ready\":true"));
      }
    }
  }

  private JsonNode receiveStock(String site, int quantity, String verdictWait) {
    return runAdmin(
        "write receive_stock partition=%1$s sku=A quantity=%2$d --site %1$s --wait %3$s"
            .formatted(site, quantity, verdictWait));
  }

  private String readStock(String partition, String target) {
    return runWithAdminToken("get " + partition + "/stock/A --site " + target).output();
  }

  private JsonNode runAdmin(String command) {
    return runForJson(
        command + " --topology %s --ca-certificate %s --token-file %s --timeout 60s",
        getTopologyFile(),
        getKeys().resolve("ca.crt"),
        directory.resolve("admin.token"));
  }

  private Commands.Result runWithAdminToken(String command) {
    return runWithToken(command, directory.resolve("admin.token"));
  }

  private Commands.Result runWithToken(String command, Path tokenFile) {
    return runCommand(
        command + " --topology %s --ca-certificate %s --token-file %s",
        getTopologyFile(),
        getKeys().resolve("ca.crt"),
        tokenFile);
  }

  private Map<String, ProcessHandle> getProcesses() throws IOException {
    return new ProcessGroup(getData()).findProcesses();
  }

  private Path getTopologyFile() {
    return directory.resolve("topology.json");
  }

  private Path getKeys() {
    return directory.resolve("keys");
  }

  private Path getData() {
    return directory.resolve("data");
  }
}
