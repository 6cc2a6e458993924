package io.oxbow.site.uplink;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.SiteReport;
import java.util.function.Supplier;

/** The writes that an {@link Uploader} sends. It is called on the main loop. */
public interface UploadSource {
  /**
   * A block before its compression.
   *
   * @param unsentWriteCount the writes that the block leaves behind
   * @param encoder is called once, on any thread
   */
  record PendingBlock(
      int rawBytes, int writeCount, long unsentWriteCount, Supplier<Block> encoder) {}

  /** Returns the history that the site's committed state belongs to. */
  long getHistoryId();

  /** Starts a new link's upload, after the writes that {@code leaderVector} covers. */
  void restartUpload(VersionVector leaderVector);

  boolean hasUnsentWrites();

  /**
   * Takes the next block, which ends at the first entry past {@code maxRawBytes} at the latest.
   * Call it only directly after {@link #hasUnsentWrites} was true.
   */
  PendingBlock takeBlock(int maxRawBytes);

  /** Returns how many writes no block of this link has had. */
  long countUnsentWrites();

  SiteReport createReport();
}
