package io.oxbow.server.process;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Formats samples as Prometheus text. Owned by one worker, apart from the latency histogram. */
public final class PrometheusExporter {
  private static final String PREFIX = "oxbow_";
  private static final Path IO_STATISTICS_FILE = Path.of("/proc/self/io");

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<NodeMetrics.Series, Double> values = new HashMap<>();
  private final Map<NodeMetrics.Series, Meter> meters = new HashMap<>();
  private final ThreadCpuTimes threadTimes = new ThreadCpuTimes(Path.of("/proc/self/task"));
  private final Timer acknowledgementLatency;

  public PrometheusExporter() {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    registerIoCounter("process_disk_read_bytes", "read_bytes", "Bytes read from the disk");
    registerIoCounter("process_disk_written_bytes", "write_bytes", "Bytes written to files");
    registerIoCounter("process_file_read_bytes", "rchar", "Bytes read, the page cache included");
    acknowledgementLatency =
        registerTimer(
            "http_acknowledgement",
            "Time from a write request to its response, for requests without wait_ms");
  }

  /** Records one write request's latency. Any thread may call this. */
  public void recordAcknowledgement(long latencyNanos) {
    acknowledgementLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  public String formatSamples(List<NodeMetrics.Sample> samples) {
    values.clear();
    for (NodeMetrics.Sample sample :
        Stream.concat(samples.stream(), threadTimes.readSamples()).toList()) {
      switch (sample) {
        case NodeMetrics.Value(NodeMetrics.Series series, double value) -> {
          values.put(series, value);
          meters.computeIfAbsent(series, this::registerSeries);
        }
        case NodeMetrics.ForwardingHistogram histogram -> {
          if (histogram.target == null) {
            Timer timer = registerTimer(histogram.name, histogram.description);
            histogram.target = nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
          }
        }
      }
    }
    for (NodeMetrics.Series series : List.copyOf(meters.keySet())) {
      if (!values.containsKey(series)) {
        registry.remove(Objects.requireNonNull(meters.remove(series)));
      }
    }
    return registry.scrape();
  }

  private Timer registerTimer(String name, String description) {
    return Timer.builder(PREFIX + name)
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(1, 2, 5, 10, 20, 50, 100, 500, 2000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(registry);
  }

  private void registerIoCounter(String name, String field, String description) {
    if (Files.isReadable(IO_STATISTICS_FILE)) {
      FunctionCounter.builder(name, this, _ -> readIoStatistic(field))
          .description(description)
          .register(registry);
    }
  }

  private static double readIoStatistic(String field) {
    Properties statistics = new Properties();
    try (InputStream input = Files.newInputStream(IO_STATISTICS_FILE)) {
      statistics.load(input);
    } catch (IOException _) {
      return Double.NaN;
    }
    return Double.parseDouble(statistics.getProperty(field, "NaN"));
  }

  private Meter registerSeries(NodeMetrics.Series series) {
    String name = PREFIX + series.name();
    String[] labels = series.labels().toArray(String[]::new);
    if (series.isCounter()) {
      return FunctionCounter.builder(name, values, latest -> latest.getOrDefault(series, 0.0))
          .description(series.description())
          .tags(labels)
          .register(registry);
    } else {
      return Gauge.builder(name, values, latest -> latest.getOrDefault(series, 0.0))
          .description(series.description())
          .tags(labels)
          .register(registry);
    }
  }
}
