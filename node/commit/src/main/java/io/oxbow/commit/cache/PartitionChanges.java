package io.oxbow.commit.cache;

import io.oxbow.engine.record.KeySlice;
import io.oxbow.replication.state.KeyRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The addresses of one partition's changes within a {@link FlushUnit}, ascending. The executor loop
 * appends; any thread may read the addresses below one that was published to it.
 */
public final class PartitionChanges {
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

  /** Fills the unused elements, so that a reader can search the array without knowing the count. */
  private static final long UNUSED = Long.MAX_VALUE;

  private final String partition;
  private final byte[] encodedPartition;
  private final SortedChanges sortedChanges = new SortedChanges();
  private volatile long[] addresses = new long[0];
  private int count;
  private long sizeBytes;
  private long lastAddress;

  PartitionChanges(String partition) {
    this.partition = partition;
    this.encodedPartition = partition.getBytes(StandardCharsets.UTF_8);
  }

  public String getPartition() {
    return partition;
  }

  /**
   * Returns the cache bytes of the changes. Other threads call it once the flush unit is closed.
   */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the addresses in [{@code fromAddress}, {@code toAddress}). */
  public long[] copyAddresses(long fromAddress, long toAddress) {
    long[] current = addresses;
    return Arrays.copyOfRange(
        current, findFirstIndex(current, fromAddress), findFirstIndex(current, toAddress));
  }

  /** See {@link SortedChanges#addChanges}. It takes the changes below {@code endAddress}. */
  int addToCursor(CacheWindow window, long endAddress, KeyRange range, ChangeCursor cursor) {
    long[] current = addresses;
    return sortedChanges.addChanges(
        window, current, findFirstIndex(current, endAddress), range, cursor);
  }

  boolean hasPartition(KeySlice key) {
    int endOffset = key.offset() + key.partitionLength();
    return Arrays.equals(
        encodedPartition, 0, encodedPartition.length, key.buffer(), key.offset(), endOffset);
  }

  long getLastAddress() {
    return lastAddress;
  }

  void addAddress(long address, int entryBytes) {
    long[] current = addresses;
    if (count == current.length) {
      current = Arrays.copyOf(current, Math.max(16, 2 * count));
      Arrays.fill(current, count, current.length, UNUSED);
      addresses = current;
    }
    ELEMENT.setOpaque(current, count++, address);
    sizeBytes += entryBytes;
    lastAddress = address;
  }

  private static int findFirstIndex(long[] sorted, long address) {
    int index = Arrays.binarySearch(sorted, address);
    return index >= 0 ? index : -index - 1;
  }
}
