package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.ReferenceCount;
import io.oxbow.storage.StoreSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One holder's view of a snapshot that all views of the same state share. */
final class StoredView implements StateView {
  private final StoreSnapshot snapshot;
  private final StoreHeader header;
  private final ReferenceCount references;
  private final AtomicBoolean closed = new AtomicBoolean();

  StoredView(StoreSnapshot snapshot, StoreHeader header) {
    this(snapshot, header, new ReferenceCount("state view", snapshot::close));
  }

  private StoredView(StoreSnapshot snapshot, StoreHeader header, ReferenceCount references) {
    this.snapshot = snapshot;
    this.header = header;
    this.references = references;
  }

  /** Returns another view of the same state, which is closed separately. */
  StoredView shareView() {
    references.retain();
    return new StoredView(snapshot, header, references);
  }

  @Override
  public Position getPosition() {
    return header.position();
  }

  @Override
  public long getTombstoneHorizon() {
    return header.tombstoneHorizon();
  }

  @Override
  public @Nullable Effect get(RecordKey key) {
    checkOpen();
    if (key.getPartitionLength() == 0) {
      return null;
    }
    return VerdictKeys.isRunKey(key)
        ? findFloor(key, key)
        : StoredRecords.decodeLiveRecord(key, snapshot.get(StoredRecords.getStoredKey(key)));
  }

  @Override
  public byte @Nullable [] findBody(RecordKey bodyKey, long bodyHash) {
    byte[] current = StateView.super.findBody(bodyKey, bodyHash);
    return current != null ? current : ReplacedBodies.findBody(snapshot, bodyKey, bodyHash);
  }

  @Override
  public StateCursor openCursor(KeyRange range, Direction direction) {
    checkOpen();
    KeyRange records = range.intersect(KeyRange.ALL_RECORDS);
    StateCursor rows =
        VerdictKeys.mayContainRuns(records)
            ? VerdictFloor.hideCoveredRuns(
                this, records, new PackedCursor(snapshot, records, direction))
            : new RowCursor(snapshot, records, direction);
    return mayContainBodies(records)
        ? new MergeCursor(
            rows,
            new RowCursor(snapshot, StoredRecords.getBodyRange(records), direction),
            direction)
        : rows;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      references.release();
    }
  }

  private void checkOpen() {
    if (closed.get()) {
      throw new IllegalStateException("view at CSN " + getPosition().getCsn() + " is closed");
    }
  }

  /** Spares a second iterator to scans of internal partitions, of records and of index entries. */
  private static boolean mayContainBodies(KeyRange range) {
    byte[] start = range.startKey();
    if (range.isEmpty() || (start[0] == '_' && range.endKey()[0] == '_')) {
      return false;
    }
    for (int index = 0; index < start.length; index++) {
      if (start[index] == 0) {
        RecordKey firstBody =
            SplitRecords.getBodyKey(RecordKey.wrap(Arrays.copyOf(start, index + 1)));
        return Arrays.compareUnsigned(range.endKey(), firstBody.getEncoded()) > 0;
      }
    }
    return true;
  }
}
