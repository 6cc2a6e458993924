package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForError;
import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.Freight;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code oxbow mirror postgres} through its own crashes, restarts of PostgreSQL, and a restore
 * from the archive.
 */
@Timeout(900)
@EnabledOnOs(OS.LINUX)
class PostgresMirrorTest {
  private static final int BATCH_SIZE = 50;

  /** Longer than the mirror's wait for a page and the client's request timeout together. */
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(17);

  private static final String MIRRORED_CSNS =
      "SELECT csn FROM oxbow_writes WHERE procedure = 'receive_stock' ORDER BY csn";

  @TempDir private Path directory;
  private final List<Process> consumers = new ArrayList<>();
  private final List<Long> csns = new ArrayList<>();
  private LocalCluster cluster;

  @AfterEach
  void stopProcesses() {
    consumers.forEach(Process::destroyForcibly);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void mirrorHasEachWriteOnce(@TempDir Path postgresDirectory) throws Exception {
    assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Path data = directory.resolve("cluster");
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(data, 1)
                .setSitesStarted(false)
                .setWitnesses(false)
                .putSetting("write_log.archive_directory", archive.toString()));
    try (PostgresServer postgres = new PostgresServer(postgresDirectory)) {
      runForJson("admin backup %s --node hq-2 --dir %s", directory.resolve("full"), data);
      commitBatch();
      runForJson(
          "admin backup %s --base %s --node hq-2 --dir %s",
          directory.resolve("increment"), directory.resolve("full"), data);

      startConsumer(postgres);
      waitForSchema(postgres);
      for (int round = 0; round < 2; round++) {
        killConsumerInsideTransaction(postgres);
        startConsumer(postgres);
      }
      startConsumer(postgres);
      commitBatch();
      waitUntil("the mirror is current", () -> postgres.queryLongs(MIRRORED_CSNS).equals(csns));
      waitUntil("the archive is current", () -> readArchivedCsn() >= csns.getLast());

      Process pausedConsumer = consumers.getFirst();
      Instant resumeTime = pauseConsumer(pausedConsumer, postgres).plus(REQUEST_LIFETIME);

      List<Long> lostCsns = List.copyOf(csns.subList(csns.size() - BATCH_SIZE - 7, csns.size()));
      csns.removeAll(lostCsns);
      restoreToLastCsn(archive, data, 1);
      commitBatch();

      waitUntil(
          "the mirror follows the restore", () -> postgres.queryLongs(MIRRORED_CSNS).equals(csns));
      // The paused copy then has a session token of the lost history, and a cursor of the new one.
      consumers.removeLast().destroyForcibly().waitFor();
      waitUntil("the paused copy's request has timed out", () -> Instant.now().isAfter(resumeTime));
      sendSignal("CONT", pausedConsumer);
      commitBatch();
      waitUntil("the paused copy goes on", () -> postgres.queryLongs(MIRRORED_CSNS).equals(csns));
      assertThat(postgres.queryLongs("SELECT csn FROM oxbow_lost_writes ORDER BY csn"))
          .isEqualTo(lostCsns);

      // The second restore has a later fork point, so it brings back five of the lost writes.
      List<Long> expectedLostCsns = new ArrayList<>(lostCsns.subList(5, lostCsns.size()));
      csns.stream().filter(csn -> csn > lostCsns.getLast()).forEach(expectedLostCsns::add);
      csns.removeAll(expectedLostCsns);
      csns.addAll(lostCsns.subList(0, 5));
      restoreToLastCsn(archive, data, 2);
      commitBatch();
      waitUntil(
          "the mirror follows the second restore",
          () -> postgres.queryLongs(MIRRORED_CSNS).equals(csns));
      assertThat(postgres.queryLongs(MIRRORED_CSNS.replace("oxbow_writes", "oxbow_lost_writes")))
          .isEqualTo(expectedLostCsns);
      assertThat(
              postgres.queryLongs(
                  "SELECT sum((args->>'quantity')::int) FROM oxbow_writes WHERE committed"))
          .containsExactly(
              cluster
                  .createAdminClient()
                  .getRecord("global", "stock/A", View.LATEST)
                  .orElseThrow()
                  .value()
                  .path("available")
                  .asLong());
      waitForRecords(postgres);
      assertThat(consumers).allMatch(Process::isAlive);
    }
  }

