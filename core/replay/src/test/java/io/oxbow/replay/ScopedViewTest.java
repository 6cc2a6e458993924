package io.oxbow.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cost of rebases in steps and replays, and the call protocol. */
class ScopedViewTest {
  private static final long ORIGIN = 1;
  private static final int TAIL_LENGTH = 5_000;

  private Disk disk;
  private ScopedView view;
  private MapBase base = new MapBase();
  private long lastTimestamp;

  @BeforeEach
  void openView(@TempDir Path directory) {
    disk = LocalDisk.open(directory);
    view =
        new ScopedView(
            ScopedViewTest::runIncrement,
            base,
            (_, _, _) -> {},
            disk,
            ReplaySettings.DEFAULTS.withCacheBytes(1 << 18, 1 << 18));
  }

  @AfterEach
  void closeView() {
    view.close();
    disk.close();
  }

  @Test
  void chainThatCommitsAsPredictedReplaysNothing() {
    appendIncrements("hot", "hot", TAIL_LENGTH);
    for (long count = 100; count <= TAIL_LENGTH; count += 100) {
      runRebase(createRebase(Map.of("hot", count), count));
    }
    assertThat(view.getCounters().replayCount()).isZero();
    assertThat(view.getCounters().stepCount()).isEqualTo(TAIL_LENGTH + 2 * 50);
    assertThat(view.get(createKey("hot"))).isNull();
  }

  @Test
  void foreignChangeVisitsOnlyItsReaders() {
    appendDisjointIncrements();
    runRebase(createRebase(Map.of("source-77", 41L), 0));
    assertThat(view.getCounters().replayCount()).isEqualTo(1);
    assertThat(view.getCounters().stepCount()).isEqualTo(2);
    assertThat(readCounter("target-77")).isEqualTo(42);
  }

  @Test
  void commitOfAWriterDoesNotVisitAllItsReaders() {
    appendIncrements("hot", "hot", 1);
    appendIncrements("hot", "other", TAIL_LENGTH);
    runRebase(createRebase(Map.of("hot", 1L), 1));
    assertThat(view.getCounters().replayCount()).isZero();
    assertThat(view.getCounters().stepCount()).isEqualTo(3);
  }

  @Test
  void blindWriteEndsTheInvalidation() {
    appendIncrements("hot", "hot", 10);
    appendIncrements("constant", "hot", 1);
    appendIncrements("hot", "hot", TAIL_LENGTH);
    runRebase(createRebase(Map.of("hot", 5L), 0));
    assertThat(view.getCounters().replayCount()).isEqualTo(10);
    assertThat(readCounter("hot")).isEqualTo(1 + TAIL_LENGTH);
  }

  @Test
  void appendsAloneFinishAPassButDoNotPublishIt() {
    appendIncrements("hot", "hot", TAIL_LENGTH);
    view.beginRebase(createRebase(Map.of("hot", 1_000_000L), 0));
    assertThat(view.stepRebase(1)).isFalse();
    appendIncrements("hot", "hot", TAIL_LENGTH);
    assertThat(readCounter("hot")).isEqualTo(2 * TAIL_LENGTH);
    assertThat(view.stepRebase(1)).isTrue();
    assertThat(readCounter("hot")).isEqualTo(1_000_000 + 2 * TAIL_LENGTH);
  }

  @Test
  void passStagesAChangeThatIsAddedAfterItsFirstStep() {
    appendIncrements("late", "target", 1);
    Rebase complete = createRebase(Map.of("early", 1L, "late", 41L), 0);
    List<Rebase.Change> allChanges = new ArrayList<>(complete.changes());
    allChanges.sort(Comparator.comparing(Rebase.Change::key));
    List<Rebase.Change> changes = new ArrayList<>(allChanges.subList(0, 1));
    view.beginRebase(
        new Rebase(
            complete.base(), changes, false, complete.committedVector(), List.of(), List.of()));
    assertThat(view.stepRebase(1)).isFalse();
    changes.add(allChanges.getLast());
    assertThat(view.stepRebase(Integer.MAX_VALUE)).isTrue();
    assertThat(readCounter("target")).isEqualTo(42);
  }

  @Test
  void scanDoesNotLoadKeysWithoutAPublishedValue() {
    appendDisjointIncrements();
    appendIncrements("last", "last", 1);
    view.beginRebase(createRebase(Map.of(), TAIL_LENGTH));
    assertThat(view.stepRebase(Integer.MAX_VALUE)).isTrue();
    long loadCount = view.getSpaceUsage().pageLoadCount();
    assertThat(view.scan(createKey("")))
        .toIterable()
        .containsExactly(new TentativeValue(createKey("last"), Values.fromJava(1L)));
    assertThat(view.getSpaceUsage().pageLoadCount() - loadCount).isLessThan(10);
  }

