package io.oxbow.site.log;

import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a node that had an empty disk has copied its peers' {@link RetainedWrites}.
 *
 * @param nextCsnsByPeer where each copy continues; {@code Long.MAX_VALUE} once it has ended
 * @param discardedVector covers the copied entries that committed in a history which a peer has
 *     left
 */
public record RetainedCopy(
    boolean isPending, Map<String, Long> nextCsnsByPeer, VersionVector discardedVector) {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedCopy.class);
  private static final String FILE = "retained-copy";
  private static final int FORMAT_VERSION = 1;

  /** Blocks on the disk. After damage to the file, everything is copied again. */
  public static RetainedCopy read(Disk disk) {
    byte[] stored;
    try {
      stored = disk.readSmallFile(FILE, FORMAT_VERSION);
    } catch (DamagedDataException e) {
      LOG.warn("copying the peers' retained writes again: {}", e.getMessage());
      return new RetainedCopy(true, Map.of(), VersionVector.EMPTY);
    }
    if (stored == null) {
      return new RetainedCopy(false, Map.of(), VersionVector.EMPTY);
    }
    ByteReader input = new ByteReader(stored);
    boolean isPending = input.readByte() != 0;
    VersionVector discardedVector = Vectors.readVector(input);
    Map<String, Long> nextCsns = new TreeMap<>();
    while (input.hasRemaining()) {
      nextCsns.put(input.readString(), input.readVarint());
    }
    return new RetainedCopy(isPending, nextCsns, discardedVector);
  }

  public long getNextCsn(String peerName) {
    return nextCsnsByPeer.getOrDefault(peerName, 0L);
  }

  public RetainedCopy withProgress(String peerName, long nextCsn, VersionVector discarded) {
    Map<String, Long> nextCsns = new TreeMap<>(nextCsnsByPeer);
    nextCsns.put(peerName, nextCsn);
    return new RetainedCopy(isPending, nextCsns, discardedVector.merge(discarded));
  }

  /** Returns the state before the first copy, or after the last. */
  public RetainedCopy withPending(boolean isNowPending) {
    return new RetainedCopy(isNowPending, Map.of(), discardedVector);
  }

  /** Blocks on the disk. */
  public void write(Disk disk) {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(isPending ? 1 : 0);
    Vectors.writeVector(output, discardedVector);
    nextCsnsByPeer.forEach(
        (peerName, csn) -> {
          output.writeString(peerName);
          output.writeVarint(csn);
        });
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }
}
