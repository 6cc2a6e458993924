package io.oxbow.cli.main;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonOutput;
import io.oxbow.simulator.RunResult;
import io.oxbow.simulator.SimulationRun;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.logging.LogManager;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Runs whole clusters under faults, each on one thread from a seed.")
final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_REPORTED_SEEDS = 20;
  private static final int MAX_REPORTED_VIOLATIONS = 10;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many consecutive seeds to run. Default: 1 with --seed, otherwise 100.")
  private @Nullable Integer seedCount;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed. Default: 1.")
  private @Nullable Long firstSeed;

  @Option(names = "--trace", description = "Prints each fault and repair, and the nodes' logs.")
  private boolean isTracing;

  @Option(names = "--json", description = "Ends the output with one JSON object.")
  private boolean isJson;

  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Long> failedSeeds = new ArrayList<>();
  private long violationCount;
  private long traceHash;

  @SuppressWarnings("NullAway.Init")
  @Spec
  private CommandSpec spec;

  @Override
  public Integer call() {
    long first = firstSeed == null ? 1 : firstSeed;
    int count = seedCount != null ? seedCount : firstSeed == null ? 100 : 1;
    if (count < 1) {
      throw new CommandException("--seeds must be at least 1, but is " + count);
    }
    if (!isTracing) {
      // Thousands of simulated nodes would otherwise log every fault that they notice.
      LogManager.getLogManager().reset();
    }
    PrintWriter out = spec.commandLine().getOut();
    LongStream.range(0, count)
        .parallel()
        .mapToObj(index -> SimulationRun.runSeed(first + index, isTracing ? out::println : _ -> {}))
        .forEach(result -> addResult(result, out));
    failedSeeds.sort(null);
    out.printf("%d seeds from %d, %d failed%n", count, first, failedSeeds.size());
    if (isJson) {
      Map<String, Object> summary = new LinkedHashMap<>();
      summary.put("first_seed", first);
      summary.put("seeds", count);
      summary.put("violations", violationCount);
      summary.put("failed_seeds", failedSeeds);
      summary.put("trace_hash", Long.toHexString(traceHash));
      summary.put("counts", counts);
      out.println(JsonOutput.formatLine(summary));
    } else {
      counts.forEach((name, value) -> out.printf("  %-34s %,d%n", name, value));
      out.printf("trace hash %x%n", traceHash);
    }
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private synchronized void addResult(RunResult result, PrintWriter out) {
    result.counts().forEach((name, value) -> counts.merge(name, value, Long::sum));
    traceHash += result.traceHash();
    violationCount += result.violations().size();
    if (!result.violations().isEmpty()) {
      failedSeeds.add(result.seed());
      if (failedSeeds.size() <= MAX_REPORTED_SEEDS) {
        result.violations().stream()
            .limit(MAX_REPORTED_VIOLATIONS)
            .forEach(violation -> out.println("seed " + result.seed() + ": " + violation));
      }
    }
  }
}
