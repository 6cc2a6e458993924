package io.oxbow.replication.state;

import io.oxbow.engine.RecordKey;
import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.replication.wire.Position;
import io.oxbow.storage.ReferenceCount;
import io.oxbow.storage.StoreIterator;
import io.oxbow.storage.StoreSnapshot;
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
    return key.getPartitionLength() == 0
        ? null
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
    return mayContainBodies(records)
        ? new MergeCursor(records, direction)
        : new Cursor(records, direction);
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

  /** Spares the many short scans of internal partitions a second iterator. */
  private static boolean mayContainBodies(KeyRange range) {
    return !range.isEmpty() && (range.startKey()[0] != '_' || range.endKey()[0] != '_');
  }

  /** Returns the bodies, which are stored apart, in key order with the other rows. */
  private final class MergeCursor implements StateCursor {
    private final Cursor records;
    private final Cursor bodies;
    private final int orderSign;
    private @Nullable Effect nextRecord;
    private @Nullable Effect nextBody;

    MergeCursor(KeyRange range, Direction direction) {
      records = new Cursor(range, direction);
      bodies = new Cursor(StoredRecords.getBodyRange(range), direction);
      orderSign = direction == Direction.ASCENDING ? 1 : -1;
    }

    @Override
    public @Nullable Effect readNext() {
      Effect record = nextRecord == null ? records.readNext() : nextRecord;
      Effect body = nextBody == null ? bodies.readNext() : nextBody;
      boolean isRecordFirst =
          body == null
              || (record != null
                  && orderSign * Integer.signum(record.key().compareTo(body.key())) < 0);
      nextRecord = isRecordFirst ? null : record;
      nextBody = isRecordFirst ? body : null;
      return isRecordFirst ? record : body;
    }

    @Override
    public void close() {
      records.close();
      bodies.close();
    }
  }

  /** Iterates over a range of stored keys. */
  private final class Cursor implements StateCursor {
    private final KeyRange range;
    private final Direction direction;
    private final @Nullable StoreIterator iterator;
    private boolean started;
    private boolean ended;

    Cursor(KeyRange range, Direction direction) {
      this.range = range;
      this.direction = direction;
      iterator = range.isEmpty() ? null : snapshot.openIterator(range.startKey(), range.endKey());
    }

    @Override
    public @Nullable Effect readNext() {
      if (iterator == null || ended) {
        return null;
      }
      if (direction == Direction.ASCENDING) {
        ended = !(started ? iterator.moveNext() : iterator.seek(range.startKey()));
      } else {
        ended = !(started ? iterator.movePrevious() : iterator.seekForPrev(range.endKey()));
      }
      started = true;
      return ended
          ? null
          : StoredRecords.decodeRecord(
              StoredRecords.decodeKey(iterator.getKey()), iterator.getValue());
    }

    @Override
    public void close() {
      if (iterator != null) {
        iterator.close();
      }
    }
  }
}
