package io.oxbow.commit.feed;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.state.AppliedState;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The commands of a few milliseconds, as the executor hands them to the feed. It lies within one
 * flush unit, and its changes are the cache entries from {@code fromAddress} to the state's end.
 *
 * @param window holds those entries, even after the cache has evicted them
 * @param commands those that took a CSN
 */
public record Epoch(
    long fromAddress,
    AppliedState state,
    List<PartitionChanges> partitions,
    CacheWindow window,
    List<CommandRange> commands) {
  /** A command's CSNs, and a cache address above its changes and below the next command's. */
  public record CommandRange(long fromCsn, long toCsn, long endAddress) {}

  /**
   * Returns a digest of each command's changes. It depends neither on their order, which differs
   * between the members, nor on where epochs end.
   */
  long[] computeDigests() {
    long[] digests = new long[commands.size()];
    CRC32C checksum = new CRC32C();
    for (PartitionChanges changes : partitions) {
      int index = 0;
      for (long address : changes.copyAddresses(fromAddress, commands.getLast().endAddress())) {
        while (address >= commands.get(index).endAddress()) {
          index++;
        }
        if (window.getVersion(address) > commands.get(index).fromCsn()) {
          checksum.reset();
          window.updateChecksum(address, checksum);
          digests[index] += checksum.getValue();
        }
      }
    }
    return digests;
  }
}
