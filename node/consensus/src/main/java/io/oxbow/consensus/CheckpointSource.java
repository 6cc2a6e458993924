package io.oxbow.consensus;

import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.DamageReport;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.consensus.wire.ManifestRequest;
import io.oxbow.consensus.wire.OutgoingCheckpoint;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Link;
import io.oxbow.storage.BulkCopy;
import io.oxbow.storage.Disk;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a checkpoint of this member's state to each peer that asks, and holds back the log after
 * it while that peer downloads. A checkpoint outlasts restarts of both members, so an interrupted
 * download resumes. Owned by the checkpoint loop.
 */
final class CheckpointSource {
  private static final int TICKS_PER_TIMEOUT = MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  /** A report can be older than the peer's last request, since they use different links. */
  private static final int MIN_IDLE_TICKS = 3 * TICKS_PER_TIMEOUT;

  private static final int LOG_HOLD_TICKS = 60 * TICKS_PER_TIMEOUT;
  private static final int MAX_IDLE_TICKS = 3600 * TICKS_PER_TIMEOUT;

  /** An idle checkpoint pins replaced files, so it needs this fraction of its size to be free. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private static final String DESCRIPTOR_SUFFIX = ".manifest";

  private static final class Checkpoint {
    final Manifest manifest;
    final long sizeBytes;
    int idleTicks;

    Checkpoint(Manifest manifest) {
      this.manifest = manifest;
      this.sizeBytes = CheckpointFiles.sumSizeBytes(manifest.getFilesList());
    }
  }

  private final MemberContext context;
  private final Disk disk;
  private final CheckpointTransfers.Host host;
  private final BiConsumer<String, TransferMessage.Builder> sender;
  private final ChunkSender chunks;
  private final Map<String, Checkpoint> checkpointsByPeer = new TreeMap<>();
  private final Set<String> peersInCreation = new TreeSet<>();
  private volatile long truncationLimit = Long.MAX_VALUE;
  private volatile boolean hasCheckpoints;

  CheckpointSource(
      MemberContext context,
      CheckpointTransfers.Host host,
      BiConsumer<String, TransferMessage.Builder> sender,
      ChunkSender chunks) {
    this.context = context;
    this.disk = context.disk();
    this.host = host;
    this.sender = sender;
    this.chunks = chunks;
  }

  /** Any thread may call this. */
  long getTruncationLimit() {
    return truncationLimit;
  }

  /** Any thread may call this. */
  boolean hasCheckpoints() {
    return hasCheckpoints;
  }

  /**
   * Keeps the complete checkpoints of an earlier process. One beyond {@code appliedIndex} is of a
   * state that has been set aside as damaged.
   */
  void recoverCheckpoints(long appliedIndex) {
    List<String> paths =
        disk.listFiles(DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY).stream()
            .map(name -> DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY + "/" + name)
            .toList();
    Set<String> keptPaths = new HashSet<>();
    for (String path : paths) {
      OutgoingCheckpoint stored =
          path.endsWith(DESCRIPTOR_SUFFIX)
              ? CheckpointFiles.readDescriptor(disk, path, OutgoingCheckpoint.parser())
              : null;
      if (stored != null && stored.getManifest().getBase().getIndex() <= appliedIndex) {
        String directory = getDirectory(stored.getManifest().getCheckpointId());
        if (CheckpointFiles.hasFiles(disk, directory, stored.getManifest().getFilesList())) {
          checkpointsByPeer.put(stored.getPeer(), new Checkpoint(stored.getManifest()));
          keptPaths.addAll(List.of(path, directory));
        }
      }
    }
    paths.stream().filter(path -> !keptPaths.contains(path)).forEach(disk::delete);
    publishHold();
  }

  void runTick() {
    for (Map.Entry<String, Checkpoint> entry : List.copyOf(checkpointsByPeer.entrySet())) {
      Checkpoint checkpoint = entry.getValue();
      if (++checkpoint.idleTicks > MAX_IDLE_TICKS
          || (checkpoint.idleTicks > LOG_HOLD_TICKS
              && disk.getFreeBytes() < checkpoint.sizeBytes / FREE_SPACE_DIVISOR)) {
        discardCheckpoint(entry.getKey());
        break;
      }
    }
    publishHold();
  }

  /** Leaves alone a checkpoint that is being created, which is checked against the log later. */
  void discardCheckpoints() {
    List.copyOf(checkpointsByPeer.keySet()).forEach(this::discardCheckpoint);
  }

  /** Takes the report of {@code peer} that it downloads nothing. */
  void releaseCheckpoint(String peer) {
    Checkpoint checkpoint = checkpointsByPeer.get(peer);
    if (checkpoint != null && checkpoint.idleTicks > MIN_IDLE_TICKS) {
      discardCheckpoint(peer);
    }
  }

  /** Answers if a suitable checkpoint exists, and otherwise starts one. The peer repeats itself. */
  void handleManifestRequest(String peer, ManifestRequest request) {
    if (request.hasResumedCheckpointId()) {
      Checkpoint resumed = findCheckpointOrRefuse(peer, request.getResumedCheckpointId());
      if (resumed != null) {
        sendManifest(peer, resumed);
      }
      return;
    }
    Checkpoint checkpoint = checkpointsByPeer.get(peer);
    if (checkpoint != null
        && checkpoint.idleTicks <= LOG_HOLD_TICKS
        && checkpoint.manifest.getAfterPosition() == request.getAfterPosition()
        && checkpoint.manifest.getBase().getIndex() >= request.getMinimumIndex()) {
      sendManifest(peer, checkpoint);
    } else if (peersInCreation.add(peer)) {
      discardCheckpoint(peer);
      startCreation(peer, request);
    } else if (request.getAfterPosition() > 0) {
      // Otherwise slow flushes during a storm would leave the peer only a full copy.
      sender.accept(peer, TransferMessage.newBuilder().setIsCreating(true));
    }
  }

