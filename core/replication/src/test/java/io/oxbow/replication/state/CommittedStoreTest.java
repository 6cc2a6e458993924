package io.oxbow.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.digest.RangeScan;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
final class CommittedStoreTest {
  private static final RecordKey PARTITION = RecordKey.of("p", "");

  @Parameter boolean simulated;
  private Disk disk;
  private CommittedStore store;

  @BeforeEach
  void openDisk(@TempDir Path directory) {
    disk = simulated ? new SimulatedDisk(1) : LocalDisk.open(directory);
    store = new CommittedStore(disk.openStore("state", StoreOptions.forSiteNode()));
  }

  @AfterEach
  void closeDisk() {
    store.close();
    disk.close();
  }

  @Test
  void keepsAViewAtItsPosition() {
    store.apply(List.of(createPut("a", 1)), createPosition(1));
    try (StateView view = store.openView()) {
      store.apply(List.of(createDeletion("a", 2)), createPosition(2));
      assertThat(view.getPosition()).isEqualTo(createPosition(1));
      assertThat(view.get(createKey("a"))).isEqualTo(createPut("a", 1));
      assertThat(store.get(createKey("a"))).isNull();
    }
  }

  @Test
  void scansAndSeeksLiveRecordsWithinAPrefix() {
    store.apply(
        List.of(
            createPut("a", 1),
            createPut("b/1", 2),
            createDeletion("b/2", 3),
            createPut("b/3", 4),
            createPut("c", 5),
            new Effect(RecordKey.of("pp", "b/2"), 6, new byte[0])),
        createPosition(6));
    RecordKey prefix = createKey("b/");
    try (StateView view = store.openView()) {
      assertThat(view.scan(PARTITION, null, 10)).hasSize(4);
      assertThat(view.scan(prefix, null, 1)).containsExactly(createPut("b/1", 2));
      assertThat(view.scan(prefix, createKey("b/1"), 10)).containsExactly(createPut("b/3", 4));
      assertThat(view.scan(prefix, createKey("z"), 10)).isEmpty();
      assertThat(view.findCeiling(prefix, createKey("b/2"))).isEqualTo(createPut("b/3", 4));
      assertThat(view.findCeiling(prefix, createKey("b/4"))).isNull();
      assertThat(view.findFloor(prefix, createKey("b/2"))).isEqualTo(createPut("b/1", 2));
      assertThat(view.findFloor(prefix, createKey("b/3"))).isEqualTo(createPut("b/3", 4));
      assertThat(view.findFloor(prefix, createKey("b/0"))).isNull();
      assertThat(view.scan(RecordKey.of("", ""), null, 10)).isEmpty();
    }
  }

  @Test
  void scansAPrefixThatEndsInTheHighestByte() {
    Effect record = new Effect(RecordKey.of("p", new byte[] {-1, -1}), 1, new byte[1]);
    store.apply(List.of(record, createPut("a", 1)), createPosition(1));
    try (StateView view = store.openView()) {
      assertThat(view.scan(RecordKey.of("p", new byte[] {-1}), null, 10)).containsExactly(record);
    }
  }

  @Test
  void storesBodiesAfterAllOtherRowsButScansThemInKeyOrder() {
    Effect mark = new Effect(RecordKey.of("p", new byte[] {-1, 1}), 1, new byte[1]);
    Effect next = new Effect(RecordKey.of("q", "a"), 1, new byte[1]);
    Effect body = createBody(1);
    store.ingest(List.of(prepareRun(createPut("a", 1), body, mark, next)), createPosition(1), null);

    try (StateView view = store.openView();
        StoreIterator bodies =
            store.getKeyValueStore().openIterator(new byte[] {-1}, new byte[] {-1, -1})) {
      assertThat(view.scan(PARTITION, null, 10)).containsExactly(createPut("a", 1), body, mark);
      assertThat(view.findFloor(PARTITION, RecordKey.of("p", new byte[] {-1}))).isEqualTo(body);
      assertThat(bodies.seek(new byte[] {-1})).isTrue();
    }
    CommittedStore.Installation installation = store.startInstallation(new byte[1]);
    installation.deleteRange(KeyRange.ofPartition("p"));
    installation.finish(createPosition(2), 2);
    assertThat(store.multiGet(List.of(body.key(), next.key()))).containsExactly(null, next);
  }

  @Test
  void keepsReplacedBodiesUntilTheLogStartsAfterThem() {
    store.apply(List.of(createBody(1)), createPosition(1));
    store.ingest(List.of(prepareRun(createBody(2))), createPosition(2), null);
    store.apply(List.of(new Effect(createBody(3).key(), 3, null)), createPosition(3));
    store.sweepTombstones(3, 10);
    store.flush();
    reopenStore();
    assertThat(listTombstones()).isEmpty();
    assertThat(List.of(hasBody(1), hasBody(2), hasBody(3))).containsExactly(true, true, false);

    store.sweepReplacedBodies(2, 10);
    store.apply(List.of(), createPosition(4));
    assertThat(List.of(hasBody(1), hasBody(2))).containsExactly(false, true);
  }

  private boolean hasBody(int version) {
    Effect body = createBody(version);
    try (StateView view = store.openView()) {
      return Arrays.equals(
          view.findBody(body.key(), SplitRecords.computeBodyHash(body.value())), body.value());
    }
  }

  private static Effect createBody(int version) {
    return new Effect(SplitRecords.getBodyKey(createKey("a")), version, new byte[version]);
  }

