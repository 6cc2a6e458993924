package io.oxbow.bench.torture;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.checker.RevertCase;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.engine.value.Values;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reverts the writes of one {@link RevertCase} after another at any member, while their site picks
 * the reservation. One thread at a time uses it.
 */
final class RevertChecks {
  private static final String PARTITION = DepotWriter.POOL_PARTITION;
  private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(90);
  private static final long SEAL_WAIT_MILLIS = 5000;

  private final LocalCluster cluster;
  private final SplittableRandom random;
  private final Map<String, RevertCase> casesByName = new LinkedHashMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  RevertChecks(LocalCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  void runCases(long endMicros) {
    for (int index = 0; WallClock.getMicros() < endMicros; index++) {
      List<String> sites = cluster.getSiteNames();
      try {
        runCase("reverted-" + index, sites.get(random.nextInt(sites.size())));
      } catch (OxbowException e) {
        ProgressLog.printMessage("a revert's writes failed: " + e.getMessage());
      }
      WallClock.sleepSeconds(random.nextDouble(1, 5));
    }
  }

  /** Runs the unsettled reverts again, and checks every case. The faults must have ended. */
  void finish(BenchmarkReport report) {
    OxbowClient admin = cluster.createAdminClient();
    casesByName.forEach(
        (name, check) -> {
          if (!check.isSettled()) {
            runRevert(check);
          }
          Map<String, ?> stock = readRecord(admin, "stock/" + name);
          check
              .listViolations(
                  stock != null && stock.get("available") instanceof Long count ? count : 0,
                  readRecord(admin, "reservation/" + name))
              .forEach(report::addViolation);
        });
    report.putField("reverts", counts);
  }

  private void runCase(String name, String site) {
    OxbowClient scanner =
        new OxbowClient(cluster.createClientOptions(site, cluster.issueToken("reverts", site)));
    ProcedureCall receipt =
        ProcedureCall.of("receive_stock", Map.of("partition", PARTITION, "sku", name));
    ProcedureCall reservation =
        ProcedureCall.of(
            "reserve_stock", Map.of("partition", PARTITION, "sku", name, "reservation_id", name));
    long keptCsn = commitCall(scanner, receipt, RevertCase.KEPT_QUANTITY);
    long mistakeCsn = keptCsn == 0 ? 0 : commitCall(scanner, receipt, RevertCase.MISTAKEN_QUANTITY);
    long reservationCsn =
        mistakeCsn == 0 ? 0 : commitCall(scanner, reservation, RevertCase.RESERVED_QUANTITY);
    if (reservationCsn == 0) {
      return;
    }
    RevertCase check = new RevertCase(name, mistakeCsn, reservationCsn);
    casesByName.put(name, check);
    if (random.nextBoolean()) {
      Map<String, ?> pick = Map.of("partition", PARTITION, "reservation_id", name, "quantity", 1);
      WriteReply reply =
          scanner.sendWrite(
              ProcedureCall.of("pick_stock", pick).withSubmissionOnConflict(), Duration.ZERO);
      JsonNode fields = ApiJson.MAPPER.valueToTree(reply);
      if (fields.path("outcome").asText().equals("applied")
          && !fields.path("durability").asText().equals("single_disk")) {
        check.recordPromisedPick();
      }
    }
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      runRevert(check);
    }
  }

  /** Returns the CSN, or 0 if the call has not committed in time. */
  private static long commitCall(OxbowClient client, ProcedureCall call, long quantity) {
    WriteReply reply =
        client.sendWrite(
            call.withArgument("quantity", quantity).withSubmissionOnConflict(), VERDICT_TIMEOUT);
    Long csn = reply.csn();
    return csn == null || reply.reason() != null ? 0 : csn;
  }

  private void runRevert(RevertCase check) {
    List<ClusterNode> members = cluster.getNodes(ClusterNames.HEADQUARTERS);
    String name = members.get(random.nextInt(members.size())).name();
    OxbowClient member =
        new OxbowClient(cluster.createClientOptions(name, cluster.getAdminToken()));
    try {
      JsonNode plan =
          member.runAdminCommand(
              "plan-revert", Map.of("csns", check.formatCsns()), COMMAND_TIMEOUT);
      check.recordRunStart();
      JsonNode report =
          member.runAdminCommand(
              "apply-revert",
              Map.of("plan_id", plan.path("plan_id").asText(), "wait_ms", SEAL_WAIT_MILLIS),
              COMMAND_TIMEOUT);
      Map<Long, String> statuses = new HashMap<>();
      for (JsonNode write : report.path("writes")) {
        statuses.put(write.path("csn").asLong(), write.path("status").asText());
        counts.merge(write.path("status").asText(), 1L, Long::sum);
      }
      check.recordRunEnd(statuses);
    } catch (OxbowException e) {
      counts.merge("failed_commands", 1L, Long::sum);
      ProgressLog.printMessage("a revert at " + name + " failed: " + e.getMessage());
    }
  }

  private static @Nullable Map<String, ?> readRecord(OxbowClient client, String key) {
    return client
        .scanRecords(PARTITION, key, View.LATEST)
        .filter(record -> record.key().equals(key))
        .findFirst()
        .map(record -> Values.toJavaMap(Values.fromJson(record.value().toString())))
        .orElse(null);
  }
}
