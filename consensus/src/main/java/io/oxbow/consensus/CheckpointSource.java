package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.DamageReport;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Link;
import io.oxbow.storage.DiskFile;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one checkpoint of this member's state to any number of peers, and holds back the log after
 * it, so that a peer can go on from there. Both last until no peer has asked for a while. Owned by
 * the checkpoint loop.
 */
final class CheckpointSource {
  private static final int MAX_IDLE_TICKS = 60 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;
  private static final String DIRECTORY = DiskLayout.OUTGOING_CHECKPOINT_DIRECTORY;

  private final MemberContext context;
  private final CheckpointTransfers.Host host;
  private final BiConsumer<String, TransferMessage.Builder> sender;
  private @Nullable Manifest manifest;
  private boolean creating;
  private int idleTicks;
  private volatile long truncationLimit = Long.MAX_VALUE;

  CheckpointSource(
      MemberContext context,
      CheckpointTransfers.Host host,
      BiConsumer<String, TransferMessage.Builder> sender) {
    this.context = context;
    this.host = host;
    this.sender = sender;
  }

  /** Any thread may call this. */
  long getTruncationLimit() {
    return truncationLimit;
  }

  void runTick() {
    if (manifest != null && ++idleTicks > MAX_IDLE_TICKS) {
      discardCheckpoint();
    }
  }

  /** Leaves alone a checkpoint that is being created, which is checked against the log later. */
  void discardCheckpoint() {
    if (!creating) {
      manifest = null;
      truncationLimit = Long.MAX_VALUE;
      context.disk().delete(DIRECTORY);
    }
  }

  /**
   * Answers if a checkpoint exists, and otherwise starts one. The peer repeats its request. A
   * checkpoint below {@code minimumIndex} stays for its own receivers, and the peer asks another
   * member.
   */
  void handleManifestRequest(String peer, long minimumIndex) {
    if (manifest != null) {
      if (manifest.getBase().getIndex() >= minimumIndex) {
        idleTicks = 0;
        sender.accept(peer, TransferMessage.newBuilder().setManifest(manifest));
      }
    } else if (!creating) {
      creating = true;
      truncationLimit = 0;
      context.awaitStateMachine(
          store -> store.createCheckpoint(DIRECTORY),
          context.raftLoop(),
          appliedIndex -> {
            LogBase base = host.describeAppliedPrefix(appliedIndex);
            context.checkpointLoop().execute(() -> finishCreation(peer, base, minimumIndex));
          });
    }
  }

  void handleChunkRequest(String peer, ChunkRange range) {
    if (manifest == null || manifest.getCheckpointId() != range.getCheckpointId()) {
      sender.accept(
          peer, TransferMessage.newBuilder().setExpiredCheckpointId(range.getCheckpointId()));
      return;
    }
    idleTicks = 0;
    WireFormat.checkRange("file_index", range.getFileIndex(), manifest.getFilesCount() - 1);
    ManifestFile description = manifest.getFiles(range.getFileIndex());
    WireFormat.checkRange("length", range.getLength(), Link.MAX_MESSAGE_BYTES / 2);
    WireFormat.checkRange(
        "offset", range.getOffset(), description.getSizeBytes() - range.getLength());
    ByteString data;
    try (DiskFile file = context.disk().openFile(DIRECTORY + "/" + description.getName())) {
      data = UnsafeByteOperations.unsafeWrap(file.read(range.getOffset(), range.getLength()));
    }
    Chunk.Builder chunk =
        Chunk.newBuilder()
            .setRange(range)
            .setData(data)
            .setCrc32C(CheckpointTransfers.computeChecksum(data));
    sender.accept(peer, TransferMessage.newBuilder().setChunk(chunk));
  }

  /**
   * Verifies what a peer received damaged. The checkpoint shares its files with the store, so
   * damage here is not caught: it stops the node, which repairs itself at its next start.
   */
  void handleDamageReport(DamageReport report) {
    if (manifest == null || manifest.getCheckpointId() != report.getCheckpointId()) {
      return;
    }
    if (report.hasFileIndex()) {
      WireFormat.checkRange("file_index", report.getFileIndex(), manifest.getFilesCount() - 1);
      String name = manifest.getFiles(report.getFileIndex()).getName();
      context.disk().verifyCheckpointFile(DIRECTORY + "/" + name);
    } else {
      context.verifyCheckpointIndex(DIRECTORY, manifest.getBase().getIndex());
    }
  }

  private void finishCreation(String peer, @Nullable LogBase base, long minimumIndex) {
    creating = false;
    if (base == null || base.getIndex() < minimumIndex) {
      discardCheckpoint();
      return;
    }
    Manifest.Builder builder =
        Manifest.newBuilder()
            .setCheckpointId(context.environment().getRandom().nextLong())
            .setBase(base);
    for (String name : context.disk().listFiles(DIRECTORY)) {
      try (DiskFile file = context.disk().openFile(DIRECTORY + "/" + name)) {
        builder.addFiles(ManifestFile.newBuilder().setName(name).setSizeBytes(file.getSizeBytes()));
      }
    }
    manifest = builder.build();
    truncationLimit = base.getIndex();
    handleManifestRequest(peer, minimumIndex);
  }
}
