package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Archives of release 0.6.0 that cross its recoveries from the sites must replay to the records
 * that its own replay produced. Each fixture has an {@code archive} from CSN 0, and a file {@code
 * expected}: the last CSN, and then each partition's name, record count and digest.
 */
final class LegacyRecoveryReplayTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/recoveries");
  private static final String FIRST_HISTORY_PREFIX = "generation-000-";
  private static final PipelineSettings SETTINGS =
      PipelineSettings.DEFAULTS.withCacheBytes(1 << 20);

  static List<Path> listFixtures() throws IOException {
    return listFiles(FIXTURE_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void replayReproducesEveryRecord(Path fixture, @TempDir Path directory) throws Exception {
    verifyFixture(fixture, directory);
  }

  static void verifyFixture(Path fixture, Path directory) throws Exception {
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      DataDirectoryFixtureTest.copyTree(zip.getPath("/"), directory, _ -> true);
    }
    List<String> expected = Files.readAllLines(directory.resolve("expected"));
    Path archive = directory.resolve("archive");
    String firstHistory = listFiles(archive).getFirst().getFileName().toString();
    long historyId =
        HexFormat.fromHexDigitsToLong(firstHistory.substring(FIRST_HISTORY_PREFIX.length()));
    Position start = Position.newBuilder().setHistoryId(historyId).build();
    SimulatedDisk disk = new SimulatedDisk(1);
    try (CommittedStore store = CommitState.openStore(disk, SETTINGS)) {
      store.apply(List.of(), start);
      store.flush();
    }

    new ArchiveReplay(archive, Long.parseLong(expected.getFirst())).replayOnto(disk, start);

    assertThat(describeState(disk)).containsExactlyElementsOf(expected);
  }

  static List<String> describeState(SimulatedDisk disk) throws NoSuchAlgorithmException {
    try (CommitState state =
            new CommitState(disk, SETTINGS, WriteLogSettings.DEFAULTS, Metrics.DISCARDING);
        StateView stored = state.getStore().openView()) {
      List<String> lines = new ArrayList<>(List.of(Long.toString(state.getApplied().csn())));
      List<String> partitions =
          readRecords(stored, KeyRange.ALL_RECORDS).stream()
              .map(record -> record.key().getPartition())
              .distinct()
              .sorted()
              .toList();
      for (String partition : partitions) {
        // Unlike the store's view, this one resolves the verdict runs that the write log holds.
        List<Effect> records =
            state.readView(view -> readRecords(view, KeyRange.ofPartition(partition)));
        lines.add(partition + " " + records.size() + " " + computeDigest(records));
      }
      return lines;
    }
  }

  private static List<Effect> readRecords(StateView view, KeyRange range) {
    List<Effect> records = new ArrayList<>();
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        records.add(record);
      }
    }
    return records;
  }

  private static String computeDigest(List<Effect> records) throws NoSuchAlgorithmException {
    ByteWriter output = new ByteWriter(1 << 10);
    for (Effect record : records) {
      output.writeBytes(record.key().getEncoded());
      output.writeVarint(record.version());
      output.writeBytes(record.getLiveValue());
    }
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(output.toByteArray()));
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
