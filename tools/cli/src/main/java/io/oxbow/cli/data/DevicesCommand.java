package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.api.DevicesReply;
import io.oxbow.api.DevicesReply.Device;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.CredentialOptions;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.UnavailableException;
import io.oxbow.engine.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow devices}. */
@Command(
    name = "devices",
    description = "Lists, blocks and unblocks devices at one site, also while it is disconnected.",
    subcommands = {
      DevicesCommand.ListDevices.class,
      DevicesCommand.Block.class,
      DevicesCommand.Unblock.class
    })
public final class DevicesCommand {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

  /** Returns the site's blocks, and the tokens that any of its reachable nodes has seen. */
  private static DevicesReply fetchDevices(Connection connection, Output output) {
    OxbowClient client = connection.createClient();
    if (client.getStatus().site().equals(Catalog.HEADQUARTERS)) {
      throw new CommandException("name a site with --site; headquarters uses `oxbow admin revoke`");
    }
    DevicesReply reply = client.getDevices();
    Set<Device> seen =
        new TreeSet<>(Comparator.comparing(Device::principal).thenComparing(Device::credentialId));
    seen.addAll(reply.seen());
    for (ClientOptions options : connection.createOptionsForEachNode()) {
      try {
        seen.addAll(new OxbowClient(options.setRequestTimeout(NODE_TIMEOUT)).getDevices().seen());
      } catch (UnavailableException e) {
        output.printProgress("The devices of one node are not listed: " + e.getMessage());
      }
    }
    return new DevicesReply(
        reply.blockedCredentialIds(), reply.blockedPrincipals(), List.copyOf(seen));
  }

  private static boolean isAdmin(Device device) {
    return device.role().equals("admin");
  }

  static final class Subject {
    @Mixin private CredentialOptions credential;
    @Mixin private Connection connection;
    @Mixin private Output output;

    String selectName(Device device) {
      return credential.isPrincipal() ? device.principal() : device.credentialId();
    }

    /** Calls {@code procedure} for each of {@code names}, and fails unless the site applies it. */
    void sendChange(String procedure, List<String> names, String summary) {
      OxbowClient client = connection.createClient();
      ProcedureCall call = credential.createForcedCall(client, procedure, Map.of());
      List<WriteReply> replies = new ArrayList<>();
      for (String name : names) {
        WriteReply reply =
            client.sendWrite(call.withArgument(credential.getField(), name), Duration.ZERO);
        if (reply.outcome() != WriteReply.Outcome.APPLIED) {
          throw new CommandException(procedure + " is " + WriteText.describeStatus(reply));
        }
        replies.add(reply);
      }
      output.printResult(
          "%s %s at site %s (%s)."
              .formatted(
                  summary,
                  credential,
                  client.getStatus().site(),
                  WriteText.describeStatus(replies.getLast())),
          ApiJson.MAPPER.valueToTree(replies.getLast()));
    }
  }

  @Command(
      name = "list",
      description = "Lists the blocks, and the tokens that the nodes have seen.")
  static final class ListDevices implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      DevicesReply devices = fetchDevices(connection, output);
      TextTable table = new TextTable("ENTRY", "PRINCIPAL", "CREDENTIAL ID", "ROLE");
      devices.blockedPrincipals().forEach(name -> table.addRow("blocked", name, "", ""));
      devices.blockedCredentialIds().forEach(id -> table.addRow("blocked", "", id, ""));
      devices
          .seen()
          .forEach(
              device ->
                  table.addRow("seen", device.principal(), device.credentialId(), device.role()));
      output.printResult(table, ApiJson.MAPPER.valueToTree(devices));
    }
  }

  @Command(name = "block", description = "Makes the site's nodes refuse a token or a principal.")
  static final class Block implements Runnable {
    @Option(names = "--force", description = "Blocks a name that no node has seen since its start.")
    private boolean isForced;

    @Mixin private Subject subject;

    @Override
    public void run() {
      List<String> spellings = subject.credential.listSpellings();
      List<Device> matches =
          fetchDevices(subject.connection, subject.output).seen().stream()
              .filter(device -> spellings.contains(subject.selectName(device)))
              .toList();
      if (!matches.isEmpty() && matches.stream().allMatch(DevicesCommand::isAdmin)) {
        throw new CommandException(
            "nothing was blocked: only `oxbow admin revoke` stops an admin's token");
      }
      if (matches.isEmpty() && !isForced) {
        throw new CommandException(
            "nothing was blocked: no node has seen %s since its start; check `oxbow devices list`, or pass --force"
                .formatted(subject.credential));
      }
      subject.sendChange(
          "block_device",
          matches.isEmpty()
              ? spellings
              : matches.stream().map(subject::selectName).distinct().toList(),
          "Blocked");
    }
  }

  @Command(name = "unblock", description = "Removes a block.")
  static final class Unblock implements Runnable {
    @Mixin private Subject subject;

    @Override
    public void run() {
      DevicesReply devices = fetchDevices(subject.connection, subject.output);
      List<String> blocked =
          subject.credential.isPrincipal()
              ? devices.blockedPrincipals()
              : devices.blockedCredentialIds();
      List<String> names =
          subject.credential.listSpellings().stream().filter(blocked::contains).toList();
      if (names.isEmpty()) {
        throw new CommandException(
            "no block names " + subject.credential + "; see `oxbow devices list`");
      }
      subject.sendChange("unblock_device", names, "Removed the block of");
    }
  }
}
