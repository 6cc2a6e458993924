package io.oxbow.replay;

import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.value.CounterShift;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.PagedHeap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node in paged memory per <em>counter run</em>: consecutive accesses to a key that share a
 * {@link CounterRange}. A shift of the run changes only this node, which holds the sum of the
 * shifts that the members' stored outputs lack. {@link AccessTable} maintains the membership. Owned
 * by one thread.
 */
final class CounterRunTable {
  /** Bounds the accesses that one split visits. */
  private static final int MAX_MEMBER_COUNT = 64;

  /** An access may narrow a run's range to this, however much wider that is. */
  private static final long MIN_SHARED_DELTA = 32;

  /** Keeps a shifted total far from overflow. */
  private static final long MAX_TOTAL_DELTA = 1L << 54;

  // Offsets in a node. The range is relative to the shifted values.
  private static final int FIRST_MEMBER = 0;
  private static final int LAST_MEMBER = 4;
  private static final int MEMBER_COUNT = 8;
  private static final int FIELDS_INDEX = 12;
  private static final int MAX_DECREASE = 16;
  private static final int MAX_INCREASE = 24;
  private static final int COUNTER_DELTA = 32;
  private static final int TOTAL_DELTA = 40;
  private static final int TOTAL_STATE = 48;
  private static final int NODE_BYTES = 56;

  // The values of TOTAL_STATE. The stored outputs lack the total unless it is TOTAL_STORED.
  private static final int TOTAL_STORED = 0;
  private static final int TOTAL_ABSENT = 1;
  private static final int TOTAL_ADDED = 2;

  private final PagedHeap heap;
  private final BumpAllocator allocator;

  /**
   * Pairs of encoded field names: a counter's, and then its total's or an empty one. They come from
   * stored procedures, so there are few.
   */
  private final List<byte[]> fieldNames = new ArrayList<>();

  CounterRunTable(PagedHeap heap) {
    this.heap = heap;
    allocator = new BumpAllocator(heap);
  }

  /** Returns a number that stands for the names of the fields of {@code range} in {@code input}. */
  int internFields(CounterRange range, byte[] input) {
    byte[] counterName = CounterShift.getFieldName(input, range.fieldIndex());
    byte[] totalName =
        range.totalIndex() == CounterShift.NO_FIELD
            ? Objects.requireNonNullElse(range.absentTotalName(), new byte[0])
            : CounterShift.getFieldName(input, range.totalIndex());
    int index = 0;
    while (index < fieldNames.size()
        && !(Arrays.equals(fieldNames.get(index), counterName)
            && Arrays.equals(fieldNames.get(index + 1), totalName))) {
      index += 2;
    }
    if (index == fieldNames.size()) {
      fieldNames.add(counterName);
      fieldNames.add(totalName);
    }
    return index;
  }

  int addRun(int member, int fieldsIndex, CounterRange range) {
    int run = allocator.allocateZeroed(NODE_BYTES);
    setMembers(run, member, member, 1);
    heap.putInt(run, FIELDS_INDEX, fieldsIndex);
    heap.putInt(run, TOTAL_STATE, getTotalState(range));
    heap.putLong(run, MAX_DECREASE, range.maxDecrease());
    heap.putLong(run, MAX_INCREASE, range.maxIncrease());
    return run;
  }

  /** Returns a run with the fields, range and shifts of {@code run}. Its members are undefined. */
  int copyRun(int run) {
    int copy = allocator.allocate(NODE_BYTES);
    for (int offset = 0; offset < NODE_BYTES; offset += Long.BYTES) {
      heap.putLong(copy, offset, heap.getLong(run, offset));
    }
    return copy;
  }

  /** Makes {@code member} the last of {@code run}, unless one range would not suit both. */
  boolean tryExtendRun(int run, int member, int fieldsIndex, CounterRange range) {
    long maxDecrease = heap.getLong(run, MAX_DECREASE);
    long maxIncrease = heap.getLong(run, MAX_INCREASE);
    if (getMemberCount(run) == MAX_MEMBER_COUNT
        || heap.getInt(run, FIELDS_INDEX) != fieldsIndex
        || heap.getInt(run, TOTAL_STATE) != getTotalState(range)
        || isShifted(run)
        || !canShareLimit(maxDecrease, range.maxDecrease())
        || !canShareLimit(maxIncrease, range.maxIncrease())) {
      return false;
    }
    setMembers(run, getFirstMember(run), member, getMemberCount(run) + 1);
    heap.putLong(run, MAX_DECREASE, Math.min(maxDecrease, range.maxDecrease()));
    heap.putLong(run, MAX_INCREASE, Math.min(maxIncrease, range.maxIncrease()));
    return true;
  }

