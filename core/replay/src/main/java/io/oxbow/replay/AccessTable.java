package io.oxbow.replay;

import static io.oxbow.replay.ValueTable.NONE;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.PagedHeap;
import io.oxbow.replay.memory.Treap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The read sets and effects of the tail in paged memory: one node per write and key that it reads
 * or writes. Owned by one thread.
 *
 * <p>Each key has two chains in tentative order. <em>Writers</em> have an output, and may also
 * read; <em>readers</em> only read. The input of an access is the output of the preceding writer,
 * or the base value. Separate chains find that writer without passing any reader.
 *
 * <p>An access with a counter range is a member of a run ({@link CounterRunTable}). Each member but
 * the first is a writer that directly follows the previous member, and has read its output. A
 * change that would break this splits the run first.
 */
final class AccessTable {
  /** The size of the chain headers, which are at the start of a key's node. */
  static final int CHAIN_HEADER_BYTES = 2 * Treap.HEADER_BYTES;

  // Offsets in a node.
  private static final int CHAIN_LINKS = 0;
  private static final int KEY_NODE = CHAIN_LINKS + Treap.LINK_BYTES;
  private static final int WRITE_NODE = KEY_NODE + 4;
  private static final int NEXT_OF_WRITE = WRITE_NODE + 4;
  private static final int OUTPUT = NEXT_OF_WRITE + 4;
  private static final int OBSERVED_INPUT = OUTPUT + 4;
  private static final int IS_READ = OBSERVED_INPUT + 4;
  private static final int COUNTER_RUN = IS_READ + 4;
  private static final int NODE_BYTES = COUNTER_RUN + 4;

  private final PagedHeap heap;
  private final BumpAllocator allocator;
  private final ValueTable values;
  private final ValueTable passValues;
  private final WriteTable writes;
  private final CounterRunTable runs;
  private final Treap writers;
  private final Treap readers;

  AccessTable(
      PagedHeap heap,
      BumpAllocator allocator,
      VersionTable versions,
      ValueTable passValues,
      WriteTable writes,
      CounterRunTable runs) {
    this.runs = runs;
    this.heap = heap;
    this.allocator = allocator;
    this.passValues = passValues;
    values = new ValueTable(heap, versions);
    this.writes = writes;
    writers = new Treap(heap, 0, CHAIN_LINKS);
    readers = new Treap(heap, Treap.HEADER_BYTES, CHAIN_LINKS);
  }

  /** Records {@code access} of a write that is later than all others. */
  int appendNode(int writeNode, KeyAccess access) {
    Treap chain = access.isWritten ? writers : readers;
    return addNode(writeNode, access, chain, chain.getLast(access.keyNode));
  }

  /** Records {@code access} of the write with {@code stamp}, anywhere in the tail. */
  int insertNode(int writeNode, Stamp stamp, KeyAccess access) {
    Treap chain = access.isWritten ? writers : readers;
    int previousWriter = findPrevious(writers, access.keyNode, stamp);
    splitRunBefore(getNextWriter(access.keyNode, previousWriter));
    return addNode(
        writeNode,
        access,
        chain,
        access.isWritten ? previousWriter : findPrevious(readers, access.keyNode, stamp));
  }

  private int addNode(int writeNode, KeyAccess access, Treap chain, int previous) {
    int node = allocator.allocateZeroed(NODE_BYTES);
    heap.putInt(node, KEY_NODE, access.keyNode);
    heap.putInt(node, WRITE_NODE, writeNode);
    chain.insertAfter(access.keyNode, previous, node);
    if (access.isWritten) {
      setOutput(node, access.output);
    }
    setReadState(node, access);
    return node;
  }

  /**
   * Records whether and how an execution read the key. A writer must have the output of that
   * execution. An unchanged page stays clean.
   */
  void setReadState(int node, KeyAccess access) {
    leaveRun(node);
    if (isRead(node) != access.isRead) {
      heap.putInt(node, IS_READ, access.isRead ? 1 : 0);
    }
    if (access.counterRange != null) {
      joinRun(node, access.counterRange, Objects.requireNonNull(access.input));
    }
  }

  /** Returns NULL if the access has no counter range. */
  int getCounterRun(int node) {
    return heap.getInt(node, COUNTER_RUN);
  }

