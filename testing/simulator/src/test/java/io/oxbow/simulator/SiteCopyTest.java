package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.snapshot.SiteCopy;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.ReadView;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.StoreOptions;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedDisk;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new site's copy has a stock of 100 and 400 notes, which have changed a little since. */
final class SiteCopyTest {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final int NOTE_COUNT = 400;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, OTHER_SITE);
  private final SimulatedDisk carried = new SimulatedDisk(1);
  private RestoreRunbook runbook;
  private SiteCopy copy;

  @BeforeEach
  void writeCopy(@TempDir Path backup) {
    Random random = new Random(1);
    Map<String, Object> notes = new HashMap<>();
    for (int index = 0; index < NOTE_COUNT; index++) {
      byte[] text = new byte[500];
      random.nextBytes(text);
      notes.put("note/" + index, Map.of("text", HexFormat.of().formatHex(text)));
    }
    putRecords("notes", notes);
    fleet.commitWrite("hq-1", createReceipt("first", 1, 100));
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    copy =
        ((CommitNode) fleet.cluster.findService("hq-2"))
            .readState(
                view ->
                    SiteCopy.writeCopy(
                        view, CommittedReads.loadCatalog(view).getSite(SITE), carried, _ -> {}));
    putRecords("deletion", Collections.singletonMap("note/7", null));
    fleet.commitWrite("hq-1", createReceipt("later", 1, 5));
  }

  @Test
  void siteFetchesOnlyTheLaterChanges() {
    NODES.forEach(this::stageCopy);

    fleet.startSite(SITE);

    assertSiteIsCurrent(105, NOTE_COUNT - 1);
    assertThat(countReceivedBytes()).isPositive().isLessThan(copy.sizeBytes());
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, NODE_B})
  void siteIsCurrentIfOnlyOneNodeHasTheCopy(String node) {
    stageCopy(node);

    fleet.startSite(SITE);

    assertSiteIsCurrent(105, NOTE_COUNT - 1);
  }

  @Test
  void nodeDoesNotServeTheCopyWithoutItsUplink() {
    NODES.forEach(this::stageCopy);
    fleet.cutSite(SITE);

    NODES.forEach(fleet.cluster::startNode);
    fleet.simulation.runFor(60_000);

    assertThat(NODES).noneMatch(fleet.cluster::isReady);
    fleet.simulation.getNetwork().healAll();
    assertSiteIsCurrent(105, NOTE_COUNT - 1);
    assertThat(countReceivedBytes()).isLessThan(copy.sizeBytes());
  }

  @Test
  void copyOfAnEarlierHistoryIsDiscarded() {
    var _ = runbook.startRestore(/* generation= */ 1);
    fleet.startNodes(RestoreRunbook.MEMBERS);
    runbook.confirmGap(0);
    NODES.forEach(this::stageCopy);

    fleet.startSite(SITE);

    assertSiteIsCurrent(100, NOTE_COUNT);
    assertThat(countReceivedBytes()).isGreaterThan(copy.sizeBytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedCopyIsRefusedAndLeavesNothing(boolean isMissing) {
    String directory = SnapshotReceiver.STAGING_DIRECTORY;
    String path = directory + "/" + carried.listFiles(directory).getFirst();
    if (isMissing) {
      carried.delete(path);
    } else {
      try (DiskFile file = carried.openFile(path)) {
        file.write(copy.sizeBytes() / 2, new byte[8], 0, 8);
      }
    }

    assertThatThrownBy(() -> stageCopy(NODE_A)).isInstanceOf(DamagedDataException.class);
    assertThat(fleet.getDisk(NODE_A).exists(directory)).isFalse();
  }

  @Test
  void copyIsRefusedAtAnotherSiteAndAtANodeThatHasRun() {
    assertThatThrownBy(
            () -> SiteCopy.stageCopy(carried, OTHER_SITE, fleet.getDisk(OTHER_SITE + "-a")))
        .isInstanceOf(UnusableDirectoryException.class)
        .hasMessageContaining("replica set " + SITE);
    fleet.startSite(SITE);
    fleet.killNodes(List.of(NODE_A));

    assertThatThrownBy(() -> stageCopy(NODE_A)).hasMessageContaining("not empty");
  }

  private void stageCopy(String node) {
    assertThat(SiteCopy.stageCopy(carried, SITE, fleet.getDisk(node))).isEqualTo(copy);
  }

  private void putRecords(String session, Map<String, Object> records) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            session, 1, "put_records", Map.of("partition", "global", "records", records)));
  }

  /** Returns the mean of the site's nodes, which includes the catalog. */
  private long countReceivedBytes() {
    return fleet.simulation.getCounterTotal("snapshot_received_bytes") / NODES.size();
  }

  private void assertSiteIsCurrent(long expectedStock, int expectedNoteCount) {
    fleet.waitUntil(() -> NODES.stream().allMatch(fleet.cluster::isReady));
    for (String node : NODES) {
      assertThat(fleet.readStock(node, ReadView.COMMITTED)).isEqualTo(expectedStock);
    }
    fleet.simulation.runFor(1000);
    fleet.killNodes(NODES);
    for (String node : NODES) {
      try (CommittedStore store =
              new CommittedStore(
                  fleet.getDisk(node).openStore("state", StoreOptions.forSiteNode()));
          StateView view = store.openView()) {
        assertThat(view.scan(RecordKey.of("global", "note/"), null, Integer.MAX_VALUE))
            .hasSize(expectedNoteCount);
      }
    }
  }
}
