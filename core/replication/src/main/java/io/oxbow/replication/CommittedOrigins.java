package io.oxbow.replication;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.state.Effect;
import java.util.stream.IntStream;

/**
 * A replica set's committed vector, pruned to the origins that committed last. Every start of a
 * node adds an origin, so the whole vector stays in the store. Immutable.
 *
 * <p>The pruning goes by CSN. A committed prefix that covers this vector therefore covers the
 * pruned origins too, so the vector serves as the base of a block.
 *
 * @param csns for each origin of {@code vector}, the CSN of its last commit
 * @param isPruned whether the store may have further origins
 */
public record CommittedOrigins(VersionVector vector, VersionVector csns, boolean isPruned) {
  public static final CommittedOrigins EMPTY =
      new CommittedOrigins(VersionVector.EMPTY, VersionVector.EMPTY, false);

  /** The origins that are kept, apart from those that share a CSN with one of them. */
  public static final int MAX_ORIGIN_COUNT = 32;

  /** Applies one of the set's origin records. */
  public CommittedOrigins withRecord(Effect record) {
    long originId = SetRecords.getKeyNumber(record.key());
    long timestamp = SetRecords.decodeTimestamp(record.getLiveValue());
    if (timestamp == 0) {
      // A budget interrupted the origin's first entry, so none of its entries has committed.
      return this;
    }
    VersionVector nextVector = vector.advance(originId, timestamp);
    VersionVector nextCsns = csns.advance(originId, record.version());
    int size = nextCsns.size();
    if (size <= MAX_ORIGIN_COUNT) {
      return new CommittedOrigins(nextVector, nextCsns, isPruned);
    }
    long minCsn =
        IntStream.range(0, size)
            .mapToLong(nextCsns::getTimestampAt)
            .sorted()
            .toArray()[size - MAX_ORIGIN_COUNT];
    int[] keptIndexes =
        IntStream.range(0, size)
            .filter(index -> nextCsns.getTimestampAt(index) >= minCsn)
            .toArray();
    return new CommittedOrigins(
        selectElements(nextVector, keptIndexes), selectElements(nextCsns, keptIndexes), true);
  }

  private static VersionVector selectElements(VersionVector source, int[] indexes) {
    return VersionVector.fromSorted(
        IntStream.of(indexes).mapToLong(source::getOriginIdAt).toArray(),
        IntStream.of(indexes).mapToLong(source::getTimestampAt).toArray());
  }
}
