package io.oxbow.site.replica;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.RebaseKeyListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Queues the keys whose record in a published view may have changed, for the watches. While there
 * are none it records nothing. Owned by the main loop.
 */
public final class ViewChanges implements RebaseKeyListener {
  /** Beyond this many keys in the queue or in one rebase, every key counts as changed. */
  private static final int MAX_KEY_COUNT = 1 << 18;

  /** Receives the queued changes. */
  public interface Listener {
    void onKeyChanged(RecordKey key, boolean isCommitted);

    void onAllKeysChanged();
  }

  private record Run(int keyCount, IntFunction<RecordKey> keys, boolean isCommitted) {}

  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  /** The index of the next key in the first run. */
  private int keyIndex;

  private long queuedKeyCount;
  private boolean haveAllKeysChanged;

  /** Null while nothing is recorded. */
  private @Nullable Runnable onQueued;

  /** The keys whose tentative value the running rebase changes; null if some are not known. */
  private @Nullable List<RecordKey> stagedKeys;

  /** {@code listener} runs while the replica changes, so it must not read the view. */
  public void startRecording(Runnable listener) {
    onQueued = listener;
  }

  public void stopRecording() {
    onQueued = null;
    stagedKeys = null;
    clearQueue();
  }

  public boolean isEmpty() {
    return runs.isEmpty() && !haveAllKeysChanged;
  }

  /** Passes at most {@code keyBudget} queued keys to each of {@code listeners}. */
  public void drainKeys(int keyBudget, List<Listener> listeners) {
    if (haveAllKeysChanged) {
      haveAllKeysChanged = false;
      listeners.forEach(Listener::onAllKeysChanged);
    }
    for (int count = 0; count < keyBudget && !runs.isEmpty(); count++) {
      Run run = runs.getFirst();
      RecordKey key = run.keys().apply(keyIndex++);
      queuedKeyCount--;
      if (keyIndex == run.keyCount()) {
        keyIndex = 0;
        runs.removeFirst();
      }
      if (!SplitRecords.isHiddenKey(key)) {
        listeners.forEach(listener -> listener.onKeyChanged(key, run.isCommitted()));
      }
    }
  }

  /** Records a write that was appended to the published view. */
  void addExecution(Execution execution) {
    if (onQueued != null) {
      addRun(execution.getEffectCount(), execution::getEffectKey, /* isCommitted= */ false);
    }
  }

  void beginRebase() {
    stagedKeys = onQueued == null ? null : new ArrayList<>();
  }

  /** {@code committed} is null if the changes of the committed prefix are not known. */
  void publishRebase(@Nullable List<Rebase.Change> committed) {
    List<RecordKey> staged = stagedKeys;
    stagedKeys = null;
    if (onQueued == null) {
      return;
    }
    if (staged == null || committed == null) {
      markAllKeysChanged();
    } else {
      addRun(committed.size(), index -> committed.get(index).key(), /* isCommitted= */ true);
      addRun(staged.size(), staged::get, /* isCommitted= */ false);
    }
  }

  @Override
  public boolean isListening() {
    return stagedKeys != null;
  }

  @Override
  public void onKeyStaged(RecordKey key) {
    if (stagedKeys != null && stagedKeys.size() < MAX_KEY_COUNT) {
      stagedKeys.add(key);
    } else {
      stagedKeys = null;
    }
  }

  private void addRun(int keyCount, IntFunction<RecordKey> getKey, boolean isCommitted) {
    if (queuedKeyCount + keyCount > MAX_KEY_COUNT) {
      markAllKeysChanged();
    } else if (keyCount > 0) {
      runs.add(new Run(keyCount, getKey, isCommitted));
      queuedKeyCount += keyCount;
      Objects.requireNonNull(onQueued).run();
    }
  }

  private void markAllKeysChanged() {
    clearQueue();
    haveAllKeysChanged = true;
    Objects.requireNonNull(onQueued).run();
  }

  private void clearQueue() {
    runs.clear();
    keyIndex = 0;
    queuedKeyCount = 0;
    haveAllKeysChanged = false;
  }
}
