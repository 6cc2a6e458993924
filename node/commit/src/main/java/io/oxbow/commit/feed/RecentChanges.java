package io.oxbow.commit.feed;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.state.AppliedState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest epochs, for subscribers that keep up. A partition's chunks of an epoch are encoded
 * from the cache when the first subscriber needs them, and then shared. Owned by the feed loop.
 */
final class RecentChanges {
  private final NavigableMap<Long, RetainedEpoch> epochsByToCsn = new TreeMap<>();

  /** The epochs that {@link #releaseUnsharedChunks} has yet to visit, oldest first. */
  private final Queue<RetainedEpoch> unreleasedEpochs = new ArrayDeque<>();

  private AppliedState state;
  private long startCsn;

  private record RetainedEpoch(
      long fromAddress,
      long toAddress,
      long timeMillis,
      Map<String, PartitionChanges> changesByPartition,
      Map<String, PartitionChunks> chunksByPartition) {}

  private static final class PartitionChunks {
    final List<byte[]> chunks;
    int readCount;

    PartitionChunks(List<byte[]> chunks) {
      this.chunks = chunks;
    }
  }

  RecentChanges(AppliedState state) {
    this.state = state;
    this.startCsn = state.csn();
  }

  /** Returns the state at the end of the last epoch. */
  AppliedState getState() {
    return state;
  }

  void addEpoch(Epoch epoch, long nowMillis) {
    Map<String, PartitionChanges> partitions = HashMap.newHashMap(epoch.partitions().size());
    for (PartitionChanges changes : epoch.partitions()) {
      partitions.put(changes.getPartition(), changes);
    }
    state = epoch.state();
    // The copy is one array, where each young collection would copy a node for each partition.
    RetainedEpoch retained =
        new RetainedEpoch(
            epoch.fromAddress(),
            state.endAddress(),
            nowMillis,
            Map.copyOf(partitions),
            new HashMap<>());
    epochsByToCsn.put(state.csn(), retained);
    unreleasedEpochs.add(retained);
    dropEvictedEpochs(state.cache().getWindow());
  }

  /** What the cache has evicted was flushed, so the feed log has it. */
  private void dropEvictedEpochs(CacheWindow window) {
    long startAddress = window.getStartAddress();
    while (!epochsByToCsn.isEmpty()
        && epochsByToCsn.firstEntry().getValue().fromAddress() < startAddress) {
      startCsn = epochsByToCsn.pollFirstEntry().getKey();
    }
  }

  /** Drops the epochs through {@code loggedCsn} that were added before {@code timeMillis}. */
  void dropEpochs(long loggedCsn, long timeMillis) {
    while (!epochsByToCsn.isEmpty()
        && epochsByToCsn.firstKey() <= loggedCsn
        && epochsByToCsn.firstEntry().getValue().timeMillis() < timeMillis) {
      startCsn = epochsByToCsn.pollFirstEntry().getKey();
    }
  }

  /**
   * Drops the chunks that only one subscriber has read, in the epochs that were added before {@code
   * timeMillis}. They are most of the bytes, and would survive several young collections.
   */
  void releaseUnsharedChunks(long timeMillis) {
    while (!unreleasedEpochs.isEmpty() && unreleasedEpochs.element().timeMillis() < timeMillis) {
      unreleasedEpochs.remove().chunksByPartition().values().removeIf(each -> each.readCount == 1);
    }
  }

  /**
   * Returns the changes after {@code afterCsn}, to the first boundary past {@code maxBytes}, or
   * null if only the feed log has the first of them.
   */
  @Nullable ChangeRange read(List<String> partitions, long afterCsn, int maxBytes) {
    CacheWindow window = state.cache().getWindow();
    dropEvictedEpochs(window);
    if (afterCsn < startCsn) {
      return null;
    }
    ChangeRange range = new ChangeRange(afterCsn);
    for (Map.Entry<Long, RetainedEpoch> entry : epochsByToCsn.tailMap(afterCsn, false).entrySet()) {
      for (String partition : partitions) {
        PartitionChanges changed = entry.getValue().changesByPartition().get(partition);
        if (changed != null) {
          getChunks(window, entry.getValue(), changed).forEach(range::addChunk);
        }
      }
      range.extendTo(entry.getKey());
      if (range.getSizeBytes() >= maxBytes) {
        break;
      }
    }
    return range;
  }

  private static List<byte[]> getChunks(
      CacheWindow window, RetainedEpoch epoch, PartitionChanges changes) {
    PartitionChunks encoded =
        epoch
            .chunksByPartition()
            .computeIfAbsent(
                changes.getPartition(),
                _ ->
                    new PartitionChunks(
                        ChunkEncoder.encodeChanges(
                            changes, window, epoch.fromAddress(), epoch.toAddress())));
    encoded.readCount++;
    return encoded.chunks;
  }
}
