package io.oxbow.consensus;

import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a damaged log or metadata file aside while a member opens. That leaves an old or an empty
 * disk, which the {@link RestartRule} covers. A log is deleted only if the member has caught up
 * since it was set aside. Every call blocks on the disk.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private LogRepair() {}

  /**
   * Returns the metadata, or null on an empty disk. A damaged or missing file is deleted, and its
   * log set aside, only if there is no state: an empty disk can join the group, but a state alone
   * cannot.
   */
  static @Nullable MetadataFile loadMetadata(MemberContext context, long appliedIndex) {
    Disk disk = context.disk();
    try {
      MetadataFile metadata = MetadataFile.load(disk);
      if ((metadata == null || !metadata.getContent().hasGroup())
          && (appliedIndex > 0 || !disk.listFiles(DiskLayout.LOG_DIRECTORY).isEmpty())) {
        throw new DamagedDataException("the file " + DiskLayout.METADATA_FILE + " is missing");
      }
      return metadata;
    } catch (DamagedDataException e) {
      if (appliedIndex > 0) {
        throw e;
      }
      renameLog(context, e);
      disk.delete(DiskLayout.METADATA_FILE);
      disk.syncDirectory(DiskLayout.DIRECTORY);
      return null;
    }
  }

  /** Records the loss before the log is renamed, so that no crash hides it. */
  static void setLogAside(
      MemberContext context, MetadataFile metadata, DamagedDataException cause) {
    if (metadata.hasSoleVoter()) {
      throw createSoleVoterError("the Raft log is damaged (" + cause.getMessage() + ")");
    }
    if (!metadata.getContent().getLogLost()) {
      deleteDamagedLogs(context.disk());
      metadata.update(content -> content.setLogLost(true));
    }
    renameLog(context, cause);
    metadata.update(content -> content.setStartPosition(0));
  }

  static UnusableDirectoryException createSoleVoterError(String cause) {
    return new UnusableDirectoryException(
        cause + ", and the group has no other member to rebuild this one; restore a backup");
  }

  private static void deleteDamagedLogs(Disk disk) {
    for (String name : disk.listFiles(DiskLayout.DIRECTORY)) {
      String path = DiskLayout.DIRECTORY + "/" + name;
      if (path.startsWith(DiskLayout.DAMAGED_LOG_DIRECTORY)) {
        disk.delete(path);
      }
    }
  }

  private static void renameLog(MemberContext context, DamagedDataException cause) {
    Disk disk = context.disk();
    if (!disk.exists(DiskLayout.LOG_DIRECTORY)) {
      return;
    }
    String target = DiskLayout.DAMAGED_LOG_DIRECTORY;
    for (int number = 2; disk.exists(target); number++) {
      target = DiskLayout.DAMAGED_LOG_DIRECTORY + "-" + number;
    }
    LOG.error(
        "the Raft log is unusable ({}); moving it to {} and fetching it from the leader",
        cause.getMessage(),
        target);
    context.incrementCounter("consensus_damaged_logs", "Damaged Raft logs that were set aside");
    disk.rename(DiskLayout.LOG_DIRECTORY, target);
    disk.syncDirectory(DiskLayout.DIRECTORY);
  }
}