  private void joinRun(int node, CounterRange range, byte[] input) {
    int fieldsIndex = runs.internFields(range, input);
    int previous = isWriter(node) ? writers.getPrevious(node) : NULL;
    int run = previous == NULL ? NULL : getCounterRun(previous);
    if (run == NULL
        || findNextOfKey(previous) != node
        || !runs.tryExtendRun(run, node, fieldsIndex, range)) {
      run = runs.addRun(node, fieldsIndex, range);
    }
    heap.putInt(node, COUNTER_RUN, run);
  }

  /** Takes {@code node} out of its run, if any, and stores its output with the run's shifts. */
  private void leaveRun(int node) {
    int run = getCounterRun(node);
    if (run == NULL) {
      return;
    }
    if (isWriter(node) && runs.isShifted(run)) {
      heap.putInt(node, OUTPUT, values.replace(heap.getInt(node, OUTPUT), loadOutput(node)));
    }
    heap.putInt(node, COUNTER_RUN, NULL);
    int first = runs.getFirstMember(run);
    int last = runs.getLastMember(run);
    if (first == last) {
      runs.freeRun(run);
    } else if (node == first) {
      runs.setMembers(run, writers.getNext(node), last, runs.getMemberCount(run) - 1);
    } else {
      splitRunBefore(node == last ? NULL : writers.getNext(node));
      runs.setMembers(run, first, writers.getPrevious(node), runs.getMemberCount(run) - 1);
    }
  }

  /** Makes {@code node} the first member of a run, unless it is NULL or in none. */
  private void splitRunBefore(int node) {
    int run = node == NULL ? NULL : getCounterRun(node);
    if (run == NULL || runs.getFirstMember(run) == node) {
      return;
    }
    int suffixRun = runs.copyRun(run);
    int last = runs.getLastMember(run);
    int suffixCount = 1;
    for (int member = node; member != last; member = writers.getNext(member)) {
      heap.putInt(member, COUNTER_RUN, suffixRun);
      suffixCount++;
    }
    heap.putInt(last, COUNTER_RUN, suffixRun);
    runs.setMembers(suffixRun, node, last, suffixCount);
    runs.setMembers(
        run,
        runs.getFirstMember(run),
        writers.getPrevious(node),
        runs.getMemberCount(run) - suffixCount);
  }

  void setOutput(int writer, byte @Nullable [] output) {
    leaveRun(writer);
    int similar = ValueTable.isLarge(output) ? findInputHandle(writer) : NONE;
    heap.putInt(writer, OUTPUT, values.replace(heap.getInt(writer, OUTPUT), output, similar));
  }

  /** Moves the outputs of {@code writeNode} to the page that is being filled. */
  void relocateOutputs(int writeNode) {
    for (int node = writes.getFirstAccess(writeNode); node != NULL; node = getNextOfWrite(node)) {
      heap.putInt(node, OUTPUT, values.relocate(heap.getInt(node, OUTPUT)));
    }
  }

  /** Returns the previous writer's output, or else the key's cached base value, even if stale. */
  private int findInputHandle(int writer) {
    int previous = writers.getPrevious(writer);
    return previous == NULL
        ? heap.getInt(getKeyNode(writer), KeyTable.BASE_VALUE)
        : heap.getInt(previous, OUTPUT);
  }

  void freeNode(int node) {
    values.free(removeNode(node));
  }

  /** Frees a node, and returns the handle of its output, which the caller then owns. */
  int removeNode(int node) {
    leaveRun(node);
    int output = heap.getInt(node, OUTPUT);
    (output != NONE ? writers : readers).remove(getKeyNode(node), node);
    passValues.free(heap.getInt(node, OBSERVED_INPUT));
    heap.free(node);
    return output;
  }

  int getKeyNode(int node) {
    return heap.getInt(node, KEY_NODE);
  }

  int getWriteNode(int node) {
    return heap.getInt(node, WRITE_NODE);
  }

  int getNextOfWrite(int node) {
    return heap.getInt(node, NEXT_OF_WRITE);
  }

  /** Makes {@code node} follow {@code previous}, or come first, among the accesses of a write. */
  void linkInWrite(int writeNode, int previous, int node) {
    if (previous == NULL) {
      writes.setFirstAccess(writeNode, node);
    } else {
      heap.putInt(previous, NEXT_OF_WRITE, node);
    }
  }

  boolean isWriter(int node) {
    return heap.getInt(node, OUTPUT) != NONE;
  }

  boolean isRead(int node) {
    return heap.getInt(node, IS_READ) != 0;
  }

