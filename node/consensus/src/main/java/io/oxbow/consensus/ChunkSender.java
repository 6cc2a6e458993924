package io.oxbow.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DiskFile;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the requested chunks of outgoing checkpoints in parallel, at the pace of the {@code
 * TransferControl}, and sends each peer's in the order of its requests. Owned by the checkpoint
 * loop.
 */
final class ChunkSender {
  /** A single reader leaves the disk idle during each request's latency. */
  static final int READER_COUNT = 4;

  /** Twice a receiver's window. It repeats a request that is dropped. */
  private static final int MAX_PENDING_COUNT = 64;

  private static final class PendingChunk {
    final ChunkRange range;
    byte @Nullable [] message;

    PendingChunk(ChunkRange range) {
      this.range = range;
    }
  }

  private final MemberContext context;
  private final long historyId;
  private final BiConsumer<String, byte[]> sender;
  private final Metrics.Counter sentBytes;
  private final Map<String, Queue<PendingChunk>> chunksByPeer = new TreeMap<>();
  private @Nullable Runnable onClosed;

  ChunkSender(MemberContext context, long historyId, BiConsumer<String, byte[]> sender) {
    this.context = context;
    this.historyId = historyId;
    this.sender = sender;
    sentBytes =
        context
            .environment()
            .getMetrics()
            .getCounter("consensus_checkpoint_sent_bytes", "Checkpoint data sent to peers");
  }

  /** Opens {@code path} at once, so that the checkpoint may be deleted before the read. */
  void sendChunk(String peer, String path, ChunkRange range) {
    Queue<PendingChunk> chunks = chunksByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    if (chunks.size() >= MAX_PENDING_COUNT) {
      return;
    }
    PendingChunk chunk = new PendingChunk(range);
    chunks.add(chunk);
    DiskFile file = context.disk().openFile(path);
    Runnable read =
        () -> {
          byte[] message = readMessage(file, range);
          context.checkpointLoop().execute(() -> finishRead(peer, chunks, chunk, message));
        };
    long delayMillis =
        context.checkpointStore().getTransferControl().reserveDelayMillis(range.getLength());
    if (delayMillis == 0) {
      context.chunkReaders().execute(read);
    } else {
      context.checkpointLoop().schedule(delayMillis, () -> context.chunkReaders().execute(read));
    }
  }

  /** Calls {@code action} once no chunk uses the disk. No further request may follow. */
  void close(Runnable action) {
    onClosed = action;
    reportClosed();
  }

  private byte[] readMessage(DiskFile file, ChunkRange range) {
    try (file) {
      ByteString data =
          UnsafeByteOperations.unsafeWrap(file.read(range.getOffset(), range.getLength()));
      Chunk.Builder chunk =
          Chunk.newBuilder()
              .setRange(range)
              .setData(data)
              .setCrc32C(CheckpointTransfers.computeChecksum(data));
      return WireFormat.encodeMessage(
          TransferMessage.newBuilder().setHistoryId(historyId).setChunk(chunk).build());
    }
  }

  private void finishRead(
      String peer, Queue<PendingChunk> chunks, PendingChunk chunk, byte[] message) {
    chunk.message = message;
    for (PendingChunk first; (first = chunks.peek()) != null && first.message != null; ) {
      sentBytes.add(first.range.getLength());
      sender.accept(peer, first.message);
      chunks.remove();
    }
    reportClosed();
  }

  private void reportClosed() {
    if (onClosed != null && chunksByPeer.values().stream().allMatch(Queue::isEmpty)) {
      onClosed.run();
    }
  }
}
