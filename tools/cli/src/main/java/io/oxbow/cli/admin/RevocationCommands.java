package io.oxbow.cli.admin;

import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.CredentialOptions;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Revocation;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.CredentialInventory;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.RevocationLog;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that list, revoke and reinstate credentials. */
final class RevocationCommands {
  private RevocationCommands() {}

  static final class Subject {
    @Mixin private CredentialOptions credential;
    @Mixin private KeysOption keysOption;
    @Mixin private Connection connection;
    @Mixin private Output output;

    Catalog readCatalog() {
      return new CatalogAdmin(connection.createClient()).readCatalog(View.LATEST);
    }

    boolean isRevoked(Catalog catalog, String name) {
      return credential.isPrincipal()
          ? catalog.isPrincipalRevoked(name)
          : catalog.isCredentialRevoked(name);
    }

    /** Returns the inventory's entries that the options name. */
    List<CredentialInventory.Entry> listEntries() throws IOException {
      KeyDirectory keys = keysOption.findKeys(connection);
      List<String> spellings = credential.listSpellings();
      return keys == null
          ? List.of()
          : keys.listCredentials().stream()
              .filter(entry -> spellings.contains(selectName(entry)))
              .toList();
    }

    String selectName(CredentialInventory.Entry entry) {
      return credential.isPrincipal() ? entry.principal() : entry.credentialId();
    }

    /**
     * Calls {@code procedure} for each of {@code names}, records that in the key directory, and
     * prints the last verdict.
     *
     * @param firstRejectedMillis as in {@link RevocationLog.Entry}
     */
    void commitChange(
        String procedure,
        List<String> names,
        Map<String, Object> options,
        @Nullable Long firstRejectedMillis,
        String summary,
        String consequence) {
      OxbowClient client = connection.createClient();
      ProcedureCall call = credential.createForcedCall(client, procedure, options);
      WriteReply verdict =
          new CatalogAdmin(client)
              .commitCalls(
                  names.stream()
                      .map(name -> call.withArgument(credential.getField(), name))
                      .toList())
              .getLast();
      recordChange(names, Objects.requireNonNull(verdict.csn()), firstRejectedMillis);
      output.printResult(
          "%s %s at CSN %d. A site learns of it when its link is up.%s"
              .formatted(summary, credential, verdict.csn(), consequence),
          ApiJson.MAPPER.valueToTree(verdict));
    }

    private void recordChange(List<String> names, long csn, @Nullable Long firstRejectedMillis) {
      KeyDirectory keys = keysOption.findKeys(connection);
      if (keys == null) {
        return;
      }
      String prefix =
          credential.isPrincipal()
              ? Catalog.REVOKED_PRINCIPAL_PREFIX
              : Catalog.REVOKED_CREDENTIAL_PREFIX;
      try {
        keys.getRevocationLog()
            .addEntries(
                names.stream()
                    .map(name -> new RevocationLog.Entry(prefix + name, csn, firstRejectedMillis))
                    .toList());
      } catch (IOException e) {
        output.printProgress(
            "The change has committed, but a gap report may omit it: cannot write to %s: %s"
                .formatted(keys.getRevocationLog().directory(), e));
      }
    }
  }

  @Command(name = "revoke", description = "Revokes a token, a node certificate or a principal.")
  static final class Revoke implements Callable<Integer> {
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

    @Option(
        names = "--keep-pending-writes",
        description = "Runs and lists the writes that have no verdict yet, a thief's included.")
    private boolean keepsPendingWrites;

    @Option(names = "--force", description = "Revokes a name that the inventory lacks.")
    private boolean isForced;

    @Override
    public Integer call() throws IOException {
      List<CredentialInventory.Entry> entries = subject.listEntries();
      List<String> names = entries.stream().map(subject::selectName).distinct().toList();
      Catalog catalog = subject.readCatalog();
      if (names.isEmpty()) {
        checkUnrecordedName(catalog);
        names = subject.credential.listSpellings();
      }
      if (!isNode(entries)) {
        checkPendingWritesChoice();
      }
      boolean isRepeated = names.stream().allMatch(name -> subject.isRevoked(catalog, name));
      Map<String, Object> options = new HashMap<>();
      options.put("all_pending_writes", rejectsAllPendingWrites);
      String consequence =
          isRepeated
              ? ""
              : " Writes that it accepted until then run, and are listed as exceptions.";
      if (since != null) {
        options.put("since", since.toInstant().toString());
        consequence = " Pending writes accepted from " + since.toInstant() + " are rejected.";
      }
      if (names.stream().anyMatch(name -> subject.isRevoked(catalog, name))) {
        consequence += " The earlier revocation's options still apply.";
      }
      if (isNode(entries)) {
        consequence =
            " Revoking a node rejects no write of its clients; for that, revoke their principals.";
      } else if (rejectsAllPendingWrites) {
        consequence = " All pending writes are rejected.";
      }
      subject.commitChange(
          "revoke",
          names,
          options,
          getFirstRejectedMillis(),
          isRepeated ? "Repeated the revocation of" : "Revoked",
          consequence);
      return ExitCode.OK;
    }

