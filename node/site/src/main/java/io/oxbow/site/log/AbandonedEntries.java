package io.oxbow.site.log;

import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.KnownRestores.Restore;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that committed after the fork point of a restore without a recovery. An admin gave
 * them up, so no later recovery may bring them back. A node learns which entries preceded the fork
 * point only from the restored state; see {@link #excludeKeptEntries}. Immutable.
 */
public final class AbandonedEntries {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedEntries.class);
  private static final String FILE = "abandoned-vector";

  /** Version 1 has no {@link #histories}. */
  private static final int FORMAT_VERSION = 2;

  /** Covers what release 0.3.0 or earlier abandoned, which recorded no fork point. */
  private final VersionVector vector;

  private final List<LeftHistory> histories;

  private AbandonedEntries(VersionVector vector, List<LeftHistory> histories) {
    this.vector = vector;
    this.histories = histories.stream().distinct().toList();
  }

  /**
   * Blocks on the disk.
   *
   * @param discardedVector covers the entries of all histories that the node has left
   */
  public static AbandonedEntries load(Disk disk, VersionVector discardedVector) {
    try {
      byte[] stored = disk.readSmallFile(FILE, 1, FORMAT_VERSION);
      if (stored != null) {
        return decode(stored);
      }
    } catch (DamagedDataException e) {
      LOG.warn("deriving the abandoned entries from the last release: {}", e.getMessage());
    }
    if (discardedVector.isEmpty()) {
      return new AbandonedEntries(VersionVector.EMPTY, List.of());
    }
    // Release 0.2.0 had no such file. Its last release shows whether a first restore had a report.
    HistoryRelease release = HistoryRelease.read(disk);
    boolean isReported = release.followsReport() && Histories.getGeneration(release.csn()) == 0;
    AbandonedEntries derived =
        new AbandonedEntries(isReported ? VersionVector.EMPTY : discardedVector, List.of());
    derived.write(disk);
    return derived;
  }

  public static AbandonedEntries decode(byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    VersionVector vector = Vectors.readVector(input);
    List<LeftHistory> histories = new ArrayList<>();
    while (input.hasRemaining()) {
      histories.add(LeftHistory.read(input));
    }
    return new AbandonedEntries(vector, histories);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    Vectors.writeVector(output, vector);
    histories.forEach(history -> history.write(output));
    return output.toByteArray();
  }

  /** Blocks on the disk. */
  public void write(Disk disk) {
    disk.replaceSmallFile(FILE, FORMAT_VERSION, encode());
  }

  /** Returns whether {@link #excludeKeptEntries} would change nothing, in any history. */
  public boolean isFinal() {
    return histories.isEmpty();
  }

  /** Returns whether release 0.3.0 or earlier abandoned the entry, perhaps although it was kept. */
  public boolean containsLegacyEntry(Stamp stamp) {
    return vector.covers(stamp);
  }

  /**
   * Returns whether a write of the entry was abandoned with a history that the node has left.
   *
   * @param followed the restores that the node has followed, oldest first
   * @param mayKeepWrite tests the one for which it left that history
   */
  public boolean containsWrite(
      Stamp stamp, List<Restore> followed, Predicate<Restore> mayKeepWrite) {
    return histories.stream()
        .filter(history -> history.abandonsEntry(stamp))
        .anyMatch(
            history ->
                followed.stream()
                    .filter(restore -> history.precedesRestore(restore.record()))
                    .limit(1)
                    .noneMatch(mayKeepWrite));
  }

  public AbandonedEntries mergeEntries(AbandonedEntries other) {
    return new AbandonedEntries(
        vector.merge(other.vector),
        Stream.concat(histories.stream(), other.histories.stream()).toList());
  }

  /**
   * Adds the history that the node is about to leave at {@code position}.
   *
   * @param committedVector covers the entries that committed in it, or in a history left earlier
   */
  public AbandonedEntries addLeftHistory(
      Position position, VersionVector committedVector, HistoryRelease release) {
    boolean isReported =
        release.followsReport()
            && Histories.getGeneration(release.csn()) == Histories.getGeneration(position.getCsn());
    LeftHistory left =
        new LeftHistory(
            position.getHistoryId(),
            position.getCsn(),
            committedVector,
            VersionVector.EMPTY,
            isReported ? release.historyId() : 0,
            isReported ? release.minFollowedCsn() : 0);
    return mergeEntries(new AbandonedEntries(VersionVector.EMPTY, List.of(left)));
  }

  /**
   * Returns a copy without the entries that the history of {@code reader} holds: those before its
   * fork point, and those that it has recovered. It blocks on the disk.
   *
   * @param restores those of that history
   */
  public AbandonedEntries excludeKeptEntries(SetReader reader, Restores restores) {
    List<LeftHistory> remaining = new ArrayList<>();
    for (LeftHistory history : histories) {
      RestoreRecord fork = history.findFork(restores);
      if (history.isReported()) {
        remaining.add(history);
        // A node that missed a restore without a recovery has reported nothing that it gave up.
        if (fork == null || !fork.abandonsLostWrites() || !history.isReplayedIn(restores)) {
          continue;
        }
      }
      // The node is still in that history if the transfer of the restored one was interrupted.
      if (history.historyId() != reader.state().getPosition().getHistoryId()) {
        VersionVector kept =
            fork == null
                ? VersionVector.EMPTY
                : reader
                    .readForkVector(fork.generation())
                    .merge(computeRecoveredVector(history.csn(), restores));
        remaining.add(history.abandonExcept(kept));
      }
    }
    remaining.removeIf(history -> history.keptVector().dominates(history.vector()));
    return new AbandonedEntries(vector, remaining);
  }

  /** A recovered write does not advance the committed vector, so no fork vector covers it. */
  private VersionVector computeRecoveredVector(long beforeCsn, Restores restores) {
    return histories.stream()
        .filter(history -> history.csn() < beforeCsn && history.isReplayedIn(restores))
        .map(LeftHistory::vector)
        .reduce(VersionVector.EMPTY, VersionVector::merge);
  }
}
