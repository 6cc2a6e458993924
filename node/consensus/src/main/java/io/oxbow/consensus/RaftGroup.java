package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import io.oxbow.consensus.wire.Group;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Lineage;
import java.util.HashSet;
import java.util.List;

/** Creates a group, and opens a member's {@link ReplicatedLog}. Both block on the disk. */
public final class RaftGroup {
  private RaftGroup() {}

  /**
   * Records a new group on a founder's disk, before that member starts. Call it for one founder,
   * which then waits until all others run with empty disks, or for all with the same arguments.
   *
   * @param historyId a non-zero id that no other group, and no earlier restore, has used
   * @param baseIndex 0, or the applied index of the restored state that this disk holds
   * @throws UnusableDirectoryException if the disk already belongs to a group
   */
  public static void create(Disk disk, List<String> founders, long historyId, long baseIndex) {
    createGroup(disk, founders, historyId, baseIndex, ByteString.EMPTY);
  }

  /** Like the other {@code create}, for a restore that continues the witnesses' log. */
  public static void create(
      Disk disk, List<String> founders, long historyId, long baseIndex, Lineage lineage) {
    createGroup(disk, founders, historyId, baseIndex, ByteString.copyFrom(lineage.encode()));
  }

  private static void createGroup(
      Disk disk, List<String> founders, long historyId, long baseIndex, ByteString lineage) {
    if (founders.isEmpty() || new HashSet<>(founders).size() != founders.size()) {
      throw new IllegalArgumentException("founders " + founders + " must be distinct, not none");
    }
    if (historyId == 0 || baseIndex < 0) {
      throw new IllegalArgumentException(
          "historyId %d must not be 0, and baseIndex %d not negative"
              .formatted(historyId, baseIndex));
    }
    if (hasGroup(disk)) {
      throw new UnusableDirectoryException("the data directory already belongs to a commit group");
    }
    Group group =
        Group.newBuilder()
            .setHistoryId(historyId)
            .addAllFounders(founders)
            .setBaseIndex(baseIndex)
            .setLineage(lineage)
            .build();
    MetadataFile.createWithGroup(disk, group);
  }

  /** Returns whether a group was created on {@code disk}, or its member has joined one. */
  public static boolean hasGroup(Disk disk) {
    MetadataFile metadata = MetadataFile.load(disk);
    return metadata != null && metadata.getContent().hasGroup();
  }

  /**
   * Returns whether a damage marker's {@code reason} names the log, which {@link #open} repairs.
   */
  public static boolean isLogDamage(String reason) {
    return DamageMarker.isLogDamage(reason, DiskLayout.LOG_DIRECTORY);
  }

  /** Durably deletes the checkpoints that a stopped member has created for its peers. */
  public static void deleteOutgoingCheckpoints(Disk disk) {
    if (disk.exists(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY)) {
      disk.delete(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY);
      disk.syncDirectory(DiskLayout.DIRECTORY);
    }
  }

  /**
   * Starts a member. The listener may be called as soon as {@code listenerLoop} is free.
   *
   * @param peerNames the commit nodes to contact besides the members that the log names
   * @param appliedIndex the last entry that the state machine's durable state includes. If the log
   *     starts after it, the member fetches the state from another, and keeps its log and votes.
   * @throws UnusableDirectoryException if the state and the log do not belong together
   * @throws io.oxbow.storage.DamagedDataException if the metadata file is damaged or missing, and
   *     {@code appliedIndex} is not 0
   */
  public static ReplicatedLog open(
      Environment environment,
      Disk disk,
      ConsensusSettings settings,
      String name,
      List<String> peerNames,
      long appliedIndex,
      EventLoop listenerLoop,
      LogListener listener,
      CheckpointStore checkpointStore,
      WitnessContext witnesses) {
    MemberContext context =
        new MemberContext(
            environment,
            disk,
            settings,
            name,
            List.copyOf(peerNames),
            environment.createLinkLoop("raft"),
            environment.createLoop("raft-sync"),
            environment.createLoop("checkpoint"),
            environment.createLoop("checkpoint-verify"),
            environment.createWorkerPool("checkpoint-read", ChunkSender.READER_COUNT),
            listenerLoop,
            listener,
            checkpointStore,
            witnesses);
    return MemberHost.open(context, appliedIndex);
  }
}
