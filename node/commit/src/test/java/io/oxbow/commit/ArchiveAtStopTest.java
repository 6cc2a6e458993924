package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.WriteLogSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A member that stops in order archives the commits that the leader has not archived yet. */
final class ArchiveAtStopTest {
  @TempDir private Path directory;
  private TestGroup group;

  @ParameterizedTest
  @FieldSource("io.oxbow.commit.TestGroup#MEMBERS")
  void restoreHasTheLastCommitOfAStoppedMember(String member) throws IOException {
    startGroup(Long.MAX_VALUE);
    Path backup = directory.resolve("backup");
    Map<String, Object> arguments = Map.of("directory", backup.toString());
    assertThat(
            group
                .<Map<String, Object>>call(
                    reply -> group.getMember("hq-3").runAdminCommand("backup", arguments, reply))
                .refusal())
        .isNull();
    group.simulation.runFor(3000);
    long csn = commitReceipt();
    group.waitUntil(() -> group.getMember(member).getStatus().csn() >= csn);
    assertThat(getArchivedCsn(group.getLeader())).isLessThan(csn);

    AtomicBoolean isReady = new AtomicBoolean();
    group.getMember(member).prepareStop(() -> isReady.set(true));
    TestGroup.MEMBERS.stream()
        .filter(name -> !name.equals(member))
        .forEach(name -> group.simulation.getNode(name).kill());
    group.waitUntil(isReady::get);

    group.simulation.getNode(member).kill();
    group.simulation.getNode("hq-1").getDisk().wipe();
    PendingRestore restore =
        Backups.restoreBackup(
            backup,
            new ArchiveReplay(directory.resolve("archive"), 0),
            group.simulation.getNode("hq-1").getDisk(),
            TestGroup.MEMBERS,
            0x61,
            1);
    assertThat(restore.forkCsn()).isEqualTo(csn);
  }

  /** The leader would continue after the gap, although its own log may cover that. */
  @Test
  void followerWhoseLogStartsAfterTheArchiveAppendsNothing() throws IOException {
    startGroup(/* retentionMillis= */ 10_000);
    group.simulation.runFor(3000);
    long archivedCsn = getArchivedCsn("hq-2");
    Path moved = Files.move(directory.resolve("archive"), directory.resolve("unmounted"));
    for (int round = 0; round < 3; round++) {
      commitReceipt();
      group.simulation.runFor(15_000);
    }
    commitReceipt();
    String follower = group.getLeader().equals("hq-2") ? "hq-3" : "hq-2";
    TestGroup.MEMBERS.stream()
        .filter(name -> !name.equals(follower))
        .forEach(name -> group.simulation.getNode(name).kill());
    Files.move(moved, directory.resolve("archive"));

    group.getMember(follower).prepareStop(() -> {});
    group.simulation.runFor(2000);

    assertThat(getArchivedCsn(follower)).isEqualTo(archivedCsn);
  }

  private void startGroup(long retentionMillis) throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    TestSettings settings = new TestSettings();
    settings.writeLog =
        new WriteLogSettings(Long.MAX_VALUE, retentionMillis, 0, archive.toString());
    group = new TestGroup(1, settings);
    group.addSite("site-1");
  }

  private long commitReceipt() {
    return group
        .runAdminWrite("receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 1))
        .csn();
  }

  private long getArchivedCsn(String member) {
    return (long) group.simulation.getNode(member).getMetrics().readGauge("commit_archived_csn");
  }
}