  void handleChunkRequest(String peer, ChunkRange range) {
    Checkpoint checkpoint = findCheckpointOrRefuse(peer, range.getCheckpointId());
    if (checkpoint == null) {
      return;
    }
    checkpoint.idleTicks = 0;
    ManifestFile description = getFile(checkpoint.manifest, range.getFileIndex());
    WireFormat.checkRange("length", range.getLength(), Link.MAX_MESSAGE_BYTES / 2);
    WireFormat.checkRange(
        "offset", range.getOffset(), description.getSizeBytes() - range.getLength());
    chunks.sendChunk(
        peer, getDirectory(range.getCheckpointId()) + "/" + description.getName(), range);
  }

  /**
   * Verifies what a peer received damaged. The checkpoint shares its files with the store, so
   * damage here is not caught: it stops the node, which repairs itself at its next start.
   */
  void handleDamageReport(String peer, DamageReport report) {
    Checkpoint checkpoint = checkpointsByPeer.get(peer);
    if (checkpoint == null || checkpoint.manifest.getCheckpointId() != report.getCheckpointId()) {
      return;
    }
    String directory = getDirectory(report.getCheckpointId());
    if (report.hasFileIndex()) {
      disk.verifyCheckpointFile(
          directory + "/" + getFile(checkpoint.manifest, report.getFileIndex()).getName());
    } else {
      context.verifyCheckpointIndex(directory, checkpoint.manifest.getBase().getIndex());
    }
  }

  private static ManifestFile getFile(Manifest manifest, int fileIndex) {
    WireFormat.checkRange("file_index", fileIndex, manifest.getFilesCount() - 1);
    return manifest.getFiles(fileIndex);
  }

  private static String getDirectory(long checkpointId) {
    return DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY
        + "/"
        + HexFormat.of().toHexDigits(checkpointId);
  }

  private @Nullable Checkpoint findCheckpointOrRefuse(String peer, long checkpointId) {
    Checkpoint checkpoint = checkpointsByPeer.get(peer);
    if (checkpoint == null || checkpoint.manifest.getCheckpointId() != checkpointId) {
      sender.accept(peer, TransferMessage.newBuilder().setExpiredCheckpointId(checkpointId));
      return null;
    }
    return checkpoint;
  }

  private void sendManifest(String peer, Checkpoint checkpoint) {
    checkpoint.idleTicks = 0;
    sender.accept(peer, TransferMessage.newBuilder().setManifest(checkpoint.manifest));
  }

  private void startCreation(String peer, ManifestRequest request) {
    publishHold();
    long checkpointId = context.environment().getRandom().nextLong();
    String directory = getDirectory(checkpointId);
    long afterPosition = request.getAfterPosition();
    context.awaitStateMachine(
        store ->
            afterPosition == 0
                ? store.createCheckpoint(directory).thenApply(OptionalLong::of)
                : store.createIncrementalCheckpoint(directory, afterPosition),
        context.raftLoop(),
        appliedIndex -> {
          LogBase base =
              appliedIndex.isEmpty() ? null : host.describeAppliedPrefix(appliedIndex.getAsLong());
          context
              .checkpointLoop()
              .execute(
                  () -> {
                    if (appliedIndex.isEmpty()) {
                      sender.accept(
                          peer, TransferMessage.newBuilder().setUnavailablePosition(afterPosition));
                    }
                    finishCreation(peer, request, checkpointId, base);
                  });
        });
  }

  private void finishCreation(
      String peer, ManifestRequest request, long checkpointId, @Nullable LogBase base) {
    peersInCreation.remove(peer);
    String directory = getDirectory(checkpointId);
    if (base == null || base.getIndex() < request.getMinimumIndex()) {
      disk.delete(directory);
    } else {
      Manifest.Builder manifest =
          Manifest.newBuilder()
              .setCheckpointId(checkpointId)
              .setBase(base)
              .setAfterPosition(request.getAfterPosition());
      for (String name : disk.listFiles(directory)) {
        long sizeBytes = BulkCopy.readSizeBytes(disk, directory + "/" + name);
        manifest.addFiles(ManifestFile.newBuilder().setName(name).setSizeBytes(sizeBytes));
      }
      CheckpointFiles.writeDescriptor(
          disk,
          directory + DESCRIPTOR_SUFFIX,
          OutgoingCheckpoint.newBuilder().setPeer(peer).setManifest(manifest).build());
      Checkpoint checkpoint = new Checkpoint(manifest.build());
      checkpointsByPeer.put(peer, checkpoint);
      sendManifest(peer, checkpoint);
    }
    publishHold();
  }

  private void discardCheckpoint(String peer) {
    Checkpoint checkpoint = checkpointsByPeer.remove(peer);
    if (checkpoint != null) {
      String directory = getDirectory(checkpoint.manifest.getCheckpointId());
      CheckpointFiles.deleteCheckpoint(disk, directory, directory + DESCRIPTOR_SUFFIX);
      publishHold();
    }
  }

  private void publishHold() {
    long limit = peersInCreation.isEmpty() ? Long.MAX_VALUE : 0;
    for (Checkpoint checkpoint : checkpointsByPeer.values()) {
      if (checkpoint.idleTicks <= LOG_HOLD_TICKS) {
        limit = Math.min(limit, checkpoint.manifest.getBase().getIndex());
      }
    }
    truncationLimit = limit;
    hasCheckpoints = !checkpointsByPeer.isEmpty();
  }
}
