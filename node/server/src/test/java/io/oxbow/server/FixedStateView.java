package io.oxbow.server;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import java.util.Iterator;
import java.util.List;

/** A view of {@code records}, which are in key order. */
record FixedStateView(List<Effect> records) implements StateView {
  @Override
  public Position getPosition() {
    return Position.newBuilder()
        .setCsn(records.stream().mapToLong(Effect::version).max().orElse(0))
        .build();
  }

  @Override
  public long getTombstoneHorizon() {
    return 0;
  }

  @Override
  public Effect get(RecordKey key) {
    return records.stream().filter(record -> record.key().equals(key)).findAny().orElse(null);
  }

  @Override
  public StateCursor openCursor(KeyRange range, StateCursor.Direction direction) {
    Iterator<Effect> iterator =
        (direction == StateCursor.Direction.ASCENDING ? records : records.reversed())
            .stream().filter(record -> range.contains(record.key())).iterator();
    return new StateCursor() {
      @Override
      public Effect readNext() {
        return iterator.hasNext() ? iterator.next() : null;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() {}
}