    private long getFirstRejectedMillis() {
      if (rejectsAllPendingWrites) {
        return 0;
      }
      return since == null ? Revocation.NO_TIME : since.toInstant().toEpochMilli();
    }

    private void checkPendingWritesChoice() {
      if (keepsPendingWrites == (since != null || rejectsAllPendingWrites)) {
        throw new CommandException(
            "nothing was revoked: choose one treatment of the writes that have no verdict yet."
                + " --since TIME rejects those from the time of the loss on, --all-pending-writes"
                + " rejects all, and --keep-pending-writes runs all, a thief's included");
      }
    }

    private boolean isNode(List<CredentialInventory.Entry> entries) {
      String principal =
          entries.isEmpty() ? subject.credential.getName() : entries.getFirst().principal();
      return principal.startsWith(Catalog.NODE_PRINCIPAL_PREFIX);
    }

    private void checkUnrecordedName(Catalog catalog) throws IOException {
      String name = subject.credential.getName();
      String nodePrincipal = Catalog.NODE_PRINCIPAL_PREFIX + name;
      KeyDirectory keys = subject.keysOption.findKeys(subject.connection);
      List<String> principals =
          keys == null
              ? List.of()
              : keys.listCredentials().stream().map(CredentialInventory.Entry::principal).toList();
      if (catalog.findSiteOfNode(name) != null || principals.contains(nodePrincipal)) {
        throw new CommandException(
            "nothing was revoked: " + name + " is a node; use --principal " + nodePrincipal);
      }
      if (principals.contains(name)) {
        throw new CommandException(
            "nothing was revoked: " + name + " is a principal; use --principal");
      }
      if (!isForced) {
        String problem =
            keys == null
                ? "cannot be checked without --keys"
                : "is not in `oxbow admin list-credentials`";
        throw new CommandException(
            "nothing was revoked: %s %s; pass --force if release 0.1.0 or another system issued it"
                .formatted(subject.credential, problem));
      }
    }
  }

  @Command(name = "reinstate", description = "Ends a revocation.")
  static final class Reinstate implements Callable<Integer> {
    @Mixin private Subject subject;

    @Override
    public Integer call() throws IOException {
      List<CredentialInventory.Entry> entries = subject.listEntries();
      Catalog catalog = subject.readCatalog();
      List<String> names =
          subject.credential.listSpellings().stream()
              .filter(name -> subject.isRevoked(catalog, name))
              .toList();
      boolean isPrincipal = subject.credential.isPrincipal();
      String remainingRevocations =
          entries.stream()
              .filter(
                  entry ->
                      isPrincipal
                          ? catalog.isCredentialRevoked(entry.credentialId())
                          : catalog.isPrincipalRevoked(entry.principal()))
              .map(
                  entry ->
                      (isPrincipal
                              ? " Credential " + entry.credentialId()
                              : " Principal " + entry.principal())
                          + " is still revoked.")
              .collect(Collectors.joining());
      if (names.isEmpty()) {
        throw new CommandException(
            "no revocation names " + subject.credential + "." + remainingRevocations);
      }
      subject.commitChange("reinstate", names, Map.of(), null, "Reinstated", remainingRevocations);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "list-credentials",
      description =
          "Lists the issued tokens and certificates. Given nodes, it also shows revocations.")
  static final class ListCredentials implements Callable<Integer> {
    @Option(names = "--principal", paramLabel = "NAME", description = "Only this principal's.")
    private @Nullable String principal;

    @Mixin private KeysOption keysOption;
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      List<CredentialInventory.Entry> entries = keysOption.getKeys(connection).listCredentials();
      Catalog catalog =
          connection.namesNodes()
              ? new CatalogAdmin(connection.createClient()).readCatalog(View.LATEST)
              : null;
      TextTable table =
          new TextTable("CREDENTIAL ID", "PRINCIPAL", "ROLE", "SITES", "EXPIRES", "STATE");
      List<Map<String, Object>> rows = new ArrayList<>();
      for (CredentialInventory.Entry entry : entries) {
        if (principal == null || principal.equals(entry.principal())) {
          String state = describeState(entry, catalog);
          table.addRow(
              entry.credentialId(),
              entry.principal(),
              entry.role(),
              String.join(",", entry.sites()),
              entry.expiresAt(),
              state);
          rows.add(
              Map.of(
                  "credential_id",
                  entry.credentialId(),
                  "principal",
                  entry.principal(),
                  "role",
                  entry.role(),
                  "sites",
                  entry.sites(),
                  "expires_at",
                  entry.expiresAt(),
                  "state",
                  state));
        }
      }
      output.printResult(table, Map.of("credentials", rows));
      return ExitCode.OK;
    }

    private static String describeState(
        CredentialInventory.Entry entry, @Nullable Catalog catalog) {
      if (catalog != null && entry.isRevokedIn(catalog)) {
        return "revoked";
      }
      if (entry.hasExpired()) {
        return "expired";
      }
      return catalog == null ? "unexpired" : "valid";
    }
  }
}
