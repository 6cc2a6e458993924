package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.conformance.ClientDriver.DEFAULT_FAILOVER_TIMEOUT;
import static io.oxbow.systemtests.conformance.ClientDriver.createReadCommand;
import static io.oxbow.systemtests.conformance.ClientDriver.createWriteCommand;
import static io.oxbow.systemtests.conformance.ClientFixture.FIRST_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SECOND_NODE;
import static io.oxbow.systemtests.conformance.ClientFixture.SITE;
import static io.oxbow.systemtests.conformance.ClientFixture.createCall;
import static io.oxbow.systemtests.conformance.ClientFixture.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Local copies through restarts, rollbacks, other nodes and other principals. */
abstract class CopyScenarios extends ClientScenarios {
  private static final String REGION = "region-01";
  private static final Duration VERDICT_WAIT = Duration.ofMinutes(1);

  @Test
  void copyDropsRejectedAndDeletedRecordsAfterARestartAtAnotherNode() {
    OxbowClient headquarters = cluster.createAdminClient();
    Freight freight = new Freight(REGION);
    String token = cluster.issueToken("scanner", SITE);
    runForEachClient(
        (driver, name) -> {
          headquarters.sendWrite(freight.receiveStock(name, 5), VERDICT_WAIT);
          headquarters.sendWrite(freight.reserveStock(name, name + "-a", 1, 1), VERDICT_WAIT);
          driver.runCommand(
              ClientDriver.createOpenCommand(
                  cluster.getNodes(FIRST_NODE), token, name, DEFAULT_FAILOVER_TIMEOUT));
          readAvailable(driver, REGION, name, "latest");
          openCopy(driver, REGION, "reservation/" + name);
        });
    cluster.cut(SITE);
    runForEachClient(
        (driver, name) -> {
          acknowledgeWrite(
              driver,
              createCall(
                  "reserve_stock",
                  Map.of(
                      "partition",
                      REGION,
                      "sku",
                      name,
                      "reservation_id",
                      name + "-b",
                      "quantity",
                      4)));
          driver.runCommand("refresh-copy");
          driver.restartProcess();
          headquarters.sendWrite(freight.releaseStock(name + "-a"), VERDICT_WAIT);
          headquarters.sendWrite(freight.reserveStock(name, name + "-c", 5, 5), VERDICT_WAIT);
        });
    cluster.pause(SITE);
    runForEachClient(
        (driver, name) -> {
          String prefix = "reservation/" + name;
          driver.runCommand(
              ClientDriver.createOpenCommand(
                  cluster.getNodes(SECOND_NODE), token, name, DEFAULT_FAILOVER_TIMEOUT));
          driver.runCommand(createReadCommand("open-copy", REGION, prefix, "tentative"));
          assertThat(listSuffixes(driver, prefix, "tentative")).containsExactly("-a", "-b");
          assertThat(listSuffixes(driver, prefix, "committed")).containsExactly("-a");
          JsonNode read =
              driver.runCommand(createReadCommand("read-copy", REGION, prefix + "-b", "tentative"));
          assertThat(read.at("/records/0/tentative").asBoolean()).isTrue();
          assertThat(read.path("pending_count").asInt()).isEqualTo(1);
          assertThat(read.path("age_ms").asLong()).isPositive();
        });
    fixture.endFaults();
    runForEachClient(
        (driver, name) -> {
          String prefix = "reservation/" + name;
          assertThat(drainEvents(driver)).last().asString().startsWith("1 rejected");
          driver.runCommand("refresh-copy");
          assertThat(listSuffixes(driver, prefix, "tentative")).containsExactly("-c");
          assertThat(listSuffixes(driver, prefix, "committed")).containsExactly("-c");
        });
  }

  @Test
  void copyIsHiddenFromTheNextPrincipalUntilANodeServesIt() {
    runForEachClient(
        (driver, name) -> {
          openSession(driver, SITE, name);
          acknowledgeWrite(driver, createPut(name + "/1", Map.of()));
          openCopy(driver, SITE, name);
          Map<String, ?> read = createReadCommand("read-copy", SITE, name + "/1", "tentative");
          for (String token : List.of("signed-out", cluster.issueToken("bo", SITE) + "x")) {
            driver.runCommand(Map.of("command", "set-token", "token", token));
            assertThat(driver.runFailingCommand(read)).contains("no node has served the copy");
          }
          driver.runCommand(
              Map.of("command", "set-token", "token", cluster.issueToken("bo", SITE)));
          driver.runCommand("refresh-copy");
          assertThat(driver.runCommand(read).path("records")).hasSize(1);
        });
  }

  @Test
  void copyEqualsAScanInOrderAndDigitsAtASiteAndAtHeadquarters() {
    runForEachClient(
        (driver, name) -> {
          JsonNode numbers = ApiJson.MAPPER.readTree("[20.00,9007199254740993,1E+400,null]");
          Map<String, ?> value = Map.of("numbers", numbers, "text", "x".repeat(100_000));
          openSession(driver, SITE, name);
          driver.runCommand(
              createWriteCommand(
                  "commit",
                  Stream.of("", "a b?&#", "\uff21", "\ud83d\udce6", "z")
                      .map(suffix -> createPut(name + suffix, value))
                      .toList()));
          for (String target : List.of(SITE, "hq")) {
            openSession(driver, target, name);
            openCopy(driver, SITE, name);
            acknowledgeWrite(driver, createPut(name + target, Map.of()));
            drainEvents(driver);
            driver.runCommand("refresh-copy");
            JsonNode expected = driver.runCommand(createReadCommand("scan", SITE, name, "latest"));
            JsonNode actual =
                driver.runCommand(createReadCommand("scan-copy", SITE, name, "committed"));
            for (String field : List.of("key", "value", "version")) {
              assertThat(actual.findValues(field))
                  .hasToString(expected.findValues(field).toString());
            }
          }
        });
  }

  private static void openCopy(ClientDriver driver, String partition, String prefix) {
    driver.runCommand(createReadCommand("open-copy", partition, prefix, "tentative"));
    assertThat(driver.runCommand("refresh-copy").asBoolean()).isTrue();
  }

  private static List<String> listSuffixes(ClientDriver driver, String prefix, String view) {
    return driver
        .runCommand(createReadCommand("scan-copy", REGION, prefix, view))
        .findValuesAsText("key")
        .stream()
        .map(key -> key.substring(prefix.length()))
        .toList();
  }
}
