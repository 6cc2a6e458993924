package io.oxbow.site.recovery;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.RetainedWritesChunk;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.replica.RetainedExport;
import org.jspecify.annotations.Nullable;

/** Answers the requests of a peer's {@link RetainedCopier} on one link. Owned by the main loop. */
final class RetainedSender implements MessageLink.Handler {
  /** An export keeps the logs from being truncated, so a stalled peer must not keep it open. */
  private static final long REQUEST_TIMEOUT_MILLIS = 30_000;

  private final EventLoop mainLoop;
  private final RetainedCopier.Parts parts;
  private EventLoop.@Nullable Timer timeout;

  /** Owned by the store's loop. */
  private @Nullable RetainedExport export;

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
    mainLoop.execute(
        () ->
            link.send(
                Envelope.newBuilder()
                    .setRecovery(RecoveryMessage.newBuilder().setRetainedChunk(chunk))));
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
