package io.oxbow.commit.execution.flush;

import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.VerdictDigest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The running checksum of the verdicts after each recent command, from which a {@link
 * VerdictDigest} of any range of those commands follows. Owned by the {@link CommandLogger}'s loop.
 */
final class VerdictChecksums {
  /** Several seconds of a storm, which is more than a digest spends in the log's queue. */
  private static final int MAX_COMMAND_COUNT = 1 << 16;

  private final NavigableMap<Long, Long> checksumsByCsn = new TreeMap<>();
  private long lastIndex;
  private long takenCsn;

  void addCommand(long index, List<LoggedSection> sections) {
    long fromCsn = sections.getFirst().getFromCsn();
    Map.Entry<Long, Long> last = checksumsByCsn.lastEntry();
    if (last == null || last.getKey() != fromCsn) {
      checksumsByCsn.clear();
      checksumsByCsn.put(fromCsn, 0L);
      last = checksumsByCsn.lastEntry();
    }
    checksumsByCsn.put(
        sections.getLast().getToCsn(), last.getValue() + VerdictDigest.hashCommand(sections));
    lastIndex = index;
    if (checksumsByCsn.size() > MAX_COMMAND_COUNT) {
      checksumsByCsn.pollFirstEntry();
    }
  }

  /** Returns the digest of the commands since the last call or comparison, if there are any. */
  Optional<VerdictDigest> takeDigest() {
    Map.Entry<Long, Long> from = checksumsByCsn.ceilingEntry(takenCsn);
    Map.Entry<Long, Long> to = checksumsByCsn.lastEntry();
    if (from == null || to == null || from.getKey().equals(to.getKey())) {
      return Optional.empty();
    }
    takenCsn = to.getKey();
    return Optional.of(
        new VerdictDigest(from.getKey(), to.getKey(), lastIndex, to.getValue() - from.getValue()));
  }

  /**
   * Returns whether the verdicts match {@code logged}, or nothing unless this member has itself
   * executed every command from the start of that range through {@code currentCsn}.
   */
  Optional<Boolean> compareDigest(VerdictDigest logged, long currentCsn) {
    takenCsn = Math.max(takenCsn, logged.toCsn());
    if (checksumsByCsn.isEmpty()
        || logged.fromCsn() < checksumsByCsn.firstKey()
        || checksumsByCsn.lastKey() != currentCsn) {
      return Optional.empty();
    }
    Long from = checksumsByCsn.get(logged.fromCsn());
    Long to = checksumsByCsn.get(logged.toCsn());
    if (from == null || to == null) {
      return Optional.of(false);
    }
    checksumsByCsn.headMap(logged.fromCsn()).clear();
    return Optional.of(to - from == logged.checksum());
  }
}
