package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.server.config.Topology;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The commit role's metrics, averaged over the members. */
record MemberCounters(Map<String, Double> values) {
  private static final Pattern SAMPLE =
      Pattern.compile("^oxbow_commit_(\\w+?)(?:_total)?(?:\\{.*})? (\\S+)$", Pattern.MULTILINE);

  static MemberCounters fetchCounters(CommitGroup group) {
    Map<String, Double> values = new HashMap<>();
    List<Topology.Node> members = group.topology().listCommitNodes();
    for (Topology.Node member : members) {
      HttpResponse<String> response =
          group
              .httpClient()
              .sendAsync(group.createMetricsRequest(member), HttpResponse.BodyHandlers.ofString())
              .join();
      if (response.statusCode() != 200) {
        throw new LoadException(member.name() + " answered /metrics with " + response.statusCode());
      }
      for (Matcher sample = SAMPLE.matcher(response.body()); sample.find(); ) {
        values.merge(
            sample.group(1), Double.parseDouble(sample.group(2)) / members.size(), Double::sum);
      }
    }
    return new MemberCounters(values);
  }

  void reportSince(MemberCounters earlier, BenchmarkReport report) {
    report.putFigure(Figure.EXECUTIONS, getValue("executions") - earlier.getValue("executions"));
    for (String name : List.of("serial_executions", "store_reads", "flush_stalls")) {
      report.putField(name, getValue(name) - earlier.getValue(name));
    }
    report.putField("compaction_debt_bytes", getValue("compaction_debt_bytes"));
    report.putField("level0_files", getValue("level0_files"));
  }

  private double getValue(String name) {
    return values.getOrDefault(name, Double.NaN);
  }
}
