package io.oxbow.server.config;

import static io.oxbow.server.config.ConfigurationFiles.requireField;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The node file: what one process needs beyond the topology.
 *
 * @param node this node's name in the topology
 * @param tokenPublicKey the JSON Web Key Set that verifies clients' access tokens
 * @param tls null for plaintext, which is allowed on loopback only
 * @param listenHost the address to bind, if it differs from the node's host in the topology
 * @param linkProxy {@code host:port} of an HTTP CONNECT proxy for outgoing node links
 * @param settings overrides by dotted key, such as {@code log.retention_bytes}
 */
public record NodeConfiguration(
    int formatVersion,
    Path topology,
    String node,
    Path dataDirectory,
    Path tokenPublicKey,
    @Nullable TlsFiles tls,
    @Nullable String listenHost,
    @Nullable String linkProxy,
    Map<String, String> settings) {
  public static final int FORMAT_VERSION = 1;

  public NodeConfiguration {
    ConfigurationFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    requireField(topology, "topology");
    requireField(node, "node");
    requireField(dataDirectory, "data_directory");
    requireField(tokenPublicKey, "token_public_key");
    settings = settings == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(settings));
  }

  /** Reads {@code file}, and resolves relative paths against its directory. */
  public static NodeConfiguration read(Path file) {
    NodeConfiguration parsed = ConfigurationFiles.readJson(file, NodeConfiguration.class);
    Path base = file.toAbsolutePath();
    TlsFiles tls = parsed.tls;
    return new NodeConfiguration(
        parsed.formatVersion,
        base.resolveSibling(parsed.topology),
        parsed.node,
        base.resolveSibling(parsed.dataDirectory),
        base.resolveSibling(parsed.tokenPublicKey),
        tls == null
            ? null
            : new TlsFiles(
                base.resolveSibling(tls.caCertificate()), base.resolveSibling(tls.identity())),
        parsed.listenHost,
        parsed.linkProxy,
        parsed.settings);
  }

  /** Replaces {@code file} atomically. */
  public void write(Path file) throws IOException {
    ConfigurationFiles.writeJson(file, this);
  }
}
