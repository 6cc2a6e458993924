package io.oxbow.site.replica;

import io.oxbow.engine.RecordKey;
import io.oxbow.replay.Rebase;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Committed changes in a few flat arrays. They may wait a second for their rebase, and as four
 * objects each they would lengthen every young collection. One thread at a time uses a list.
 */
public final class ChangeList extends AbstractList<Rebase.Change> implements RandomAccess {
  private static final int SEGMENT_CHANGES = 1024;

  /** Up to {@link #SEGMENT_CHANGES} changes: each a key, the value's length plus 1, and a value. */
  private static final class Segment {
    final ByteWriter bytes = new ByteWriter(256);
    int[] offsets = new int[4];
    int changeCount;
  }

  private final List<Segment> segments = new ArrayList<>(1);
  private int changeCount;
  private long heapBytes;

  /** The segment of the last {@link #get}, which spares sequential reads a search. */
  private int cursorSegmentIndex;

  private int cursorFirstIndex;

  long getHeapBytes() {
    return heapBytes;
  }

  void addChange(Rebase.Change change) {
    if (segments.isEmpty() || segments.getLast().changeCount == SEGMENT_CHANGES) {
      segments.add(new Segment());
    }
    Segment segment = segments.getLast();
    if (segment.changeCount == segment.offsets.length) {
      segment.offsets = Arrays.copyOf(segment.offsets, 2 * segment.changeCount);
    }
    ByteWriter bytes = segment.bytes;
    int initialCapacity = bytes.getBuffer().length;
    segment.offsets[segment.changeCount++] = bytes.getLength();
    bytes.writeBytes(change.key().getEncoded());
    byte[] value = change.value();
    bytes.writeVarint(value == null ? 0 : value.length + 1);
    if (value != null) {
      bytes.writeRaw(value);
    }
    changeCount++;
    heapBytes += Integer.BYTES + bytes.getBuffer().length - initialCapacity;
  }

  /** Appends the changes of {@code other} without copying. It must not be used afterwards. */
  void addChanges(ChangeList other) {
    segments.addAll(other.segments);
    changeCount += other.changeCount;
    heapBytes += other.heapBytes;
  }

  @Override
  public int size() {
    return changeCount;
  }

  @Override
  public Rebase.Change get(int index) {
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
    int offset = segment.offsets[index - cursorFirstIndex];
    ByteReader input =
        new ByteReader(segment.bytes.getBuffer(), offset, segment.bytes.getLength() - offset);
    RecordKey key = RecordKey.wrap(input.readBytes());
    int valueLength = (int) input.readVarint() - 1;
    return new Rebase.Change(key, valueLength < 0 ? null : input.readRaw(valueLength));
  }
}
