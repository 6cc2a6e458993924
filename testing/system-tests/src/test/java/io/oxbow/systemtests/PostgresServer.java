package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.PortRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A PostgreSQL server from Debian's package, on a free loopback port, with its files in {@code
 * directory}.
 */
final class PostgresServer implements AutoCloseable {
  private static final Path VERSIONS_DIRECTORY = Path.of("/usr/lib/postgresql");

  private final Path directory;
  private final int port = PortRanges.findFreeRange(1);

  PostgresServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    runProgram(
        "initdb", "--no-sync", "--auth=trust", "--username=oxbow", "--encoding=UTF8", "--locale=C");
    startServer();
  }

  void startServer() throws IOException, InterruptedException {
    runProgram("pg_ctl", "start", "--log=server.log", "--options=-h 127.0.0.1 -k '' -p " + port);
  }

  /** Stops the server in a {@code mode} of {@code pg_ctl stop}. */
  void stopServer(String mode) throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "--mode=" + mode);
  }

  static boolean isInstalled() throws IOException {
    return findProgram("initdb").isPresent();
  }

  /** Restarts the server with a self-signed certificate. */
  void enableTls() throws IOException, InterruptedException, SQLException {
    runAsServerUser(
        List.of(
            "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout data/server.key -out data/server.crt"
                .split(" ")));
    executeSql("ALTER SYSTEM SET ssl = on");
    stopServer("fast");
    startServer();
  }

  int getPort() {
    return port;
  }

  String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=oxbow";
  }

  void executeSql(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(getUrl())) {
      connection.createStatement().execute(sql);
    }
  }

  /** Returns the first column, with 0 for null. */
  List<Long> queryLongs(String query) {
    return queryTexts(query).stream().map(text -> text == null ? 0 : Long.parseLong(text)).toList();
  }

  List<String> queryTexts(String query) {
    try (Connection connection = DriverManager.getConnection(getUrl());
        ResultSet rows = connection.createStatement().executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new AssertionError(query, e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      stopServer("immediate");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The server refuses to run as root. */
  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }

  private static Optional<Path> findProgram(String name) throws IOException {
    if (!Files.isDirectory(VERSIONS_DIRECTORY)) {
      return Optional.empty();
    }
    try (Stream<Path> versions = Files.list(VERSIONS_DIRECTORY)) {
      return versions
          .map(version -> version.resolve("bin/" + name))
          .filter(Files::exists)
          .max(Comparator.naturalOrder());
    }
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of(findProgram(name).orElseThrow().toString(), "--pgdata=data"));
    command.addAll(List.of(arguments));
    runAsServerUser(command);
  }

  private void runAsServerUser(List<String> arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("/sbin/runuser", "-u", "postgres", "--") : List.of());
    command.addAll(arguments);
    Commands.Result result =
        Commands.runProcess(
            new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true));
    assertThat(result.exitCode()).as("%s: %s", command, result.output()).isZero();
  }
}
