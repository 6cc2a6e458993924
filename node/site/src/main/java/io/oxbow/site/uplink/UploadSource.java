package io.oxbow.site.uplink;

import io.oxbow.engine.VersionVector;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.replication.wire.Upload;

/** The writes that an {@link Uploader} sends. It is called on the main loop. */
public interface UploadSource {
  /** Returns the history that the site's committed state belongs to. */
  long getHistoryId();

  /** Starts a new link's upload, after the writes that {@code leaderVector} covers. */
  void restartUpload(VersionVector leaderVector);

  boolean hasUnsentWrites();

  /**
   * Returns the next block, which ends at the first entry past {@code maxRawBytes} at the latest.
   * Call it only directly after {@link #hasUnsentWrites} was true.
   */
  Upload buildUpload(int maxRawBytes);

  /** Returns how many writes no block of this link has had. */
  long countUnsentWrites();

  SiteReport createReport();
}