  byte @Nullable [] loadOutput(int writer) {
    byte[] stored = values.load(heap.getInt(writer, OUTPUT));
    int run = getCounterRun(writer);
    return run == NULL ? stored : runs.applyShifts(run, Objects.requireNonNull(stored));
  }

  boolean matchesOutput(int writer, byte @Nullable [] value) {
    return (value != null && getCounterRun(writer) != NULL)
        ? Arrays.equals(loadOutput(writer), value)
        : values.matches(heap.getInt(writer, OUTPUT), value);
  }

  /** Returns whether the input that the write read is recorded, because it may have changed. */
  boolean hasObservedInput(int node) {
    return heap.getInt(node, OBSERVED_INPUT) != NONE;
  }

  void setObservedInput(int node, byte @Nullable [] input) {
    splitRunBefore(node);
    heap.putInt(node, OBSERVED_INPUT, passValues.store(input));
  }

  /** Notes that the input of {@code node}, if there is one, is no longer {@code oldInput}. */
  void invalidateNode(int node, byte @Nullable [] oldInput) {
    if (node != NULL && isRead(node) && !hasObservedInput(node)) {
      setObservedInput(node, oldInput);
      writes.enqueueVisit(getWriteNode(node));
    }
  }

  byte @Nullable [] takeObservedInput(int node) {
    int handle = heap.getInt(node, OBSERVED_INPUT);
    byte[] input = values.load(handle);
    values.free(handle);
    heap.putInt(node, OBSERVED_INPUT, NONE);
    return input;
  }

  int getLastWriter(int keyNode) {
    return writers.getLast(keyNode);
  }

  boolean hasAccesses(int keyNode) {
    return writers.getLast(keyNode) != NULL || readers.getLast(keyNode) != NULL;
  }

  /** Returns whether {@code node} is its key's first writer or first reader. */
  boolean isFirstOfChain(int node) {
    return (isWriter(node) ? writers : readers).getPrevious(node) == NULL;
  }

  int getFirstOfKey(int keyNode) {
    return chooseEarlier(writers.getFirst(keyNode), readers.getFirst(keyNode));
  }

  /** Returns the last writer before {@code stamp}, whose own access is {@code node} or NULL. */
  int findPreviousWriter(int keyNode, Stamp stamp, int node) {
    return node != NULL && isWriter(node)
        ? writers.getPrevious(node)
        : findPrevious(writers, keyNode, stamp);
  }

  /** Returns the writer that follows {@code writer}, or the first one if that is NULL. */
  int getNextWriter(int keyNode, int writer) {
    return writers.getNextOrFirst(keyNode, writer);
  }

  int findWriterAfter(int keyNode, Stamp stamp) {
    return getNextWriter(
        keyNode,
        writers.findLast(keyNode, node -> writes.compareStamp(getWriteNode(node), stamp) <= 0));
  }

  /** Returns the access to the same key that follows {@code node}, or NULL. */
  int findNextOfKey(int node) {
    return findNextOfKey(getKeyNode(node), writes.getStamp(getWriteNode(node)), node);
  }

  /** Returns the first access after {@code stamp}, whose own access is {@code node} or NULL. */
  int findNextOfKey(int keyNode, Stamp stamp, int node) {
    boolean isWriter = node != NULL && isWriter(node);
    boolean isReader = node != NULL && !isWriter;
    if (isWriter) {
      // In a chain of updates, any readers are usually at its end, where writes start to conflict.
      int nextWriter = writers.getNext(node);
      if (nextWriter != NULL
          && chooseEarlier(nextWriter, readers.getFirst(keyNode)) == nextWriter) {
        return nextWriter;
      }
    }
    return chooseEarlier(
        writers.getNextOrFirst(keyNode, isWriter ? node : findPrevious(writers, keyNode, stamp)),
        readers.getNextOrFirst(keyNode, isReader ? node : findPrevious(readers, keyNode, stamp)));
  }

  private int findPrevious(Treap chain, int keyNode, Stamp stamp) {
    return chain.findLast(keyNode, node -> writes.compareStamp(getWriteNode(node), stamp) < 0);
  }

  private int chooseEarlier(int first, int second) {
    if (first == NULL || second == NULL) {
      return first == NULL ? second : first;
    }
    return writes.compareNodes(getWriteNode(first), getWriteNode(second)) < 0 ? first : second;
  }

  void transferState(Archive archive) {
    values.transferState(archive);
  }
}
