package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.engine.value.ValueType;
import java.util.Arrays;

/**
 * The memory and the meter of one execution, reused for the next. Owned by one thread.
 *
 * <p>Values are appended to one buffer in canonical form and never change. A <em>reference</em> is
 * a value's offset there, so evaluation allocates no objects, equality is a comparison of bytes,
 * and the buffer's length is the number of bytes allocated.
 *
 * <p>A record may be present only as its {@link RecordHead}. Access to single fields works on that,
 * and any other use throws {@link BodyRequiredException}. The frame then also keeps an upper bound
 * of what the cold fields would have cost, so that no limit depends on how a record is stored.
 */
public final class Frame {
  public static final int NULL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;

  /** The start of every constant pool, which gives the three references above their meaning. */
  static final byte[] PREDEFINED_VALUES = {Encoding.NULL, Encoding.FALSE, Encoding.TRUE};

  private static final int INITIAL_BYTES = 16 << 10;
  private static final int INITIAL_STACK_SIZE = 256;
  private static final int BYTES_PER_STEP = 16;

  private final RecordAccess records;
  private final WriteAccess write;
  private final CounterTrace totalTrace = new CounterTrace(null);
  private final CounterTrace counterTrace = new CounterTrace(totalTrace);
  private byte[] bytes = new byte[INITIAL_BYTES];
  private int length;
  private int[] slots = new int[0];
  private int[] stack = new int[INITIAL_STACK_SIZE];
  private int stackSize;
  private int remainingSteps = ExecutionLimits.MAX_STEPS;
  private long earlierCostSteps;
  private boolean hasHead;
  private long coldSteps;
  private long coldBytes;

  public Frame(RecordAccess records, WriteAccess write) {
    this.write = write;
    this.records = records;
  }

  /** Starts an execution. Nothing of the previous one can affect it. */
  public void reset(ConstantPool constants) {
    earlierCostSteps = getTotalCostSteps();
    if (bytes.length > INITIAL_BYTES * 64) {
      bytes = new byte[INITIAL_BYTES];
      stack = new int[INITIAL_STACK_SIZE];
    }
    int[] initialSlots = constants.initialSlots();
    if (slots.length < initialSlots.length) {
      slots = new int[initialSlots.length];
    }
    System.arraycopy(initialSlots, 0, slots, 0, initialSlots.length);
    length = 0;
    stackSize = 0;
    remainingSteps = ExecutionLimits.MAX_STEPS;
    hasHead = false;
    coldSteps = 0;
    coldBytes = 0;
    appendEncoded(constants.values(), 0, constants.values().length);
  }

  public RecordAccess getRecords() {
    return records;
  }

  public CounterTrace getCounterTrace() {
    return counterTrace;
  }

  public CounterTrace getTotalTrace() {
    return totalTrace;
  }

  public WriteAccess getWrite() {
    return write;
  }

  /** Returns the cost of all executions so far: their steps, and their allocated bytes as steps. */
  public long getTotalCostSteps() {
    return earlierCostSteps + ExecutionLimits.MAX_STEPS - remainingSteps + length / BYTES_PER_STEP;
  }

  /** Returns the buffer, which the next append may replace with a longer copy. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the number of bytes of the buffer that this execution has written. */
  public int getLength() {
    return length;
  }

  public int getSlot(int slot) {
    return slots[slot];
  }

  public void setSlot(int slot, int value) {
    slots[slot] = value;
  }

  public void chargeSteps(int count) {
    remainingSteps -= count;
    if (remainingSteps < 0) {
      throw AbortException.createLimitExceeded("step count", ExecutionLimits.MAX_STEPS);
    }
  }

  public void chargeBytes(int count) {
    chargeSteps(count / BYTES_PER_STEP);
  }

  /** Returns the steps that one comparison in a search costs, for a value of this size. */
  public static int getComparisonSteps(int byteCount) {
    return 1 + byteCount / BYTES_PER_STEP;
  }

  /** Accounts for searches through the cold fields of {@code head}, and for copies of them. */
  void chargeColdFields(RecordHead head, long scanCount, int copyCount) {
    coldSteps += scanCount * head.getColdScanSteps();
    coldBytes += (long) copyCount * head.getColdByteCount();
    checkColdCost();
  }

  /** Throws {@link BodyRequiredException} if whole records might have exceeded a limit by now. */
  public void checkColdCost() {
    if (hasHead
        && (coldSteps > remainingSteps
            || length + coldBytes + Encoding.MAX_HEADER_BYTES
                > ExecutionLimits.MAX_ALLOCATED_BYTES)) {
      throw new BodyRequiredException();
    }
  }

  public boolean isHead(int value) {
    return bytes[value] == RecordHead.TAG;
  }

  /** Throws {@link BodyRequiredException} if {@code value} is a head. */
  public void checkComplete(int value) {
    if (isHead(value)) {
      throw new BodyRequiredException();
    }
  }

  public byte getTag(int value) {
    return bytes[value];
  }

  public int getContentStart(int value) {
    return Encoding.getContentStart(bytes, value);
  }

  /** Returns the offset after {@code value}, which inside a container is the next element. */
  public int getEnd(int value) {
    return Encoding.getEnd(bytes, value);
  }

  public boolean getBoolean(int value) {
    byte tag = bytes[value];
    if (tag != Encoding.TRUE && tag != Encoding.FALSE) {
      throw createTypeError("a bool", value);
    }
    return tag == Encoding.TRUE;
  }

  public long getInt(int value) {
    if (!Encoding.isInt(bytes[value])) {
      throw createTypeError("an int", value);
    }
    return Encoding.readInt(bytes, value);
  }

