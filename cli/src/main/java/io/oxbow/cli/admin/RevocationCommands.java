package io.oxbow.cli.admin;

import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.fleet.CatalogAdmin;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that revoke and reinstate credentials. */
final class RevocationCommands {
  private RevocationCommands() {}

  static final class Subject {
    @Option(names = "--credential-id", paramLabel = "ID", description = "A token or certificate.")
    private @Nullable String credentialId;

    @Option(names = "--principal", paramLabel = "NAME", description = "All tokens of a principal.")
    private @Nullable String principal;

    @Mixin private Connection connection;
    @Mixin private Output output;

    void commitChange(String procedure, String pastTense) {
      Map<String, String> arguments;
      if (credentialId != null && principal == null) {
        arguments = Map.of("credential_id", credentialId);
      } else if (principal != null && credentialId == null) {
        arguments = Map.of("principal", principal);
      } else {
        throw new CommandException("name either --credential-id or --principal");
      }
      WriteReply verdict =
          new CatalogAdmin(connection.createClient())
              .commitCalls(List.of(ProcedureCall.of(procedure, arguments)))
              .getFirst();
      output.printResult(
          pastTense + " at CSN " + verdict.csn() + ". A site learns of it when its link is up.",
          ApiJson.MAPPER.valueToTree(verdict));
    }
  }

  @Command(name = "revoke", description = "Revokes a token, a node certificate or a principal.")
  static final class Revoke implements Runnable {
    @Mixin private Subject subject;

    @Override
    public void run() {
      subject.commitChange("revoke", "Revoked");
    }
  }

  @Command(name = "reinstate", description = "Ends a revocation.")
  static final class Reinstate implements Runnable {
    @Mixin private Subject subject;

    @Override
    public void run() {
      subject.commitChange("reinstate", "Reinstated");
    }
  }
}
