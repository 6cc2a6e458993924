package io.oxbow.site.recovery;

import io.oxbow.replication.Entry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which entries each node has sent to a {@link RetainedCopier} since this process started. An
 * origin's timestamps are dense, so an entry takes a few bits. Owned by the main loop.
 *
 * <p>Only a finished copy stands for another node's. A source may hold an entry twice, and the
 * first may be in a batch whose CSN precedes the entry's commit, which a recovery may not read.
 */
final class CopiedEntries {
  private static final int PAGE_TIMESTAMPS = 4096;

  private record PageKey(long originId, long pageIndex) {
    PageKey(Entry entry) {
      this(entry.originId(), entry.timestamp() / PAGE_TIMESTAMPS);
    }
  }

  private final Map<String, Map<PageKey, BitSet>> pagesBySource = new HashMap<>();
  private final Map<PageKey, BitSet> finishedPages = new HashMap<>();

  void addEntry(String sourceName, Entry entry) {
    pagesBySource
        .computeIfAbsent(sourceName, _ -> new HashMap<>())
        .computeIfAbsent(new PageKey(entry), _ -> new BitSet())
        .set(getBitIndex(entry));
  }

  void finishCopy(String sourceName) {
    pagesBySource
        .getOrDefault(sourceName, Map.of())
        .forEach((key, bits) -> finishedPages.computeIfAbsent(key, _ -> new BitSet()).or(bits));
    pagesBySource.remove(sourceName);
  }

  boolean isInFinishedCopy(Entry entry) {
    BitSet bits = finishedPages.get(new PageKey(entry));
    return bits != null && bits.get(getBitIndex(entry));
  }

  private static int getBitIndex(Entry entry) {
    return (int) (entry.timestamp() % PAGE_TIMESTAMPS);
  }
}