  private static int getTotalState(CounterRange range) {
    return range.absentTotalName() == null ? TOTAL_STORED : TOTAL_ABSENT;
  }

  /** A shift beyond a run's range executes all members, so one near a threshold stays apart. */
  private static boolean canShareLimit(long firstDelta, long secondDelta) {
    return Math.min(firstDelta, secondDelta)
        >= Math.min(Math.max(firstDelta, secondDelta) / 2, MIN_SHARED_DELTA);
  }

  void freeRun(int run) {
    heap.free(run);
  }

  int getFirstMember(int run) {
    return heap.getInt(run, FIRST_MEMBER);
  }

  int getLastMember(int run) {
    return heap.getInt(run, LAST_MEMBER);
  }

  int getMemberCount(int run) {
    return heap.getInt(run, MEMBER_COUNT);
  }

  void setMembers(int run, int first, int last, int count) {
    heap.putInt(run, FIRST_MEMBER, first);
    heap.putInt(run, LAST_MEMBER, last);
    heap.putInt(run, MEMBER_COUNT, count);
  }

  /** Returns the encoded name of the total that the members' records may gain, or null. */
  byte @Nullable [] findAbsentTotal(int run) {
    return heap.getInt(run, TOTAL_STATE) == TOTAL_ABSENT ? getTotalName(run) : null;
  }

  /** Gives the records of all members the total 0. {@link #findAbsentTotal} must have found it. */
  void addTotal(int run) {
    heap.putInt(run, TOTAL_STATE, TOTAL_ADDED);
  }

  /** Returns whether {@code shift} changes only the run's fields, and stays within its range. */
  boolean allowsShift(int run, CounterShift shift) {
    long delta = shift.getDelta(getCounterName(run));
    long totalDelta = shift.getDelta(getTotalName(run));
    long shiftedTotal = heap.getLong(run, TOTAL_DELTA);
    return shift.getFieldCount() == (delta == 0 ? 0 : 1) + (totalDelta == 0 ? 0 : 1)
        && delta >= -heap.getLong(run, MAX_DECREASE)
        && delta <= heap.getLong(run, MAX_INCREASE)
        && totalDelta >= -MAX_TOTAL_DELTA - shiftedTotal
        && totalDelta <= MAX_TOTAL_DELTA - shiftedTotal;
  }

  /** Shifts all members of a run that {@link #allowsShift allows} it. */
  void addShift(int run, CounterShift shift) {
    long delta = shift.getDelta(getCounterName(run));
    addToField(run, MAX_DECREASE, delta);
    addToField(run, MAX_INCREASE, -delta);
    addToField(run, COUNTER_DELTA, delta);
    addToField(run, TOTAL_DELTA, shift.getDelta(getTotalName(run)));
  }

  boolean isShifted(int run) {
    return heap.getInt(run, TOTAL_STATE) == TOTAL_ADDED
        || heap.getLong(run, COUNTER_DELTA) != 0
        || heap.getLong(run, TOTAL_DELTA) != 0;
  }

  /** Returns the output of a member of {@code run} that has stored {@code storedOutput}. */
  byte[] applyShifts(int run, byte[] storedOutput) {
    byte[] output = shiftField(storedOutput, getCounterName(run), heap.getLong(run, COUNTER_DELTA));
    if (heap.getInt(run, TOTAL_STATE) == TOTAL_ADDED) {
      output = CounterShift.addZeroField(output, getTotalName(run));
    }
    return shiftField(output, getTotalName(run), heap.getLong(run, TOTAL_DELTA));
  }

  private static byte[] shiftField(byte[] record, byte[] name, long delta) {
    return delta == 0 ? record : new CounterShift(name, delta).applyTo(record);
  }

  private void addToField(int run, int offset, long delta) {
    heap.putLong(run, offset, heap.getLong(run, offset) + delta);
  }

  private byte[] getCounterName(int run) {
    return fieldNames.get(heap.getInt(run, FIELDS_INDEX));
  }

  private byte[] getTotalName(int run) {
    return fieldNames.get(heap.getInt(run, FIELDS_INDEX) + 1);
  }

  void transferState(Archive archive) {
    allocator.transferState(archive);
    archive.transferByteArrays(fieldNames);
  }
}