  public String getString(int value) {
    checkString(value);
    return Encoding.readString(bytes, value);
  }

  public void checkString(int value) {
    if (!Encoding.isString(bytes[value])) {
      throw createTypeError("a string", value);
    }
  }

  public void checkMap(int value) {
    if (bytes[value] != Encoding.MAP) {
      throw createTypeError("a map", value);
    }
  }

  public void checkMapOrHead(int value) {
    if (!isMapOrHead(value)) {
      throw createTypeError("a map", value);
    }
  }

  private boolean isMapOrHead(int value) {
    return bytes[value] == Encoding.MAP || isHead(value);
  }

  /** Returns the start of a string, for an error message. */
  public String abbreviateString(int value) {
    String text = Encoding.readString(bytes, value);
    int count = Math.min(text.codePointCount(0, text.length()), 100);
    chargeBytes(text.length());
    return text.substring(0, text.offsetByCodePoints(0, count));
  }

  public byte[] copyValue(int value) {
    return Arrays.copyOfRange(bytes, value, getEnd(value));
  }

  public boolean areEqual(int left, int right) {
    if (hasHead && isMapOrHead(left) && isMapOrHead(right)) {
      checkComplete(left);
      checkComplete(right);
    }
    if (bytes[left] != bytes[right]) {
      return false;
    }
    // The encoding is prefix-free, so the values are equal if the left one matches in full.
    int count = getEnd(left) - left;
    chargeBytes(count);
    return count == 1
        || (right + count <= length
            && Arrays.equals(bytes, left, left + count, bytes, right, right + count));
  }

  public EvaluationException createTypeError(String expected, int value) {
    checkComplete(value);
    ValueType actual = Encoding.getType(bytes, value);
    return new EvaluationException("expected " + expected + ", found " + actual, value);
  }

  /** Appends bytes that are already encoded, and returns the offset of the first. */
  public int appendEncoded(byte[] source, int start, int end) {
    reserveCapacity(end - start);
    int value = length;
    System.arraycopy(source, start, bytes, value, end - start);
    length += end - start;
    return value;
  }

  /** Appends a whole record or a head. */
  public int appendRecord(byte[] row) {
    if (row[0] == RecordHead.TAG) {
      hasHead = true;
      chargeColdFields(new RecordHead(row, 0), 0, 1);
    }
    return appendEncoded(row, 0, row.length);
  }

  public int appendInt(long number) {
    reserveCapacity(Encoding.MAX_HEADER_BYTES);
    int value = length;
    length = Encoding.writeInt(bytes, value, number);
    return value;
  }

  public int appendString(byte[] utf8) {
    return appendString(utf8, 0, utf8.length);
  }

  public int appendString(byte[] utf8, int start, int end) {
    int value = appendHeader(Encoding.STRING, end - start);
    appendEncoded(utf8, start, end);
    return value;
  }

  /** Starts a value. The caller appends exactly {@code contentLength} bytes next. */
  int appendHeader(byte tag, long contentLength) {
    reserveCapacity(Encoding.MAX_HEADER_BYTES + contentLength);
    int value = length;
    length = Encoding.writeHeader(bytes, value, tag, (int) contentLength);
    return value;
  }

  /** Appends a copy of this buffer's range {@code [start, end)}. */
  void appendRange(int start, int end) {
    appendEncoded(bytes, start, end);
  }

  public int getStackSize() {
    return stackSize;
  }

  /** Holds a reference until its container is built. Steps bound the stack's size. */
  public void push(int value) {
    if (stackSize == stack.length) {
      stack = Arrays.copyOf(stack, stackSize * 2);
    }
    stack[stackSize++] = value;
  }

  public int getStackEntry(int index) {
    return stack[index];
  }

  void setStackEntry(int index, int value) {
    stack[index] = value;
  }

  public void truncateStack(int newSize) {
    stackSize = newSize;
  }

  /** Pops the entries from {@code base} up into a list, or into a map if their keys are sorted. */
  public int popContainer(byte tag, int base) {
    long contentLength = 0;
    for (int index = base; index < stackSize; index++) {
      checkComplete(stack[index]);
      contentLength += getEnd(stack[index]) - stack[index];
    }
    int container = appendHeader(tag, contentLength);
    for (int index = base; index < stackSize; index++) {
      appendRange(stack[index], getEnd(stack[index]));
    }
    stackSize = base;
    return container;
  }

  /** Appends a head with the descriptor of {@code head} and the fields of {@code map}. */
  int appendHead(int head, int map) {
    int descriptorStart = getContentStart(head);
    int descriptorEnd = RecordHead.getFieldsStart(bytes, head);
    int fieldsStart = getContentStart(map);
    int fieldsEnd = getEnd(map);
    int result =
        appendHeader(
            RecordHead.TAG, (long) descriptorEnd - descriptorStart + fieldsEnd - fieldsStart);
    appendRange(descriptorStart, descriptorEnd);
    appendRange(fieldsStart, fieldsEnd);
    return result;
  }

  private void reserveCapacity(long count) {
    if (count > bytes.length - length) {
      growBuffer(length + count);
    }
  }

  /** The capacity never exceeds the limit, so a buffer left by an earlier execution is no help. */
  private void growBuffer(long requiredCapacity) {
    int limit = ExecutionLimits.MAX_ALLOCATED_BYTES;
    if (requiredCapacity > limit) {
      throw AbortException.createLimitExceeded("allocated byte count", limit);
    }
    bytes = Arrays.copyOf(bytes, Math.clamp(bytes.length * 2L, (int) requiredCapacity, limit));
  }
}
