package io.oxbow.consensus;

/** The paths that the replicated log owns in a member's data directory. */
final class DiskLayout {
  static final String DIRECTORY = "raft";
  static final String METADATA_FILE = DIRECTORY + "/metadata";
  static final String LOG_DIRECTORY = DIRECTORY + "/log";
  static final String DAMAGED_LOG_DIRECTORY = DIRECTORY + "/log.damaged";
  static final String INCOMING_CHECKPOINT_DIRECTORY = DIRECTORY + "/checkpoint-incoming";
  static final String DOWNLOAD_PROGRESS_FILE = DIRECTORY + "/checkpoint-progress";
  static final String OUTGOING_CHECKPOINT_DIRECTORY = DIRECTORY + "/checkpoint-outgoing";

  private DiskLayout() {}
}
