package io.oxbow.cli.data;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.oxbow.api.DryRunReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.JsonInput;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.client.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code oxbow write}. */
@Command(
    name = "write",
    description = "Calls a stored procedure. Exits with 1 if the write is refused or rejected.",
    footer = {
      "%nExample: oxbow write receive_stock partition=region-01 sku=A100 quantity=5 --wait 5s",
      "A VALUE that is valid JSON is JSON, and any other is text. For digits as text, use sku='\"100\"'."
    })
public final class WriteCommand implements Callable<Integer> {
  @Parameters(index = "0", arity = "0..1", paramLabel = "PROCEDURE", description = "Its name.")
  private @Nullable String procedure;

  @Parameters(index = "1..*", paramLabel = "NAME=VALUE", description = "Its arguments.")
  private List<String> assignments = new ArrayList<>();

  @Option(names = "--args", paramLabel = "JSON", description = "The arguments as one object.")
  private String argumentsJson = "{}";

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A whole request body, such as an inline write; - for standard input.")
  private @Nullable Path bodyFile;

  @Option(
      names = "--session",
      paramLabel = "S",
      description = "Needs --sequence. Default: a new session.")
  private @Nullable String session;

  @Option(
      names = "--sequence",
      paramLabel = "N",
      description = "From 1. Repeating one retries that write.")
  private @Nullable Long sequence;

  @Option(names = "--requires", split = ",", paramLabel = "N", description = "Earlier sequences.")
  private List<Long> requiredSequences = new ArrayList<>();

  @Option(
      names = "--submit-on-conflict",
      description = "Lets the write commit although its site predicts a conflict.")
  private boolean submitsOnConflict;

  @Option(names = "--wait", paramLabel = "TIME", description = "Waits for the verdict, up to 60s.")
  private Duration verdictWait = Duration.ZERO;

  @Option(names = "--dry-run", description = "Shows what the write would do, and writes nothing.")
  private boolean isDryRun;

  @Spec private CommandSpec spec;
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    ObjectNode body = createBody();
    OxbowClient client = connection.createClient();
    if (isDryRun) {
      DryRunReply run = client.dryRunWrite(body);
      WriteText.printDryRun(output, run);
      return run.reason() == null ? ExitCode.OK : ExitCode.SOFTWARE;
    }
    boolean isNewId = assignWriteId(body);
    WriteReply reply;
    try {
      reply = client.sendWrite(body, verdictWait);
    } catch (UnavailableException e) {
      throw new CommandException(
          "%s; to retry without a duplicate, add --session %s --sequence %s"
              .formatted(e.getMessage(), body.path("session").asText(), body.path("sequence")),
          e);
    } catch (RefusedException e) {
      if (isNewId) {
        throw e;
      }
      throw new CommandException(
          e.getMessage()
              + "; an earlier command with this session and sequence may still take effect",
          e);
    }
    WriteText.printReply(output, reply);
    return reply.status() == WriteReply.Status.REJECTED ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private ObjectNode createBody() throws IOException {
    if ((procedure == null) == (bodyFile == null)) {
      throw new CommandException("name either a PROCEDURE or a --file");
    }
    ObjectNode body;
    if (bodyFile != null) {
      body = JsonInput.readObject(bodyFile);
    } else {
      body = JsonInput.MAPPER.createObjectNode().put("procedure", procedure);
      body.set("args", parseArguments());
    }
    if (submitsOnConflict) {
      body.put("on_predicted_conflict", "submit");
    }
    if (!requiredSequences.isEmpty()) {
      requiredSequences.forEach(body.putArray("requires")::add);
    }
    return body;
  }

  private ObjectNode parseArguments() throws IOException {
    ObjectNode arguments = JsonInput.parseObject(argumentsJson, "--args");
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2) {
        throw new CommandException("argument " + assignment + " is not NAME=VALUE");
      }
      if (arguments.replace(parts[0], parseValue(parts[1])) != null) {
        throw new CommandException("argument " + parts[0] + " is given twice");
      }
    }
    return arguments;
  }

  /** Gives the write an id, so that failover cannot duplicate it. Returns whether that is new. */
  private boolean assignWriteId(ObjectNode body) {
    if (session != null) {
      body.put("session", session);
    }
    if (sequence != null) {
      body.put("sequence", sequence);
    }
    if (body.has("session") != body.has("sequence")) {
      // A node that lacks the session's last write would suggest that write's sequence again.
      throw new ParameterException(
          spec.commandLine(), "give both --session and --sequence, or neither for a new session");
    }
    if (body.has("session")) {
      return false;
    }
    String suffix = HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    body.put("session", "cli-" + suffix).put("sequence", 1);
    body.put("attempt", "first");
    return true;
  }

  private static JsonNode parseValue(String text) {
    try {
      return text.isBlank() ? TextNode.valueOf(text) : JsonInput.MAPPER.readTree(text);
    } catch (JacksonException _) {
      return TextNode.valueOf(text);
    }
  }
}
