package io.oxbow.simulator;

import static io.oxbow.simulator.NodePair.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The write archive of each release must replay to the records that its commit node had. A fixture
 * has the layout of those of {@link LegacyRecoveryReplayTest}.
 */
final class ArchiveFixtureTest {
  private static final List<String> SHARED_CALLS =
      List.of(
          "receive_stock 'sku':'bolt','quantity':100",
          "reserve_stock 'sku':'bolt','reservation_id':'R1','quantity':10",
          "create_pallet 'pallet_id':'P1','location':'bay','attributes':{'lot':'L1'}",
          "create_pallet 'pallet_id':'P2','location':'bay'",
          "create_pallet 'pallet_id':'P3','location':'bay'");

  /** They commit during the cut, and make the site's calls conflict or become exceptions. */
  private static final List<String> HEADQUARTERS_CALLS =
      List.of(
          "reserve_stock 'sku':'bolt','reservation_id':'R2','quantity':50",
          "set_attributes 'key':'pallet/P1','attributes':{'lot':'L2'}",
          "place_quarantine 'pallet_id':'P2','reason':'glass'",
          "claim_pallet 'pallet_id':'P3','holder':'hq'");

  private static final List<String> CUT_SITE_CALLS =
      List.of(
          "pick_stock 'reservation_id':'R1'",
          "count_stock 'sku':'bolt','counted':88",
          "reserve_stock 'sku':'bolt','reservation_id':'R3','quantity':80",
          "reserve_stock 'sku':'bolt','reservation_id':'R4','quantity':1000",
          "set_attributes 'key':'pallet/P1','attributes':{'lot':'L1','carrier':'C'}",
          "place_quarantine 'pallet_id':'P1','reason':'torn wrap'",
          "claim_pallet 'pallet_id':'P2','holder':'site'",
          "claim_pallet 'pallet_id':'P3','holder':'site'",
          "receive_pallet 'pallet_id':'P4','shipment_id':'T','location':'bay','transit_partition':'site-001'");

  @TempDir private Path directory;
  private long sessionCount;

  static List<Path> listFixtures() throws IOException {
    return LegacyRecoveryReplayTest.listFiles(Path.of("src/test/archives"));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void replaysTheArchiveOfARelease(Path fixture) throws Exception {
    LegacyRecoveryReplayTest.verifyFixture(fixture, directory);
  }

  @Test
  void replaysTheArchiveOfThisBuild() throws Exception {
    Path written = directory.resolve("written");
    SimulatedDisk disk = new SimulatedDisk(1);
    writeArchive(disk, Files.createDirectories(written.resolve("archive")));
    Files.write(written.resolve("expected"), LegacyRecoveryReplayTest.describeState(disk));
    Path fixture = Path.of("target/archive.zip");
    Files.deleteIfExists(fixture);
    try (FileSystem zip = FileSystems.newFileSystem(fixture, Map.of("create", "true"))) {
      DataDirectoryFixtureTest.copyTree(written, zip.getPath("/"), _ -> true);
    }

    LegacyRecoveryReplayTest.verifyFixture(fixture, directory.resolve("replayed"));
  }

  private void writeArchive(SimulatedDisk disk, Path archive) {
    WriteLogSettings writeLog =
        SettingsRecords.replaceComponents(
            WriteLogSettings.DEFAULTS, Map.of("archiveDirectory", archive.toString()));
    try (NodePair pair = new NodePair(1, disk, new SimulatedDisk(2))) {
      pair.createFleet(
          SettingsRecords.replaceComponents(CommitSettings.DEFAULTS, Map.of("writeLog", writeLog)));
      assertThat(submitCalls(pair, pair.siteNode, SHARED_CALLS)).noneMatch(WriteStatus::isRejected);
      pair.waitUntilDrained();
      pair.simulation.getNetwork().isolate(List.of(NodePair.SITE_NODE));
      assertThat(submitCalls(pair, pair.commitNode, HEADQUARTERS_CALLS))
          .noneMatch(WriteStatus::isRejected);
      submitCalls(pair, pair.siteNode, CUT_SITE_CALLS);
      pair.simulation.getNetwork().healAll();
      pair.waitUntilDrained();
      // The store is flushed, and the last commits are archived.
      pair.simulation.runFor(2L * CommitSettings.DEFAULTS.pipeline().durableMillis());
    }
  }

  /** A call is a procedure's name, a space, and JSON fields with single quotes. */
  private List<WriteStatus> submitCalls(NodePair pair, NodeService node, List<String> calls) {
    String session = "session-" + ++sessionCount;
    List<WriteStatus> results = new ArrayList<>();
    for (String call : calls) {
      String[] parts = call.replace('\'', '"').split(" ", 2);
      Map<String, Object> arguments =
          new HashMap<>(Values.toJavaMap(Values.fromJson("{" + parts[1] + "}")));
      arguments.put("partition", SITE);
      results.add(
          pair.submitWrite(
              node, WriteRequest.createCall(session, results.size() + 1, parts[0], arguments)));
    }
    return results;
  }
}
