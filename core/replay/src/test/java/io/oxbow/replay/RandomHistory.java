package io.oxbow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.ExecutionFilter.RowAccess;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.PageCacheLimits;
import io.oxbow.replay.memory.PageCheckpoints;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Applies one seeded history to a {@link ScopedView} and to the oracle, and compares them. */
final class RandomHistory implements AutoCloseable {
  private static final long LOCAL_ORIGIN = 0;
  private static final long[] PEER_ORIGINS = {-7, 3, Long.MAX_VALUE};

  private final SplittableRandom random;
  private final RandomProgram program;
  private final Disk disk;
  private final String directory;
  private final PageCacheLimits limits;
  private final TextbookView oracle;
  private final long initialObjectCount;
  private final int maxBatchSize;

  private final NavigableMap<Stamp, Write> tail = new TreeMap<>();
  private final List<Stamp> allStamps = new ArrayList<>();
  private final Map<Long, Long> lastTimestampByOrigin = new HashMap<>();
  private final Map<Long, List<TentativeValue>> readsBySequence = new HashMap<>();
  private final List<Long> expectedRuns = new ArrayList<>();
  private final List<Long> actualRuns = new ArrayList<>();
  private final List<List<Object>> expectedNotifications = new ArrayList<>();
  private final List<List<Object>> actualNotifications = new ArrayList<>();
  private PageCheckpoints checkpoints;
  private ScopedView view;
  private MapBase base = new MapBase();
  private VersionVector committedVector = VersionVector.EMPTY;
  private Stamp replayedSuffixStart;
  private boolean isPredicting;
  private long restartCount;
  private long closedReplayCount;
  private long closedPageLoadCount;
  private long clock;
  private long lastSequence;
  private long rebaseCount;
  private long publishedProgramVersion;
  private long targetProgramVersion;

  RandomHistory(long seed, Disk disk) {
    random = new SplittableRandom(seed);
    program = new RandomProgram(seed, 2 << random.nextInt(10), 1 + random.nextInt(6));
    maxBatchSize = 2 << random.nextInt(seed % 32 == 0 ? 3 : 6);
    long cacheBytes = seed % 8 == 0 ? 16_384L << (seed % 32 == 0 ? 2 : 6) : 1 << 24;
    this.disk = disk;
    directory = "view-" + seed;
    limits = new PageCacheLimits(cacheBytes, cacheBytes);
    openView();
    oracle =
        new TextbookView(
            this::runInOracle,
            base,
            (stamp, write, prediction) ->
                expectedNotifications.add(List.of(stamp, write.getSequence(), prediction)));
    initialObjectCount = view.getSpaceUsage().objectCount();
  }

  long getReplayCount() {
    return closedReplayCount + view.getCounters().replayCount();
  }

  long getPageLoadCount() {
    return closedPageLoadCount + view.getSpaceUsage().pageLoadCount();
  }

  long getRestartCount() {
    return restartCount;
  }

  private void openView() {
    checkpoints =
        new PageCheckpoints(disk, directory, limits, Runnable::run, Runnable::run, Runnable::run);
    view =
        new ScopedView(
            this::runInView,
            base,
            (stamp, write, prediction) ->
                actualNotifications.add(List.of(stamp, write.getSequence(), prediction)),
            checkpoints.getPages());
  }

  /** The writes that follow the checkpoint's start change its pages, and the restart loses them. */
  private void restartFromCheckpoint() {
    ByteWriter output = new ByteWriter(1024);
    view.transferState(Archive.createForSaving(output));
    checkpoints.beginCheckpoint(output.toByteArray());
    do {
      appendLostWrite();
    } while (!checkpoints.writePages(random.nextInt(3)));
    checkpoints.commitCheckpoint();
    for (int count = random.nextInt(maxBatchSize); count > 0; count--) {
      appendLostWrite();
    }
    closedReplayCount += view.getCounters().replayCount();
    closedPageLoadCount += view.getSpaceUsage().pageLoadCount();
    view.close();

    openView();
    boolean isRestored =
        checkpoints.restoreCheckpoint(
            input -> {
              view.transferState(Archive.createForLoading(input));
              return true;
            });
    assertThat(isRestored).isTrue();
    restartCount++;
    compareEverything();
  }

  private void appendLostWrite() {
    Write write = RandomProgram.createWrite(++lastSequence);
    isPredicting = true;
    var _ = view.predict(write);
    isPredicting = false;
    view.appendPredicted(new Stamp(++clock, LOCAL_ORIGIN, 0), write);
  }

  private Execution runInView(Write write, RecordReader reader) {
    if (!isPredicting) {
      actualRuns.add(write.getSequence());
    }
    return selectProgram(write).run(write, reader);
  }

