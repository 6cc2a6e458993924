package io.oxbow.fleet;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.commit.restore.RestoreSources;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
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
  /** Marks the backup of a bulk load. Each group that starts from it gets an id of its own. */
  public static final long LOADED_HISTORY_ID = 1;

  /** A member with an empty disk fetches a checkpoint only if the log starts after index 0. */
  private static final long LOADED_BASE_INDEX = 1;

  private GroupFounder() {}

  public static long generateHistoryId() {
    return new SecureRandom().nextLong(LOADED_HISTORY_ID + 1, Long.MAX_VALUE);
  }

  /** {@code loadedBackup} is the output of a bulk load, with which the group starts. */
  public static void createMember(
      Topology topology, Path dataDirectory, long historyId, @Nullable Path loadedBackup)
      throws IOException {
    try (LocalDisk disk = LocalDisk.open(dataDirectory)) {
      if (loadedBackup == null) {
        CommitNode.createGroup(disk, listMembers(topology), historyId);
      } else {
        createLoadedGroup(loadedBackup, disk, listMembers(topology), historyId);
      }
    }
  }

  /** {@code generation} is 0 to claim one from the sites when the member starts. */
  public static RestoreReport restoreMember(
      Topology topology, Path dataDirectory, RestoreSources sources, int generation)
      throws IOException {
    try (LocalDisk disk = LocalDisk.open(dataDirectory)) {
      return GroupRestore.restoreWithoutWitnesses(
          disk, sources, listMembers(topology), generateHistoryId(), generation);
    }
  }

  private static void createLoadedGroup(
      Path backupDirectory, LocalDisk disk, List<String> members, long historyId) {
    Position position = Backups.installLinkedBackup(backupDirectory, disk);
    if (position.getHistoryId() != LOADED_HISTORY_ID) {
      throw new ClusterException(
          backupDirectory
              + " is the backup of a fleet, not the output of `oxbow import --bulk`; use `oxbow admin restore`");
    }
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
      StoreMetadata metadata =
          new StoreMetadata(LOADED_BASE_INDEX, List.of(), WriteLog.Range.EMPTY);
      store.apply(
          List.of(), position.toBuilder().setHistoryId(historyId).build(), metadata.encode());
      store.flush();
    }
    RaftGroup.create(disk, members, historyId, LOADED_BASE_INDEX);
    Backups.markRestoreComplete(disk);
  }

  private static List<String> listMembers(Topology topology) {
    return topology.listCommitNodes().stream().map(Topology.Node::name).toList();
  }
}
