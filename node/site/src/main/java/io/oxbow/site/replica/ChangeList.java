package io.oxbow.site.replica;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replay.Rebase;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;

/**
 * Committed changes in a few flat arrays. They may wait a second for their rebase, and as four
 * objects each they would lengthen every young collection. The arrays are reused, since otherwise a
 * drain promotes enough of them to cause a full collection. One thread at a time uses a list.
 */
public final class ChangeList extends AbstractList<Rebase.Change> implements RandomAccess {
  static final int SEGMENT_BYTES = 16 << 10;

  /** The first segment starts small and grows, since most lists have only a few changes. */
  private static final int INITIAL_SEGMENT_BYTES = 256;

  /** Changes, each a key, the value's length plus 1, and a value. */
  private static final class Segment {
    final ByteWriter bytes;
    int[] offsets = new int[4];
    int changeCount;

    Segment(int capacityBytes) {
      bytes = new ByteWriter(capacityBytes);
    }

    ByteReader openChange(int index) {
      return new ByteReader(bytes.getBuffer(), offsets[index], bytes.getLength() - offsets[index]);
    }
  }

  /** Released segments of {@link #SEGMENT_BYTES}. A full collection frees them. Thread-safe. */
  static final class SegmentPool {
    private final ArrayDeque<WeakReference<Segment>> segments = new ArrayDeque<>();

    private synchronized Segment takeSegment() {
      while (!segments.isEmpty()) {
        Segment segment = segments.removeLast().get();
        if (segment != null) {
          return segment;
        }
      }
      return new Segment(SEGMENT_BYTES);
    }

    private synchronized void returnSegment(Segment segment) {
      segment.bytes.truncate(0);
      segment.changeCount = 0;
      segments.add(new WeakReference<>(segment));
    }
  }

  private final SegmentPool pool;
  private final List<Segment> segments = new ArrayList<>(1);
  private int changeCount;
  private long heapBytes;
  private boolean isReleased;

  /** The segment of the last {@link #get}, which spares sequential reads a search. */
  private int cursorSegmentIndex;

  private int cursorFirstIndex;

  ChangeList(SegmentPool pool) {
    this.pool = pool;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void addChange(Rebase.Change change) {
    byte[] key = change.key().getEncoded();
    byte[] value = change.value();
    Segment segment =
        findSegmentWithRoom(
            key.length + (value == null ? 0 : value.length) + 2 * ByteWriter.MAX_VARINT_BYTES);
    if (segment.changeCount == segment.offsets.length) {
      segment.offsets = Arrays.copyOf(segment.offsets, 2 * segment.changeCount);
    }
    ByteWriter bytes = segment.bytes;
    int initialCapacity = bytes.getBuffer().length;
    segment.offsets[segment.changeCount++] = bytes.getLength();
    bytes.writeBytes(key);
    bytes.writeVarint(value == null ? 0 : value.length + 1);
    if (value != null) {
      bytes.writeRaw(value);
    }
    changeCount++;
    heapBytes += Integer.BYTES + bytes.getBuffer().length - initialCapacity;
  }

  private Segment findSegmentWithRoom(int byteCount) {
    if (segments.isEmpty() || segments.getLast().bytes.getLength() + byteCount > SEGMENT_BYTES) {
      segments.add(
          segments.isEmpty() || byteCount > SEGMENT_BYTES
              ? new Segment(Math.max(INITIAL_SEGMENT_BYTES, byteCount))
              : pool.takeSegment());
      heapBytes += segments.getLast().bytes.getBuffer().length;
    }
    return segments.getLast();
  }

  /** Lets other lists overwrite the changes. This list must not be used afterwards. */
  void releaseSegments() {
    isReleased = true;
    for (Segment segment : segments) {
      if (segment.bytes.getBuffer().length == SEGMENT_BYTES) {
        pool.returnSegment(segment);
      }
    }
    segments.clear();
  }

  /** Appends the changes of {@code other} without copying. It must not be used afterwards. */
  void addChanges(ChangeList other) {
    segments.addAll(other.segments);
    changeCount += other.changeCount;
    heapBytes += other.heapBytes;
  }

  /** Passes each change's key to {@code visitor}, without copying the values. */
  void forEachKey(Consumer<RecordKey> visitor) {
    Invariants.check(!isReleased, "a change list is read after the release of its segments");
    for (Segment segment : segments) {
      for (int index = 0; index < segment.changeCount; index++) {
        visitor.accept(RecordKey.wrap(segment.openChange(index).readBytes()));
      }
    }
  }

  @Override
  public int size() {
    return changeCount;
  }

  @Override
  public Rebase.Change get(int index) {
    Invariants.check(!isReleased, "a change list is read after the release of its segments");
    Objects.checkIndex(index, changeCount);
    if (index < cursorFirstIndex) {
      cursorSegmentIndex = 0;
      cursorFirstIndex = 0;
    }
    Segment segment = segments.get(cursorSegmentIndex);
    while (index - cursorFirstIndex >= segment.changeCount) {
      cursorFirstIndex += segment.changeCount;
      segment = segments.get(++cursorSegmentIndex);
    }
    ByteReader input = segment.openChange(index - cursorFirstIndex);
    RecordKey key = RecordKey.wrap(input.readBytes());
    int valueLength = (int) input.readVarint() - 1;
    return new Rebase.Change(key, valueLength < 0 ? null : input.readRaw(valueLength));
  }
}
