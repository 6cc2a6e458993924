package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.server.config.Topology;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The metrics of each member that answers, by member name and then by metric name. */
record MemberCounters(Map<String, Map<String, Double>> valuesByMember) {
  private static final Pattern SAMPLE =
      Pattern.compile("^(?:oxbow_)?(\\w+?)(?:_total)?(?:\\{.*})? ([-\\d.E]+)$", Pattern.MULTILINE);

  static MemberCounters fetchCounters(CommitGroup group) {
    Map<String, Map<String, Double>> values = new ConcurrentSkipListMap<>();
    ParallelTasks.runAll(
        group.topology().listCommitNodes(),
        member -> {
          try {
            values.put(member.name(), fetchValues(group, member));
          } catch (CompletionException | LoadException e) {
            ProgressLog.printMessage(member.name() + " gave no metrics: " + e.getMessage());
          }
        });
    return new MemberCounters(values);
  }

  /** Reports the members' work since {@code earlier}, in which {@code writeCount} were decided. */
  void reportSince(MemberCounters earlier, double writeCount, BenchmarkReport report) {
    if (!valuesByMember.keySet().containsAll(earlier.valuesByMember.keySet())) {
      report.addViolation(
          "of the members %s, only %s give metrics after the drain"
              .formatted(earlier.valuesByMember.keySet(), valuesByMember.keySet()));
    }
    report.putField("members", List.copyOf(valuesByMember.keySet()));
    report.putField(
        "member_cpu_micros_per_write",
        listIncreases(earlier, "process_cpu_time_ns", 1e3 * writeCount));
    for (String name : List.of("disk_read_bytes", "disk_written_bytes", "file_read_bytes")) {
      report.putField(
          "member_" + name + "_per_write", listIncreases(earlier, "process_" + name, writeCount));
    }
    report.putFigure(Figure.EXECUTIONS, computeMeanIncrease(earlier, "executions"));
    for (String name : List.of("serial_executions", "store_reads", "flush_stalls")) {
      report.putField(name, computeMeanIncrease(earlier, name));
    }
    for (String gauge : List.of("compaction_debt_bytes", "level0_files")) {
      report.putField(gauge, computeMeanIncrease(new MemberCounters(Map.of()), gauge));
    }
  }

  private static Map<String, Double> fetchValues(CommitGroup group, Topology.Node member) {
    HttpResponse<String> response = group.fetchPath(member, "/metrics");
    if (response.statusCode() != 200) {
      throw new LoadException("/metrics has status " + response.statusCode());
    }
    Map<String, Double> values = new HashMap<>();
    for (Matcher sample = SAMPLE.matcher(response.body()); sample.find(); ) {
      values.merge(sample.group(1), Double.parseDouble(sample.group(2)), Double::sum);
    }
    return values;
  }

  private double computeMeanIncrease(MemberCounters earlier, String commitMetric) {
    return listIncreases(earlier, "commit_" + commitMetric, 1).stream()
        .mapToDouble(Double::doubleValue)
        .average()
        .orElse(Double.NaN);
  }

  /** Returns a metric's increase at each member that exports it, divided by {@code divisor}. */
  private List<Double> listIncreases(MemberCounters earlier, String metric, double divisor) {
    List<Double> increases = new ArrayList<>();
    valuesByMember.forEach(
        (member, values) -> {
          Double value = values.get(metric);
          if (value != null) {
            Map<String, Double> earlierValues =
                earlier.valuesByMember.getOrDefault(member, Map.of());
            increases.add((value - earlierValues.getOrDefault(metric, 0.0)) / divisor);
          }
        });
    return increases;
  }
}
