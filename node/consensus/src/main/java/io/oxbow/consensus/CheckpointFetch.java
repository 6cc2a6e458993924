package io.oxbow.consensus;

import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.DamageReport;
import io.oxbow.consensus.wire.LogBase;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestRequest;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a checkpoint from one peer, with a window of requests and at a limited rate. It takes
 * chunks in order, and repeats the unanswered requests once the link is silent, so the transfer
 * resumes where a link broke. Owned by the checkpoint loop.
 */
final class CheckpointFetch {
  private static final int MAX_WINDOW_CHUNKS = 32;
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int RETRY_TICKS = MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  // Without a response for this long, the member selects a sender again. It waits longer once it
  // has downloaded something that it would lose, plus the time that downloading it again takes.
  private static final int MAX_TICKS_BEFORE_MANIFEST = 3 * RETRY_TICKS;
  private static final int MAX_TICKS_DURING_TRANSFER = 30 * RETRY_TICKS;

  /** Replaces {@code MAX_TICKS_DURING_TRANSFER} while commits wait for this member. */
  private static final int MAX_TICKS_BLOCKING_COMMITS = 3 * RETRY_TICKS;

  /** What a download reaches while its sender yields to live writes. */
  private static final long EXPECTED_BYTES_PER_SECOND = 200L << 20;

  /** How far requests may catch up with the rate limit, since timers fire late. */
  private static final long MAX_BURST_NANOS = 50_000_000;

  /** Called on the checkpoint loop. */
  interface Listener {
    void onManifest(Manifest manifest);

    /** The sender lacks the requested changes, or they do not fit on the disk. */
    void onRefusal();

    /** A full copy needs {@code missingBytes} more free space. The download times out later. */
    void onShortage(long missingBytes);

    /** Gets the base of the synced and verified checkpoint, or null if the download failed. */
    void onEnd(@Nullable LogBase base);
  }

  private final MemberContext context;
  private final String peer;
  private final ManifestRequest request;
  private final long resumedBytes;
  private final BiConsumer<String, TransferMessage.Builder> sender;
  private final Listener listener;
  private final Deque<ChunkRange> window = new ArrayDeque<>();
  private Manifest manifest = Manifest.getDefaultInstance();

  /** Null before the manifest. */
  private @Nullable IncomingCheckpoint files;

  private boolean senderIsCreating;
  private boolean transferring;
  private int nextFileIndex;
  private long nextOffset;
  private long nextRequestNanos;
  private boolean requestScheduled;
  private int silentTicks;

  /** The consecutive ticks without a response in which the quorum needed this member. */
  private int blockingTicks;

  private int ticksUntilRetry;
  private boolean closed;

  /**
   * Prepares a download, which starts at the first tick with a link.
   *
   * @param resumedBytes what is on disk of the checkpoint that {@code request} resumes, or 0
   */
  CheckpointFetch(
      MemberContext context,
      String peer,
      ManifestRequest request,
      long resumedBytes,
      BiConsumer<String, TransferMessage.Builder> sender,
      Listener listener) {
    this.context = context;
    this.peer = peer;
    this.request = request;
    this.resumedBytes = resumedBytes;
    this.sender = sender;
    this.listener = listener;
  }

  String getPeer() {
    return peer;
  }

  void close() {
    closed = true;
    if (files != null) {
      files.close();
    }
  }

  /**
   * Runs once per heartbeat interval.
   *
   * @param receiving whether part of a message has arrived, as on a link that is slow but alive
   * @param isolated whether no peer is reachable, so that no other sender would do better
   * @param neededForQuorum whether the other members cannot commit without this one
   */
  void runTick(boolean connected, boolean receiving, boolean isolated, boolean neededForQuorum) {
    boolean awaitsSender = files == null || transferring;
    blockingTicks = neededForQuorum && awaitsSender ? blockingTicks + 1 : 0;
    if (transferring && (window.isEmpty() || receiving)) {
      resetTimeouts();
    } else if (!isolated
        && (++silentTicks > getMaxSilentTicks()
            || blockingTicks > MAX_TICKS_BLOCKING_COMMITS + getRepeatedDownloadTicks())) {
      listener.onEnd(null);
    } else if (--ticksUntilRetry <= 0 && connected) {
      ticksUntilRetry = RETRY_TICKS;
      if (files == null) {
        sender.accept(peer, TransferMessage.newBuilder().setManifestRequest(request));
      }
      window.forEach(this::requestChunk);
    }
  }

  void handleResponse(TransferMessage response) {
    if (files == null) {
      if (response.hasManifest()) {
        handleManifest(response.getManifest());
      } else if (response.getIsCreating()) {
        senderIsCreating = true;
        blockingTicks = 0;
      } else if (response.hasUnavailablePosition()
          && response.getUnavailablePosition() == request.getAfterPosition()) {
        listener.onRefusal();
      } else if (response.hasExpiredCheckpointId()
          && response.getExpiredCheckpointId() == request.getResumedCheckpointId()) {
        listener.onEnd(null);
      }
    } else if (response.hasChunk()) {
      handleChunk(files, response.getChunk());
    } else if (response.hasExpiredCheckpointId()
        && response.getExpiredCheckpointId() == manifest.getCheckpointId()
        && !window.isEmpty()) {
      listener.onEnd(null);
    }
  }

