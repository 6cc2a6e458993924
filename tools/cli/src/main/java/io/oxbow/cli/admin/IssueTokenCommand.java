package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.TokenIssuer;
import io.oxbow.server.security.TokenIssuer.IssuedToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow admin issue-token}. It needs no running node. */
@Command(name = "issue-token", description = "Issues bearer tokens. Issue another to renew one.")
final class IssueTokenCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PRINCIPAL",
      arity = "1..*",
      description = "The user or device that owns its sessions. Each gets one token.")
  private List<String> principals;

  @Option(
      names = "--keys",
      required = true,
      paramLabel = "DIR",
      description = "The key directory. A local cluster's is D/keys.")
  private Path keyDirectory;

  @Option(
      names = "--role",
      paramLabel = "R",
      description = "reader, scanner (the default), supervisor or admin.")
  private Role role = Role.SCANNER;

  @Option(
      names = "--site",
      split = ",",
      paramLabel = "SITE",
      description = "Where it is valid, or * for everywhere, which is the default for an admin.")
  private List<String> sites = new ArrayList<>();

  @Option(names = "--lifetime", paramLabel = "TIME", description = "Default: 90d.")
  private Duration lifetime = TokenIssuer.DEFAULT_LIFETIME;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "For one token. Default: standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Gets a file PRINCIPAL.token for each principal.")
  private @Nullable Path outputDirectory;

  @Option(names = "--force", description = "Allows a site none of whose nodes has a certificate.")
  private boolean isForced;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    KeyDirectory keys = new KeyDirectory(keyDirectory);
    KeyCommands.checkLifetime(lifetime);
    checkPrincipals();
    checkSites(keys);
    List<IssuedToken> tokens =
        keys.issueTokens(
            principals,
            role,
            sites.isEmpty() || sites.contains(Caller.ANY_SITE) ? Credential.ALL_SITES : sites,
            lifetime);
    if (outputDirectory == null) {
      writeToken(tokens.getFirst());
    } else {
      writeTokenFiles(tokens, outputDirectory);
    }
    return ExitCode.OK;
  }

  private void checkPrincipals() {
    if (outputDirectory == null ? principals.size() > 1 : outputFile != null) {
      throw new CommandException(
          "several principals need --output-directory, which excludes --output");
    }
    Set<String> checked = new HashSet<>();
    for (String principal : principals) {
      if (!checked.add(principal)) {
        throw new CommandException("principal " + principal + " is listed twice");
      }
      if (principal.startsWith(Catalog.NODE_PRINCIPAL_PREFIX)) {
        throw new CommandException("principal " + principal + " has the prefix of nodes");
      }
      if (outputDirectory != null && principal.contains("/")) {
        throw new CommandException(
            "principal " + principal + " is not a file name; issue its token with --output");
      }
    }
  }

  private void checkSites(KeyDirectory keys) throws IOException {
    if (sites.isEmpty() && role != Role.ADMIN) {
      throw new CommandException("every token but an admin's needs --site");
    }
    Set<String> knownSites =
        keys.listCredentials().stream()
            .filter(entry -> entry.tokenKeyId() == null)
            .flatMap(entry -> entry.sites().stream())
            .collect(Collectors.toSet());
    // A plaintext cluster has no certificates.
    if (isForced || knownSites.isEmpty()) {
      return;
    }
    for (String site : sites) {
      if (!site.equals(Caller.ANY_SITE) && !knownSites.contains(site)) {
        throw new CommandException(
            "no node of site %s has a certificate in %s; correct --site, run create-keys first, or pass --force"
                .formatted(site, keyDirectory));
      }
    }
  }

  private void writeToken(IssuedToken token) throws IOException {
    Credential credential = token.credential();
    Map<String, String> json = describeCredential(credential);
    String summary = "Credential " + credential.id() + " expires at " + credential.expiresAt();
    if (outputFile == null) {
      json.put("token", token.bearerToken());
      output.printProgress(summary);
      output.printResult(token.bearerToken(), json);
    } else {
      ConfigurationFiles.writeSecretFile(
          outputFile, token.bearerToken().getBytes(StandardCharsets.UTF_8));
      output.printResult(summary, json);
    }
  }

  private void writeTokenFiles(List<IssuedToken> tokens, Path directory) throws IOException {
    TextTable table = new TextTable("PRINCIPAL", "CREDENTIAL ID", "EXPIRES", "FILE");
    List<Map<String, String>> rows = new ArrayList<>();
    for (IssuedToken token : tokens) {
      Credential credential = token.credential();
      Path file = directory.resolve(credential.principal() + ".token");
      ConfigurationFiles.writeSecretFile(
          file, token.bearerToken().getBytes(StandardCharsets.UTF_8));
      table.addRow(credential.principal(), credential.id(), credential.expiresAt(), file);
      Map<String, String> row = describeCredential(credential);
      row.put("file", file.toString());
      rows.add(row);
    }
    output.printResult(table, Map.of("tokens", rows));
  }

  private static Map<String, String> describeCredential(Credential credential) {
    Map<String, String> json = new LinkedHashMap<>();
    json.put("principal", credential.principal());
    json.put("credential_id", credential.id());
    json.put("expires_at", credential.expiresAt().toString());
    return json;
  }
}
