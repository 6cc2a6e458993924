package io.oxbow.server;

import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.server.process.JsonLog;
import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The main class of a node process. It exits with 0 after SIGTERM, with 1 after a failure that a
 * restart may cure, and with 2 if the node cannot start as configured.
 */
public final class NodeMain {
  private static final int EXIT_FAILURE = 1;
  private static final int EXIT_CONFIGURATION = 2;

  /** MicroRaft logs every routine event as a warning. The reference keeps the level in force. */
  private static final Logger RAFT_LOGGER = Logger.getLogger("io.microraft");

  private final JsonLog log;

  private NodeMain(JsonLog log) {
    this.log = log;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 1) {
      exitWithExplanation("expected one argument, the node file");
    }
    runNode(Path.of(arguments[0]));
  }

  /** Throws {@link ConfigurationException} if a node would refuse {@code settings}. */
  public static void checkSettings(Map<String, String> settings) {
    SettingsBinder binder = new SettingsBinder(settings);
    binder.bind(ServerSettings.class, ServerSettings.DEFAULTS);
    Roles.bindSettings(binder);
    binder.checkAllKeysBound();
  }

  /** Runs the node that {@code nodeFile} describes, until the process ends. */
  public static void runNode(Path nodeFile) throws InterruptedException {
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    try {
      NodeConfiguration configuration = NodeConfiguration.read(nodeFile);
      new NodeMain(new JsonLog(configuration.node(), System.err)).startNode(configuration);
    } catch (ConfigurationException | UnusableDirectoryException e) {
      exitWithExplanation(String.valueOf(e.getMessage()));
    }
    new CountDownLatch(1).await();
  }

  private void startNode(NodeConfiguration configuration) {
    SettingsBinder binder = new SettingsBinder(configuration.settings());
    ServerSettings settings = binder.bind(ServerSettings.class, ServerSettings.DEFAULTS);
    Roles roles = Roles.bindSettings(binder);
    binder.checkAllKeysBound();
    log.install(settings.debugLog());
    RAFT_LOGGER.setLevel(settings.debugLog() ? Level.INFO : Level.SEVERE);
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> haltAfterFailure(cause));
    loadCompressionLibrary();
    NodeServer server = new NodeServer(configuration, settings, this::haltAfterFailure);
    server.start(roles);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopGracefully(server), "shutdown"));
    publishRecord(Level.INFO, "listening at " + server.getUrl(), null);
  }

  /** The other native libraries are in use before the node listens, but this one may not be. */
  private static void loadCompressionLibrary() {
    try {
      ZstdCodec.loadLibrary();
    } catch (LinkageError e) {
      throw new ConfigurationException("cannot load the native zstd library: " + e.getMessage(), e);
    }
  }

  private void stopGracefully(NodeServer server) {
    try {
      server.stop();
      publishRecord(Level.INFO, "stopped", null);
      Runtime.getRuntime().halt(0);
    } catch (InterruptedException e) {
      haltAfterFailure(e);
    }
  }

  /** Halts without clean-up: after a failed write or a broken invariant, none can be trusted. */
  private synchronized void haltAfterFailure(Throwable cause) {
    try {
      publishRecord(Level.SEVERE, "the node stops: " + cause, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }

  /** Bypasses the log manager, which drops its handlers as soon as the JVM starts to shut down. */
  private void publishRecord(Level level, String message, @Nullable Throwable cause) {
    LogRecord record = new LogRecord(level, message);
    record.setLoggerName(NodeMain.class.getName());
    record.setThrown(cause);
    log.publish(record);
  }

  private static void exitWithExplanation(String message) {
    System.err.println("oxbow: " + message.replaceAll("\\s*\\R\\s*", " "));
    Runtime.getRuntime().halt(EXIT_CONFIGURATION);
  }
}
