package io.oxbow.replication.state;

import io.oxbow.replication.state.StateCursor.Direction;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Summarizes a partition, so that two replicas at one CSN can detect divergence. */
public final class PartitionDigests {
  private PartitionDigests() {}

  /**
   * Scans {@code partition}, and returns 64 bits of the SHA-256 of its live records. Tombstones are
   * left out, because each replica drops them at its own pace.
   */
  public static long computeDigest(StateView view, String partition) {
    MessageDigest digest = createDigest();
    ByteWriter encoded = new ByteWriter(256);
    try (StateCursor cursor =
        view.openCursor(KeyRange.ofPartition(partition), Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        encoded.truncate(0);
        encoded.writeBytes(record.key().getEncoded());
        encoded.writeVarint(record.version());
        encoded.writeBytes(record.getLiveValue());
        digest.update(encoded.getBuffer(), 0, encoded.getLength());
      }
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
