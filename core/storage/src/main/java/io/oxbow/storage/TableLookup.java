package io.oxbow.storage;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks a batch of keys up in a store's table files. The filters first give each key its candidate
 * files. Each round then reads, for all keys at once, one block of the newest candidate.
 *
 * <p>Whatever it cannot read, it leaves {@link State#UNKNOWN}, so that RocksDB answers for that key
 * or reports the damage. One thread uses it.
 */
final class TableLookup {
  private static final int DELETION_TYPE = 0;
  private static final int VALUE_TYPE = 1;
  private static final int PROBE_GROUP_SIZE = 32;
  private static final int MAX_CONTENT_BYTES = 64 << 10;

  /** What is known of a key. */
  enum State {
    /** No file has shown the key so far. At the end, it is absent. */
    SEARCHING,
    FOUND,
    DELETED,
    UNKNOWN
  }

  /**
   * A file of level 0, or another level's files in key order.
   *
   * @param sharedFilter has all of their keys, and those of other runs
   */
  record Run(List<TableFile> files, @Nullable HashFilter sharedFilter) {}

  /** One key, and its result. */
  static final class Key {
    final byte[] bytes;
    final long hash;
    State state = State.SEARCHING;
    byte @Nullable [] value;

    /** The files that may have it, newest first. */
    private @Nullable Candidate candidates;

    Key(byte[] bytes) {
      this.bytes = bytes;
      hash = TableBlocks.hashKey(MemorySegment.ofArray(bytes));
    }
  }

  /** A file that may have a key; {@code layout} is null if it is unreadable. */
  private static final class Candidate {
    final int runIndex;
    final @Nullable TableLayout layout;
    final int filterIndex;
    @Nullable Candidate next;

    Candidate(int runIndex, @Nullable TableLayout layout, int filterIndex) {
      this.runIndex = runIndex;
      this.layout = layout;
      this.filterIndex = filterIndex;
    }
  }

  /** One partition of a file's filter, and the keys [start, end) of {@code batch} in its range. */
  private record Probe(
      int runIndex, TableLayout layout, int partition, List<Key> batch, int start, int end) {}

  /** A block to read, for some adjacent keys. */
  private record BlockRead(
      BlockReader.Source source,
      long position,
      int length,
      Consumer<@Nullable MemorySegment> onRead)
      implements BlockReader.Request {
    @Override
    public void complete(@Nullable MemorySegment bytes) {
      onRead.accept(bytes);
    }
  }

  private final List<Run> runs;
  private final DataBlockCache blockCache;
  private final int keyCount;
  private final List<Probe> probes = new ArrayList<>(PROBE_GROUP_SIZE);
  private final List<BlockRead> queuedReads = new ArrayList<>();
  private @Nullable BlockCursor cursor;
  private byte[] cachedBlock = {};
  private byte[] content = {};
  private Key[] keys;
  private long remainingBytes;
  private int readCount;

  /** Keeps the compiler from dropping the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  /**
   * Starts a look-up of {@code keys}, an array that it reorders.
   *
   * @param runs newest first
   */
  TableLookup(List<Run> runs, DataBlockCache blockCache, Key[] keys) {
    this.blockCache = blockCache;
    this.runs = runs;
    this.keys = keys;
    keyCount = keys.length;
    Arrays.sort(keys, (left, right) -> Arrays.compareUnsigned(left.bytes, right.bytes));
  }

  /** Returns the number of blocks that it has read. */
  int getReadCount() {
    return readCount;
  }

  @SuppressWarnings("ReferenceEquality")
  private void probeFilters() {
    List<Key> allKeys = Arrays.asList(keys);
    List<Key> passedKeys = allKeys;
    HashFilter probedFilter = null;
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      HashFilter shared = runs.get(runIndex).sharedFilter();
      if (shared != null && shared != probedFilter) {
        probedFilter = shared;
        passedKeys = new ArrayList<>();
        for (Key key : keys) {
          if (shared.mayContain(key.hash)) {
            passedKeys.add(key);
          }
        }
      }
      probeRun(runIndex, shared == null ? allKeys : passedKeys);
    }
    runProbes();
    runQueuedReads();
  }

  private void probeRun(int runIndex, List<Key> batch) {
    for (int start = 0; start < batch.size(); ) {
      TableFile file = findFile(runs.get(runIndex).files(), batch.get(start).bytes);
      if (file == null) {
        return;
      }
      start =
          findEnd(
              batch, start, batch.size(), key -> Arrays.compareUnsigned(key, file.smallestKey) < 0);
      int end =
          findEnd(
              batch, start, batch.size(), key -> Arrays.compareUnsigned(key, file.largestKey) <= 0);
      if (start < end) {
        addProbes(runIndex, file, batch, start, end);
      }
      start = end;
    }
  }

  /** Gives each key its state. Keys that it finds beyond {@code maxBytes} stay unknown. */
  @SuppressWarnings("ReferenceEquality")
  void readValues(long maxBytes) {
    remainingBytes = maxBytes;
    probeFilters();
    for (retainOpenKeys(); keys.length > 0; retainOpenKeys()) {
      for (int start = 0, end; start < keys.length; start = end) {
        TableLayout layout = getCandidate(keys[start]).layout;
        end = start + 1;
        if (layout == null) {
          keys[start].state = State.UNKNOWN;
          continue;
        }
        int partition = layout.indexPartitions().findBlock(keys[start].bytes);
        while (end < keys.length
            && layout == getCandidate(keys[end]).layout
            && layout.indexPartitions().findBlock(keys[end].bytes) == partition) {
          end++;
        }
        searchIndex(layout, partition, start, end);
      }
      runQueuedReads();
    }
  }

  private void addProbes(int runIndex, TableFile file, List<Key> batch, int firstKey, int endKey) {
    TableLayout layout = file.findLayout();
    if (layout == null) {
      addUnreadableCandidates(runIndex, batch.subList(firstKey, endKey));
      return;
    }
    BlockIndex partitions = layout.filterPartitions();
    for (int start = firstKey, end; start < endKey; start = end) {
      int partition = partitions.findBlock(batch.get(start).bytes);
      end = findEnd(batch, start + 1, endKey, key -> partitions.includesKey(partition, key));
      probes.add(new Probe(runIndex, layout, partition, batch, start, end));
      if (probes.size() == PROBE_GROUP_SIZE) {
        runProbes();
      }
    }
  }

  /** Each step misses the processor's cache, and a short loop over a group overlaps the misses. */
  private void runProbes() {
    byte[] @Nullable [] filters = new byte[probes.size()][];
    for (int index = 0; index < filters.length; index++) {
      filters[index] =
          probes.get(index).layout().filters().findValue(probes.get(index).partition());
    }
    for (int index = 0; index < filters.length; index++) {
      Probe probe = probes.get(index);
      if (filters[index] != null) {
        prefetchSum +=
            TableBlocks.prefetchFilter(filters[index], probe.batch().get(probe.start()).hash);
      }
    }
    for (int index = 0; index < filters.length; index++) {
      Probe probe = probes.get(index);
      // Most keys that reach the oldest run are in it, except in the ranges that get new ids.
      if (filters[index] == null
          && (probe.runIndex() < runs.size() - 1
              || probe.layout().hasMissedKeys()[probe.partition()])) {
        readFilter(probe);
      } else {
        addCandidates(probe, filters[index]);
      }
    }
    probes.clear();
  }

  private void readFilter(Probe probe) {
    TableLayout layout = probe.layout();
    long position = layout.filterPartitions().getPosition(probe.partition());
    queueRead(
        layout,
        layout.filterPartitions(),
        probe.partition(),
        stored -> {
          byte[] filter = TableBlocks.decodeBlock(stored, position, layout.checksumSeed());
          if (filter != null && TableBlocks.isSupportedFilter(filter)) {
            layout.filters().putValue(probe.partition(), filter, filter.length);
            addCandidates(probe, filter);
          } else {
            addUnreadableCandidates(
                probe.runIndex(), probe.batch().subList(probe.start(), probe.end()));
          }
        });
  }

  private static void addCandidates(Probe probe, byte @Nullable [] filter) {
    for (int index = probe.start(); index < probe.end(); index++) {
      Key key = probe.batch().get(index);
      if (filter == null || TableBlocks.mayMatchFilter(filter, key.hash)) {
        insertCandidate(key, new Candidate(probe.runIndex(), probe.layout(), probe.partition()));
      }
    }
  }

  private static void addUnreadableCandidates(int runIndex, List<Key> batch) {
    batch.forEach(key -> insertCandidate(key, new Candidate(runIndex, null, 0)));
  }

  /** Filters that had to be read answer out of order. */
  private static void insertCandidate(Key key, Candidate added) {
    Candidate previous = null;
    for (added.next = key.candidates;
        added.next != null && added.next.runIndex < added.runIndex;
        added.next = added.next.next) {
      previous = added.next;
    }
    if (previous == null) {
      key.candidates = added;
    } else {
      previous.next = added;
    }
  }

  private void searchIndex(TableLayout layout, int partition, int start, int end) {
    BlockIndex cached = layout.indexes().findValue(partition);
    if (cached != null) {
      readDataBlocks(layout, cached, start, end);
      return;
    }
    long position = layout.indexPartitions().getPosition(partition);
    queueRead(
        layout,
        layout.indexPartitions(),
        partition,
        stored -> {
          BlockIndex index =
              BlockIndex.parseBlock(
                  TableBlocks.decodeBlock(stored, position, layout.checksumSeed()),
                  layout.keySuffixBytes());
          if (index == null) {
            markUnknown(start, end);
          } else {
            layout.indexes().putValue(partition, index, index.getSizeBytes());
            readDataBlocks(layout, index, start, end);
          }
        });
  }

  private void readDataBlocks(TableLayout layout, BlockIndex index, int firstKey, int endKey) {
    int block = index.findBlock(keys[firstKey].bytes);
    for (int start = firstKey, end = firstKey + 1; start < endKey; end++) {
      int nextBlock = end == endKey ? -1 : index.findBlock(keys[end].bytes);
      if (nextBlock != block) {
        readDataBlock(layout, index, block, start, end);
        start = end;
        block = nextBlock;
      }
    }
  }

  private void readDataBlock(TableLayout layout, BlockIndex index, int block, int start, int end) {
    long address = index.getCacheAddress(block);
    if (address != DataBlockCache.NO_ADDRESS) {
      if (index.getLength(block) > cachedBlock.length) {
        cachedBlock = new byte[index.getLength(block) * 5 / 4];
      }
      MemorySegment copy = MemorySegment.ofArray(cachedBlock).asSlice(0, index.getLength(block));
      if (blockCache.copyBlock(address, copy)
          && searchDataBlock(layout, copy, index.getPosition(block), start, end)) {
        if (blockCache.isAging(address)) {
          index.setCacheAddress(block, blockCache.addBlock(copy));
        }
        return;
      }
    }
    queueRead(
        layout,
        index,
        block,
        stored -> {
          if (stored != null
              && searchDataBlock(layout, stored, index.getPosition(block), start, end)) {
            index.setCacheAddress(block, blockCache.offerBlock(stored, keyCount));
          } else {
            markUnknown(start, end);
          }
        });
  }

  /** Returns false, without a search, if the block is unreadable. */
  private boolean searchDataBlock(
      TableLayout layout, MemorySegment stored, long position, int start, int end) {
    BlockCursor entries = openDataBlock(stored, position, layout.checksumSeed());
    for (int index = start; entries != null && index < end; index++) {
      searchEntries(layout, entries, keys[index]);
    }
    return entries != null;
  }

  private @Nullable BlockCursor openDataBlock(
      MemorySegment stored, long position, int checksumSeed) {
    int length = TableBlocks.verifyBlock(stored, position, checksumSeed);
    if (length < 0 || length > MAX_CONTENT_BYTES) {
      return null;
    }
    if (length > content.length) {
      content = new byte[length + length / 8];
    }
    cursor = cursor == null ? new BlockCursor() : cursor;
    return TableBlocks.copyContent(stored, content, length) && cursor.openBlock(content, length)
        ? cursor
        : null;
  }

  private void searchEntries(TableLayout layout, BlockCursor entries, Key key) {
    if (!entries.findKey(key.bytes)) {
      Candidate missed = getCandidate(key);
      layout.hasMissedKeys()[missed.filterIndex] = true;
      key.candidates = missed.next;
    } else if (entries.getValueType() == VALUE_TYPE && remainingBytes > 0) {
      key.state = State.FOUND;
      key.value = entries.copyValue();
      remainingBytes -= key.value.length;
    } else {
      key.state = entries.getValueType() == DELETION_TYPE ? State.DELETED : State.UNKNOWN;
    }
  }

  private void queueRead(
      TableLayout layout, BlockIndex index, int block, Consumer<@Nullable MemorySegment> onRead) {
    if (index.getLength(block) > BlockReader.MAX_RANGE_BYTES) {
      onRead.accept(null);
    } else {
      queuedReads.add(
          new BlockRead(layout.source(), index.getPosition(block), index.getLength(block), onRead));
    }
  }

  /** Also runs those that they queue. */
  private void runQueuedReads() {
    while (!queuedReads.isEmpty()) {
      List<BlockRead> reads = List.copyOf(queuedReads);
      queuedReads.clear();
      readCount += reads.size();
      BlockReader.readAll(reads);
    }
  }

  private void markUnknown(int start, int end) {
    for (int index = start; index < end; index++) {
      keys[index].state = State.UNKNOWN;
    }
  }

  private void retainOpenKeys() {
    int count = 0;
    for (Key key : keys) {
      if (key.state == State.SEARCHING && key.candidates != null) {
        keys[count++] = key;
      }
    }
    keys = Arrays.copyOf(keys, count);
  }

  private static Candidate getCandidate(Key key) {
    return Objects.requireNonNull(key.candidates);
  }

  /** Returns the first file that does not end before {@code key}, or null. */
  private static @Nullable TableFile findFile(List<TableFile> files, byte[] key) {
    int low = 0;
    for (int high = files.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(files.get(middle).largestKey, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == files.size() ? null : files.get(low);
  }

  /** Returns the end of the leading keys in [start, end) that satisfy {@code condition}. */
  private static int findEnd(List<Key> batch, int start, int end, Predicate<byte[]> condition) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (condition.test(batch.get(middle).bytes)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
