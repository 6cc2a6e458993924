package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.Invariants;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bayou's original replay: every rebase undoes and redoes the whole tail, which is on the Java
 * heap. It is the oracle of the property tests and the baseline of the benchmark. Owned by one
 * thread.
 */
public final class TextbookView extends AbstractView {
  private final PredictionListener listener;
  private final Queue<ExecutedWrite> changedWrites = new ArrayDeque<>();
  private final Set<Stamp> unexecutedStamps = new HashSet<>();
  private State published;
  private @Nullable Pass pass;

  private record ExecutedWrite(Stamp stamp, Write write, Prediction prediction) {}

  /** A tail and its effects over one base. */
  private static final class State implements RecordReader {
    final NavigableMap<Stamp, ExecutedWrite> tail = new TreeMap<>();
    final NavigableMap<RecordKey, TentativeValue> overlay = new TreeMap<>();
    private final RecordReader base;

    State(RecordReader base) {
      this.base = base;
    }

    ExecutedWrite addWrite(Stamp stamp, Write write, Execution execution) {
      for (int index = 0; index < execution.getEffectCount(); index++) {
        RecordKey key = execution.getEffectKey(index);
        overlay.put(key, new TentativeValue(key, execution.getEffectValue(index)));
      }
      ExecutedWrite executed = new ExecutedWrite(stamp, write, Prediction.of(execution));
      tail.put(stamp, executed);
      return executed;
    }

    @Override
    public byte @Nullable [] read(RecordKey key) {
      TentativeValue tentative = overlay.get(key);
      return tentative == null ? base.read(key) : tentative.value();
    }

    @Override
    public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
      Set<RecordKey> writtenKeys = overlay.subMap(start, end).keySet();
      return Stream.concat(
              writtenKeys.stream(), base.listKeys(start, end, limit + writtenKeys.size()).stream())
          .sorted()
          .distinct()
          .filter(key -> read(key) != null)
          .limit(limit)
          .toList();
    }

    @Override
    public boolean holdsPartition(RecordKey key) {
      return base.holdsPartition(key);
    }
  }

  /** Builds the next state by merging the published tail with the insertions. */
  private final class Pass {
    final State next;
    private final Rebase rebase;
    private final Set<Stamp> removals = new HashSet<>();
    private final Set<Stamp> displacedStamps = new HashSet<>();
    private final Map<Stamp, Promotion> promotions = new HashMap<>();
    private final NavigableMap<Stamp, Write> insertions = new TreeMap<>();
    private final TailEdits edits;
    private Stamp lastStamp = new Stamp(0, 0, 0);

    Pass(Rebase rebase, TailEdits edits) {
      this.edits = edits;
      this.rebase = rebase;
      next = new State(rebase.base());
    }

    boolean runStep() {
      if (takeEdit()) {
        return true;
      }
      Map.Entry<Stamp, ExecutedWrite> old = published.tail.higherEntry(lastStamp);
      if (!insertions.isEmpty()
          && (old == null || insertions.firstKey().compareTo(old.getKey()) < 0)) {
        Map.Entry<Stamp, Write> insertion = insertions.pollFirstEntry();
        redoWrite(insertion.getKey(), insertion.getValue(), null);
        return true;
      }
      if (old != null) {
        Write write = old.getValue().write();
        redoWrite(
            old.getKey(),
            displacedStamps.contains(old.getKey()) ? write.asFallback() : write,
            old.getValue().prediction());
      }
      return old != null;
    }

    /** Returns false once all edits are taken. */
    private boolean takeEdit() {
      Rebase.Insertion insertion = edits.pollInsertion();
      if (insertion != null) {
        insertions.put(insertion.stamp(), insertion.write());
        if (insertion.displacedStamp() != null) {
          displacedStamps.add(insertion.displacedStamp());
        }
        Rebase.PromotedCopy promoted = insertion.promotedCopy();
        if (promoted != null) {
          promotions.putIfAbsent(promoted.stamp(), promoted.promotion());
        }
      }
      Stamp removal = edits.pollRemoval();
      if (removal != null) {
        removals.add(removal);
      }
      return insertion != null || removal != null || !edits.isComplete();
    }

    private void redoWrite(Stamp stamp, Write write, @Nullable Prediction oldPrediction) {
      Invariants.check(stamp.compareTo(lastStamp) > 0, "inserted %s after %s", stamp, lastStamp);
      lastStamp = stamp;
      if (rebase.committedVector().covers(stamp) || removals.contains(stamp)) {
        return;
      }
      if (write.getPromotion() == Promotion.NONE) {
        write = write.withPromotion(promotions.getOrDefault(stamp, Promotion.NONE));
      }
      ExecutedWrite executed =
          next.addWrite(stamp, write, runWrite(write, next, oldPrediction != null));
      if (oldPrediction != null && !oldPrediction.hasSameOutcomeAndResult(executed.prediction())) {
        changedWrites.add(executed);
      }
    }
  }

  public TextbookView(WriteRunner runner, RecordReader base, PredictionListener listener) {
    super(runner, base);
    this.listener = listener;
    published = new State(base);
  }

  @Override
  public @Nullable TentativeValue get(RecordKey key) {
    return published.overlay.get(key);
  }

  @Override
  public Iterator<TentativeValue> scan(RecordKey from) {
    return published.overlay.tailMap(from, true).values().iterator();
  }

  @Override
  public @Nullable Prediction getPrediction(Stamp stamp) {
    ExecutedWrite executed = published.tail.get(stamp);
    return executed == null ? null : executed.prediction();
  }

  @Override
  public long getWriteCount() {
    return published.tail.size();
  }

  @Override
  RecordReader openPublishedReader() {
    return published;
  }

  @Override
  void appendWrite(Stamp stamp, Write write, Execution execution) {
    published.addWrite(stamp, write, execution);
  }

  @Override
  void appendUnexecutedWrite(Stamp stamp, Write write) {
    published.addWrite(stamp, write, Execution.DEFERRED);
    unexecutedStamps.add(stamp);
  }

  @Override
  public boolean isUnexecuted(Stamp stamp) {
    return unexecutedStamps.contains(stamp);
  }

  @Override
  public boolean isFallback(Stamp stamp) {
    ExecutedWrite executed = published.tail.get(stamp);
    return executed != null && executed.write().isFallback();
  }

  @Override
  public Promotion getPromotion(Stamp stamp) {
    ExecutedWrite executed = published.tail.get(stamp);
    return executed == null ? Promotion.NONE : executed.write().getPromotion();
  }

  @Override
  void startPass(Rebase rebase, TailEdits edits) {
    pass = new Pass(rebase, edits);
  }

  @Override
  boolean stepPass() {
    return pass != null && pass.runStep();
  }

  @Override
  void publishPass() {
    published = Objects.requireNonNull(pass).next;
    pass = null;
    unexecutedStamps.clear();
  }

  @Override
  boolean stepAfterPublication() {
    ExecutedWrite changed = changedWrites.poll();
    if (changed != null) {
      listener.onPredictionChanged(changed.stamp(), changed.write(), changed.prediction());
    }
    return changed != null;
  }

  @Override
  boolean reclaimSpace() {
    return false;
  }

  @Override
  public void close() {
    published = new State(getPublishedBase());
    pass = null;
  }
}
