package io.oxbow.cli.admin;

import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.MachineSupervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code oxbow machine}. */
@Command(
    name = "machine",
    description = "Runs and supervises all nodes that the topology assigns to this machine.")
public final class MachineCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(names = "--topology", required = true, paramLabel = "FILE", description = "Watched.")
  private Path topologyFile;

  @Option(names = "--host", required = true, paramLabel = "H", description = "As in the topology.")
  private String host;

  @Option(names = "--keys", required = true, paramLabel = "DIR", description = "The nodes' keys.")
  private Path keyDirectory;

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "The nodes' data.")
  private Path dataDirectory;

  @Option(names = "--listen-host", paramLabel = "H", description = "The address to bind, if not H.")
  private @Nullable String listenHost;

  @Option(
      names = "--link-proxy-offset",
      paramLabel = "N",
      description = "For benchmarks: sends each node's links through 127.0.0.1:node_port+N.")
  private @Nullable Integer linkProxyOffset;

  @Option(names = "--plaintext", description = "Runs without TLS. Allowed on loopback only.")
  private boolean plaintext;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for all nodes.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--site-jvm-option", paramLabel = "OPTION", description = "For site nodes.")
  private List<String> siteJvmOptions = new ArrayList<>();

  @Option(names = "--commit-jvm-option", paramLabel = "OPTION", description = "For commit nodes.")
  private List<String> commitJvmOptions = new ArrayList<>();

  @Option(names = "--witness-jvm-option", paramLabel = "OPTION", description = "For witnesses.")
  private List<String> witnessJvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    MachineSupervisor supervisor =
        new MachineSupervisor(
            new MachineSupervisor.Machine(
                topologyFile,
                host,
                dataDirectory,
                new KeyDirectory(keyDirectory),
                !plaintext,
                listenHost,
                linkProxyOffset,
                settings,
                siteJvmOptions,
                commitJvmOptions,
                witnessJvmOptions),
            message -> command.commandLine().getErr().println("oxbow: " + message));
    supervisor.superviseNodes(
        () -> Runtime.getRuntime().addShutdownHook(new Thread(supervisor::stopNodes)));
    return ExitCode.OK;
  }
}
