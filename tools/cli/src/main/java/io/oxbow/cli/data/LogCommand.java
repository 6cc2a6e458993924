package io.oxbow.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.oxbow.api.ApiJson;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.LogReader;
import io.oxbow.client.OxbowClient;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow log}. */
@Command(
    name = "log",
    description =
        "Prints the committed and rejected writes of all sites in commit order, one on each line.")
public final class LogCommand implements Runnable {
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

  @Option(
      names = "--after",
      paramLabel = "CSN",
      description = "Only later writes. Default: from the oldest retained write.")
  private long afterCsn;

  @Option(
      names = "--partition",
      paramLabel = "NAME",
      description = "Only writes that read or changed this partition.")
  private @Nullable String partition;

  @Option(
      names = "--from-site",
      paramLabel = "NAME",
      description = "Only writes that this site accepted.")
  private @Nullable String site;

  @Option(names = "--by", paramLabel = "PRINCIPAL", description = "Only writes of this principal.")
  private @Nullable String principal;

  @Mixin private WriteLimit limit;

  @Option(names = "--follow", description = "Waits for new writes at the end of the log.")
  private boolean follow;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    long remaining = limit.getCount();
    OxbowClient client = connection.createRenewingClient();
    LogFilter filter = new LogFilter(partition, site, principal);
    PrintWriter writer = output.getWriter();
    int pageSize = (int) Math.min(remaining, Protocol.MAX_PAGE_SIZE);
    try (LogReader reader = client.openLog(afterCsn, filter, pageSize)) {
      long csn = afterCsn;
      long endCsn = Long.MAX_VALUE;
      // checkError flushes, and is true once the reader of a pipe has ended.
      while (!writer.checkError() && remaining > 0 && csn < endCsn) {
        LogReply page = reader.readPage(follow ? FOLLOW_WAIT : Duration.ZERO);
        int printedCount = (int) Math.min(remaining, page.writes().size());
        printWrites(output, page.writes().subList(0, printedCount));
        remaining -= printedCount;
        csn = page.next();
        if (!follow) {
          endCsn = Math.min(endCsn, page.csn());
        }
      }
    }
  }

  /** Formats on all processors, since one thread would be slower than the log is read. */
  static void printWrites(Output output, List<LogReply.Entry> writes) {
    writes.parallelStream()
        .map(entry -> (output.isJson() ? formatJson(entry) : describeWrite(entry)) + "\n")
        .toList()
        .forEach(output.getWriter()::print);
  }

  private static String formatJson(@Nullable Object value) {
    try {
      return ApiJson.MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describeWrite(LogReply.Entry entry) {
    String verdict =
        entry.reason() != null
            ? "rejected " + formatJson(entry.reason())
            : WriteText.formatName(entry.outcome())
                + (entry.result() == null ? "" : " " + formatJson(entry.result()));
    return String.join(
        " ",
        Long.toString(entry.csn()),
        entry.acceptedAt(),
        entry.site(),
        entry.principal(),
        Objects.requireNonNullElse(entry.procedure(), "inline"),
        formatJson(entry.args()),
        verdict);
  }
}
