package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command acts as a commit node, since witnesses answer only those. */
final class MemberIdentity {
  @Option(
      names = "--keys",
      paramLabel = "DIR",
      description =
          "The node's keys. Default: those of its last start, or `keys` beside the topology file.")
  private @Nullable Path keyDirectory;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of the node. Default: those of its last start.")
  private Map<String, String> settings = new LinkedHashMap<>();

  /** Returns the node's {@code write_log.archive_directory}, which is empty without an archive. */
  String getArchiveDirectory(NodeDirectory node) {
    return mergeSettings(readLastConfiguration(node))
        .getOrDefault("write_log.archive_directory", "");
  }

  private static @Nullable NodeConfiguration readLastConfiguration(NodeDirectory node) {
    return Files.exists(node.getConfigurationFile())
        ? NodeConfiguration.read(node.getConfigurationFile())
        : null;
  }

  private Map<String, String> mergeSettings(@Nullable NodeConfiguration last) {
    Map<String, String> merged = new LinkedHashMap<>(last == null ? Map.of() : last.settings());
    merged.putAll(settings);
    return merged;
  }

  /** {@code node} may hold the file that the node last started with. */
  NodeConfiguration createConfiguration(Path topologyFile, NodeDirectory node, Path dataDirectory) {
    NodeConfiguration last = readLastConfiguration(node);
    Path tokenPublicKey;
    TlsFiles tls;
    if (last != null && keyDirectory == null) {
      tokenPublicKey = last.tokenPublicKey();
      tls = last.tls();
    } else {
      KeyDirectory keys =
          new KeyDirectory(
              Objects.requireNonNullElse(
                  keyDirectory, topologyFile.toAbsolutePath().resolveSibling("keys")));
      tokenPublicKey = keys.getTokenPublicKeyFile();
      tls = last != null && last.tls() == null ? null : keys.getTlsFiles(node.nodeName());
      if (tls != null && !Files.isReadable(tls.identity())) {
        throw new CommandException(
            tls.identity() + " is missing or unreadable; name the node's keys with --keys");
      }
    }
    return new NodeConfiguration(
        NodeConfiguration.FORMAT_VERSION,
        topologyFile.toAbsolutePath(),
        node.nodeName(),
        dataDirectory.toAbsolutePath(),
        tokenPublicKey,
        tls,
        last == null ? null : last.listenHost(),
        last == null ? null : last.linkProxy(),
        mergeSettings(last));
  }
}