  /** A rebase with a filter changes the program of some writes, as a catalog change does. */
  private RandomProgram selectProgram(Write write) {
    long version = isPredicting ? publishedProgramVersion : targetProgramVersion;
    return hasChangingProgram(write)
        ? new RandomProgram(program.seed() + 4 * version, program.keyCount(), program.valueCount())
        : program;
  }

  private static boolean hasChangingProgram(Write write) {
    return write.getSequence() % 5 == 0;
  }

  /** Checks that the filter sees the inputs of the write's last execution. */
  private boolean matchesExecution(Write write, Supplier<List<RowAccess>> accesses) {
    List<TentativeValue> reads = readsBySequence.get(write.getSequence());
    for (RowAccess access : reads == null ? List.<RowAccess>of() : accesses.get()) {
      if (access.loadInput() != null) {
        assertThat(reads).contains(new TentativeValue(access.getKey(), access.loadInput()));
      }
    }
    return hasChangingProgram(write);
  }

  /** Expects the view to run exactly those writes that read something else than the last time. */
  private Execution runInOracle(Write write, RecordReader reader) {
    List<TentativeValue> reads = new ArrayList<>();
    Execution execution =
        selectProgram(write)
            .run(
                write,
                new RecordReader() {
                  @Override
                  public byte[] read(RecordKey key) {
                    reads.add(new TentativeValue(key, reader.read(key)));
                    return reads.getLast().value();
                  }

                  @Override
                  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
                    List<RecordKey> found = reader.listKeys(start, end, limit);
                    found.forEach(this::read);
                    reads.add(new TentativeValue(end, null));
                    return found;
                  }
                });
    if (!reads.equals(readsBySequence.put(write.getSequence(), reads)) && !isPredicting) {
      expectedRuns.add(write.getSequence());
    }
    return execution;
  }

  void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      for (int count = random.nextInt(maxBatchSize); count > 0; count--) {
        appendWrite();
        if (random.nextInt(4) == 0) {
          view.stepCleanup(1 + random.nextInt(5));
          compareSamples();
        }
      }
      runRebase(random.nextInt(maxBatchSize), false);
      if (random.nextInt(4) == 0) {
        compareEverything();
      }
      if (random.nextInt(8) == 0) {
        restartFromCheckpoint();
      }
    }
  }

  /** Commits the whole tail, and checks that nothing stays allocated. */
  void drainTail() {
    runRebase(tail.size(), true);
    compareEverything();
    while (!view.stepCleanup(100)) {
      compareSamples();
    }
    assertThat(actualNotifications).isEqualTo(expectedNotifications);
    assertThat(view.getWriteCount()).isZero();
    assertThat(view.getSpaceUsage().objectCount()).isEqualTo(initialObjectCount);
  }

  private void appendWrite() {
    Write write = RandomProgram.createWrite(++lastSequence);
    isPredicting = true;
    Prediction actual = Prediction.of(view.predict(write));
    assertThat(actual).isEqualTo(Prediction.of(oracle.predict(write)));
    isPredicting = false;
    if (random.nextInt(10) > 0) {
      Stamp stamp = new Stamp(++clock, LOCAL_ORIGIN, 0);
      clock += random.nextInt(3);
      addToTail(stamp, write);
      if (view.isRebasing() && random.nextInt(4) == 0) {
        readsBySequence.remove(write.getSequence());
        view.appendUnexecuted(stamp, write);
        oracle.appendUnexecuted(stamp, write);
      } else {
        view.appendPredicted(stamp, write);
        oracle.appendPredicted(stamp, write);
      }
    }
  }

  private void addToTail(Stamp stamp, Write write) {
    tail.put(stamp, write);
    allStamps.add(stamp);
  }

  private void runRebase(int commitCount, boolean isDraining) {
    MapBase newBase = base.createSuccessor();
    commitWrites(newBase, commitCount);
    List<Rebase.Insertion> insertions = isDraining ? List.of() : createInsertions();
    List<Stamp> removals = new ArrayList<>();
    while (!allStamps.isEmpty() && random.nextInt(3) == 0) {
      removals.add(
          allStamps.get(allStamps.size() - 1 - random.nextInt(Math.min(60, allStamps.size()))));
      tail.remove(removals.getLast());
    }
    boolean isFullReplay = random.nextInt(15) == 0;
    boolean hasFilter = ++rebaseCount % 6 == 0;
    targetProgramVersion += hasFilter ? 1 : 0;
    Rebase rebase =
        new Rebase(
            newBase,
            random.nextInt(4) == 0 ? null : newBase.getChanges(),
            isFullReplay,
            committedVector,
            removals,
            insertions,
            null,
            hasFilter ? (write, _, accesses) -> matchesExecution(write.get(), accesses) : null,
            key -> newBase.getChanges().stream().anyMatch(change -> change.key().equals(key)));
    insertions.stream()
        .filter(Rebase.Insertion::replaysLaterWrites)
        .findFirst()
        .ifPresent(first -> replayedSuffixStart = first.stamp());
    view.beginRebase(rebase);
    oracle.beginRebase(rebase);
    int maxStepBudget = 1 << random.nextInt(7);
    do {
      while (!isDraining && random.nextInt(3) == 0) {
        appendWrite();
      }
      compareSamples();
    } while (!view.stepRebase(1 + random.nextInt(maxStepBudget)));
    assertThat(actualNotifications).isEqualTo(expectedNotifications);
    actualNotifications.clear();
    expectedNotifications.clear();
    if (replayedSuffixStart != null) {
      tail.tailMap(replayedSuffixStart)
          .values()
          .forEach(write -> readsBySequence.remove(write.getSequence()));
      replayedSuffixStart = null;
    }
    assertThat(oracle.stepRebase(Integer.MAX_VALUE)).isTrue();
    assertThat(oracle.stepCleanup(Integer.MAX_VALUE)).isTrue();
    base.releaseRecords();
    base = newBase;
    publishedProgramVersion = targetProgramVersion;
    if (!isFullReplay && !hasFilter) {
      assertThat(actualRuns).isEqualTo(expectedRuns);
    }
    actualRuns.clear();
    expectedRuns.clear();
  }

  /** Commits foreign changes, and writes of the tail in its own order or one origin's. */
  private void commitWrites(MapBase newBase, int commitCount) {
    while (random.nextInt(5) < 3) {
      newBase.putRecord(program.chooseKey(random), program.chooseValue(random));
    }
    boolean isOneOrigin = commitCount < tail.size() && random.nextInt(3) == 0;
    long originId = random.nextBoolean() ? LOCAL_ORIGIN : choosePeerOrigin();
    int remainingCount = commitCount;
    for (Stamp stamp : new ArrayList<>(tail.keySet())) {
      if (committedVector.covers(stamp)
          || (remainingCount > 0 && (!isOneOrigin || stamp.originId() == originId))) {
        newBase.applyEffects(program.run(tail.remove(stamp), newBase));
        committedVector = committedVector.advance(stamp.originId(), stamp.timestamp());
        remainingCount--;
      }
    }
  }

  private List<Rebase.Insertion> createInsertions() {
    NavigableMap<Stamp, Write> inserted = new TreeMap<>();
    int entryCount = random.nextBoolean() ? 0 : random.nextInt(1 + maxBatchSize / 2);
    for (int entry = 0; entry < entryCount; entry++) {
      long originId = choosePeerOrigin();
      long timestamp = lastTimestampByOrigin.merge(originId, random.nextLong(1, 30), Long::sum);
      clock = Math.max(clock, timestamp);
      for (int index = random.nextInt(3); index >= 0; index--) {
        inserted.put(
            new Stamp(timestamp, originId, index), RandomProgram.createWrite(++lastSequence));
      }
    }
    inserted.forEach(this::addToTail);
    return inserted.entrySet().stream()
        .map(
            entry ->
                new Rebase.Insertion(entry.getKey(), entry.getValue(), random.nextInt(40) == 0))
        .toList();
  }

  private long choosePeerOrigin() {
    return PEER_ORIGINS[random.nextInt(PEER_ORIGINS.length)];
  }

  private void compareSamples() {
    assertThat(view.getWriteCount()).isEqualTo(oracle.getWriteCount());
    RecordKey key = program.chooseKey(random);
    assertThat(view.get(key)).isEqualTo(oracle.get(key));
    assertThat(takePage(view.scan(key), 3)).isEqualTo(takePage(oracle.scan(key), 3));
    if (!allStamps.isEmpty()) {
      Stamp stamp = allStamps.get(random.nextInt(allStamps.size()));
      assertThat(view.getPrediction(stamp)).isEqualTo(oracle.getPrediction(stamp));
      assertThat(view.isUnexecuted(stamp)).isEqualTo(oracle.isUnexecuted(stamp));
    }
  }

  private void compareEverything() {
    RecordKey first = RecordKey.of("", "");
    assertThat(takePage(view.scan(first), Integer.MAX_VALUE))
        .isEqualTo(takePage(oracle.scan(first), Integer.MAX_VALUE));
    assertThat(allStamps.stream().map(view::getPrediction).toList())
        .isEqualTo(allStamps.stream().map(oracle::getPrediction).toList());
    assertThat(view.getWriteCount()).isEqualTo(tail.size());
  }

  private static List<TentativeValue> takePage(Iterator<TentativeValue> cursor, int limit) {
    List<TentativeValue> page = new ArrayList<>();
    while (page.size() < limit && cursor.hasNext()) {
      page.add(cursor.next());
    }
    return page;
  }

  @Override
  public void close() {
    view.close();
    oracle.close();
  }
}
