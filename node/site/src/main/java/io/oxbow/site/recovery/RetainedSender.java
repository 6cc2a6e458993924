package io.oxbow.site.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.CommitOrderChunk;
import io.oxbow.replication.wire.CommitOrderRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.RetainedWritesChunk;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.CommitOrderLog;
import io.oxbow.site.replica.RetainedExport;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of a peer's {@link RetainedCopier} or {@link CommitOrderCopier} on one link.
 * Owned by the main loop.
 */
final class RetainedSender implements MessageLink.Handler {
  /** An export keeps the logs from being truncated, so a stalled peer must not keep it open. */
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  private final EventLoop mainLoop;
  private final RetainedCopier.Parts parts;
  private EventLoop.@Nullable Timer timeout;

  /** Owned by the store's loop. */
  private @Nullable RetainedExport export;

  /** Owned by the store's loop. */
  private long commitOrderPosition;

  RetainedSender(EventLoop mainLoop, RetainedCopier.Parts parts) {
    this.mainLoop = mainLoop;
    this.parts = parts;
  }

  @Override
  public void onOpen(MessageLink link) {
    if (!link.getPeerSite().equals(parts.membership().getSiteName())
        || parts.membership().getSitePeers().stream()
            .noneMatch(peer -> peer.getIdentity().name().equals(link.getPeerName()))) {
      link.close();
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    RecoveryMessage request = message.getRecovery();
    if (request.hasCommitOrderRequest()) {
      parts.storeLoop().execute(() -> sendCommitOrder(link, request.getCommitOrderRequest()));
      return;
    }
    if (!request.hasRetainedRequestHistoryId()) {
      throw new MalformedDataException(
          "unexpected " + request.getBodyCase() + " on a link for retained writes");
    }
    if (request.getRetainedRequestHistoryId() != parts.getHistoryId() || !parts.isSettled()) {
      link.close();
      return;
    }
    cancelTimeout();
    timeout = mainLoop.schedule(REQUEST_TIMEOUT_MILLIS, link::close);
    parts.storeLoop().execute(() -> sendChunk(link));
  }

  @Override
  public void onClose(MessageLink link) {
    cancelTimeout();
    parts.storeLoop().execute(this::closeExport);
  }

  /** Runs on the store's loop. */
  private void sendChunk(MessageLink link) {
    if (export == null) {
      export = new RetainedExport(parts.disk(), parts.storage());
    }
    RetainedWritesChunk chunk = export.readChunk();
    sendReply(link, RecoveryMessage.newBuilder().setRetainedChunk(chunk));
  }

  /** Runs on the store's loop. */
  private void sendCommitOrder(MessageLink link, CommitOrderRequest request) {
    CommitOrderLog order = parts.storage().getCommitOrder();
    boolean wasComplete = order.isCompleteThrough(request.getThroughCsn());
    CommitOrderLog.Page page = order.readPage(commitOrderPosition, request.getAfterCsn());
    commitOrderPosition = page.endPosition();
    CommitOrderChunk.Builder chunk =
        CommitOrderChunk.newBuilder()
            .addAllRecords(page.records().stream().map(ByteString::copyFrom).toList())
            .setLast(page.isLast())
            // The read may have found damage.
            .setComplete(wasComplete && order.isCompleteThrough(request.getThroughCsn()));
    sendReply(link, RecoveryMessage.newBuilder().setCommitOrderChunk(chunk));
  }

  private void sendReply(MessageLink link, RecoveryMessage.Builder reply) {
    mainLoop.execute(() -> link.send(Envelope.newBuilder().setRecovery(reply)));
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel();
    }
  }
}