  @Test
  void rebaseWithUnknownChangesReplaysOnlyTheirReaders() {
    appendDisjointIncrements();
    MapBase snapshot = base.createSuccessor();
    snapshot.putRecord(createKey("source-9"), Values.fromJava(9L));
    runRebase(
        new Rebase(
            snapshot, null, /* isFullReplay= */ false, VersionVector.EMPTY, List.of(), List.of()));
    assertThat(view.getCounters().replayCount()).isEqualTo(1);
    assertThat(readCounter("target-9")).isEqualTo(10);
  }

  @Test
  void unlistedChangesReadOnlyTheKeysThatMayHaveChanged() {
    appendDisjointIncrements();
    MapBase snapshot = base.createSuccessor();
    snapshot.putRecord(createKey("source-9"), Values.fromJava(9L));
    runRebase(
        new Rebase(
            snapshot,
            null,
            /* isFullReplay= */ false,
            VersionVector.EMPTY,
            List.of(),
            List.of(),
            null,
            null,
            createKey("source-9")::equals));
    assertThat(readCounter("target-9")).isEqualTo(10);
    assertThat(snapshot.getReadCount()).isEqualTo(1);
  }

  @Test
  void fullReplayRunsEveryWrite() {
    appendDisjointIncrements();
    MapBase snapshot = base.createSuccessor();
    snapshot.putRecord(createKey("source-9"), Values.fromJava(9L));
    runRebase(
        new Rebase(
            snapshot, null, /* isFullReplay= */ true, VersionVector.EMPTY, List.of(), List.of()));
    assertThat(view.getCounters().replayCount()).isEqualTo(TAIL_LENGTH);
    assertThat(readCounter("target-9")).isEqualTo(10);
  }

  @Test
  void refusesCallsOutOfOrder() {
    Write write = createIncrement("a", "a");
    assertThatIllegalStateException().isThrownBy(() -> view.stepRebase(1));
    appendIncrements("a", "a", 2);
    Stamp nextStamp = new Stamp(3, ORIGIN, 0);
    assertThatIllegalStateException().isThrownBy(() -> view.appendPredicted(nextStamp, write));
    view.predict(write);
    assertThatIllegalStateException()
        .isThrownBy(() -> view.appendPredicted(new Stamp(2, ORIGIN, 0), write));
    view.beginRebase(createRebase(Map.of(), 0));
    assertThatIllegalStateException().isThrownBy(() -> view.appendPredicted(nextStamp, write));
    assertThatIllegalStateException().isThrownBy(() -> view.beginRebase(createRebase(Map.of(), 0)));
    assertThat(view.getWriteCount()).isEqualTo(2);
  }

  /** Sets the counter {@code target} to the counter {@code source} plus 1. */
  private static Execution runIncrement(Write write, RecordReader reader) {
    Map<String, Object> args = Values.toJavaMap(write.getArgs());
    byte[] source = reader.read(createKey((String) args.get("source")));
    long sum = 1 + (source == null ? 0 : (Long) Values.toJava(source));
    SequencedMap<RecordKey, byte[]> effects = new LinkedHashMap<>();
    effects.put(createKey((String) args.get("target")), Values.fromJava(sum));
    return Execution.createSuccess(Outcome.APPLIED, null, effects);
  }

  private static Write createIncrement(String source, String target) {
    return RandomProgram.createWrite(1, Map.of("source", source, "target", target));
  }

  private static RecordKey createKey(String name) {
    return RecordKey.of("partition", name);
  }

  private void appendIncrements(String source, String target, int count) {
    Write write = createIncrement(source, target);
    for (int index = 0; index < count; index++) {
      view.predict(write);
      view.appendPredicted(new Stamp(++lastTimestamp, ORIGIN, 0), write);
    }
  }

  private void appendDisjointIncrements() {
    for (int index = 0; index < TAIL_LENGTH; index++) {
      appendIncrements("source-" + index, "target-" + index, 1);
    }
  }

  private Rebase createRebase(Map<String, Long> counters, long committedTimestamp) {
    base = base.createSuccessor();
    counters.forEach((name, value) -> base.putRecord(createKey(name), Values.fromJava(value)));
    VersionVector vector = VersionVector.EMPTY.advance(ORIGIN, committedTimestamp);
    return new Rebase(
        base, base.getChanges(), /* isFullReplay= */ false, vector, List.of(), List.of());
  }

  private void runRebase(Rebase rebase) {
    view.beginRebase(rebase);
    assertThat(view.stepRebase(Integer.MAX_VALUE)).isTrue();
  }

  private long readCounter(String name) {
    return (Long) Values.toJava(view.get(createKey(name)).value());
  }
}
