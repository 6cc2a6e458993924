package io.oxbow.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.digest.RangeScan;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store that packs and drops runs with a map that only hides covered ones. */
final class VerdictCompactorTest {
  private static final List<SetRecords> SETS = List.of(new SetRecords("a"), new SetRecords("ab"));
  private static final List<SessionKey> SESSIONS =
      List.of(SessionKey.of("p", "s"), SessionKey.of("p", "s1"), SessionKey.of("q", "s"));

  private final NavigableMap<RecordKey, Effect> expected = new TreeMap<>();
  private final Map<RecordKey, Long> lastSequences = new HashMap<>();
  private final Random random = new Random(0);
  private Disk disk;
  private CommittedStore store;
  private long csn;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    disk = LocalDisk.open(directory);
    store = new CommittedStore(disk.openStore("state", StoreOptions.forSiteNode()));
  }

  @AfterEach
  void closeStore() {
    store.close();
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void viewsShowTheSameRunsWhateverIsPacked(long seed) {
    random.setSeed(seed);
    long maxPackCount = 0;
    for (int step = 0; step < 500; step++) {
      SetRecords set = SETS.get(random.nextInt(SETS.size()));
      SessionKey session = SESSIONS.get(random.nextInt(SESSIONS.size()));
      switch (random.nextInt(12)) {
        case 0 -> applyEffect(drawKey(), null);
        case 1 -> applyEffect(drawKey(), encodeRun(1, 0, 5));
        case 2 -> raiseFloor(set, session);
        case 3 -> store.sweepTombstones(csn, random.nextInt(1, 20));
        case 4 -> deleteRange();
        case 5, 6, 7 -> store.compactVerdicts(csn, 0, random.nextInt(1, 1000));
        case 8 -> applyEffect(set.createOriginKey(step % 3), new byte[] {1});
        default -> appendRuns(set, session, random.nextInt(random.nextBoolean() ? 5 : 400));
      }
      checkRange(step % 50 == 0 ? KeyRange.ALL_RECORDS : drawRange());
      maxPackCount = Math.max(maxPackCount, measureRows(VerdictPack.ALL_PACKS).count());
    }
    assertThat(maxPackCount).isGreaterThan(5);

    for (SetRecords set : SETS) {
      for (SessionKey session : SESSIONS) {
        applyFloor(set.createVerdictRunKey(session, 1_000_000));
      }
    }
    compactFully();
    assertThat(measureRows(VerdictPack.ALL_PACKS).count()).isZero();
    assertThat(measureRows(KeyRange.ofPrefix(SETS.getFirst().getVerdictPrefix())).count()).isZero();
  }

  /** One of 9,000 sessions that share 40,000 writes a second, each of which is a run. */
  @Test
  void oldVerdictTakesAtMostFifteenBytes() {
    int runCount = 4000;
    long timeMillis = 1_800_000_000_000L;
    csn = 1L << 34;
    for (int sequence = 1; sequence <= runCount; sequence++) {
      double gap = random.nextExponential();
      csn += (long) (9000 * gap);
      timeMillis += (long) (225 * gap);
      applyEffect(
          SETS.getFirst().createVerdictRunKey(SESSIONS.getFirst(), sequence),
          encodeRun(sequence, 1, timeMillis));
    }

    compactFully();

    checkRange(KeyRange.ALL_RECORDS);
    assertThat(measureRows(new KeyRange(new byte[] {0}, new byte[] {-1})).bytes())
        .isLessThan(15L * runCount);
  }

  @Test
  void digestLeavesOutRunsThatALaterFloorCovers() {
    SetRecords set = SETS.getFirst();
    SESSIONS.forEach(session -> appendRuns(set, session, 20));
    long comparedCsn = csn;
    try (StateView earlier = store.openView()) {
      applyFloor(set.createVerdictRunKey(SESSIONS.get(1), 15));
      compactFully();
      try (StateView later = store.openView()) {
        for (int count = 0; count < 300; count++) {
          KeyRange range = drawRange().intersect(KeyRange.ofPartition(set.getPartition()));
          if (range.isEmpty()) {
            continue;
          }
          RangeScan reply = RangeScan.scanRange(later, range, comparedCsn, Long.MAX_VALUE);
          RangeScan own = RangeScan.scanRange(earlier, range, comparedCsn, Long.MAX_VALUE);
          Set<RecordKey> changedKeys = Set.copyOf(reply.changedKeys());
          assertThat(own.computeDigest(key -> RangeScan.isUnchanged(key, changedKeys)))
              .isEqualTo(reply.computeDigest(_ -> true));
        }
        KeyRange all = KeyRange.ofPartition(set.getPartition());
        assertThat(RangeScan.scanRange(later, all, comparedCsn, Long.MAX_VALUE).hashes())
            .hasSize(40);
      }
    }
  }

  private record RowTotals(long count, long bytes) {}

  private RowTotals measureRows(KeyRange range) {
    long count = 0;
    long bytes = 0;
    try (StoreIterator rows =
        store.getKeyValueStore().openIterator(range.startKey(), range.endKey())) {
      for (boolean found = rows.seek(range.startKey()); found; found = rows.moveNext()) {
        count++;
        bytes += rows.getKey().length + rows.getValue().length;
      }
    }
    return new RowTotals(count, bytes);
  }

  private void compactFully() {
    for (int passCount = 0; passCount < 3; ) {
      passCount += store.compactVerdicts(csn, 0, 2000) ? 0 : 1;
    }
  }

  /** Skips some sequences, as a session that roams does. */
  private void appendRuns(SetRecords set, SessionKey session, int runCount) {
    for (int index = 0; index < runCount; index++) {
      int verdictCount = random.nextInt(10) == 0 ? random.nextInt(2, 6) : 1;
      long lastSequence =
          lastSequences.merge(
              set.createSessionPrefix(session), verdictCount + random.nextLong(2), Long::sum);
      applyEffect(
          set.createVerdictRunKey(session, lastSequence),
          encodeRun(lastSequence, verdictCount, random.nextInt(100_000)));
    }
  }

  private byte[] encodeRun(long lastSequence, int verdictCount, long timeMillis) {
    VerdictRun.Builder run = new VerdictRun.Builder(lastSequence - verdictCount + 1, timeMillis);
    while (run.getNextSequence() <= lastSequence) {
      run.addVerdict(
          new Verdict(
              run.getNextSequence(),
              ++csn,
              Outcome.APPLIED,
              drawResult(),
              random.nextLong(),
              List.of("site-001"),
              random.nextInt(200) == 0
                  ? new ResultChange(Outcome.MERGED, drawResult())
                  : ResultChange.NONE));
    }
    csn -= Math.min(1, verdictCount);
    return run.build();
  }

  /** Like the results of the standard workload's moves and reservations. */
  private byte[] drawResult() {
    return Values.fromJava(
        random.nextBoolean()
            ? Map.of("quantity", random.nextInt(1, 6))
            : Map.of(
                "location",
                "%c%02d-%d"
                    .formatted('A' + random.nextInt(20), random.nextInt(64), random.nextInt(4))));
  }

  private void raiseFloor(SetRecords set, SessionKey session) {
    Effect floor = expected.get(VerdictFloor.createKey(set.createVerdictRunKey(session, 0)));
    long sequence = VerdictFloor.decode(floor == null ? null : floor.value()).sequence();
    applyFloor(set.createVerdictRunKey(session, sequence + random.nextInt(200)));
  }

  private void applyFloor(RecordKey runKey) {
    VerdictFloor floor = new VerdictFloor(SetRecords.getKeyNumber(runKey), csn);
    KeyRange session = VerdictKeys.getSessionRange(runKey.getEncoded());
    expected.values().removeIf(run -> session.contains(run.key()) && floor.covers(run));
    applyEffect(VerdictFloor.createKey(runKey), floor.encode());
  }

  private void applyEffect(RecordKey key, byte[] value) {
    Effect effect = new Effect(key, ++csn, value);
    store.apply(List.of(effect), createPosition());
    expected.compute(key, (_, _) -> value == null ? null : effect);
  }

  /** A snapshot replaces a range of runs, whose floors it keeps here. */
  private void deleteRange() {
    RecordKey startKey = drawKey();
    byte[] endKey =
        random.nextInt(8) == 0
            ? VerdictKeys.getPartitionRange(startKey.getPartition()).endKey()
            : VerdictKeys.replaceSequence(
                startKey.getEncoded(), SetRecords.getKeyNumber(startKey) + random.nextInt(300));
    KeyRange range = new KeyRange(startKey.getEncoded(), endKey);
    if (!range.isEmpty()) {
      CommittedStore.Installation installation = store.startInstallation(new byte[] {1});
      installation.deleteRange(range);
      installation.finish(createPosition(), 0);
      expected.keySet().removeIf(range::contains);
    }
  }

  private Position createPosition() {
    return Position.newBuilder().setHistoryId(1).setCsn(csn).build();
  }

  private RecordKey drawKey() {
    SetRecords set = SETS.get(random.nextInt(SETS.size()));
    SessionKey session = SESSIONS.get(random.nextInt(SESSIONS.size()));
    long lastSequence = lastSequences.getOrDefault(set.createSessionPrefix(session), 0L);
    return set.createVerdictRunKey(session, 1 + random.nextLong(lastSequence + 2));
  }

  private KeyRange drawRange() {
    RecordKey first = drawKey();
    RecordKey second = drawKey();
    return first.compareTo(second) < 0
        ? new KeyRange(first.getEncoded(), second.getEncoded())
        : KeyRange.ofPartition(second.getPartition()).endAt(second);
  }

  private void checkRange(KeyRange range) {
    List<String> records =
        expected.values().stream()
            .filter(record -> range.contains(record.key()))
            .map(VerdictCompactorTest::describeRecord)
            .toList();
    try (StateView view = store.openView()) {
      assertThat(readRange(view, range, Direction.ASCENDING)).isEqualTo(records);
      assertThat(readRange(view, range, Direction.DESCENDING)).isEqualTo(records.reversed());
      RecordKey key = drawKey();
      assertThat(describeRecord(view.get(key))).isEqualTo(describeRecord(expected.get(key)));
    }
  }

  private static List<String> readRange(StateView view, KeyRange range, Direction direction) {
    List<String> records = new ArrayList<>();
    try (StateCursor cursor = view.openCursor(range, direction)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        records.add(describeRecord(record));
      }
    }
    return records;
  }

  private static String describeRecord(Effect record) {
    HexFormat hex = HexFormat.of();
    return record == null
        ? "absent"
        : hex.formatHex(record.key().getEncoded())
            + "@"
            + record.version()
            + "="
            + hex.formatHex(record.getLiveValue());
  }
}
