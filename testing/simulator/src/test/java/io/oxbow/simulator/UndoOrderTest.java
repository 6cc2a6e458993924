package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.COMMIT_SETTINGS;
import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.archive.UndoneCsns;
import io.oxbow.commit.settings.RetentionSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An undo from an archive that has fallen behind by more than the retention of verdicts. */
final class UndoOrderTest extends RecoveryTestBase {
  private static final long EXPIRY_MILLIS = 120_000;

  @TempDir private Path archive;
  @TempDir private Path staleArchive;

  /**
   * The archive lacks both writes. The reservation needs the receipt, whose verdict has expired.
   */
  @ParameterizedTest
  @CsvSource({"a,2,false", "a,2,true", "b,1,false", "b,1,true"})
  void expiredWriteKeepsItsOrderWithALaterOne(String session, long sequence, boolean expiresBoth)
      throws IOException {
    RetentionSettings retention =
        SettingsRecords.replaceComponents(
            COMMIT_SETTINGS.retention(),
            Map.of("verdictMillis", 5000L, "acknowledgedVerdictMillis", 5000L, "sweepMillis", 100));
    startFleetWithArchive(archive, Map.of("retention", retention));
    long mistakeCsn = fleet.commitWrite(NODE_A, createReceipt("mistake", 1, 999)).csn();
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 1));
    fleet.simulation.runFor(5000);
    copyArchive();
    fleet.commitWrite(NODE_A, createReceipt("a", 1, 50));
    fleet.simulation.runFor(expiresBoth ? 1000 : EXPIRY_MILLIS);
    fleet.commitWrite(NODE_B, createReservation(session, sequence, 151));
    fleet.simulation.runFor(expiresBoth ? EXPIRY_MILLIS : 500);

    recoverHistory(restoreGroup(createUndo(mistakeCsn)), 600);

    assertThat(runbook.waitForCommonStock()).isZero();
  }

  private ArchiveReplay createUndo(long csn) {
    return ArchiveReplay.createUndo(staleArchive, UndoneCsns.parse(List.of("" + csn)));
  }

  private void copyArchive() throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      for (Path source : paths.skip(1).toList()) {
        Files.copy(source, staleArchive.resolve(archive.relativize(source)));
      }
    }
  }
}
