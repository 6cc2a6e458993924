package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow verdict}. */
@Command(name = "verdict", description = "Shows a write's verdict, or its current prediction.")
public final class VerdictCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "SESSION", description = "Of the token's principal.")
  private String session;

  @Parameters(index = "1", paramLabel = "SEQUENCE", description = "The write's number.")
  private long sequence;

  @Option(names = "--wait", paramLabel = "TIME", description = "Waits for the verdict, up to 60s.")
  private Duration verdictWait = Duration.ZERO;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    WriteText.printReply(
        output,
        connection
            .createClient()
            .getWrite(session, sequence, verdictWait)
            .orElseThrow(
                () ->
                    new CommandException(
                        "the node has no write %d of session %s; ask the site that accepted it"
                            .formatted(sequence, session))));
  }
}
