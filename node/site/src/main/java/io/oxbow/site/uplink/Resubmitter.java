package io.oxbow.site.uplink;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.GenerationClaim;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.ResubmissionOffer;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.OpenStampProgress;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.site.peer.SnapshotHandoff;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.ResubmissionSpool;
import io.oxbow.site.replica.SiteStorage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the leader's permission to follow a restored history, and first resubmits what that
 * history lacks. Every node does so for itself, since it lacks the entries that committed before
 * they reached it. The permission holds for one CSN: if a peer brings further commits of the old
 * history, the node starts again. Once it follows, it submits the entries with open stamps in the
 * same way. A retired node has no feed that could tell it of a restore, so it keeps a link to the
 * leader open, and follows nothing. Owned by the main loop.
 */
final class Resubmitter implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Resubmitter.class);

  /** Why the node has a link. */
  private enum Purpose {
    NONE,
    RELEASE,
    OPEN_STAMPS
  }

  private final EventLoop mainLoop;
  private final EventLoop storeLoop;
  private final SiteStorage storage;
  private final Replica replica;
  private final CommitLog commitLog;
  private final SnapshotHandoff handoff;
  private final Membership membership;

  private final ReconnectingLink connection;
  private final Metrics.Counter resubmittedBytes;

  private Purpose purpose = Purpose.NONE;
  private Position offeredPosition = Position.getDefaultInstance();

  private VersionVector offeredVector = VersionVector.EMPTY;

  /** The restores for which the spool was filled. Null without a spool. */
  private @Nullable List<ByteString> spooledRestores;

  /** A new link continues after this key, so that a link which often breaks makes progress. */
  private ByteString executedKey = ByteString.EMPTY;

  private @Nullable Transfer transfer;

  Resubmitter(Environment environment, SiteIdentity identity, Uplink.Parts parts) {
    mainLoop = environment.getMainLoop();
    storeLoop = parts.storeLoop();
    storage = parts.storage();
    replica = parts.replica();
    commitLog = replica.getCommitLog();
    handoff = parts.handoff();
    membership = parts.membership();

    connection =
        new ReconnectingLink(
            environment, Channel.RESUBMISSION, identity.commitNodeNames(), 0, this);
    resubmittedBytes =
        environment
            .getMetrics()
            .getCounter("site_resubmitted_bytes", "Bytes of resubmissions after a gap");
  }

  void handleTick() {
    Purpose current = findPurpose();
    if (current != purpose || isOfferOutdated()) {
      restartOffer(current);
    }
    connection.setEnabled(purpose != Purpose.NONE);
    if (transfer != null) {
      transfer.sendChunks();
    }
  }

  @Override
  public void onOpen(MessageLink link) {
    Position position = offeredPosition;
    boolean submitsOpenStamps = purpose == Purpose.OPEN_STAMPS;
    storeLoop.execute(
        () -> {
          ResubmissionOffer offer =
              storage.readOffer().setSubmitsOpenStamps(submitsOpenStamps).build();

          mainLoop.execute(
              () -> {
                if (link.isOpen()) {
                  offeredVector = ResubmissionCodec.decodeVector(offer.getCommittedVector());
                  sendMessage(
                      link,
                      RecoveryMessage.newBuilder()
                          .setOfferedCsn(position.getCsn())
                          .setOffer(offer));
                }
              });
        });
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    RecoveryMessage body = message.getRecovery();
    if (body.hasReleasedHistoryId()) {
      handleRelease(body);
    } else if (body.hasClaimedGeneration()) {
      GenerationClaim claim =
          GenerationClaim.newBuilder()
              .setHistoryId(body.getClaimedHistoryId())
              .setGeneration(body.getClaimedGeneration())
              .build();
      // A higher generation that the node already has also keeps a restore from using this one.
      var _ = storage.getGenerationRegister().recordClaim(claim, commitLog.getPosition());
      sendMessage(link, RecoveryMessage.newBuilder().setClaimRecorded(true));
    } else if (body.hasRequest() && transfer == null) {
      if (!body.getRequest().getRestoreRecordsList().equals(spooledRestores)) {
        spooledRestores = body.getRequest().getRestoreRecordsList();
        executedKey = ByteString.EMPTY;
        storeLoop.execute(() -> storage.openSpool(body.getRequest()));
      }
      transfer = new Transfer(link);
      transfer.sendChunks();
    } else if (body.hasChunkExecuted() && transfer != null) {
      transfer.handleExecution();
    } else {
      throw new MalformedDataException(
          "unexpected " + body.getBodyCase() + " on a resubmission link");
    }
  }

  @Override
  public void onClose(MessageLink link) {
    transfer = null;
  }

  private boolean isOfferOutdated() {
    return switch (purpose) {
      case NONE -> false;
      case RELEASE -> !offeredPosition.equals(commitLog.getPosition());
      // The store enters a later generation only after the node has been released.
      case OPEN_STAMPS ->
          Histories.getGeneration(offeredPosition.getCsn())
              != Histories.getGeneration(replica.getPrefix().getPosition().getCsn());
    };
  }

  private Purpose findPurpose() {
    boolean needsRelease = membership.isRetired() ? handoff.isSettled() : handoff.awaitsRelease();
    if (needsRelease) {
      return membership.getPeers().stream().anyMatch(this::isAhead)
          ? Purpose.NONE
          : Purpose.RELEASE;
    }
    return !membership.isRetired()
            && !handoff.getHistoryGuard().lacksRelease()
            && storage.hasUnsubmittedOpenStamps(replica.getPrefix())
        ? Purpose.OPEN_STAMPS
        : Purpose.NONE;
  }

  /** Such a peer may know the verdicts of entries that only this node holds. */
  private boolean isAhead(PeerState peer) {
    return peer.isAlive()
        && peer.getPosition().getHistoryId() == commitLog.getPosition().getHistoryId()
        && peer.getPosition().getCsn() > commitLog.getCsn();
  }

  private void restartOffer(Purpose next) {
    connection.setEnabled(false);
    transfer = null;
    purpose = next;
    offeredPosition =
        next == Purpose.OPEN_STAMPS ? replica.getPrefix().getPosition() : commitLog.getPosition();
    deleteSpool();
  }

  private void deleteSpool() {
    if (spooledRestores != null) {
      spooledRestores = null;
      storeLoop.execute(storage::deleteSpool);
    }
  }

  private void handleRelease(RecoveryMessage release) {
    transfer = null;
    deleteSpool();
    if (purpose == Purpose.OPEN_STAMPS) {
      storage.recordOpenStampSearch(offeredPosition.getCsn(), release.getMinFollowedCsn());
    } else if (membership.isRetired()) {
      return;
    } else {
      if (release.getMinFollowedCsn() != 0) {
        storage.setOpenStampProgress(
            new OpenStampProgress(0, release.getMinFollowedCsn(), offeredVector));
      }
      handoff.getHistoryGuard().releaseHistory(release, offeredPosition.getCsn());
    }
    restartOffer(Purpose.NONE);
  }

  private static void sendMessage(MessageLink link, RecoveryMessage.Builder message) {
    link.send(Envelope.newBuilder().setRecovery(message));
  }

  /** Sends the spool on one link, within the window of chunks. */
  private final class Transfer {
    private final MessageLink link;
    private final Queue<ByteString> unexecutedKeys = new ArrayDeque<>();
    private ByteString sentKey = executedKey;
    private boolean isReading;
    private boolean hasSentLast;
    private boolean hasLoggedShortage;

    Transfer(MessageLink link) {
      this.link = link;
    }

    void handleExecution() {
      if (unexecutedKeys.isEmpty()) {
        throw new MalformedDataException("the leader has executed a chunk that was not sent");
      }
      executedKey = unexecutedKeys.remove();
      sendChunks();
    }

    void sendChunks() {
      if (isReading
          || hasSentLast
          || unexecutedKeys.size() >= ResubmissionCodec.MAX_UNEXECUTED_CHUNKS
          || !hasSpace()) {
        return;
      }
      isReading = true;
      ByteString afterKey = sentKey;
      storeLoop.execute(
          () -> {
            ResubmissionSpool spool = storage.getSpool();
            ResubmissionSpool.Page page = spool.stepSort() ? spool.readPage(afterKey) : null;
            mainLoop.execute(() -> sendPage(page));
          });
    }

    private boolean hasSpace() {
      boolean hasSpace = storage.hasSpaceForSpool();
      if (!hasSpace && !hasLoggedShortage) {
        hasLoggedShortage = true;
        LOG.error("the disk has no room to sort the writes that this node has to resubmit");
      }
      return hasSpace;
    }

    /** {@code page} is null while the spool is being sorted. */
    private void sendPage(ResubmissionSpool.@Nullable Page page) {
      if (!equals(transfer)) {
        return;
      }
      isReading = false;
      if (page == null) {
        sendMessage(link, RecoveryMessage.newBuilder().setIsSorting(true));
      } else {
        sentKey = page.lastKey();
        unexecutedKeys.add(sentKey);
        hasSentLast = page.chunk().getLast();
        resubmittedBytes.add(page.chunk().getSerializedSize());
        sendMessage(link, RecoveryMessage.newBuilder().setChunk(page.chunk()));
      }
      sendChunks();
    }
  }
}
