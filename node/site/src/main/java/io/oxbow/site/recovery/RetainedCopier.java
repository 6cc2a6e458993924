package io.oxbow.site.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.RetainedWritesChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node that started without state the committed writes that each other node of its site
 * retains. Otherwise every replaced disk would leave fewer copies to resubmit after a gap. The node
 * serves meanwhile. An interrupted copy starts again, and stores no entry twice. Owned by the main
 * loop.
 */
public final class RetainedCopier implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedCopier.class);

  /** Exists until the last copy has ended, and names the peers whose copies have. */
  private static final String FILE = "copied-peers";

  private static final int FORMAT_VERSION = 1;

  /** What both ends of a copy use of their node. */
  public record Parts(
      Disk disk,
      EventLoop storeLoop,
      SiteStorage storage,
      Replica replica,
      Membership membership,
      CatchUp catchUp,
      TailSalvage salvage) {
    long getHistoryId() {
      return replica.getPrefix().getPosition().getHistoryId();
    }

    /** Returns whether the disk holds no entry that the node has yet to import or resubmit. */
    boolean isSettled() {
      return catchUp.isComplete()
          && salvage.getPendingLogCount() == 0
          && !storage.hasUnsubmittedOpenStamps(replica.getPrefix());
    }
  }

  private final Environment environment;
  private final EventLoop mainLoop;
  private final Parts parts;
  private final Set<String> copiedPeerNames = new TreeSet<>();
  private boolean isPending;
  private @Nullable MessageLink link;
  private long requestedHistoryId;
  private boolean awaitsChunk;
  private int attemptCount;

  /** Blocks on the disk. Call it before the node can install a snapshot. */
  public RetainedCopier(Environment environment, Parts parts) {
    this.environment = environment;
    this.parts = parts;
    mainLoop = environment.getMainLoop();
    if (!parts.replica().hasState()) {
      writeProgress();
    }
    isPending = parts.disk().exists(FILE);
    readProgress();
    MessageLink.listen(
        environment,
        mainLoop,
        MessageLink.Timeouts.DEFAULT,
        Channel.RETAINED_WRITES,
        _ -> new RetainedSender(mainLoop, parts));
  }

  /** Returns whether a peer may retain writes that this node has yet to copy. */
  public boolean isPending() {
    return isPending;
  }

  /** Once the node has caught up, its own log gets the writes that are still tentative. */
  public void handleTick() {
    if (!isPending || link != null || !parts.isSettled()) {
      return;
    }
    List<PeerState> remaining =
        parts.membership().getSitePeers().stream()
            .filter(peer -> !copiedPeerNames.contains(peer.getIdentity().name()))
            .toList();
    if (remaining.isEmpty() || parts.replica().getCommittedVector().isEmpty()) {
      isPending = false;
      parts.disk().delete(FILE);
      return;
    }
    PeerState source = remaining.get(Math.floorMod(attemptCount++, remaining.size()));
    if (source.isServing()
        && source.supportsFeatureVersion(FeatureVersion.RELEASE_0_8)
        && source.getPosition().getHistoryId() == parts.getHistoryId()
        && parts.storage().hasSpaceForRetainedWrites()) {
      requestedHistoryId = parts.getHistoryId();
      link =
          MessageLink.connect(
              environment,
              mainLoop,
              MessageLink.Timeouts.DEFAULT,
              source.getIdentity().name(),
              Channel.RETAINED_WRITES,
              this);
    }
  }

  @Override
  public void onOpen(MessageLink source) {
    parts.storeLoop().execute(parts.storage()::openRetainedImport);
    indexOwnEntries(source);
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {
    if (!awaitsChunk || !message.getRecovery().hasRetainedChunk()) {
      throw new MalformedDataException(
          "unexpected " + message.getRecovery().getBodyCase() + " in a copy of retained writes");
    }
    awaitsChunk = false;
    RetainedWritesChunk chunk = message.getRecovery().getRetainedChunk();
    for (ByteString record : chunk.getRecordsList()) {
      // A malformed record must close the link, not stop the store's loop.
      var _ = TentativeLog.decodeEntry(record.toByteArray());
    }
    if (requestedHistoryId != parts.getHistoryId() || !parts.isSettled()) {
      source.close();
      return;
    }
    parts
        .storage()
        .addSubmittedEntries(
            ResubmissionCodec.decodeVector(chunk.getSubmittedVector()), chunk.getExecutedCsn());
    parts
        .storeLoop()
        .execute(
            () -> {
              parts.storage().getRetainedImport().addChunk(chunk);
              mainLoop.execute(() -> continueCopy(source, chunk.getLast()));
            });
  }

  @Override
  public void onClose(MessageLink source) {
    link = null;
    awaitsChunk = false;
    parts.storeLoop().execute(parts.storage()::deleteRetainedImport);
  }

  private void indexOwnEntries(MessageLink source) {
    if (source.isOpen()) {
      parts
          .storeLoop()
          .execute(
              () -> {
                boolean isIndexed = parts.storage().getRetainedImport().stepIndex();
                mainLoop.execute(
                    isIndexed ? () -> continueCopy(source, false) : () -> indexOwnEntries(source));
              });
    }
  }

  private void continueCopy(MessageLink source, boolean isComplete) {
    if (!source.isOpen()) {
      return;
    }
    if (isComplete) {
      LOG.info("copied the retained writes of {}", source.getPeerName());
      copiedPeerNames.add(source.getPeerName());
      writeProgress();
      source.close();
    } else if (parts.storage().hasSpaceForRetainedWrites()) {
      awaitsChunk = true;
      source.send(
          Envelope.newBuilder()
              .setRecovery(
                  RecoveryMessage.newBuilder().setRetainedRequestHistoryId(requestedHistoryId)));
    } else {
      source.close();
    }
  }

  private void readProgress() {
    try {
      byte[] stored = parts.disk().readSmallFile(FILE, FORMAT_VERSION);
      for (ByteReader input = new ByteReader(stored == null ? new byte[0] : stored);
          input.hasRemaining(); ) {
        copiedPeerNames.add(input.readString());
      }
    } catch (DamagedDataException e) {
      LOG.warn("copying the retained writes of every peer again: {}", e.getMessage());
    }
  }

  private void writeProgress() {
    ByteWriter output = new ByteWriter(64);
    copiedPeerNames.forEach(output::writeString);
    parts.disk().replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }
}
