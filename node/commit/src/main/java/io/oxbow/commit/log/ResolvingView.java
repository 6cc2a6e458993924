package io.oxbow.commit.log;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A view of the store that shows each {@link RunReference} as its verdict run. */
final class ResolvingView implements StateView {
  private final WriteLog log;
  private final IndexedLog.Hold hold;
  private final StateView stored;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Takes ownership of {@code stored}, and of {@code hold}, which keeps what that refers to. */
  ResolvingView(WriteLog log, IndexedLog.Hold hold, StateView stored) {
    this.log = log;
    this.hold = hold;
    this.stored = stored;
  }

  @Override
  public @Nullable Effect get(RecordKey key) {
    Effect record = stored.get(key);
    return record == null || !key.isInternal()
        ? record
        : new WriteLogReader(log).resolveRecord(record);
  }

  @Override
  public StateCursor openCursor(KeyRange range, StateCursor.Direction direction) {
    StateCursor cursor = stored.openCursor(range, direction);
    WriteLogReader reader = new WriteLogReader(log);
    return new StateCursor() {
      @Override
      public @Nullable Effect readNext() {
        Effect record = cursor.readNext();
        return record == null ? null : reader.resolveRecord(record);
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  @Override
  public byte @Nullable [] findBody(RecordKey bodyKey, long bodyHash) {
    return stored.findBody(bodyKey, bodyHash);
  }

  @Override
  public Position getPosition() {
    return stored.getPosition();
  }

  @Override
  public long getTombstoneHorizon() {
    return stored.getTombstoneHorizon();
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      stored.close();
      hold.close();
    }
  }
}