  private long getMaxSilentTicks() {
    if (files == null && !request.hasResumedCheckpointId() && !senderIsCreating) {
      return MAX_TICKS_BEFORE_MANIFEST;
    }
    return MAX_TICKS_DURING_TRANSFER + getRepeatedDownloadTicks();
  }

  /** Returns how long a new download would take to get as far as this one. */
  private long getRepeatedDownloadTicks() {
    long bytes = files == null ? resumedBytes : files.getWrittenBytes();
    long downloadMillis =
        bytes
            * 1000
            / Math.min(EXPECTED_BYTES_PER_SECOND, context.settings().checkpointBytesPerSecond());
    return downloadMillis / context.getHeartbeatMillis();
  }

  private void handleManifest(Manifest received) {
    boolean isRequested =
        request.hasResumedCheckpointId()
            ? received.getCheckpointId() == request.getResumedCheckpointId()
            : received.getBase().getIndex() >= request.getMinimumIndex()
                && received.getAfterPosition() == request.getAfterPosition();
    if (!isRequested || received.getFilesCount() == 0) {
      return;
    }
    manifest = received;
    listener.onManifest(manifest);
    files = new IncomingCheckpoint(context, peer, manifest, this::finishTransfer);
    files.prepareDirectory(
        start -> {
          transferring = true;
          nextFileIndex = start.getFileIndex();
          nextOffset = start.getOffset();
          nextRequestNanos = getNowNanos();
          resetTimeouts();
          fillWindow();
        },
        manifest.getAfterPosition() == 0 ? listener::onShortage : _ -> listener.onRefusal());
  }

  private void handleChunk(IncomingCheckpoint target, Chunk chunk) {
    // A chunk out of order shows that the link still carries earlier responses.
    resetTimeouts();
    ChunkRange range = chunk.getRange();
    if (!range.equals(window.peekFirst())) {
      return;
    }
    if (chunk.getData().size() != range.getLength()
        || CheckpointTransfers.computeChecksum(chunk.getData()) != chunk.getCrc32C()) {
      throw new MalformedDataException(
          "chunk at offset %d of %s does not match its length or checksum"
              .formatted(range.getOffset(), manifest.getFiles(range.getFileIndex()).getName()));
    }
    window.removeFirst();
    fillWindow();
    target.writeChunk(chunk);
  }

  private void finishTransfer(@Nullable DamageReport damage) {
    if (closed) {
      return;
    }
    if (damage != null) {
      sender.accept(peer, TransferMessage.newBuilder().setDamageReport(damage));
    }
    listener.onEnd(damage == null ? manifest.getBase() : null);
  }

  private void fillWindow() {
    int chunkBytes = context.settings().checkpointChunkBytes();
    int maxChunkCount = Math.clamp(MAX_WINDOW_BYTES / chunkBytes, 1, MAX_WINDOW_CHUNKS);
    while (!closed && window.size() < maxChunkCount && nextFileIndex < manifest.getFilesCount()) {
      long nowNanos = getNowNanos();
      if (nextRequestNanos > nowNanos) {
        scheduleRequest(Math.ceilDiv(nextRequestNanos - nowNanos, 1_000_000));
        return;
      }
      ChunkRange range = takeNextRange(chunkBytes);
      nextRequestNanos =
          Math.max(nextRequestNanos, nowNanos - MAX_BURST_NANOS)
              + range.getLength() * 1_000_000_000L / context.settings().checkpointBytesPerSecond();
      window.addLast(range);
      requestChunk(range);
    }
  }

  private ChunkRange takeNextRange(int chunkBytes) {
    long remainingBytes = manifest.getFiles(nextFileIndex).getSizeBytes() - nextOffset;
    ChunkRange range =
        ChunkRange.newBuilder()
            .setCheckpointId(manifest.getCheckpointId())
            .setFileIndex(nextFileIndex)
            .setOffset(nextOffset)
            .setLength((int) Math.min(remainingBytes, chunkBytes))
            .build();
    nextOffset += range.getLength();
    if (range.getLength() == remainingBytes) {
      nextFileIndex++;
      nextOffset = 0;
    }
    return range;
  }

  private void scheduleRequest(long delayMillis) {
    if (!requestScheduled) {
      requestScheduled = true;
      context
          .checkpointLoop()
          .schedule(
              delayMillis,
              () -> {
                requestScheduled = false;
                fillWindow();
              });
    }
  }

  private void requestChunk(ChunkRange range) {
    sender.accept(peer, TransferMessage.newBuilder().setChunkRequest(range));
  }

  private void resetTimeouts() {
    silentTicks = 0;
    blockingTicks = 0;
    ticksUntilRetry = RETRY_TICKS;
  }

  private long getNowNanos() {
    return context.environment().getClock().getMonotonicNanos();
  }
}
