package io.oxbow.commit.state;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.ChangeCursor;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.state.VerdictFloor;
import io.oxbow.replication.wire.Position;
import org.jspecify.annotations.Nullable;

/**
 * An {@link AppliedState} as a view: unflushed changes over a snapshot of the store. A cursor stays
 * within one partition.
 */
final class OverlayView implements StateView {
  private final RecordCache cache;
  private final AppliedState state;
  private final CacheWindow window;
  private final StateView stored;

  /**
   * Takes ownership of {@code stored}, which lies between the flushed state and {@code state}.
   *
   * @param window must hold the unflushed changes of {@code state}
   */
  OverlayView(AppliedState state, CacheWindow window, StateView stored) {
    this.cache = state.cache();
    this.window = window;
    this.state = state;
    this.stored = stored;
  }

  @Override
  public Position getPosition() {
    return stored.getPosition().toBuilder().setCsn(state.csn()).build();
  }

  @Override
  public long getTombstoneHorizon() {
    return stored.getTombstoneHorizon();
  }

  @Override
  public @Nullable Effect get(RecordKey key) {
    CacheWindow current = cache.getWindow();
    long address = cache.find(current, key, 0);
    if (address > RecordCache.NOT_FOUND && address < state.endAddress()) {
      Effect effect = current.copyEffect(address);
      return effect.isDeletion() ? null : effect;
    }
    if (address == RecordCache.NOT_FOUND
        && cache.getWindow().getStartAddress() <= state.unflushedAddress()) {
      return stored.get(key);
    }
    // The hash index has moved on since this view, so search the view's own changes.
    try (StateCursor cursor = openCursor(KeyRange.ofPrefix(key).endAt(key), Direction.ASCENDING)) {
      return cursor.readNextLive();
    }
  }

  @Override
  public byte @Nullable [] findBody(RecordKey bodyKey, long bodyHash) {
    byte[] body = stored.findBody(bodyKey, bodyHash);
    return body != null ? body : StateView.super.findBody(bodyKey, bodyHash);
  }

  @Override
  public StateCursor openCursor(KeyRange range, Direction direction) {
    ChangeCursor changes =
        new ChangeCursor(window, state.flushUnits(), state.endAddress(), range, direction);
    return VerdictFloor.hideCoveredRuns(
        this, range, new MergeCursor(changes, stored.openCursor(range, direction), direction));
  }

  @Override
  public void close() {
    stored.close();
  }

  private final class MergeCursor implements StateCursor {
    private final ChangeCursor changes;
    private final StateCursor storedCursor;
    private final int step;
    private long address;
    private @Nullable Effect storedHead;

    MergeCursor(ChangeCursor changes, StateCursor storedCursor, Direction direction) {
      this.changes = changes;
      this.storedCursor = storedCursor;
      this.step = direction == Direction.ASCENDING ? 1 : -1;
      this.address = changes.readNextAddress();
    }

    @Override
    public @Nullable Effect readNext() {
      Effect head = storedHead == null ? storedCursor.readNext() : storedHead;
      storedHead = null;
      if (address == RecordCache.NOT_FOUND) {
        return head;
      }
      int order = head == null ? -1 : step * window.compareKey(address, head.key().getEncoded());
      if (order > 0) {
        return head;
      }
      storedHead = order < 0 ? head : null;
      Effect change = window.copyEffect(address);
      address = changes.readNextAddress();
      return change;
    }

    @Override
    public void close() {
      storedCursor.close();
    }
  }
}
