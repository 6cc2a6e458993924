package io.oxbow.commit.admission;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds and drops indexes online. The leader lists the keys that follow an index's committed
 * cursor, and proposes them as an {@link IndexStep}. One step is in flight at a time, so a live
 * write waits for at most one, and a new leader continues at the cursor. Owned by the main loop;
 * the keys are listed on a reader.
 */
public final class IndexBuilder {
  /** The most rows that the listing of one step examines. */
  private static final int MAX_EXAMINED_COUNT = 1000;

  private static final long IDLE_POLL_MILLIS = 100;
  private static final long BUSY_POLL_MILLIS = 2;

  /** A step that has not moved the cursor by then is proposed again. */
  private static final long STEP_TIMEOUT_MILLIS = 2000;

  private final Environment environment;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private @Nullable IndexStep proposedStep;
  private long retryTimeMillis;

  public IndexBuilder(
      Environment environment, CommitState state, Executor readers, Admission admission) {
    this.environment = environment;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
  }

  public void start() {
    environment.getMainLoop().schedule(IDLE_POLL_MILLIS, this::startStep);
  }

  private void startStep() {
    IndexRecord index =
        state.getApplied().catalog().getIndexes().stream()
            .filter(each -> each.state() != IndexRecord.State.READY)
            .min(Comparator.comparingLong(IndexRecord::id))
            .orElse(null);
    if (index == null || !admission.isLeader()) {
      proposedStep = null;
      start();
      return;
    }
    IndexStep pending =
        environment.getClock().getMonotonicMillis() < retryTimeMillis ? proposedStep : null;
    readers.execute(
        () -> {
          // Read before the view is opened, which then has those that are flushed meanwhile.
          NavigableSet<String> unflushedPartitions = listUnflushedPartitions();
          IndexStep step =
              state.<@Nullable IndexStep>readView(
                  view -> planNextStep(view, unflushedPartitions, index, pending));
          environment.getMainLoop().execute(() -> proposeStep(step));
        });
  }

  private void proposeStep(@Nullable IndexStep step) {
    if (step != null && admission.submitSection(Command.Kind.INDEX, 0, step.encode())) {
      proposedStep = step;
      retryTimeMillis = environment.getClock().getMonotonicMillis() + STEP_TIMEOUT_MILLIS;
    }
    environment.getMainLoop().schedule(BUSY_POLL_MILLIS, this::startStep);
  }

  /** Returns null while {@code pending} is still the next step. */
  private @Nullable IndexStep planNextStep(
      StateView view,
      NavigableSet<String> unflushedPartitions,
      IndexRecord index,
      @Nullable IndexStep pending) {
    boolean isDropping = index.state() == IndexRecord.State.DROPPING;
    byte[] startCursor = IndexStep.readCursor(view::readValue, index);
    if (pending != null
        && pending.indexId() == index.id()
        && pending.isDropping() == isDropping
        && Arrays.equals(pending.startCursor(), startCursor)) {
      return null;
    }
    List<RecordKey> keys = new ArrayList<>();
    RecordKey lastKey = startCursor.length == 0 ? null : RecordKey.wrap(startCursor);
    String partition =
        lastKey == null ? findNextPartition(unflushedPartitions, "") : lastKey.getPartition();
    byte[] endCursor = {};
    int examinedCount = 0;
    while (partition != null && examinedCount < MAX_EXAMINED_COUNT) {
      KeyRange range = createRange(index, partition);
      try (StateCursor cursor =
          view.openCursor(
              lastKey == null ? range : range.startAfter(lastKey),
              StateCursor.Direction.ASCENDING)) {
        for (Effect row;
            examinedCount < MAX_EXAMINED_COUNT && (row = cursor.readNext()) != null; ) {
          examinedCount++;
          endCursor = row.key().getEncoded();
          if (!row.isDeletion()) {
            keys.add(row.key());
          }
        }
      }
      partition = findNextPartition(unflushedPartitions, partition);
    }
    return new IndexStep(index.id(), isDropping, startCursor, keys, endCursor);
  }

  private static KeyRange createRange(IndexRecord index, String partition) {
    RecordKey prefix = RecordKey.of(partition, index.prefix());
    if (prefix.isInternal()) {
      return new KeyRange(prefix.getEncoded(), prefix.getEncoded());
    }
    return index.state() == IndexRecord.State.DROPPING
        ? KeyRange.ofPrefix(IndexEntries.createPrefix(partition, index))
        : KeyRange.ofPrefix(prefix).endAt(SplitRecords.createHiddenStartKey(partition));
  }

  /** Returns the first partition after {@code partition} with a row, flushed or not, or null. */
  private @Nullable String findNextPartition(
      NavigableSet<String> unflushedPartitions, String partition) {
    KeyRange following =
        new KeyRange(KeyRange.ofPartition(partition).endKey(), KeyRange.ALL_RECORDS.endKey());
    Effect row =
        state.<@Nullable Effect>useStore(
            store -> {
              try (StateView view = store.openView();
                  StateCursor cursor =
                      view.openCursor(following, StateCursor.Direction.ASCENDING)) {
                return cursor.readNext();
              }
            });
    // Names are ASCII, so their order as strings is that of their keys.
    return Stream.of(
            row == null ? null : row.key().getPartition(), unflushedPartitions.higher(partition))
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private NavigableSet<String> listUnflushedPartitions() {
    NavigableSet<String> names = new TreeSet<>();
    for (FlushUnit flushUnit : state.getApplied().flushUnits()) {
      flushUnit.listPartitions().forEach(changes -> names.add(changes.getPartition()));
    }
    return names;
  }
}