  @Test
  void mirrorReconnectsAfterARestartOfPostgres(@TempDir Path postgresDirectory) throws Exception {
    assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(directory.resolve("cluster"), 1)
                .setWitnesses(false)
                .setSitesStarted(false));
    try (PostgresServer postgres = new PostgresServer(postgresDirectory)) {
      startConsumer(postgres);
      Process consumer = consumers.getFirst();
      waitForSchema(postgres);

      for (String mode : List.of("fast", "immediate")) {
        postgres.stopServer(mode);
        commitBatch();
        postgres.startServer();
        waitUntil(
            "the mirror is current, or has exited",
            () -> !consumer.isAlive() || postgres.queryLongs(MIRRORED_CSNS).equals(csns));
        assertThat(consumer.isAlive()).as("the mirror runs after a stop in mode " + mode).isTrue();
      }

      // No new connection cures this error.
      try (java.sql.Connection connection = DriverManager.getConnection(postgres.getUrl())) {
        connection.createStatement().execute("ALTER TABLE oxbow_writes DROP COLUMN detail");
      }
      commitBatch();
      waitUntil("the mirror has exited", () -> !consumer.isAlive());
      assertThat(consumer.exitValue()).isOne();
    }
  }

  @Test
  void recordsAreCopiedAndFollowedAcrossAHalfOpenConnection(@TempDir Path postgresDirectory)
      throws Exception {
    assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
    Path data = directory.resolve("cluster");
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(data, 1).setWitnesses(false).setSitesStarted(false));
    try (PostgresServer postgres = new PostgresServer(postgresDirectory)) {
      putRecords(
          "global",
          "{`a`: {`n`: 1}, `b`: {`n`: 2}, `large`: {`text`: `%s`}}".formatted("é".repeat(100_000)));
      // The tables of release 0.6.0's example program, whose cursor skips the first write.
      long skippedCsn = putRecords("site-001", "{`a`: {`n`: 3}}");
      postgres.executeSql("CREATE TABLE oxbow_cursor AS SELECT " + skippedCsn + "::bigint AS csn");
      startConsumer(postgres);
      waitForSchema(postgres);
      waitForRecords(postgres);

      // A stopped backend neither reads nor closes its socket.
      List<Long> backends =
          postgres.queryLongs(
              "SELECT pid FROM pg_stat_activity WHERE application_name = 'oxbow mirror oxbow_records'");
      assertThat(backends).hasSize(1);
      pauseIdleBackend(postgres, backends.getFirst());
      try {
        putRecords("global", "{`a`: null, `b`: {`n`: 5}, `c`: {}}");
        waitForRecords(postgres);
      } finally {
        sendSignal("CONT", backends.getFirst());
      }

      // The mirror prefers the first member.
      cluster.cut("hq-1");
      waitUntil("hq-1 has no quorum", () -> !cluster.getStatus("hq-1").getFirst().ready());
      long lastCsn =
          putRecords(
              "global", "{`nul`: {`a\\u0000`: `\\u0000\\uffff`, `big`: 1e200000, `exact`: 0.10}}");
      waitUntil(
          "the mirror has the value that jsonb would refuse",
          () ->
              postgres
                      .queryLongs(
                          "SELECT min(csn) FROM oxbow_mirror WHERE current_at > now() - interval '1 minute'")
                      .getFirst()
                  >= lastCsn);
      waitUntil(
          "both tables have it",
          () ->
              postgres
                  .queryTexts(
                      "SELECT value FROM oxbow_records, oxbow_writes WHERE key = 'nul' AND csn = version")
                  .equals(
                      List.of(
                          "{\"big\": \"1e200000\", \"a\uffff0\": \"\uffff0\uffff\uffff\", \"exact\": 0.10}")));
      assertThat(postgres.queryLongs("SELECT min(csn) FROM oxbow_writes").getFirst())
          .isGreaterThan(skippedCsn);

      consumers.removeLast().destroyForcibly().waitFor();
      postgres.executeSql("UPDATE oxbow_mirror SET fleet_id = 'other'");
      assertThat(runForError("mirror postgres %s --dir %s", postgres.getUrl(), data))
          .contains("mirrors another fleet");
      assertThat(runForError("mirror postgres %s --dir %s", "postgres://secret@db", data))
          .contains("JDBC_URL")
          .doesNotContain("secret");
    }
  }

  /** Returns the CSN. In {@code json}, backticks stand for quotes. */
  private long putRecords(String partition, String json) throws IOException {
    JsonNode records = ApiJson.MAPPER.readTree(json.replace('`', '"'));
    WriteReply reply =
        cluster
            .createAdminClient()
            .sendWrite(
                ProcedureCall.of("put_records", Map.of("partition", partition, "records", records)),
                Duration.ofSeconds(30));
    assertThat(reply.reason()).isNull();
    return reply.csn();
  }

  private void waitForRecords(PostgresServer postgres) {
    Set<List<Object>> expected =
        cluster
            .createAdminClient()
            .getFleetReader()
            .readRecords(FleetQuery.ofPrefix("").withLatestView())
            .map(
                record ->
                    List.<Object>of(
                        record.partition() + "/" + record.key() + "@" + record.version(),
                        record.value()))
            .collect(Collectors.toSet());
    assertThat(expected).isNotEmpty();
    waitUntil(
        "oxbow_records has the current records",
        () ->
            !postgres
                    .queryLongs("SELECT 1 FROM pg_tables WHERE tablename = 'oxbow_records'")
                    .isEmpty()
                && postgres
                    .queryTexts(
                        "SELECT json_build_array(partition || '/' || key || '@' || version, value) FROM oxbow_records")
                    .stream()
                    .map(PostgresMirrorTest::parseRow)
                    .collect(Collectors.toSet())
                    .equals(expected));
  }

  private static List<Object> parseRow(String json) {
    try {
      JsonNode row = ApiJson.MAPPER.readTree(json);
      return List.of(row.get(0).asText(), row.get(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops the backend {@code pid} between two statements. */
  private static void pauseIdleBackend(PostgresServer postgres, long pid) throws Exception {
    do {
      sendSignal("CONT", pid);
      sendSignal("STOP", pid);
    } while (postgres
        .queryLongs("SELECT pid FROM pg_stat_activity WHERE state = 'idle' AND pid = " + pid)
        .isEmpty());
  }

  private static void waitForSchema(PostgresServer postgres) {
    waitUntil(
        "the schema exists",
        () ->
            !postgres
                .queryLongs("SELECT 1 FROM pg_tables WHERE tablename = 'oxbow_writes'")
                .isEmpty());
  }

  private void restoreToLastCsn(Path archive, Path data, int generation) {
    cluster.kill("hq");
    cluster.wipe("hq");
    JsonNode restore =
        runForJson(
            "admin restore %s --archive %s --accept-gap --archive-end %s --generation %s --topology %s --data %s --node hq-1",
            directory.resolve("increment"),
            archive,
            csns.getLast(),
            generation,
            cluster.getTopologyFile(),
            data);
    assertThat(restore.path("fork_csn").asLong()).isEqualTo(csns.getLast());
    cluster.restart("hq");
    cluster.waitUntilReady("hq", Commands.TIMEOUT);
    runForJson("admin confirm-gap --dir %s --timeout 60s", data);
  }

  /** A table lock stops the consumer after it has staged a page, and before it commits. */
  private void killConsumerInsideTransaction(PostgresServer postgres) throws Exception {
    waitUntil("the mirror is current", () -> postgres.queryLongs(MIRRORED_CSNS).equals(csns));
    try (java.sql.Connection blocker = DriverManager.getConnection(postgres.getUrl())) {
      blocker.setAutoCommit(false);
      blocker.createStatement().execute("LOCK oxbow_writes");
      commitBatch();
      waitUntil(
          "the consumer waits",
          () -> !postgres.queryLongs("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      consumers.removeLast().destroyForcibly().waitFor();
    }
  }

  /** Stops {@code consumer} outside a transaction, and returns the time. */
  private static Instant pauseConsumer(Process consumer, PostgresServer postgres) throws Exception {
    String busyConnections =
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'"
            + " AND state <> 'idle' AND pid <> pg_backend_pid()";
    do {
      sendSignal("CONT", consumer);
      sendSignal("STOP", consumer);
    } while (!postgres.queryLongs(busyConnections).isEmpty());
    return Instant.now();
  }

  private static void sendSignal(String name, Process process) throws Exception {
    sendSignal(name, process.pid());
  }

  private static void sendSignal(String name, long pid) throws Exception {
    ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid);
    assertThat(kill.start().waitFor()).isZero();
  }

  private void commitBatch() {
    String session = "batch-" + UUID.randomUUID();
    List<WriteBody> writes =
        LongStream.rangeClosed(1, BATCH_SIZE)
            .mapToObj(
                sequence ->
                    new Freight("global").receiveStock("A", sequence).toBody(session, sequence, 0))
            .toList();
    cluster
        .createAdminClient()
        .sendBatch(writes, Duration.ofSeconds(30))
        .results()
        .forEach(result -> csns.add(result.write().csn()));
  }

  private long readArchivedCsn() {
    return cluster.createAdminClient().getStatus().details().path("archived_csn").asLong();
  }

  private void startConsumer(PostgresServer postgres) throws IOException {
    startConsumer(postgres.getUrl());
  }

  private void startConsumer(String jdbcUrl) throws IOException {
    Path tokenFile = directory.resolve("reader-" + UUID.randomUUID());
    runForJson(
        "admin issue-token erp --role reader --site hq --keys %s --output %s",
        cluster.getKeys().path(), tokenFile);
    String urls =
        cluster.getNodes("hq").stream()
            .map(node -> node.url().toString())
            .collect(Collectors.joining(","));
    consumers.add(
        Commands.createProcess(
                directory,
                "mirror postgres %s --tables records,writes --url %s --token-file %s",
                jdbcUrl,
                urls,
                tokenFile)
            .redirectOutput(Redirect.appendTo(Path.of("target/postgres-mirror.log").toFile()))
            .start());
  }
}
