package io.oxbow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.CounterReader;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.CounterShift;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Compares a view that shifts counters with the textbook view, on seeded histories of a hot key.
 */
final class CounterShifterTest {
  private static final RecordKey HOT_KEY = RecordKey.of("p", "hot");
  private static final RecordKey FLAG_KEY = RecordKey.of("p", "flag");
  private static final int SEED_COUNT = Integer.getInteger("replay.seeds", 64);
  private static final long LOCAL_ORIGIN = 1;
  private static final long MAX_SHIFT = 1 << 30;

  private final NavigableMap<Stamp, Write> tail = new TreeMap<>();
  private SplittableRandom random;
  private ScopedView view;
  private TextbookView oracle;
  private MapBase base;
  private long sequence;
  private long timestamp;

  @Test
  void shiftedViewEqualsTextbookReplay() {
    long replayCount = 0;
    long textbookReplayCount = 0;
    long executionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      openViews(seed);
      for (int round = 0; round < 20; round++) {
        appendWrites(random.nextInt(40));
        rebaseViews();
      }
      replayCount += view.getCounters().replayCount();
      executionCount += view.getCounters().executionCount();
      textbookReplayCount += oracle.getCounters().replayCount();
      view.close();
    }
    assertThat(executionCount).isLessThan(textbookReplayCount / 2);
    assertThat(replayCount).isLessThan(textbookReplayCount / 2);
  }

  @Test
  void shiftOfALongChainTakesOneStepForManyWrites() {
    openViews(0);
    base.putRecord(HOT_KEY, createRecord(1_000_000, 0));
    long initialObjectCount = view.getSpaceUsage().objectCount();
    int writeCount = 0;
    while (writeCount < 6_400) {
      // Only the kinds that add to the counter.
      int kind = new SplittableRandom(sequence + 1).nextInt(200);
      if (kind > 13 && kind < 180) {
        appendWrites(1);
        writeCount++;
      } else {
        sequence++;
      }
    }
    base = base.createSuccessor();
    base.putRecord(HOT_KEY, createRecord(900_000, 0));

    runRebase(VersionVector.EMPTY);

    assertThat(view.get(HOT_KEY)).isEqualTo(oracle.get(HOT_KEY));
    assertThat(view.getCounters().replayCount()).isLessThan(writeCount / 50);
    base = base.createSuccessor();
    runRebase(VersionVector.EMPTY.advance(LOCAL_ORIGIN, timestamp));
    assertThat(view.getSpaceUsage().objectCount()).isEqualTo(initialObjectCount);
    view.close();
  }

  @Test
  void firstAdditionToARecordShiftsTheWritesThatOnlyCopyItsTotal() {
    openViews(0);
    view.close();
    base.putRecord(HOT_KEY, Values.fromJava(Map.of("n", 1_000L)));
    WriteRunner runner = CounterShifterTest::runWriteWithOptionalTotal;
    view =
        new ScopedView(
            runner, base, (_, _, _) -> {}, new SimulatedDisk(0), ReplaySettings.DEFAULTS);
    oracle = new TextbookView(runner, base, (_, _, _) -> {});
    appendWrites(300);
    long commitCount = 0;

    for (Map<String, Long> record :
        List.of(
            Map.of("n", 990L),
            Map.of("n", 995L, "additions", 1L),
            Map.of("n", 999L, "additions", 2L),
            Map.of("n", 999L))) {
      long executionCount = view.getCounters().executionCount();
      base = base.createSuccessor();
      base.putRecord(HOT_KEY, Values.fromJava(record));
      runRebase(VersionVector.EMPTY.advance(LOCAL_ORIGIN, commitCount += 10));

      assertThat(view.get(HOT_KEY)).isEqualTo(oracle.get(HOT_KEY));
      // No shift removes a field.
      assertThat(view.getCounters().executionCount() - executionCount)
          .isLessThan(commitCount < 40 ? 3 : 300);
    }
    view.close();
  }

  /** Write 200 adds to the counter and to the total. The others subtract, and copy the total. */
  private static Execution runWriteWithOptionalTotal(Write write, RecordReader reader) {
    Map<String, Object> record = new TreeMap<>(Values.toJavaMap(reader.read(HOT_KEY)));
    boolean isAddition = write.getSequence() == 200;
    long counter = (Long) record.get("n");
    reportRange(
        reader,
        record.containsKey("additions")
            ? new CounterRange(1, counter, MAX_SHIFT, 0)
            : new CounterRange(
                0,
                counter,
                MAX_SHIFT,
                CounterShift.NO_FIELD,
                isAddition ? null : Values.fromJava("additions")));
    record.put("n", counter + (isAddition ? 5 : -1));
    if (isAddition) {
      record.put("additions", (Long) record.getOrDefault("additions", 0L) + 1);
    }
    return Execution.createSuccess(
        Outcome.APPLIED, null, new LinkedHashMap<>(Map.of(HOT_KEY, Values.fromJava(record))));
  }

  private void runRebase(VersionVector committed) {
    for (TentativeView each : List.of(view, oracle)) {
      each.beginRebase(new Rebase(base, base.getChanges(), false, committed, List.of(), List.of()));
      assertThat(each.stepRebase(Integer.MAX_VALUE)).isTrue();
      var _ = each.stepCleanup(Integer.MAX_VALUE);
    }
  }

  private void openViews(long seed) {
    random = new SplittableRandom(seed);
    tail.clear();
    base = new MapBase();
    base.putRecord(HOT_KEY, createRecord(random.nextLong(400), 0));
    view =
        new ScopedView(
            CounterShifterTest::runWrite,
            base,
            (_, _, _) -> {},
            new SimulatedDisk(seed),
            ReplaySettings.DEFAULTS);
    oracle = new TextbookView(CounterShifterTest::runWrite, base, (_, _, _) -> {});
  }

  private void appendWrites(int count) {
    for (int index = 0; index < count; index++) {
      Stamp stamp = new Stamp(++timestamp, LOCAL_ORIGIN, 0);
      Write write = RandomProgram.createWrite(++sequence);
      tail.put(stamp, write);
      for (TentativeView each : List.of(view, oracle)) {
        var _ = each.predict(write);
        each.appendPredicted(stamp, write);
      }
    }
  }

  private void rebaseViews() {
    base = base.createSuccessor();
    VersionVector committed = VersionVector.EMPTY;
    for (int count = random.nextInt(10); count > 0 && !tail.isEmpty(); count--) {
      Map.Entry<Stamp, Write> first = tail.pollFirstEntry();
      base.applyEffects(runWrite(first.getValue(), base));
      committed = committed.advance(first.getKey().originId(), first.getKey().timestamp());
    }
    Map<String, Object> hot = Values.toJavaMap(base.read(HOT_KEY));
    long other = (Long) hot.get("other") + (random.nextInt(12) == 0 ? 1 : 0);
    long counter = (Long) hot.get("n") + random.nextInt(-9, 20);
    long total = (Long) hot.get("total") + random.nextInt(2);
    base.putRecord(HOT_KEY, createRecord(counter, other, total));
    if (random.nextInt(8) == 0) {
      base.putRecord(FLAG_KEY, random.nextBoolean() ? null : createRecord(0, 0));
    }
    List<Rebase.Insertion> insertions = new ArrayList<>();
    List<Stamp> removals = new ArrayList<>();
    if (tail.size() > 1 && random.nextBoolean()) {
      List<Stamp> stamps = List.copyOf(tail.keySet());
      // Each inserted write has an origin of its own, which sorts before the local one.
      Stamp stamp =
          new Stamp(stamps.get(random.nextInt(stamps.size())).timestamp(), - ++sequence, 0);
      insertions.add(new Rebase.Insertion(stamp, RandomProgram.createWrite(sequence)));
      tail.put(stamp, insertions.getFirst().write());
      removals.add(stamps.get(random.nextInt(stamps.size())));
      tail.remove(removals.getFirst());
    }
    boolean isFullReplay = view.getCounters().rebaseCount() == 12;
    Rebase rebase =
        new Rebase(base, base.getChanges(), isFullReplay, committed, removals, insertions);
    view.beginRebase(rebase);
    oracle.beginRebase(rebase);
    while (!view.stepRebase(random.nextInt(1, 12))) {
      appendWrites(random.nextInt(4) / 3);
      assertThat(view.get(HOT_KEY)).isEqualTo(oracle.get(HOT_KEY));
    }
    assertThat(oracle.stepRebase(Integer.MAX_VALUE)).isTrue();
    for (RecordKey key : List.of(HOT_KEY, FLAG_KEY)) {
      assertThat(view.get(key)).isEqualTo(oracle.get(key));
    }
    for (Stamp stamp : tail.keySet()) {
      assertThat(view.getPrediction(stamp)).as("%s", stamp).isEqualTo(oracle.getPrediction(stamp));
    }
  }

  /** Most writes add to the counter if it stays above 0. The others read or change it otherwise. */
  private static Execution runWrite(Write write, RecordReader reader) {
    SplittableRandom choices = new SplittableRandom(write.getSequence());
    int kind = choices.nextInt(200);
    SequencedMap<RecordKey, byte[]> effects = new LinkedHashMap<>();
    if (kind == 0) {
      effects.put(HOT_KEY, createRecord(choices.nextLong(300), 0));
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
    Map<String, Object> hot = Values.toJavaMap(reader.read(HOT_KEY));
    long counter = (Long) hot.get("n");
    long other = (Long) hot.get("other");
    long total = (Long) hot.get("total");
    if (kind < 6) {
      effects.put(FLAG_KEY, counter % 2 == 0 ? null : createRecord(0, 0));
      return Execution.createSuccess(Outcome.APPLIED, Values.fromJava(counter), effects);
    }
    long change = kind < 12 && reader.read(FLAG_KEY) != null ? 7 : choices.nextInt(-5, 6);
    long sum = counter + change;
    if (kind == 12) {
      // Its counter is the other field, so no shift of the usual one applies.
      effects.put(HOT_KEY, createRecord(counter / 2, other, total));
      reportRange(reader, new CounterRange(1, MAX_SHIFT, MAX_SHIFT));
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
    if (sum >= 0 && kind < 180) {
      effects.put(HOT_KEY, createRecord(sum, other, change > 0 ? total + 1 : total));
    }
    boolean returnsTotal = kind == 13;
    int totalIndex = returnsTotal ? CounterShift.NO_FIELD : 2;
    reportRange(
        reader,
        sum >= 0
            ? new CounterRange(0, sum, MAX_SHIFT, totalIndex)
            : new CounterRange(0, MAX_SHIFT, -sum - 1, totalIndex));
    return Execution.createSuccess(
        sum >= 0 ? Outcome.APPLIED : Outcome.MERGED,
        Values.fromJava(returnsTotal ? total : other),
        effects);
  }

  private static void reportRange(RecordReader reader, CounterRange range) {
    if (reader instanceof CounterReader counters
        && counters.isTracing()
        && counters.isCounterCandidate(HOT_KEY)) {
      counters.acceptCounterRange(HOT_KEY, range);
    }
  }

  private static byte[] createRecord(long counter, long other) {
    return createRecord(counter, other, 0);
  }

  private static byte[] createRecord(long counter, long other, long total) {
    return Values.fromJava(Map.of("n", counter, "other", other, "total", total));
  }
}
