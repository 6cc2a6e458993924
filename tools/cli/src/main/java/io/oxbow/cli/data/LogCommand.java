package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import java.io.PrintWriter;
import java.time.Duration;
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
    OxbowClient client = connection.createClient();
    LogFilter filter = new LogFilter(partition, site, principal);
    PrintWriter writer = output.getWriter();
    long csn = afterCsn;
    long endCsn = Long.MAX_VALUE;
    // checkError flushes, and is true once the reader of a pipe has ended.
    while (!writer.checkError() && remaining > 0 && csn < endCsn) {
      int pageSize = (int) Math.min(remaining, Protocol.MAX_PAGE_SIZE);
      LogReply page = client.getLog(csn, filter, pageSize, follow ? FOLLOW_WAIT : Duration.ZERO);
      for (LogReply.Entry entry : page.writes()) {
        printWrite(output, writer, entry);
      }
      remaining -= page.writes().size();
      csn = page.next();
      if (!follow) {
        endCsn = Math.min(endCsn, page.csn());
      }
    }
  }

  static void printWrite(Output output, PrintWriter writer, LogReply.Entry entry) {
    writer.print(
        (output.isJson() ? ApiJson.MAPPER.valueToTree(entry).toString() : describeWrite(entry))
            + "\n");
  }

  private static String describeWrite(LogReply.Entry entry) {
    String verdict =
        entry.reason() != null
            ? "rejected " + ApiJson.MAPPER.valueToTree(entry.reason())
            : WriteText.formatName(entry.outcome())
                + (entry.result() == null ? "" : " " + entry.result());
    return "%d %s %s %s %s %s %s"
        .formatted(
            entry.csn(),
            entry.acceptedAt(),
            entry.site(),
            entry.principal(),
            Objects.requireNonNullElse(entry.procedure(), "inline"),
            entry.args(),
            verdict);
  }
}
