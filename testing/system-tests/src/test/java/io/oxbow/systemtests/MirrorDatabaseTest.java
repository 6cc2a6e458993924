package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForJson;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oxbow.api.WriteReply;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code oxbow mirror postgres} in a database that others configure, use and change. */
@Timeout(600)
@EnabledOnOs(OS.LINUX)
class MirrorDatabaseTest {
  private static final String CONTENT_SQL =
      "SELECT key || version FROM oxbow_records UNION ALL SELECT csn::text FROM oxbow_writes ORDER BY 1";

  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;

  @TempDir private Path directory;
  private PostgresServer postgres;
  private Process mirror;

  @BeforeAll
  static void startCluster() throws IOException {
    assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
    cluster =
        LocalCluster.start(
            TestClusters.createOptions(clusterDirectory.resolve("cluster"), 1)
                .setWitnesses(false)
                .setSitesStarted(false));
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void startPostgres(@TempDir Path postgresDirectory) throws Exception {
    postgres = new PostgresServer(postgresDirectory);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    if (mirror != null) {
      mirror.destroyForcibly();
    }
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE", "TRUNCATE"})
  void emptiedTablesAreFilledAgain(String statement) throws Exception {
    startMirror();
    waitForCsn(putRecord("before", "text"));
    List<String> expectedRows = postgres.queryTexts(CONTENT_SQL);

    // The mirror keeps running during the truncation.
    if (statement.equals("DROP TABLE")) {
      mirror.destroyForcibly().waitFor();
    }
    postgres.executeSql(statement + " oxbow_records");
    postgres.executeSql(statement + " oxbow_writes");
    if (statement.equals("DROP TABLE")) {
      startMirror();
    }
    waitForCsn(putRecord("after " + statement, "text"));

    assertThat(postgres.queryTexts(CONTENT_SQL)).containsAll(expectedRows);
  }

  @Test
  void vacuumAdvancesTheFrozenTransactionId() throws Exception {
    startMirror();
    waitForCsn(putRecord("frozen", "1"));
    postgres.executeSql(
        "DO $$ BEGIN FOR i IN 1..30000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$");
    waitForCsn(putRecord("frozen", "2"));
    waitForCsn(putRecord("frozen", "3"));

    postgres.executeSql("VACUUM FREEZE");

    assertThat(
            postgres
                .queryLongs("SELECT age(datfrozenxid) FROM pg_database WHERE datname = 'postgres'")
                .getFirst())
        .isLessThan(20_000);
  }

  /** The tables are those of release 0.7.0. */
  @Test
  void nulCharacterPassesAPublicationATimeoutAndAnIndex() throws Exception {
    startMirror();
    waitForCsn(putRecord("nul", "plain"));
    mirror.destroyForcibly().waitFor();
    postgres.executeSql(
        """
        ALTER TABLE oxbow_mirror DROP COLUMN IF EXISTS storage_id;
        ALTER TABLE oxbow_lost_writes DROP CONSTRAINT IF EXISTS oxbow_lost_writes_pkey;
        CREATE PUBLICATION analytics FOR ALL TABLES;
        CREATE INDEX ON oxbow_writes ((args->>'partition'));
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_sleep(0.3); RETURN NEW; END';
        CREATE TRIGGER delay BEFORE INSERT ON oxbow_writes FOR EACH ROW EXECUTE FUNCTION delay_row()
        """);
    startMirror(postgres.getUrl() + "&options=-c%20statement_timeout=100");

    long csn = putRecord("nul", "a\0");

    waitForCsn(csn);
    assertThat(
            postgres.queryTexts(
                "SELECT args#>>'{records,nul,text}' FROM oxbow_writes WHERE csn = " + csn))
        .containsExactly("a\uffff0");
  }

  @Test
  void currentAtPrecedesEveryMissingCommit() throws Exception {
    startMirror();
    waitForCsn(putRecord("paused", "0"));
    postgres.executeSql(
        """
        CREATE TABLE cursors (csn bigint, current_at timestamptz);
        CREATE FUNCTION record_cursor() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO cursors VALUES (NEW.csn, NEW.current_at); RETURN NEW; END';
        CREATE TRIGGER audit AFTER UPDATE ON oxbow_mirror FOR EACH ROW EXECUTE FUNCTION record_cursor()
        """);

    for (int round = 0; round < 3; round++) {
      sendSignal("STOP", mirror.pid());
      // The first write ends the request that waits, so its page lacks the last.
      for (int index = 0; index < 10; index++) {
        putRecord("paused", round + " " + index);
      }
      long csn = putRecord("paused", "last");
      Instant commitTime = Instant.now();
      sendSignal("CONT", mirror.pid());
      waitForCsn(csn);

      assertThat(
              postgres.queryTexts(
                  "SELECT current_at FROM cursors WHERE csn < %d AND current_at > '%s'"
                      .formatted(csn, commitTime)))
          .isEmpty();
    }
  }

  @Test
  void stalledTlsConnectionIsReplacedDuringACopy() throws Exception {
    postgres.enableTls();
    // The row exceeds the buffers of both sockets.
    long csn = putRecord("large", "x".repeat(400_000));
    try (StallingProxy proxy = new StallingProxy(postgres.getPort(), 100_000)) {
      startMirror(
          "jdbc:postgresql://127.0.0.1:%d/postgres?user=oxbow&sslmode=require&sendBufferSize=4096"
              .formatted(proxy.getPort()));

      waitForCsn(csn);

      assertThat(proxy.hasStalled()).isTrue();
    }
  }

  @Test
  void renewedTokenIsUsed() throws Exception {
    startMirror();
    waitForCsn(putRecord("renewed", "1"));
    Path renewedFile = directory.resolve("renewed.token");
    issueToken("successor", renewedFile);
    Files.move(renewedFile, directory.resolve("reader.token"), StandardCopyOption.ATOMIC_MOVE);

    runForJson(
        "admin revoke --principal %s --keep-pending-writes --dir %s",
        getPrincipal(), cluster.getDirectory());

    waitForCsn(putRecord("renewed", "2"));
    waitForCsn(putRecord("renewed", "3"));
  }

  private static long putRecord(String key, String text) {
    WriteReply reply =
        cluster
            .createAdminClient()
            .sendWrite(
                ProcedureCall.of(
                    "put_records",
                    Map.of("partition", "global", "records", Map.of(key, Map.of("text", text)))),
                Duration.ofSeconds(30));
    assertThat(reply.reason()).isNull();
    return reply.csn();
  }

  private void waitForCsn(long csn) {
    waitUntil(
        "both cursors have reached " + csn,
        () ->
            !mirror.isAlive()
                || (postgres.queryLongs("SELECT count(to_regclass('oxbow_mirror'))").getFirst() > 0
                    && postgres
                            .queryLongs("SELECT csn FROM oxbow_mirror WHERE csn >= " + csn)
                            .size()
                        == 2));
    assertThat(mirror.isAlive()).as("the mirror runs").isTrue();
  }

  private static void sendSignal(String name, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  private String getPrincipal() {
    return "erp-" + directory.getFileName();
  }

  private static void issueToken(String principal, Path file) {
    runForJson(
        "admin issue-token %s --role reader --site hq --keys %s --output %s",
        principal, cluster.getKeys().path(), file);
  }

  private void startMirror() throws IOException {
    startMirror(postgres.getUrl());
  }

  private void startMirror(String jdbcUrl) throws IOException {
    Path tokenFile = directory.resolve("reader.token");
    if (!Files.exists(tokenFile)) {
      issueToken(getPrincipal(), tokenFile);
    }
    mirror =
        Commands.createProcess(
                directory,
                "mirror postgres %s --tables records,writes --dir %s --token-file %s",
                jdbcUrl,
                cluster.getDirectory(),
                tokenFile)
            .redirectOutput(Redirect.appendTo(Path.of("target/mirror-database.log").toFile()))
            .start();
  }
}
