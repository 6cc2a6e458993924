package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.api.ExceptionChangeReply;
import io.oxbow.api.ExceptionGroupsReply;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ExceptionFilter;
import io.oxbow.client.OxbowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow exceptions}. */
@Command(
    name = "exceptions",
    description = "Lists, resolves and retries the writes that need a supervisor's attention.",
    subcommands = {
      ExceptionsCommand.ListGroups.class,
      ExceptionsCommand.ListEntries.class,
      ExceptionsCommand.Resolve.class,
      ExceptionsCommand.Reopen.class,
      ExceptionsCommand.Retry.class,
      ExceptionsCommand.Clear.class
    })
public final class ExceptionsCommand {
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(2);

  /** Names the site, because each has its own list and {@code --site} defaults to hq. */
  private static String describeAbsence(OxbowClient client, String description) {
    return "site "
        + client.getStatus().site()
        + " has no "
        + description
        + "; --site selects another site's list";
  }

  /** The options that select exceptions. */
  static final class Filter {
    @Option(
        names = "--fleet",
        arity = "0..1",
        fallbackValue = "*",
        paramLabel = "SITE",
        description = "At headquarters: every site's list, or that of SITE.")
    private @Nullable String fleetSite;

    @Option(names = "--group", paramLabel = "ID", description = "One group of 'groups'.")
    private @Nullable String groupId;

    @Option(names = "--code", paramLabel = "CODE", description = "Such as pallet_held.")
    private @Nullable String code;

    @Option(names = "--procedure", paramLabel = "NAME", description = "Such as move_pallet.")
    private @Nullable String procedure;

    @Option(names = "--principal", paramLabel = "NAME", description = "Who made the write.")
    private @Nullable String principal;

    @Option(names = "--search", paramLabel = "TEXT", description = "In goods, verdict or note.")
    private @Nullable String text;

    @Option(names = "--through", paramLabel = "CSN", description = "No later exceptions.")
    private @Nullable Long lastCsn;

    ExceptionFilter createFilter() {
      return ExceptionFilter.NONE
          .withSite(fleetSite)
          .withGroup(groupId)
          .withCode(code)
          .withProcedure(procedure)
          .withPrincipal(principal)
          .withSearch(text)
          .withLastCsn(lastCsn);
    }

    String describeNoMatch(OxbowClient client, String description) {
      return fleetSite == null
          ? describeAbsence(client, description)
          : "there are no " + description;
    }
  }

  /** A command that prints one page. */
  abstract static class PageCommand implements Runnable {
    @Option(names = "--state", paramLabel = "S", description = "open (default), resolved or all.")
    ExceptionFilter.State state = ExceptionFilter.State.OPEN;

    @Option(names = "--after", paramLabel = "CSN", description = "Continues a listing.")
    long afterCsn;

    @Option(names = "--limit", paramLabel = "N", description = "Default 1000, at most 10000.")
    int limit = 1000;

    @Mixin Filter filter = new Filter();
    @Mixin Connection connection = new Connection();
    @Mixin Output output = new Output();

    void printPage(String text, Object page, boolean hasMore, long nextCsn) {
      output.printResult(text, ApiJson.MAPPER.valueToTree(page));
      if (hasMore) {
        output.printProgress("More follow; continue with --after " + nextCsn);
      }
    }
  }

