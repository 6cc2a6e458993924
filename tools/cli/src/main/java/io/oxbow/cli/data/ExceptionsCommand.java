package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.Reason;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.OxbowClient;
import java.time.Duration;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow exceptions}. */
@Command(
    name = "exceptions",
    description = "Lists and clears the writes that need the attention of a site's supervisor.",
    subcommands = {ExceptionsCommand.ListPage.class, ExceptionsCommand.Clear.class})
public final class ExceptionsCommand {
  /** Names the site, because each has its own list and {@code --site} defaults to hq. */
  private static String describeAbsence(OxbowClient client, String description) {
    return "site "
        + client.getStatus().site()
        + " has no "
        + description
        + "; --site selects another site's list";
  }

  @Command(name = "list", description = "Lists up to 1,000 exceptions in CSN order.")
  static final class ListPage implements Runnable {
    @Option(names = "--after", paramLabel = "CSN", description = "Only later exceptions.")
    private long afterCsn;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      ExceptionsReply page = client.getExceptions(afterCsn);
      TextTable table =
          new TextTable("CSN", "PRINCIPAL", "WRITE", "PROCEDURE", "TOLD", "VERDICT", "CAUSE");
      for (ExceptionsReply.Entry entry : page.exceptions()) {
        table.addRow(
            entry.csn(),
            entry.principal(),
            entry.session() + " " + entry.sequence(),
            entry.procedure() == null ? "inline" : entry.procedure(),
            describeDecision(entry.predicted()),
            describeDecision(entry.verdict()),
            entry.causes().isEmpty()
                ? "mispredicted"
                : entry.causes().stream()
                    .map(ListPage::describeReason)
                    .collect(Collectors.joining("; ")));
      }
      output.printResult(
          page.exceptions().isEmpty() ? describeAbsence(client, "exceptions") : table,
          ApiJson.MAPPER.valueToTree(page));
    }

    private static String describeReason(Reason reason) {
      return reason.code() + ": " + reason.message();
    }

    private static String describeDecision(ExceptionsReply.Decision decision) {
      if (decision.reason() != null) {
        return describeReason(decision.reason());
      }
      String outcome = WriteText.formatName(decision.outcome());
      return decision.result() == null ? outcome : outcome + " " + decision.result();
    }
  }

  @Command(name = "clear", description = "Removes an exception that has been dealt with.")
  static final class Clear implements Runnable {
    @Parameters(paramLabel = "CSN", description = "From the list.")
    private long csn;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      // clear_exception is idempotent, so it would commit for a mistyped CSN or site too.
      if (client.getExceptions(csn - 1).exceptions().stream()
          .noneMatch(entry -> entry.csn() == csn)) {
        throw new CommandException(describeAbsence(client, "exception with CSN " + csn));
      }
      WriteText.printReply(output, client.clearException(csn, Duration.ofSeconds(2)));
    }
  }
}
