package io.oxbow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.cluster.fleet.KeyDirectory;
import io.oxbow.engine.Role;
import io.oxbow.server.config.ConfigurationFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.Credential;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that use the operator's key directory. They need no running node. */
final class KeyCommands {
  private KeyCommands() {}

  static final class CertificateOptions {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The fleet.")
    private Path topologyFile;

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "DIR",
        description = "The key directory.")
    private Path keyDirectory;

    @Option(names = "--lifetime", paramLabel = "TIME", description = "Default: 365d.")
    private Duration lifetime = FleetAuthority.DEFAULT_CERTIFICATE_LIFETIME;

    void issueCertificates(Topology topology, List<Topology.Node> nodes, Output output)
        throws IOException {
      checkLifetime(lifetime);
      KeyDirectory keys = new KeyDirectory(keyDirectory);
      Map<String, String> credentialIds = keys.issueCertificates(topology, nodes, lifetime);
      TextTable table = new TextTable("NODE", "CREDENTIAL ID", "FILE");
      credentialIds.forEach(
          (name, id) -> table.addRow(name, id, keys.getTlsFiles(name).identity()));
      output.printResult(
          nodes.isEmpty() ? "Every node has a certificate." : table,
          Map.of("credential_ids", credentialIds));
    }
  }

  @Command(
      name = "create-keys",
      description = "Creates whichever is missing: the CA, the token key, node certificates.")
  static final class CreateKeys implements Callable<Integer> {
    @Mixin private CertificateOptions options;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      Topology topology = Topology.read(options.topologyFile);
      KeyDirectory keys = new KeyDirectory(options.keyDirectory);
      keys.createTokenKey();
      options.issueCertificates(
          topology,
          topology.nodes().stream()
              .filter(node -> !Files.exists(keys.getTlsFiles(node.name()).identity()))
              .toList(),
          output);
      return ExitCode.OK;
    }
  }

  @Command(name = "renew-certificates", description = "Replaces node certificates and their keys.")
  static final class RenewCertificates implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", description = "Default: all nodes.")
    private List<String> nodeNames = new ArrayList<>();

    @Mixin private CertificateOptions options;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      Topology topology = Topology.read(options.topologyFile);
      if (!Files.exists(new KeyDirectory(options.keyDirectory).getCaCertificateFile())) {
        throw new CommandException(options.keyDirectory + " holds no CA");
      }
      options.issueCertificates(
          topology,
          nodeNames.isEmpty()
              ? topology.nodes()
              : nodeNames.stream().map(topology::getNode).toList(),
          output);
      return ExitCode.OK;
    }
  }

  @Command(name = "issue-token", description = "Issues a bearer token. Issue another to renew it.")
  static final class IssueToken implements Callable<Integer> {
    @Parameters(
        paramLabel = "PRINCIPAL",
        description = "The user or device that owns its sessions.")
    private String principal;

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "DIR",
        description = "The key directory. A local cluster's is D/keys.")
    private Path keyDirectory;

    @Option(names = "--role", paramLabel = "R", description = "scanner, supervisor or admin.")
    private Role role = Role.SCANNER;

    @Option(
        names = "--site",
        split = ",",
        paramLabel = "SITE",
        description = "Where it is valid. Default for an admin: everywhere.")
    private List<String> sites = new ArrayList<>();

    @Option(names = "--lifetime", paramLabel = "TIME", description = "Default: 90d.")
    private Duration lifetime = TokenIssuer.DEFAULT_LIFETIME;

    @Option(names = "--output", paramLabel = "FILE", description = "Default: standard output.")
    private @Nullable Path outputFile;

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      checkLifetime(lifetime);
      if (sites.isEmpty() && role != Role.ADMIN) {
        throw new CommandException("a scanner's or supervisor's token needs --site");
      }
      TokenIssuer.IssuedToken token =
          new KeyDirectory(keyDirectory)
              .readTokenIssuer()
              .issueToken(
                  principal, role, sites.isEmpty() ? Credential.ALL_SITES : sites, lifetime);
      Credential credential = token.credential();
      Map<String, String> json = new LinkedHashMap<>();
      json.put("credential_id", credential.id());
      json.put("expires_at", credential.expiresAt().toString());
      String summary = "Credential " + credential.id() + " expires at " + credential.expiresAt();
      if (outputFile == null) {
        json.put("token", token.bearerToken());
        output.printProgress(summary);
        output.printResult(token.bearerToken(), json);
      } else {
        ConfigurationFiles.writeSecretFile(outputFile, token.bearerToken().getBytes(UTF_8));
        output.printResult(summary, json);
      }
      return ExitCode.OK;
    }
  }

  private static void checkLifetime(Duration lifetime) {
    if (lifetime.toSeconds() < 1) {
      throw new CommandException("--lifetime must be at least 1s");
    }
  }
}
