package io.oxbow.commit;

import static io.oxbow.commit.WriteLogTest.addReceipts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.LogFilter;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archiving, and restores that replay the archive. */
final class ArchiveTest {
  private static final RequestContext CONTEXT =
      new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);

  private final TestSettings settings = new TestSettings();
  @TempDir private Path directory;
  private Path archive;
  private TestGroup group;
  private ScriptedSite site;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restoreReproducesEveryRecordAcrossLeaders(long seed) throws IOException {
    startGroup(seed);
    Path backup = writeBackup("backup", null);
    ScriptedSite second = group.addSite("site-2");
    for (int round = 0; round < 3; round++) {
      // The second site's copies are duplicates.
      addReceipts(group, site, 41 + 100 * round, 100);
      addReceipts(group, second, 121 + 100 * round, 20);
      restartLeader();
    }
    waitUntilArchived();
    List<Effect> expected = listAllRecords();
    List<Verdict> expectedVerdicts = readVerdicts();

    assertThat(restoreGroup(backup, 0, 1).forkCsn())
        .isEqualTo(expected.stream().mapToLong(Effect::version).max().orElseThrow());
    assertThat(listReplayedRecords(1)).isEqualTo(expected);
    assertThat(readVerdicts()).usingRecursiveComparison().isEqualTo(expectedVerdicts);
  }

  @Test
  void restoreStopsInsideAnEntryAndContinuesAcrossThatRestore() throws IOException {
    startGroup(4);
    Path backup = writeBackup("backup", null);
    addReceipts(group, site, 41, 60);
    waitUntilArchived();
    List<Verdict> keptVerdicts = readVerdicts().subList(0, 50);
    long toCsn = keptVerdicts.getLast().csn();

    PendingRestore restore = restoreGroup(backup, toCsn, 1);
    assertThat(restore.forkCsn()).isEqualTo(toCsn);
    assertThat(readVerdicts()).usingRecursiveComparison().isEqualTo(keptVerdicts);
    assertThat(readStock()).isEqualTo(50 - 50 / 7);

    group.confirmGap();
    group.runAdminWrite(
        "receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 1000));
    waitUntilArchived();
    List<Effect> expected = listAllRecords();
    // The confirmation, the authorization and the receipt.
    assertThat(restoreGroup(backup, 0, 2).forkCsn()).isEqualTo(Histories.getStartCsn(1) + 3);
    assertThat(listReplayedRecords(1)).isEqualTo(expected);
    assertThat(readStock()).isEqualTo(1050 - 50 / 7);
  }

  @Test
  void lagGrowsWhileTheDirectoryIsMissingAndCommitsContinue() throws IOException {
    startGroup(5);
    Path backup = writeBackup("backup", null);
    Path moved = Files.move(archive, directory.resolve("unmounted"));
    addReceipts(group, site, 41, 20);
    group.simulation.runFor(30_000);
    assertThat(TestGroup.MEMBERS)
        .allSatisfy(
            member ->
                assertThat(getGauge(member, "commit_archive_lag_seconds")).isBetween(28.0, 40.0));

    Files.move(moved, archive);
    waitUntilArchived();
    assertThat(getGauge("hq-1", "commit_archive_lag_seconds")).isZero();
    restoreGroup(backup, 0, 1);
    assertThat(readVerdicts()).hasSize(60);
  }

  @Test
  void emptyMountPointIsNoArchiveUntilAnAdminAcceptsIt() throws IOException {
    startGroup(15);
    waitUntilArchived();
    group.simulation.runFor(2000);
    Files.move(archive, directory.resolve("unmounted"));
    Files.createDirectory(archive);
    restartLeader();
    addReceipts(group, site, 41, 20);

    group.simulation.runFor(10_000);
    assertThat(archive).isEmptyDirectory();
    assertThat(getGauge(group.getLeader(), "commit_archive_lag_seconds")).isGreaterThan(5);

    Files.createFile(archive.resolve("accept-empty-directory"));
    waitUntilArchived();
  }

  @Test
  void damageAndUnreachableCsnsAreErrors() throws IOException {
    startGroup(6);
    Path backup = writeBackup("backup", null);
    addReceipts(group, site, 41, 20);
    waitUntilArchived();
    assertThatThrownBy(() -> restoreGroup(backup, 1, 1))
        .hasMessageContaining("does not descend from this backup");
    assertThatThrownBy(() -> restoreGroup(backup, 10_000, 1))
        .hasMessageContaining("cannot reach CSN 10000");

    try (Stream<Path> paths = Files.walk(archive)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".writes")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertThatThrownBy(() -> restoreGroup(backup, 0, 1)).hasMessageContaining("no intact record");
    assertThatThrownBy(() -> group.startMember("hq-1")).hasMessageContaining("did not complete");
  }

  @Test
  void gapIsCountedAndOnlyALaterBackupReplaysPastIt() throws IOException {
    startGroup(8, /* retentionMillis= */ 10_000);
    Path earlyBackup = writeBackup("early", null);
    addReceipts(group, site, 41, 20);
    waitUntilArchived();
    long gapCsn = group.getMember("hq-1").getStatus().csn();
    Path moved = Files.move(archive, directory.resolve("unmounted"));
    for (int round = 0; round < 3; round++) {
      addReceipts(group, site, 61 + 20 * round, 20);
      group.simulation.runFor(15_000);
    }
    assertThat(group.simulation.getCounterTotal("commit_archive_gaps")).isZero();
    Files.move(moved, archive);
    waitUntilArchived();
    Path lateBackup = writeBackup("late", null);
    addReceipts(group, site, 121, 20);
    waitUntilArchived();
    long expectedStock = readStock();

    assertThat(group.simulation.getCounterTotal("commit_archive_gaps")).isEqualTo(1);
    assertThatThrownBy(() -> restoreGroup(earlyBackup, 0, 1))
        .hasMessageContaining("no intact record after CSN " + gapCsn)
        .hasMessageContaining("use a later backup, or --archive-end " + gapCsn);
    restoreGroup(lateBackup, 0, 1);
    assertThat(readStock()).isEqualTo(expectedStock);
  }

  @Test
  void replayStopsAtACommandWhoseVerdictsDifferFromTheArchivedOnes() throws IOException {
    startGroup(9);
    Effect earlierStock = group.listRecords("hq-2", "global").getFirst();
    addReceipts(group, site, 41, 20);
    waitUntilArchived();
    Path backup = writeBackup("backup", null);
    group.runAdminWrite(
        "reserve_stock",
        Map.of("partition", "global", "sku", "A", "reservation_id", "r", "quantity", readStock()));
    waitUntilArchived();
    Disk disk = new SimulatedDisk(1);
    var _ = Backups.restoreBackup(backup, null, disk, TestGroup.MEMBERS, 0x61, 1);
    Position position;
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
      position = store.getPosition();
      store.apply(List.of(earlierStock), position);
      store.flush();
    }

    assertThatThrownBy(() -> new ArchiveReplay(archive, 0).replayOnto(disk, position))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining(
            "the command after CSN %d gives other verdicts".formatted(position.getCsn()));
  }

  @Test
  void restoreReachesTheRecordsOfAMemberWhoseEndFileIsMissing() throws IOException {
    startGroup(11);
    Path backup = writeBackup("backup", null);
    waitUntilArchived();
    restartLeader();
    addReceipts(group, site, 41, 20);
    waitUntilArchived();
    try (Stream<Path> paths = Files.walk(archive)) {
      for (Path file : paths.filter(path -> path.endsWith(group.getLeader() + "/end")).toList()) {
        Files.delete(file);
      }
    }

    restoreGroup(backup, 0, 1);

    assertThat(readVerdicts()).hasSize(60);
  }

  @Test
  void damagedEndFilesAndStrayFilesStopNeitherTheArchiveNorARestore() throws IOException {
    startGroup(14);
    Path backup = writeBackup("backup", null);
    waitUntilArchived();
    restoreGroup(backup, 0, 1);
    group.confirmGap();
    waitUntilArchived();
    restartLeader();
    damageEndFiles();
    receiveStock(5);
    waitUntilArchived();
    long expectedStock = readStock();
    damageEndFiles();

    restoreGroup(backup, 0, 2);

    assertThat(readStock()).isEqualTo(expectedStock);
  }

  private void damageEndFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      for (Path file : paths.filter(path -> path.endsWith("end")).toList()) {
        Files.write(file, new byte[3]);
        Files.writeString(file.getParent().resolveSibling("SHA256SUMS"), "checksums");
      }
    }
  }

  @Test
  void generationThatDropsArchivedCommitsIsReplayedIntoOnlyOnceItIsAuthorized() throws IOException {
    startGroup(12);
    Path backup = writeBackup("backup", null);
    long expectedStock = readStock();
    long droppedCsn = receiveStock(1000);
    waitUntilArchived();
    restoreGroup(backup, droppedCsn - 1, 1);
    group.submit(
        "hq-2",
        TestGroup.ADMIN,
        List.of(
            WriteRequest.createCall(
                "revocation",
                1,
                "revoke",
                Map.of("principal", "ana", "all_pending_writes", false))));
    waitUntilArchived();

    assertThatThrownBy(() -> restoreGroup(backup, 0, 2))
        .hasMessageContaining("generation 1 was never authorized");

    restoreGroup(backup, droppedCsn - 1, 2);
    group.confirmGap();
    waitUntilArchived();
    restoreGroup(backup, 0, 3);
    assertThat(readStock()).isEqualTo(expectedStock);
  }

  /** The archive's files from before the later backup are deleted, with the authorization. */
  @Test
  void backupShowsAnAuthorizationThatWasPrunedFromTheArchive() throws IOException {
    startGroup(13);
    Path backup = writeBackup("backup", null);
    long mistakeCsn = receiveStock(1000);
    waitUntilArchived();
    restoreGroup(backup, mistakeCsn - 1, 1);
    group.confirmGap();
    waitUntilArchived();
    List<Path> prunedFiles;
    try (Stream<Path> paths = Files.walk(archive)) {
      prunedFiles = paths.filter(path -> path.toString().endsWith(".writes")).toList();
    }
    restartLeader();
    receiveStock(5);
    waitUntilArchived();
    Path laterBackup = writeBackup("later", null);
    receiveStock(7);
    waitUntilArchived();
    long expectedStock = readStock();
    for (Path file : prunedFiles) {
      Files.delete(file);
    }

    restoreGroup(laterBackup, 0, 2);

    assertThat(readStock()).isEqualTo(expectedStock);
  }

  private long receiveStock(long quantity) {
    return group
        .runAdminWrite(
            "receive_stock", Map.of("partition", "global", "sku", "A", "quantity", quantity))
        .csn();
  }

  @Test
  void incrementalBackupSharesIntactFilesAndRestoresWithoutItsBase() throws IOException {
    startGroup(7);
    Path base = writeBackup("base", null);
    Path damaged = base.resolve("files/writes-index-0000000000000000.segment");
    Files.write(damaged, new byte[(int) Files.size(damaged)]);
    addReceipts(group, site, 41, 20);

    waitUntilArchived();
    Path backup = writeBackup("increment", base);
    String shared = "files/writes-chunks-0000000000000000.segment";
    assertThat(Files.isSameFile(base.resolve(shared), backup.resolve(shared))).isTrue();
    Files.delete(base.resolve(shared));
    restoreGroup(backup, 0, 1);
    assertThat(readVerdicts()).hasSize(60);
  }

  private void startGroup(long seed) throws IOException {
    startGroup(seed, Long.MAX_VALUE);
  }

  private void startGroup(long seed, long retentionMillis) throws IOException {
    archive = Files.createDirectory(directory.resolve("archive"));
    settings.writeLog =
        new WriteLogSettings(Long.MAX_VALUE, retentionMillis, 0, archive.toString());
    group = new TestGroup(seed, settings);
    site = group.addSite("site-1");
    addReceipts(group, site, 1, 40);
  }

  private Path writeBackup(String name, Path base) {
    Path target = directory.resolve(name);
    Map<String, Object> arguments =
        base == null
            ? Map.of("directory", target.toString())
            : Map.of("directory", target.toString(), "base", base.toString());
    assertThat(
            group
                .<Map<String, Object>>call(
                    reply -> group.getMember("hq-3").runAdminCommand("backup", arguments, reply))
                .refusal())
        .isNull();
    return target;
  }

  private void restartLeader() {
    group.waitUntilReady();
    String leader = group.getLeader();
    group.simulation.getNode(leader).crash();
    group.waitUntilReady();
    group.startMember(leader);
    group.waitUntilReady();
  }

  private void waitUntilArchived() {
    group.waitUntilReady();
    group.waitUntil(
        () ->
            TestGroup.MEMBERS.stream()
                .allMatch(
                    name ->
                        getGauge(name, "commit_archived_csn")
                            == group.getMember(name).getStatus().csn()));
  }

  private double getGauge(String member, String name) {
    return group.simulation.getNode(member).getMetrics().readGauge(name);
  }

  private PendingRestore restoreGroup(Path backup, long toCsn, int generation) {
    return restoreGroup(backup, new ArchiveReplay(archive, toCsn), generation);
  }

  private PendingRestore restoreGroup(Path backup, ArchiveReplay replay, int generation) {
    for (String name : TestGroup.MEMBERS) {
      if (group.simulation.getNode(name).isRunning()) {
        group.simulation.getNode(name).kill();
      }
      group.simulation.getNode(name).getDisk().wipe();
    }
    Disk disk = group.simulation.getNode("hq-1").getDisk();
    PendingRestore restore =
        Backups.restoreBackup(
            backup, replay, disk, TestGroup.MEMBERS, 0x60 + generation, generation);
    restore.startHistory(disk);
    TestGroup.MEMBERS.forEach(group::startMember);
    group.waitUntilReady();
    return restore;
  }

  /** Leaves out the catalog, to which a restore adds its record. */
  private List<Effect> listAllRecords() {
    return Stream.of("global", "_sessions", "_set.hq", "_set.site-1", "_set.site-2")
        .flatMap(partition -> group.listRecords("hq-2", partition).stream())
        .toList();
  }

  /**
   * Also leaves out the fork vectors and kept writes that the restore of {@code generation} has
   * added.
   */
  private List<Effect> listReplayedRecords(int generation) {
    List<RecordKey> prefixes =
        Stream.of("hq", "site-1", "site-2")
            .map(SetRecords::new)
            .flatMap(
                set ->
                    Stream.of(
                        set.createForkOriginPrefix(generation),
                        set.createKeptWritesKey(generation)))
            .toList();
    return listAllRecords().stream()
        .filter(record -> prefixes.stream().noneMatch(record.key()::startsWith))
        .toList();
  }

  private long readStock() {
    return (Long)
        Values.toJavaMap(group.listRecords("hq-2", "global").getFirst().value()).get("available");
  }

  private List<Verdict> readVerdicts() {
    LogRequest request = new LogRequest(0, 10_000, 0, new LogFilter(null, "site-1", null));
    return group
        .<LogPage>call(
            responder -> group.getMember("hq-2").readLog(CONTEXT, request, page -> page, responder))
        .value()
        .writes()
        .stream()
        .map(LoggedWrite::verdict)
        .toList();
  }
}
