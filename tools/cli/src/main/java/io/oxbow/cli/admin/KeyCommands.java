package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.server.config.Topology;
import io.oxbow.server.security.FleetAuthority;
import io.oxbow.server.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
      List<Topology.Node> nodes = new ArrayList<>();
      for (Topology.Node node : topology.nodes()) {
        Path file = keys.getTlsFiles(node.name()).identity();
        if (!Files.exists(file) || !NodeIdentity.readFile(file).matchesNode(node)) {
          nodes.add(node);
        }
      }
      options.issueCertificates(topology, nodes, output);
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

  static void checkLifetime(Duration lifetime) {
    if (lifetime.toSeconds() < 1) {
      throw new CommandException("--lifetime must be at least 1s");
    }
  }
}
