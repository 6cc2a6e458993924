package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a due call waits for. */
class CallSchedulerTest extends FreightFleetTestBase {
  private static final int PLANNED_CALL_COUNT = 16;
  private static final String INCREMENT =
      """
      [{"put": {"partition": "'global'", "key": "'counter'",
        "value": {"count": "get_field(read('global', 'counter'), 'count', 0) + 1"}}}]
      """;

  @Test
  void walkSkipsFinishedCallsButFindsOneThatIsScheduledBeforeThem() {
    registerPlannedProcedure("cheap", "\"update\": " + INCREMENT);
    for (int index = 0; index < 10; index++) {
      submitCall(NODE_A, "plan_cheap", "'at':'2025-06-01T00:00:00Z'");
    }
    runFor(5000);
    assertThat(readRecord("global", "counter")).containsEntry("count", 10L * PLANNED_CALL_COUNT);
    long recordCount = countScannedRecords();
    runFor(2000);
    assertThat(countScannedRecords() - recordCount).isLessThan(10L * PLANNED_CALL_COUNT);

    submitCall(NODE_A, "plan_cheap", "'at':'2025-01-01T00:00:00Z'");
    runFor(3000);
    assertThat(readRecord("global", "counter")).containsEntry("count", 11L * PLANNED_CALL_COUNT);
  }

  @Test
  void callOvertakesTheCostlyCallsOfAnotherSite() {
    registerPlannedProcedure(
        "costly",
        """
        "let": {"days": "utc_days('2027-01-01T00:00:00Z', '2028-10-01T00:00:00Z')"},
        "check": "days.all(a, days.all(b, b != ''))", "update":
        """
            + INCREMENT);
    registerPlannedProcedure(
        "copy",
        """
        "update": [{"put": {"partition": "'global'", "key": "'copy'",
          "value": {"count": "get_field(read('global', 'counter'), 'count', 0)"}}}]
        """);
    long dueMillis =
        SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis() + 3000;
    submitCall("hq-1", "plan_costly", "'at':'" + Instant.ofEpochMilli(dueMillis) + "'");
    submitCall(NODE_A, "plan_copy", "'at':'" + Instant.ofEpochMilli(dueMillis) + "'");
    runFor(8000);

    assertThat(readRecord("global", "counter")).containsEntry("count", (long) PLANNED_CALL_COUNT);
    assertThat((Long) readRecord("global", "copy").get("count")).isLessThan(PLANNED_CALL_COUNT / 2);
  }

  /** Also registers {@code plan_NAME(at)}, which schedules {@link #PLANNED_CALL_COUNT} calls. */
  private void registerPlannedProcedure(String name, String fields) {
    registerProcedure("{\"name\": \"" + name + "\", " + fields + "}");
    registerProcedure(
        """
        {"name": "plan_%s", "parameters": {"at": "timestamp"}, "update": [
          {"for": "index", "in": %s, "do": [{"schedule": {"procedure": "%s", "args": {}, "at": "at"}}]}]}
        """
            .formatted(name, IntStream.range(0, PLANNED_CALL_COUNT).boxed().toList(), name));
    runFor(1000);
  }

  private void registerProcedure(String definition) {
    submitCall(
        "hq-1",
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(definition))));
  }

  private long countScannedRecords() {
    return SimulatedCluster.COMMIT_NODES.stream()
        .mapToLong(
            member ->
                fleet.simulation.getNode(member).getMetrics().getCount("commit_scheduler_records"))
        .sum();
  }
}
