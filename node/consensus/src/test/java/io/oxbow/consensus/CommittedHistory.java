package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The one sequence of entries that all members, in all their incarnations, must be delivered. */
final class CommittedHistory {
  private final List<Long> prefixHashes = new ArrayList<>(List.of(0L));
  private final Map<Long, Long> commandCountsByTerm = new HashMap<>();
  private final Map<Long, String> leadersByTerm = new HashMap<>();
  private final NavigableMap<Long, Long> lastIndexesByTerm = new TreeMap<>();
  private long commandCount;

  long getLastIndex() {
    return prefixHashes.size() - 1L;
  }

  long getLastIndexBefore(long term) {
    Map.Entry<Long, Long> earlier = lastIndexesByTerm.lowerEntry(term);
    return earlier == null ? 0 : earlier.getValue();
  }

  long getCommandCount() {
    return commandCount;
  }

  /** Checks {@code entry}, and returns the hash of the prefix that ends with it. */
  long recordEntry(long previousHash, CommittedEntry entry) {
    long hash = (previousHash * 31 + entry.term()) * 1_000_003 + Arrays.hashCode(entry.command());
    if (entry.index() == prefixHashes.size()) {
      prefixHashes.add(hash);
      lastIndexesByTerm.put(entry.term(), entry.index());
      checkProposalOrder(entry);
    }
    checkPrefix(entry.index(), hash);
    return hash;
  }

  void checkPrefix(long index, long hash) {
    if (prefixHashes.get((int) index) != hash) {
      throw new AssertionError("the committed prefix through entry " + index + " has changed");
    }
  }

  void recordLeader(long term, String leader) {
    assertThat(leadersByTerm.computeIfAbsent(term, _ -> leader))
        .as("leader of term %d", term)
        .isEqualTo(leader);
  }

  /** Forgets what follows {@code index}, and all terms, as restoring a backup does. */
  void rewindTo(long index) {
    prefixHashes.subList((int) index + 1, prefixHashes.size()).clear();
    commandCountsByTerm.clear();
    leadersByTerm.clear();
    lastIndexesByTerm.clear();
  }

  /** A command starts with its number among the proposals of its term. */
  private void checkProposalOrder(CommittedEntry entry) {
    if (entry.command().length > 0) {
      commandCount++;
      long expectedNumber = commandCountsByTerm.merge(entry.term(), 1L, Long::sum);
      assertThat(new ByteReader(entry.command()).readLong())
          .as("proposal number of entry %d", entry.index())
          .isEqualTo(expectedNumber);
    }
  }
}
