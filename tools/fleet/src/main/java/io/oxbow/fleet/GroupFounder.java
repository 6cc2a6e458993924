package io.oxbow.fleet;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.PendingRestore;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.server.config.Topology;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the empty data directories of a commit group's founding members, while they are stopped.
 * All founders must get the same history id.
 */
public final class GroupFounder {
  private GroupFounder() {}

  public static long generateHistoryId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  public static void createMember(Topology topology, Path dataDirectory, long historyId)
      throws IOException {
    try (LocalDisk disk = LocalDisk.open(dataDirectory)) {
      CommitNode.createGroup(disk, listMembers(topology), historyId);
    }
  }

  /** {@code generation} is 0 to claim one from the sites when the member starts. */
  public static PendingRestore restoreMember(
      Topology topology,
      Path dataDirectory,
      Path backupDirectory,
      @Nullable ArchiveReplay replay,
      int generation)
      throws IOException {
    try (LocalDisk disk = LocalDisk.open(dataDirectory)) {
      return Backups.restoreBackup(
          backupDirectory, replay, disk, listMembers(topology), generateHistoryId(), generation);
    }
  }

  private static List<String> listMembers(Topology topology) {
    return topology.listCommitNodes().stream().map(Topology.Node::name).toList();
  }
}
