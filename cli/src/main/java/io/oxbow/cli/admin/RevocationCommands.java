package io.oxbow.cli.admin;

import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cluster.fleet.CatalogAdmin;
import java.time.OffsetDateTime;
import java.util.HashMap;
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

    void commitChange(
        String procedure, Map<String, Object> options, String pastTense, String consequence) {
      Map<String, Object> arguments = new HashMap<>(options);
      if (credentialId != null && principal == null) {
        arguments.put("credential_id", credentialId);
      } else if (principal != null && credentialId == null) {
        arguments.put("principal", principal);
      } else {
        throw new CommandException("name either --credential-id or --principal");
      }
      WriteReply verdict =
          new CatalogAdmin(connection.createClient()).commitCall(procedure, arguments);
      output.printResult(
          pastTense
              + " at CSN "
              + verdict.csn()
              + ". A site learns of it when its link is up."
              + consequence,
          ApiJson.MAPPER.valueToTree(verdict));
    }
  }

  @Command(name = "revoke", description = "Revokes a token, a node certificate or a principal.")
  static final class Revoke implements Runnable {
    @Mixin private Subject subject;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "Also rejects pending writes accepted from TIME, as in 2027-03-01T09:00:00Z.")
    private @Nullable OffsetDateTime since;

    @Option(
        names = "--all-pending-writes",
        description = "Rejects every write that has no verdict yet.")
    private boolean rejectsAllPendingWrites;

    @Override
    public void run() {
      Map<String, Object> options = new HashMap<>();
      options.put("all_pending_writes", rejectsAllPendingWrites);
      String consequence = " Writes that it accepted until then run, and are listed as exceptions.";
      if (since != null) {
        options.put("since", since.toInstant().toString());
        consequence = " Pending writes accepted from " + since.toInstant() + " are rejected.";
      }
      subject.commitChange(
          "revoke",
          options,
          "Revoked",
          rejectsAllPendingWrites ? " All pending writes are rejected." : consequence);
    }
  }

  @Command(name = "reinstate", description = "Ends a revocation.")
  static final class Reinstate implements Runnable {
    @Mixin private Subject subject;

    @Override
    public void run() {
      subject.commitChange("reinstate", Map.of(), "Reinstated", "");
    }
  }
}
