package io.oxbow.consensus;

import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.consensus.wire.ManifestRequest;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DiskFile;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a checkpoint from one peer, a chunk at a time and at a limited rate. It repeats an
 * unanswered request, so the transfer resumes where a link broke. Owned by the checkpoint loop.
 */
final class CheckpointFetch {
  private static final String DIRECTORY = DiskLayout.INCOMING_CHECKPOINT_DIRECTORY;
  private static final int RETRY_TICKS = MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  // Without a response for this long, the member turns to whoever leads by then. It waits longer
  // once it has downloaded something that it would lose.
  private static final int MAX_TICKS_BEFORE_MANIFEST = 3 * RETRY_TICKS;
  private static final int MAX_TICKS_DURING_TRANSFER = 15 * RETRY_TICKS;

  private final MemberContext context;
  private final String peer;
  private final BiConsumer<String, TransferMessage.Builder> sender;
  private final Consumer<@Nullable LogBase> onEnd;
  private @Nullable Manifest manifest;

  /** The chunk that has been requested; null before the manifest and while throttled. */
  private @Nullable ChunkRange requestedRange;

  private long requestNanos;
  private int silentTicks;
  private int ticksUntilRetry;
  private boolean closed;

  /**
   * Prepares a download, which starts at the first tick with a link.
   *
   * @param onEnd gets the base of the synced checkpoint, or null if the download was given up
   */
  CheckpointFetch(
      MemberContext context,
      String peer,
      BiConsumer<String, TransferMessage.Builder> sender,
      Consumer<@Nullable LogBase> onEnd) {
    this.context = context;
    this.peer = peer;
    this.sender = sender;
    this.onEnd = onEnd;
  }

  String getPeer() {
    return peer;
  }

  void close() {
    closed = true;
  }

  void runTick(boolean connected) {
    if (manifest != null && requestedRange == null) {
      return;
    }
    if (++silentTicks
        > (manifest == null ? MAX_TICKS_BEFORE_MANIFEST : MAX_TICKS_DURING_TRANSFER)) {
      onEnd.accept(null);
    } else if (--ticksUntilRetry <= 0 && connected) {
      sendRequest();
    }
  }

  void handleResponse(TransferMessage response) {
    if (manifest == null) {
      if (response.hasManifest()) {
        manifest = response.getManifest();
        context.disk().delete(DIRECTORY);
        requestChunk(manifest, 0, 0);
      }
    } else if (response.hasChunk()
        && Objects.equals(response.getChunk().getRange(), requestedRange)) {
      storeChunk(manifest, response.getChunk());
    } else if (response.hasExpiredCheckpointId()
        && response.getExpiredCheckpointId() == manifest.getCheckpointId()) {
      onEnd.accept(null);
    }
  }

  private void storeChunk(Manifest current, Chunk chunk) {
    ChunkRange range = chunk.getRange();
    ManifestFile description = current.getFiles(range.getFileIndex());
    if (chunk.getData().size() != range.getLength()
        || CheckpointTransfers.computeChecksum(chunk.getData()) != chunk.getCrc32C()) {
      throw new MalformedDataException(
          "chunk at offset %d of %s does not match its length or checksum"
              .formatted(range.getOffset(), description.getName()));
    }
    long endOffset = range.getOffset() + range.getLength();
    boolean fileComplete = endOffset == description.getSizeBytes();
    try (DiskFile file = context.disk().openFile(DIRECTORY + "/" + description.getName())) {
      file.write(range.getOffset(), chunk.getData().toByteArray());
      if (fileComplete) {
        file.sync();
      }
    }
    requestedRange = null;
    long pacedNanos =
        range.getLength() * 1_000_000_000L / context.settings().checkpointBytesPerSecond();
    long elapsedNanos = context.environment().getClock().getMonotonicNanos() - requestNanos;
    long delayMillis = Math.max(0, Math.ceilDiv(pacedNanos - elapsedNanos, 1_000_000));
    int nextFileIndex = range.getFileIndex() + (fileComplete ? 1 : 0);
    long nextOffset = fileComplete ? 0 : endOffset;
    context
        .checkpointLoop()
        .schedule(delayMillis, () -> requestChunk(current, nextFileIndex, nextOffset));
  }

  private void requestChunk(Manifest current, int fileIndex, long offset) {
    if (closed) {
      return;
    }
    if (fileIndex == current.getFilesCount()) {
      context.disk().syncDirectory(DIRECTORY);
      onEnd.accept(current.getBase());
      return;
    }
    long remainingBytes = current.getFiles(fileIndex).getSizeBytes() - offset;
    requestedRange =
        ChunkRange.newBuilder()
            .setCheckpointId(current.getCheckpointId())
            .setFileIndex(fileIndex)
            .setOffset(offset)
            .setLength((int) Math.min(remainingBytes, context.settings().checkpointChunkBytes()))
            .build();
    requestNanos = context.environment().getClock().getMonotonicNanos();
    silentTicks = 0;
    sendRequest();
  }

  private void sendRequest() {
    ticksUntilRetry = RETRY_TICKS;
    TransferMessage.Builder request = TransferMessage.newBuilder();
    sender.accept(
        peer,
        requestedRange == null
            ? request.setManifestRequest(ManifestRequest.getDefaultInstance())
            : request.setChunkRequest(requestedRange));
  }
}