  @Test
  void ingestsRunsWithTheirPositionAndMetadata() {
    store.apply(List.of(createPut("a", 1)), createPosition(1), new byte[] {1});
    store.ingest(
        List.of(
            prepareRun(createDeletion("a", 2), createPut("c", 3)), prepareRun(createPut("b", 4))),
        createPosition(4),
        new byte[] {2});
    assertThat(store.getDurablePosition()).isEqualTo(createPosition(4));
    reopenStore();
    assertThat(store.getPosition()).isEqualTo(createPosition(4));
    assertThat(store.getMetadata()).containsExactly(2);
    assertThat(store.multiGet(List.of(createKey("a"), createKey("b"))))
        .containsExactly(null, createPut("b", 4));
    store.sweepTombstones(4, 10);
    assertThat(listTombstones()).isEmpty();
  }

  @Test
  void sweepsOnlyTombstonesThatAreOldAndStillCurrent() {
    store.apply(
        List.of(createDeletion("a", 1), createDeletion("b", 2), createDeletion("c", 3)),
        createPosition(3));
    store.apply(List.of(createPut("a", 4), createDeletion("c", 5)), createPosition(5));

    assertThat(store.sweepTombstones(4, 100)).isFalse();
    store.flush();
    reopenStore();

    assertThat(store.get(createKey("a"))).isEqualTo(createPut("a", 4));
    assertThat(listTombstones()).containsExactly(createDeletion("c", 5));
    try (StateView view = store.openView()) {
      assertThat(view.getTombstoneHorizon()).isEqualTo(2);
    }
  }

  @Test
  void sweepsInBoundedSteps() {
    for (int csn = 1; csn <= 10; csn++) {
      store.apply(List.of(createDeletion("key" + csn, csn)), createPosition(csn));
    }
    assertThat(store.sweepTombstones(Long.MAX_VALUE, 4)).isTrue();
    assertThat(listTombstones()).hasSize(6);
    assertThat(store.sweepTombstones(Long.MAX_VALUE, 6)).isFalse();
    assertThat(listTombstones()).isEmpty();
  }

  @Test
  void digestsLiveRecordsOnly() {
    store.apply(List.of(createPut("a", 1)), createPosition(1));
    long digest = computeDigest();
    store.apply(List.of(createDeletion("b", 2)), createPosition(2));
    assertThat(computeDigest()).isEqualTo(digest);
    store.apply(List.of(createPut("a", 3)), createPosition(3));
    assertThat(computeDigest()).isNotEqualTo(digest);
  }

  @Test
  void hidesAnInstallationUntilItFinishes() {
    store.apply(List.of(createPut("a", 1)), createPosition(1));
    CommittedStore.Installation installation = store.startInstallation(new byte[] {9});
    installation.deleteRange(KeyRange.ofPartition("p"));
    try (EffectRuns effects = new EffectRuns(store)) {
      effects.addEffects(List.of(createPut("b", 5)));
      installation.ingestEffects(effects);
    }
    try (StateView view = store.openView()) {
      assertThat(view.scan(PARTITION, null, 10)).containsExactly(createPut("a", 1));
    }
    store.flush();
    reopenStore();
    assertThat(store.getUnfinishedInstallation()).containsExactly(9);
    assertThatThrownBy(store::openView).isInstanceOf(IllegalStateException.class);

    store.startInstallation(new byte[] {9}).finish(createPosition(5), 5);
    try (StateView view = store.openView()) {
      assertThat(view.scan(PARTITION, null, 10)).containsExactly(createPut("b", 5));
    }
  }

  @Test
  void refusesToMoveBackwards() {
    store.apply(List.of(), createPosition(2));
    assertThatThrownBy(() -> store.apply(List.of(createPut("a", 1)), createPosition(1)))
        .hasMessageContaining("from CSN 2 to 1");
    assertThat(store.get(createKey("a"))).isNull();
  }

  private void reopenStore() {
    store.close();
    store = new CommittedStore(disk.openStore("state", StoreOptions.forSiteNode()));
  }

  private EffectRuns prepareRun(Effect... effects) {
    EffectRuns runs = new EffectRuns(store);
    runs.addEffects(List.of(effects));
    return runs;
  }

  private long computeDigest() {
    try (StateView view = store.openView()) {
      return RangeScan.scanRange(view, KeyRange.ofPartition("p"), Long.MAX_VALUE, Long.MAX_VALUE)
          .computeDigest(_ -> true);
    }
  }

  private List<Effect> listTombstones() {
    List<Effect> effects = new ArrayList<>();
    try (StateView view = store.openView();
        StateCursor cursor =
            view.openCursor(KeyRange.ofPartition("p"), StateCursor.Direction.ASCENDING)) {
      for (Effect effect; (effect = cursor.readNext()) != null; ) {
        effects.add(effect);
      }
    }
    return effects.stream().filter(Effect::isDeletion).toList();
  }

  private static RecordKey createKey(String key) {
    return RecordKey.of("p", key);
  }

  private static Effect createPut(String key, long version) {
    return new Effect(createKey(key), version, new byte[] {42});
  }

  private static Effect createDeletion(String key, long version) {
    return new Effect(createKey(key), version, null);
  }

  private static Position createPosition(long csn) {
    return Position.newBuilder().setHistoryId(1).setCsn(csn).addPartitions("p").build();
  }
}
