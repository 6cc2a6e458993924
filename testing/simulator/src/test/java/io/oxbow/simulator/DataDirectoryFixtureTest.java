package io.oxbow.simulator;

import static io.oxbow.simulator.NodePair.CONTEXT;
import static io.oxbow.simulator.NodePair.SITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories that each release wrote, as its nodes left them when they were killed.
 * docs/internals/formats.md says how to add a fixture.
 */
class DataDirectoryFixtureTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");

  /** RocksDB's diagnostics, which it does not read, and the lock files. */
  private static final Pattern OMITTED_FILES =
      Pattern.compile("LOG.*|OPTIONS-.*|LOCK|oxbow\\.lock");

  private static final String SESSION = "scanner";

  /** The first three are flushed, the next two are only in the logs, and the rest are tentative. */
  private static final List<WriteRequest> WRITES =
      List.of(
          createReceipt(1, 10),
          createReservation(2, 4),
          createReservation(3, 100),
          createReceipt(4, 20),
          createReservation(5, 100),
          createReceipt(6, 300),
          createReservation(7, 26),
          createReceipt(8, 4000).withRequires(List.of(5L)));

  private static final long COMMITTED_STOCK = 25;
  private static final long FINAL_STOCK = 299;

  @TempDir private Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> fixtures = Files.list(FIXTURE_DIRECTORY)) {
      return fixtures.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensTheDirectoriesOfARelease(Path fixture) throws IOException {
    verifyFixture(fixture);
  }

  @Test
  void opensTheDirectoriesOfThisBuild() throws IOException {
    Path fixture = Path.of("target/data-directories.zip");
    Files.deleteIfExists(fixture);
    writeFixture(fixture);
    verifyFixture(fixture);
  }

  @ParameterizedTest
  @CsvFileSource(files = "src/test/backups/receipts.csv")
  void restoresTheBackupOfARelease(String release, long receiptCsn) throws IOException {
    verifyBackup(Path.of("src/test/backups", release + ".zip"), receiptCsn);
  }

  @Test
  void restoresTheBackupOfThisBuild() throws IOException {
    Path fixture = Path.of("target/backup.zip");
    Files.deleteIfExists(fixture);
    Path backup = directory.resolve("written-backup");
    long receiptCsn;
    try (NodePair pair = openPair(1, directory.resolve("written"));
        FileSystem archive = FileSystems.newFileSystem(fixture, Map.of("create", "true"))) {
      pair.createFleet(CommitSettings.DEFAULTS);
      pair.submitWrite(pair.siteNode, createReceipt(1, 100));
      pair.waitUntilDrained();
      receiptCsn = pair.submitWrite(pair.siteNode, createReceipt(1, 100)).csn();
      Map<String, Object> arguments = Map.of("directory", backup.toString());
      pair.<Map<String, Object>>sendRequest(
          responder -> pair.commitNode.runAdminCommand("backup", arguments, responder));
      copyTree(backup, archive.getPath("/"), name -> !name.equals("oxbow.lock"));
    }
    verifyBackup(fixture, receiptCsn);
    Files.writeString(Path.of("target/backup-receipt-csn"), Long.toString(receiptCsn));
  }

  /** Each backup holds one receipt of 100 units. */
  private void verifyBackup(Path fixture, long receiptCsn) throws IOException {
    Path backup = extractArchive(fixture, "backup");
    try (NodePair pair = openPair(3, directory.resolve("restored"))) {
      pair.restoreFleet(backup);

      assertThat(pair.submitWrite(pair.siteNode, createReceipt(1, 100)).csn())
          .isEqualTo(receiptCsn);
      pair.submitWrite(pair.siteNode, createReceipt(2, 10));
      pair.waitUntilDrained();
      assertThat(readStock(pair, pair.commitNode, ReadView.COMMITTED)).isEqualTo(110L);
    }
    assertThat(backup.toFile().list())
        .as("a backup may be on read-only media")
        .containsExactlyInAnyOrder("files", "manifest");
  }

  private void writeFixture(Path fixture) throws IOException {
    Path root = directory.resolve("written");
    try (NodePair pair = openPair(1, root);
        FileSystem archive = FileSystems.newFileSystem(fixture, Map.of("create", "true"))) {
      pair.createFleet(CommitSettings.DEFAULTS);
      WRITES.subList(0, 3).forEach(write -> pair.submitWrite(pair.siteNode, write));
      pair.simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());

      // Headquarters takes one unit, which turns the predicted success of "late" into an exception.
      pair.simulation.getNetwork().isolate(List.of(NodePair.SITE_NODE));
      pair.submitWrite(pair.siteNode, createReservation("late", 1, 6));
      pair.submitWrite(pair.commitNode, createReservation("headquarters", 1, 1));
      WRITES.subList(3, 5).forEach(write -> pair.submitWrite(pair.siteNode, write));
      pair.simulation.getNetwork().healAll();
      pair.waitUntilDrained();

      pair.simulation.getNetwork().isolate(List.of(NodePair.SITE_NODE));
      WRITES.subList(5, 8).forEach(write -> pair.submitWrite(pair.siteNode, write));
      copyTree(root, archive.getPath("/"), OMITTED_FILES.asMatchPredicate().negate());
    }
  }

  private void verifyFixture(Path fixture) throws IOException {
    Path root = extractArchive(fixture, "opened");
    try (NodePair pair = openPair(2, root)) {
      pair.simulation.getNetwork().isolate(List.of(NodePair.SITE_NODE));
      pair.startSiteNode();
      pair.startCommitNode(CommitSettings.DEFAULTS);

      assertThat(pair.siteNode.getStatus().tentativeCount()).isEqualTo(3);
      assertThat(readStock(pair, pair.siteNode, ReadView.TENTATIVE)).isEqualTo(FINAL_STOCK);
      verifyCommittedState(pair, 5, COMMITTED_STOCK);
      List<ExceptionRecord> exceptions =
          pair.sendRequest(responder -> pair.siteNode.listExceptions(CONTEXT, 0, 10, responder));
      assertThat(exceptions)
          .extracting(exception -> exception.write().getSessionKey().getSession())
          .containsExactly("late");

      pair.simulation.getNetwork().healAll();
      pair.waitUntilDrained();
      verifyCommittedState(pair, WRITES.size(), FINAL_STOCK);
    }
  }

  /** A retry returns the stored verdict only if the content hash has not changed either. */
  private static void verifyCommittedState(NodePair pair, int writeCount, long expectedStock) {
    for (NodeService node : List.of(pair.siteNode, pair.commitNode)) {
      assertThat(readStock(pair, node, ReadView.COMMITTED)).isEqualTo(expectedStock);
      for (WriteRequest write : WRITES.subList(0, writeCount)) {
        boolean rejected = List.of(3L, 5L, 8L).contains(write.sequence());
        WriteStatus verdict = pair.submitWrite(node, write);
        assertThat(tuple(verdict.isTentative(), verdict.outcome()))
            .as("sequence %d", write.sequence())
            .isEqualTo(tuple(false, rejected ? Outcome.CONFLICT : Outcome.APPLIED));
      }
    }
  }

  private static Object readStock(NodePair pair, NodeService node, ReadView view) {
    RecordKey key = RecordKey.of(SITE, "stock/bolt");
    RecordResult record =
        pair.sendRequest(responder -> node.getRecord(CONTEXT, key, view, responder));
    return Values.toJavaMap(record.value()).get("available");
  }

  private static NodePair openPair(long seed, Path root) {
    return new NodePair(
        seed,
        LocalDisk.open(root.resolve(NodePair.COMMIT_NODE)),
        LocalDisk.open(root.resolve(NodePair.SITE_NODE)));
  }

  private Path extractArchive(Path fixture, String directoryName) throws IOException {
    Path root = directory.resolve(directoryName);
    try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
      copyTree(archive.getPath("/"), root, _ -> true);
    }
    return root;
  }

  static void copyTree(Path source, Path target, Predicate<String> isCopied) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (isCopied.test(file.getFileName().toString())) {
          Path copy = target.resolve(source.relativize(file).toString());
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy);
        }
      }
    }
  }

  private static WriteRequest createReceipt(long sequence, long quantity) {
    return WriteRequest.createCall(
        SESSION,
        sequence,
        "receive_stock",
        Map.of("partition", SITE, "sku", "bolt", "quantity", quantity));
  }

  private static WriteRequest createReservation(long sequence, long quantity) {
    return createReservation(SESSION, sequence, quantity);
  }

  private static WriteRequest createReservation(String session, long sequence, long quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "reserve_stock",
        Map.of(
            "partition",
            SITE,
            "sku",
            "bolt",
            "reservation_id",
            session + sequence,
            "quantity",
            quantity));
  }
}
