package io.oxbow.site.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.CommitOrderChunk;
import io.oxbow.replication.wire.CommitOrderRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.CommitOrderLog;
import io.oxbow.site.log.CommitOrderLog.MissingRange;
import io.oxbow.site.log.CommitOrderRecord;
import io.oxbow.site.peer.PeerState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fills the missing range of the {@link CommitOrderLog} from the other nodes of the site, since its
 * verdicts may have expired. One peer suffices if its own log is complete. Owned by the main loop.
 */
public final class CommitOrderCopier {
  private final Environment environment;
  private final EventLoop mainLoop;
  private final RetainedCopier.Parts parts;
  private final CommitOrderLog order;
  private final Set<String> copiedPeerNames = new HashSet<>();
  private @Nullable MissingRange copiedRange;
  private boolean isCopying;
  private int attemptCount;

  public CommitOrderCopier(Environment environment, RetainedCopier.Parts parts) {
    this.environment = environment;
    this.parts = parts;
    mainLoop = environment.getMainLoop();
    order = parts.storage().getCommitOrder();
  }

  /** Returns whether the log has yet to be filled from its start, as on a new disk. */
  public boolean isFirstCopyPending() {
    MissingRange range = order.findMissingRange();
    return range != null && range.afterCsn() == 0;
  }

  /** The copy follows the scan, so that the quota drops the scan's duplicates first. */
  public void handleTick() {
    MissingRange range = order.findMissingRange();
    if (range == null || !range.isScanned() || isCopying || !parts.catchUp().isComplete()) {
      return;
    }
    if (!range.equals(copiedRange)) {
      copiedRange = range;
      copiedPeerNames.clear();
    }
    List<PeerState> remaining =
        parts.membership().getSitePeers().stream()
            .filter(peer -> !copiedPeerNames.contains(peer.getIdentity().name()))
            .toList();
    if (remaining.isEmpty() || parts.replica().getCommittedVector().isEmpty()) {
      order.finishCopy(range);
      return;
    }
    PeerState source = remaining.get(Math.floorMod(attemptCount++, remaining.size()));
    if (source.isServing()
        && source.supportsFeatureVersion(FeatureVersion.RELEASE_0_8)
        && source.getPosition().getHistoryId() == parts.getHistoryId()
        && parts.storage().hasSpaceForRetainedWrites()) {
      isCopying = true;
      var _ =
          MessageLink.connect(
              environment,
              mainLoop,
              MessageLink.Timeouts.DEFAULT,
              source.getIdentity().name(),
              Channel.RETAINED_WRITES,
              new Copy(range));
    }
  }

  private final class Copy implements MessageLink.Handler {
    private final MissingRange range;

    Copy(MissingRange range) {
      this.range = range;
    }

    @Override
    public void onOpen(MessageLink source) {
      source.send(
          Envelope.newBuilder()
              .setRecovery(
                  RecoveryMessage.newBuilder()
                      .setCommitOrderRequest(
                          CommitOrderRequest.newBuilder()
                              .setAfterCsn(range.afterCsn())
                              .setThroughCsn(range.throughCsn()))));
    }

    @Override
    public void onMessage(MessageLink source, Envelope message) {
      if (!message.getRecovery().hasCommitOrderChunk()) {
        throw new MalformedDataException(
            "unexpected " + message.getRecovery().getBodyCase() + " in a copy of the commit order");
      }
      CommitOrderChunk chunk = message.getRecovery().getCommitOrderChunk();
      for (ByteString encoded : chunk.getRecordsList()) {
        byte[] record = encoded.toByteArray();
        // A malformed record must close the link, not stop a later resubmission.
        CommitOrderRecord.visitWrites(record, (_, _, _) -> {});
        order.addRecord(record);
      }
      parts
          .storeLoop()
          .execute(
              () -> {
                order.flush();
                mainLoop.execute(() -> continueCopy(source, chunk));
              });
    }

    @Override
    public void onClose(MessageLink source) {
      isCopying = false;
    }

    private void continueCopy(MessageLink source, CommitOrderChunk chunk) {
      if (!source.isOpen()) {
        return;
      }
      if (!chunk.getLast()) {
        onOpen(source);
        return;
      }
      copiedPeerNames.add(source.getPeerName());
      if (chunk.getComplete()) {
        order.finishCopy(range);
      }
      source.close();
    }
  }
}
