package io.oxbow.cli.data;

import io.oxbow.api.HistoryReply;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow history}. */
@Command(
    name = "history",
    description = "Prints the retained writes that changed one record, newest first.")
public final class HistoryCommand implements Runnable {
  private static final int PAGE_SIZE = 100;

  @Parameters(index = "0", paramLabel = "PARTITION", description = "The record's partition.")
  private String partition;

  @Parameters(index = "1", paramLabel = "KEY", description = "The record's key.")
  private String key;

  @Option(
      names = "--all-args",
      negatable = true,
      description = "Prints the other records of an import or a revert too. Default: with --json.")
  private @Nullable Boolean printsAllArgs;

  @Mixin private WriteLimit limit;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    long remaining = limit.getCount();
    OxbowClient client = connection.createClient();
    Long beforeCsn = null;
    boolean needsAllArgs = Objects.requireNonNullElse(printsAllArgs, output.isJson());
    do {
      int pageSize = (int) Math.min(remaining, PAGE_SIZE);
      HistoryReply page =
          needsAllArgs
              ? client.getHistory(partition, key, beforeCsn, pageSize)
              : client.getRecordHistory(partition, key, beforeCsn, pageSize);
      LogCommand.printWrites(output, page.writes());
      remaining -= page.writes().size();
      beforeCsn = page.next();
    } while (!output.getWriter().checkError() && remaining > 0 && beforeCsn != null);
  }
}
