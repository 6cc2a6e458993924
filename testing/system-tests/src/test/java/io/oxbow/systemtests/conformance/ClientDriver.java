package io.oxbow.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.cluster.ClusterNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Controls a client in a process of its own. Each line to it is a JSON command, and each line from
 * it is {@code {"result"}} or {@code {"error"}}.
 *
 * <ul>
 *   <li>{@code open}: replaces the client and its session; gives the pending write count
 *   <li>{@code load-outboxes}: opens and closes {@code sessions}, whose tokens the client keeps
 *   <li>{@code submit}: puts {@code calls} in the outbox; gives the last sequence
 *   <li>{@code acknowledge}: gives the acknowledgement of the last submitted write
 *   <li>{@code write}: {@code submit}, then {@code acknowledge}
 *   <li>{@code commit}: {@code submit}, and gives the verdict of the last write
 *   <li>{@code look-up}: asks a node for the status of the last submitted write
 *   <li>{@code events}: gives the callbacks since {@code open}, such as {@code "1 committed"}
 *   <li>{@code drain}: the same, once the outbox is empty
 *   <li>{@code read}, {@code scan}: give the record of {@code key}, or those with that prefix
 *   <li>{@code measure}: runs {@code measured} {@code count} times; gives the milliseconds of each
 *   <li>{@code errors}: gives what {@code onError} has received since {@code open}
 *   <li>{@code fail-callbacks}: makes the session's next {@code count} verdict callbacks throw
 *   <li>{@code list}: gives all principals' pending writes, such as {@code "ana 1 pending"}
 *   <li>{@code abandon}: abandons the blocked write {@code sequence}
 *   <li>{@code set-token}: changes the bearer token of the open client to {@code token}
 *   <li>{@code export}: gives a copy of the stored outbox of {@code session}
 *   <li>{@code import}: closes the session, and replaces that outbox by {@code content} or deletes
 *       it
 *   <li>{@code open-copy}: opens the session's local copy of the prefix {@code key}
 *   <li>{@code refresh-copy}: waits until that copy has caught up
 *   <li>{@code read-copy}, {@code scan-copy}: give its {@code records}, {@code age_ms} and {@code
 *       pending_count}
 *   <li>{@code await-key}: waits until a node has certified the current token's signing key
 *   <li>{@code sign-out}: signs the pending writes, and erases that key
 *   <li>{@code unsent}: gives the number of all principals' writes that no site has accepted
 *   <li>{@code close}: closes the session
 * </ul>
 */
final class ClientDriver implements AutoCloseable {
  /** Generous, since a dozen processes may share two cores. No passing test waits for it. */
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  static final Duration DEFAULT_FAILOVER_TIMEOUT = Duration.ofMillis(200);

  private final ClientRuntime runtime;
  private final Path directory;
  private final Path errorFile;
  private Process process;

  ClientDriver(ClientRuntime runtime, Path directory) throws IOException {
    this.runtime = runtime;
    this.directory = Files.createDirectories(directory);
    this.errorFile = Files.createTempFile(directory, "errors", ".log");
    this.process = startProcess();
  }

  ClientRuntime getRuntime() {
    return runtime;
  }

  Path getDirectory() {
    return directory;
  }

  static Map<String, ?> createOpenCommand(
      List<ClusterNode> nodes, String token, String session, Duration failoverTimeout) {
    return Map.of(
        "command",
        "open",
        "node_urls",
        nodes.stream().map(node -> node.url().toString()).toList(),
        "token",
        token,
        "session",
        session,
        "failover_ms",
        failoverTimeout.toMillis(),
        "timeout_ms",
        TIMEOUT.toMillis());
  }

  static Map<String, ?> createWriteCommand(String command, List<?> calls) {
    return Map.of("command", command, "calls", calls);
  }

  static Map<String, ?> createReadCommand(
      String command, String partition, String key, String view) {
    return Map.of("command", command, "partition", partition, "key", key, "view", view);
  }

  JsonNode runCommand(String command) {
    return runCommand(Map.of("command", command));
  }

  JsonNode runCommand(Map<String, ?> command) {
    JsonNode reply = exchangeLine(command);
    assertThat(reply.get("error")).as("%s of %s", command.get("command"), runtime).isNull();
    return reply.path("result");
  }

  String runFailingCommand(Map<String, ?> command) {
    return exchangeLine(command).path("error").asText("no error");
  }

  /** Kills the client as a crash would, and starts another on the same outboxes. */
  void restartProcess() {
    close();
    process = startProcess();
  }

  @Override
  public void close() {
    killProcessTree(process);
  }

  static void killProcessTree(Process root) {
    List<ProcessHandle> descendants = root.descendants().toList();
    descendants.forEach(ProcessHandle::destroyForcibly);
    root.destroyForcibly().onExit().join();
  }

  private Process startProcess() {
    try {
      return runtime.createDriverProcess(directory).redirectError(errorFile.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode exchangeLine(Map<String, ?> command) {
    try {
      process
          .outputWriter()
          .append(ApiJson.MAPPER.writeValueAsString(command))
          .append('\n')
          .flush();
      String line = process.inputReader().readLine();
      if (line == null) {
        throw new IOException(runtime + " exited: " + Files.readString(errorFile));
      }
      return ApiJson.MAPPER.readTree(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
