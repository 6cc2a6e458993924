package io.oxbow.consensus;

import io.oxbow.storage.DamagedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Hands committed entries to the state machine, within a window of unacknowledged bytes. A slow
 * state machine costs no heap, because the entries that it lacks are read from disk later. Owned by
 * the Raft loop.
 */
final class Delivery {
  /** Previewed entries take at most this fraction of the window. */
  private static final int PREVIEWS_PER_WINDOW = 4;

  private record DeliveredBatch(long lastIndex, long weightBytes) {}

  private record PreviewedBatch(LogPosition last, long weightBytes) {}

  private final MemberContext context;
  private final EntryLog log;
  private final WitnessGate gate;
  private final Deque<DeliveredBatch> window = new ArrayDeque<>();
  private final Deque<PreviewedBatch> previews = new ArrayDeque<>();
  private long previewBytes;
  private long windowBytes;
  private long deliveredIndex;
  private boolean installing;

  Delivery(MemberContext context, EntryLog log, WitnessGate gate, long appliedIndex) {
    this.gate = gate;
    this.context = context;
    this.log = log;
    this.deliveredIndex = appliedIndex;
  }

  long getDeliveredIndex() {
    return deliveredIndex;
  }

  boolean isInstalling() {
    return installing;
  }

  /** Returns whether the state ends before the log starts, so that only a checkpoint can help. */
  boolean lacksState() {
    return deliveredIndex < log.getBaseIndex();
  }

  /** Must not be called while the state is missing or being installed. */
  void deliverThrough(long commitIndex) {
    while (deliveredIndex < commitIndex
        && windowBytes < context.settings().maxUnacknowledgedBytes()) {
      List<LogRecord> batch = log.readBatch(deliveredIndex + 1, commitIndex);
      long weightBytes = batch.stream().mapToLong(LogRecord::getWeightBytes).sum();
      deliveredIndex = batch.getLast().index();
      window.addLast(new DeliveredBatch(deliveredIndex, weightBytes));
      windowBytes += weightBytes;
      context.listenerLoop().execute(() -> context.listener().onCommitted(toEntries(batch)));
    }
    if (deliveredIndex >= commitIndex) {
      previewEntries();
    }
  }

  private void previewEntries() {
    while (!previews.isEmpty() && previews.getFirst().last().index() <= deliveredIndex) {
      previewBytes -= previews.removeFirst().weightBytes();
    }
    if (!previews.isEmpty() && !holdsEntry(previews.getLast().last())) {
      clearPreviews();
    }
    long previewedIndex = previews.isEmpty() ? deliveredIndex : previews.getLast().last().index();
    if (previewedIndex < log.getLastIndex()
        && context.listener().usesPreviews()
        && previewBytes < context.settings().maxUnacknowledgedBytes() / PREVIEWS_PER_WINDOW) {
      List<LogRecord> batch = log.readBatch(previewedIndex + 1, log.getLastIndex());
      long weightBytes = batch.stream().mapToLong(LogRecord::getWeightBytes).sum();
      previews.addLast(
          new PreviewedBatch(
              new LogPosition(batch.getLast().term(), batch.getLast().index()), weightBytes));
      previewBytes += weightBytes;
      context.listenerLoop().execute(() -> context.listener().onAppended(toEntries(batch)));
    }
  }

  private boolean holdsEntry(LogPosition position) {
    return position.index() <= log.getLastIndex()
        && log.getTerm(position.index()) == position.term();
  }

  private void clearPreviews() {
    previews.clear();
    previewBytes = 0;
  }

  /**
   * Throws {@link DamagedDataException} if this member has committed another entry at {@code index}
   * than the group's, which has {@code term}. Only a wrong override of the restart rule causes
   * that.
   */
  void checkCommittedTerm(long index, int term) {
    long committedIndex = Math.max(deliveredIndex, log.getRecoveredCommitIndex());
    if (index >= log.getBaseIndex()
        && index <= Math.min(committedIndex, log.getLastIndex())
        && log.getTerm(index) != term) {
      // The log marks the entry as committed. Without metadata, the repair sets it aside too.
      context.disk().delete(DiskLayout.METADATA_FILE);
      context.disk().syncDirectory(DiskLayout.DIRECTORY);
      throw new DamagedDataException(
          "this member has committed entry %d of term %d, which the group has replaced by one of term %d"
              .formatted(index, log.getTerm(index), term));
    }
  }

  void acknowledge(long index) {
    while (!window.isEmpty() && window.getFirst().lastIndex() <= index) {
      windowBytes -= window.removeFirst().weightBytes();
    }
  }

  /** Has the state machine install the downloaded state at {@code index}. */
  void installCheckpoint(long index, Runnable onInstalled) {
    gate.releaseCheckpoint(index, deliveredIndex);
    replaceState(
        store -> store.installCheckpoint(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY, index),
        onInstalled);
  }

  void discardState(Runnable onDiscarded) {
    deliveredIndex = 0;
    replaceState(store -> store.discardState().thenApply(_ -> 0L), onDiscarded);
  }

  private void replaceState(
      Function<CheckpointStore, CompletableFuture<Long>> call, Runnable onReplaced) {
    installing = true;
    clearPreviews();
    context.awaitStateMachine(
        call,
        context.raftLoop(),
        appliedIndex -> {
          installing = false;
          deliveredIndex = appliedIndex;
          acknowledge(Long.MAX_VALUE);
          onReplaced.run();
        });
  }

  private static List<CommittedEntry> toEntries(List<LogRecord> batch) {
    return batch.stream().map(LogRecord::toCommittedEntry).toList();
  }
}