  @Command(name = "groups", description = "Counts exceptions, and lists them by root cause.")
  static final class ListGroups extends PageCommand {
    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      ExceptionGroupsReply page =
          client.getExceptionGroups(filter.createFilter(), state, afterCsn, limit);
      String text =
          page.groupCount() + page.openCount() + page.resolvedCount() == 0
              ? filter.describeNoMatch(client, "exceptions that match")
              : ExceptionText.formatGroups(page);
      printPage(text, page, page.hasMore(), page.next());
    }
  }

  @Command(name = "list", description = "Lists exceptions in CSN order.")
  static final class ListEntries extends PageCommand {
    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      ExceptionsReply page = client.getExceptions(filter.createFilter(), state, afterCsn, limit);
      String text =
          page.exceptions().isEmpty()
              ? filter.describeNoMatch(client, "exceptions that match")
              : ExceptionText.formatEntries(page.exceptions());
      printPage(text, page, page.hasMore(), page.next());
    }
  }

  /** A command that changes the exceptions with some CSNs, or all that match. */
  abstract static class ChangeCommand implements Runnable {
    @Parameters(paramLabel = "CSN", description = "From the list.")
    List<Long> csns = new ArrayList<>();

    @Option(names = "--all", description = "All that match the other options.")
    boolean isAll;

    @Option(
        names = "--digest",
        paramLabel = "HEX",
        description =
            "From 'groups'; required without CSNs. Changes nothing if the matches differ from those shown there.")
    @Nullable String digest;

    @Mixin Filter filter = new Filter();
    @Mixin Connection connection = new Connection();
    @Mixin Output output = new Output();

    void changeMatches(
        OxbowClient client,
        ExceptionFilter.State state,
        String verb,
        Function<ExceptionFilter, ExceptionChangeReply> sendRequest) {
      if (csns.isEmpty() && !isAll && filter.groupId == null) {
        throw new CommandException("name CSNs, or pass --group or --all");
      }
      ExceptionFilter selection = filter.createFilter();
      long maxCount = csns.size();
      if (csns.isEmpty()) {
        ExceptionGroupsReply matches = client.getExceptionGroups(selection, state, 0, 1);
        selection = selection.withLastCsn(matches.lastCsn());
        maxCount = matches.countsByReplicaSet().values().stream().mapToLong(Long::longValue).sum();
        if (maxCount == 0) {
          throw createNoMatchError(client, verb);
        }
        if (digest == null) {
          throw new CommandException(
              "nothing was %s: --group and --all need --digest, as `oxbow exceptions groups` shows it. The filter now selects %s with the digest %s"
                  .formatted(
                      verb, ExceptionText.formatCount(maxCount, "exception"), matches.digest()));
        }
      }
      long count = 0;
      boolean isTentative = false;
      List<ExceptionChangeReply.Batch> batches = new ArrayList<>();
      ExceptionChangeReply reply;
      String expectedDigest = digest;
      do {
        reply = sendRequest.apply(selection.withDigest(expectedDigest));
        expectedDigest = reply.remainingDigest();
        count += reply.count();
        isTentative |= reply.tentative();
        batches.addAll(reply.changed());
      } while (reply.hasMore() && count < maxCount);
      if (count == 0) {
        throw createNoMatchError(client, verb);
      }
      output.printResult(
          ExceptionText.formatCount(count, "exception")
              + " "
              + verb
              + (isTentative ? " at this site; headquarters has yet to commit that" : ""),
          ApiJson.MAPPER.valueToTree(
              new ExceptionChangeReply(count, isTentative, false, expectedDigest, batches)));
    }

    private CommandException createNoMatchError(OxbowClient client, String verb) {
      return new CommandException(
          filter.describeNoMatch(client, "exceptions that match and can be " + verb));
    }
  }

  @Command(name = "resolve", description = "Marks exceptions as dealt with.")
  static final class Resolve extends ChangeCommand {
    @Option(names = "--note", paramLabel = "TEXT", description = "What was done about them.")
    private String note = "";

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      changeMatches(
          client,
          ExceptionFilter.State.OPEN,
          "resolved",
          selection -> client.resolveExceptions(selection, csns, note, VERDICT_WAIT));
    }
  }

  @Command(name = "reopen", description = "Undoes 'resolve'.")
  static final class Reopen extends ChangeCommand {
    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      changeMatches(
          client,
          ExceptionFilter.State.RESOLVED,
          "reopened",
          selection -> client.reopenExceptions(selection, csns, VERDICT_WAIT));
    }
  }

  @Command(
      name = "retry",
      description = "Sends a rejected write again, and resolves its exception if it succeeds.")
  static final class Retry implements Runnable {
    @Parameters(paramLabel = "CSN", description = "From the list.")
    private long csn;

    @Option(names = "--note", paramLabel = "TEXT", description = "Kept with the resolution.")
    private String note = "";

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      WriteReply reply = connection.createClient().retryException(csn, note, VERDICT_WAIT);
      WriteText.printReply(output, reply);
      if (reply.reason() != null) {
        throw new CommandException("the retry was rejected, and changed nothing");
      }
    }
  }

  @Command(name = "clear", description = "Resolves one exception without a note.")
  static final class Clear implements Runnable {
    @Parameters(paramLabel = "CSN", description = "From the list.")
    private long csn;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      // Resolving is idempotent, so it would commit for a mistyped CSN or site too.
      if (client.getExceptions(csn - 1).exceptions().stream()
          .noneMatch(entry -> entry.csn() == csn)) {
        throw new CommandException(describeAbsence(client, "exception with CSN " + csn));
      }
      WriteText.printReply(output, client.clearException(csn, VERDICT_WAIT));
    }
  }
}
