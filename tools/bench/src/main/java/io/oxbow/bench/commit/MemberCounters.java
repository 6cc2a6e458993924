package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.fleet.Polling;
import io.oxbow.server.config.Topology;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The metrics of each member, by member name and then by metric name: either their values at the
 * time {@code seconds}, or their increases over that many seconds.
 */
record MemberCounters(Map<String, Map<String, Double>> valuesByMember, double seconds) {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "^(?:oxbow_)?(\\w+?)(?:_total)?(?:\\{threads=\"(.*)\"}|\\{.*})? ([-\\d.E]+)$",
          Pattern.MULTILINE);
  private static final String STAGE_PREFIX = "stage:";
  private static final String CPU_NANOS = "process_cpu_time_ns";
  private static final String START_TIME = "process_start_time_seconds";

  /** A stage with less of the CPU time counts as {@code other}. */
  private static final double MIN_STAGE_SHARE = 0.005;

  /** The files in level 0 at which a member starts a compaction. */
  private static final int COMPACTION_FILE_COUNT = 32;

  /** A member that was killed may still be starting. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);

  static MemberCounters fetchCounters(CommitGroup group) {
    double seconds = System.nanoTime() / 1e9;
    Map<String, Map<String, Double>> values = new ConcurrentSkipListMap<>();
    ParallelTasks.runAll(
        group.topology().listCommitNodes(),
        member -> {
          if (!Polling.waitUntil(FETCH_TIMEOUT, () -> tryFetchValues(group, member, values))) {
            ProgressLog.printMessage(member.name() + " gave no metrics");
          }
        });
    return new MemberCounters(values, seconds);
  }

  /** Returns the increases. The work of a restarted member before its restart is missing. */
  MemberCounters subtractCounters(MemberCounters earlier) {
    Map<String, Map<String, Double>> baseline = new HashMap<>(earlier.valuesByMember);
    listRestartedMembers(earlier).forEach(baseline::remove);
    return subtractValues(baseline, 1, seconds - earlier.seconds);
  }

  /** Returns these increases, less those that the rates of {@code other} give in the same time. */
  MemberCounters subtractRates(MemberCounters other) {
    return subtractValues(other.valuesByMember, seconds / other.seconds, seconds);
  }

  /** Reports the members' work since {@code earlier}, in which {@code writeCount} were decided. */
  void reportSince(MemberCounters earlier, double writeCount, BenchmarkReport report) {
    if (!valuesByMember.keySet().containsAll(earlier.valuesByMember.keySet())) {
      report.addViolation(
          "of the members %s, only %s give metrics after the drain"
              .formatted(earlier.valuesByMember.keySet(), valuesByMember.keySet()));
    }
    MemberCounters work = subtractCounters(earlier);
    report.putField("members", List.copyOf(valuesByMember.keySet()));
    report.putField("restarted_members", listRestartedMembers(earlier));
    report.putField("member_elections_won", work.listValues("consensus_elections_won", 1));
    report.putField("member_busy_cores", work.listValues(CPU_NANOS, 1e9 * work.seconds));
    report.putField(
        "member_busy_ratio",
        work.listValues(CPU_NANOS, 1e9 * work.seconds * computeMean("system_cpu_count")));
    work.reportCosts("member", writeCount, report);
    for (String name : List.of("disk_read_bytes", "file_read_bytes")) {
      report.putField(
          "member_" + name + "_per_write", work.listValues("process_" + name, writeCount));
    }
    report.putFigure(Figure.EXECUTIONS, work.computeMean("commit_executions"));
    for (String name : List.of("serial_executions", "store_reads", "flush_stalls")) {
      report.putField(name, work.computeMean("commit_" + name));
    }
    reportGauges("", report);
  }

  /** Returns the members that have more to compact than at {@code earlier}. */
  List<String> listCompactingMembers(MemberCounters earlier) {
    return earlier.valuesByMember.keySet().stream()
        .filter(
            member ->
                !valuesByMember.containsKey(member)
                    || exceedsValue(earlier, member, "commit_compaction_debt_bytes", 0)
                    || exceedsValue(earlier, member, "commit_level0_files", COMPACTION_FILE_COUNT))
        .toList();
  }

  private boolean exceedsValue(
      MemberCounters earlier, String member, String metric, double toleratedValue) {
    return getValue(valuesByMember, member, metric)
        > Math.max(toleratedValue, getValue(earlier.valuesByMember, member, metric));
  }

  void reportGauges(String prefix, BenchmarkReport report) {
    for (String gauge : List.of("compaction_debt_bytes", "level0_files")) {
      report.putField(prefix + gauge, computeMean("commit_" + gauge));
    }
  }

  /** Reports these increases for each of {@code writeCount} writes, the costliest stage first. */
  void reportCosts(String prefix, double writeCount, BenchmarkReport report) {
    List<Double> totalMicros = listValues(CPU_NANOS, 1e3 * writeCount);
    report.putField(prefix + "_cpu_micros_per_write", totalMicros);
    report.putField(
        prefix + "_disk_written_bytes_per_write",
        listValues("process_disk_written_bytes", writeCount));
    double minSeconds = MIN_STAGE_SHARE * Math.abs(computeMean(CPU_NANOS)) / 1e9;
    Map<String, List<Double>> microsByStage = new LinkedHashMap<>();
    valuesByMember.values().stream()
        .flatMap(values -> values.keySet().stream())
        .filter(
            metric -> metric.startsWith(STAGE_PREFIX) && Math.abs(computeMean(metric)) > minSeconds)
        .sorted(Comparator.comparingDouble(this::computeMean).reversed())
        .forEachOrdered(
            metric ->
                microsByStage.put(
                    metric.substring(STAGE_PREFIX.length()), listValues(metric, writeCount / 1e6)));
    microsByStage.put(
        "other",
        IntStream.range(0, totalMicros.size())
            .mapToObj(
                index ->
                    totalMicros.get(index)
                        - microsByStage.values().stream()
                            .mapToDouble(micros -> micros.get(index))
                            .sum())
            .toList());
    report.putField(prefix + "_stage_micros_per_write", microsByStage);
  }

  private static boolean tryFetchValues(
      CommitGroup group, Topology.Node member, Map<String, Map<String, Double>> values) {
    try {
      values.put(member.name(), fetchValues(group, member));
      return true;
    } catch (CompletionException | LoadException _) {
      return false;
    }
  }

  private static Map<String, Double> fetchValues(CommitGroup group, Topology.Node member) {
    HttpResponse<String> response = group.fetchPath(member, "/metrics");
    if (response.statusCode() != 200) {
      throw new LoadException("/metrics has status " + response.statusCode());
    }
    Map<String, Double> values = new HashMap<>();
    for (Matcher sample = SAMPLE.matcher(response.body()); sample.find(); ) {
      values.merge(
          sample.group(2) == null ? sample.group(1) : STAGE_PREFIX + sample.group(2),
          Double.parseDouble(sample.group(3)),
          Double::sum);
    }
    return values;
  }

  private List<String> listRestartedMembers(MemberCounters earlier) {
    return valuesByMember.keySet().stream()
        .filter(
            member ->
                getValue(valuesByMember, member, START_TIME)
                    != getValue(earlier.valuesByMember, member, START_TIME))
        .toList();
  }

  private MemberCounters subtractValues(
      Map<String, Map<String, Double>> baseline, double factor, double elapsedSeconds) {
    Map<String, Map<String, Double>> differences = new TreeMap<>();
    valuesByMember.forEach(
        (member, values) -> {
          Map<String, Double> difference = new HashMap<>(values);
          difference.replaceAll(
              (metric, value) -> value - factor * getValue(baseline, member, metric));
          differences.put(member, difference);
        });
    return new MemberCounters(differences, elapsedSeconds);
  }

  private double computeMean(String metric) {
    return listValues(metric, 1).stream()
        .mapToDouble(Double::doubleValue)
        .average()
        .orElse(Double.NaN);
  }

  /** Returns a metric's value at each member, divided by {@code divisor}. */
  private List<Double> listValues(String metric, double divisor) {
    return valuesByMember.keySet().stream()
        .map(member -> getValue(valuesByMember, member, metric) / divisor)
        .toList();
  }

  private static double getValue(
      Map<String, Map<String, Double>> values, String member, String metric) {
    return values.getOrDefault(member, Map.of()).getOrDefault(metric, 0.0);
  }
}
